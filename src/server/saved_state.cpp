#include "server/saved_state.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/member_json.h"
#include "base/arithmetic.h"
#include "base/log.h"

namespace memtide {

using nlohmann::json;
using std::chrono::seconds;

namespace {

// True if `seeds` names other servers, and none of them was a seed or a member in `state`.
bool has_only_new_seeds(const SavedState& state, Tracker::SeedMembers seeds) {
  seeds.erase(state.peer_address);
  if (!state.seeds) return false;
  for (const auto& [seed, addresses] : *state.seeds) {
    if (addresses == std::set{seed, state.peer_address}) seeds.erase(seed);  // An alias of this server.
  }
  if (seeds.empty()) return false;
  const auto is_seed = [&](const MemberSnapshot& member) { return seeds.contains(member.node.peer_address); };
  const auto is_retained = [&](const auto& saved) { return seeds.contains(saved.first); };
  return std::ranges::none_of(state.members, is_seed) && std::ranges::none_of(*state.seeds, is_retained);
}

void restore_membership(const SavedState& state, Tracker& tracker) {
  if (has_only_new_seeds(state, tracker.get_seeds())) {
    log_event(LogLevel::kInfo, "saved_members_dropped", "count={} cause={:?}", state.members.size(),
              "no seed is a former seed or member, so they may be of another fleet");
    return;
  }
  tracker.restore_members(state.members);
  tracker.restore_forgotten_members(state.forgotten_members);
  if (state.seeds) tracker.restore_seeds(*state.seeds);
}

json encode_members(const std::vector<MemberSnapshot>& members, TimePoint now) {
  json records = json::array();
  for (const MemberSnapshot& member : members) records.push_back(encode_member(member, now));
  return records;
}

std::vector<MemberSnapshot> decode_members(const json& records, TimePoint save_time) {
  std::vector<MemberSnapshot> members;
  for (const json& record : records) members.push_back(decode_member(record, save_time));
  return members;
}

}  // namespace

SavedState capture_state(const Tracker& tracker, TimePoint now) {
  const StatusSnapshot status = tracker.get_status(now);
  SavedState state{.is_draining = status.is_draining,
                   .peer_address = status.node.peer_address,
                   .members = tracker.get_members(),
                   .forgotten_members = tracker.get_forgotten_members(),
                   .seeds = tracker.get_seeds()};
  state.members.erase(state.members.begin());
  for (const TenantSnapshot& tenant : status.tenants) {
    if (tenant.reserved_pages == 0) continue;
    state.reservations.push_back({tenant.settings.name,
                                  uint64_t{tenant.reserved_pages} * status.node.page_bytes,
                                  now + tenant.reservation_remaining});
  }
  return state;
}

void restore_state(const SavedState& state, Tracker& tracker, TimePoint now) {
  const NodeIdentity node = tracker.get_status(now).node;
  if (state.peer_address == node.peer_address) restore_membership(state, tracker);
  if (state.is_draining) {
    tracker.start_drain(Duration::zero(), now);
    log_event(LogLevel::kInfo, "drain_restored", "action={:?}", "run `memtide drain --undo` to lend again");
  }
  for (const auto& [tenant, size_bytes, end_time] : state.reservations) {
    if (end_time <= now) continue;
    const uint32_t page_count = std::min<uint64_t>(size_bytes / node.page_bytes, kUnlimitedPages);
    if (const Result<> reserved = tracker.reserve_pages(tenant, page_count, end_time - now, now)) {
      log_event(LogLevel::kInfo, "reservation_restored", "tenant={:?} pages={} seconds={}", tenant,
                page_count, to_seconds(end_time - now));
    } else {
      log_event(LogLevel::kWarning, "reservation_dropped", "error={:?}", reserved.error());
    }
  }
}

json encode_state(const SavedState& state, TimePoint now, UnixSeconds unix_time) {
  json reservations = json::array();
  for (const auto& [tenant, size_bytes, end_time] : state.reservations) {
    reservations.push_back({{"tenant", tenant},
                            {"size_bytes", size_bytes},
                            {"end_time", unix_time + (end_time - now) / seconds(1)}});
  }
  json document = {{"time", unix_time},
                   {"draining", state.is_draining},
                   {"reservations", reservations},
                   {"peer", state.peer_address},
                   {"members", encode_members(state.members, now)},
                   {"forgotten_members", encode_members(state.forgotten_members, now)}};
  if (state.seeds) document["seeds"] = *state.seeds;
  return document;
}

SavedState decode_state(const json& document, TimePoint now, UnixSeconds unix_time) {
  // If the wall clock has stepped back, no time has passed.
  const UnixSeconds save_time = document.at("time");
  unix_time = std::max(unix_time, save_time);
  SavedState state{.is_draining = document.at("draining"), .peer_address = document.at("peer")};
  for (const json& reservation : document.at("reservations")) {
    const seconds remaining(subtract_saturating(reservation.at("end_time").get<UnixSeconds>(), unix_time));
    state.reservations.push_back({reservation.at("tenant"), reservation.at("size_bytes"), now + remaining});
  }
  const TimePoint saved_at = now - seconds(unix_time - save_time);
  state.members = decode_members(document.at("members"), saved_at);
  state.forgotten_members = decode_members(document.value("forgotten_members", json::array()), saved_at);
  if (document.contains("seeds")) state.seeds = document.at("seeds").get<Tracker::SeedMembers>();
  return state;
}

}  // namespace memtide
