#include "admin/fleet/member_json.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <nlohmann/json.hpp>

#include "admin/reports.h"

namespace memtide {
namespace {

using nlohmann::json;

// In the order of MemberState.
constexpr auto kStateNames = std::to_array<std::string_view>({"alive", "suspect", "dead", "stopped"});

}  // namespace

std::string_view to_string(MemberState state) { return kStateNames.at(static_cast<size_t>(state)); }

json encode_member(const MemberSnapshot& member, TimePoint now) {
  json record = {{"node", member.node.name},
                 {"incarnation", format_incarnation(member.node.incarnation)},
                 {"zone", member.node.zone},
                 {"rack", member.node.rack},
                 {"peer", member.node.peer_address},
                 {"admin", member.node.admin_address},
                 {"state", to_string(member.state)},
                 {"suspect", member.state == MemberState::kSuspect},
                 {"page_bytes", member.node.page_bytes},
                 {"total_pages", member.summary.pool_pages},
                 {"tenant_count", member.summary.tenant_count},
                 {"tenants", member.summary.tenant_names}};
  if (!member.summary.omitted_name_hashes.empty())
    record["omitted_name_hashes"] = member.summary.omitted_name_hashes;
  if (member.state != MemberState::kAlive)
    record["age_seconds"] = (now - member.departure_time) / std::chrono::seconds(1);
  return record;
}

MemberSnapshot decode_member(const json& record, TimePoint now) {
  MemberSnapshot member{.node = {.name = record.at("node"),
                                 .peer_address = record.value("peer", ""),
                                 .admin_address = record.at("admin"),
                                 .zone = record.value("zone", ""),
                                 .page_bytes = record.value("page_bytes", 0U),
                                 .rack = record.value("rack", "")},
                        .departure_time = now - std::chrono::seconds(record.value("age_seconds", 0U)),
                        .summary = {.pool_pages = record.value("total_pages", 0U),
                                    .tenant_count = record.value("tenant_count", 0U),
                                    .tenant_names = record.value("tenants", std::vector<std::string>())}};
  member.summary.omitted_name_hashes = record.value("omitted_name_hashes", std::vector<uint32_t>());
  const std::string incarnation = record.at("incarnation");
  std::from_chars(incarnation.data(), incarnation.data() + incarnation.size(), member.node.incarnation, 16);
  const auto* const state = std::ranges::find(kStateNames, record.value("state", ""));
  if (state != kStateNames.end()) member.state = static_cast<MemberState>(state - kStateNames.begin());
  return member;
}

}  // namespace memtide
