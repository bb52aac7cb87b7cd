#include "admin/fleet_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/authorization.h"
#include "admin/reports.h"
#include "base/text.h"

namespace memtide {
namespace {

using nlohmann::json;

Result<std::vector<FleetMember>> parse_members(const HostPort& entry_address, const std::string& body) {
  try {
    const json document = json::parse(body);
    std::vector<FleetMember> members = {{document.at("node"), entry_address}};
    std::set<FleetMember> others;  // A restarted server may be listed once for each incarnation.
    for (const json& member : document.at("members")) {
      if (member.at("incarnation") == document.at("incarnation")) continue;
      // An invalid address becomes an empty one, so that the member is reported as unreachable.
      const Result<HostPort> address = parse_host_port(member.at("admin").get<std::string>());
      others.insert({member.at("node"), address.value_or(HostPort())});
    }
    members.insert(members.end(), others.begin(), others.end());
    return members;
  } catch (const json::exception&) {
    return make_error("the response is not a memtide member list");
  }
}

}  // namespace

HttpCall make_member_call(const FleetMember& member, std::string target) {
  return {member.admin_address,
          {.target = std::move(target), .headers = {{kNodeHeader, escape_control_characters(member.node)}}}};
}

Result<std::vector<FleetMember>> fetch_members(const HostPort& entry_address,
                                               const HttpClientOptions& options) {
  return fetch_one({entry_address, {.target = "/v1/members"}}, options)
      .and_then([&](const std::string& body) { return parse_members(entry_address, body); })
      .map_error([&](const std::string& error) {
        return fmt::format("cannot reach the admin interface at {}: {}", to_string(entry_address), error);
      });
}

Result<FleetDocuments> fetch_fleet_documents(const HostPort& entry_address, const std::string& target,
                                             const HttpClientOptions& options) {
  Result<std::vector<FleetMember>> members = fetch_members(entry_address, options);
  if (!members) return tl::unexpected(members.error());
  std::ranges::sort(*members);
  std::vector<HttpCall> calls;
  for (const FleetMember& member : *members) calls.push_back(make_member_call(member, target));
  std::vector<Result<std::string>> responses = fetch_all(calls, options);
  FleetDocuments fleet;
  for (size_t i = 0; i < responses.size(); ++i) {
    if (responses[i] && json::accept(*responses[i])) {
      fleet.documents.push_back(std::move(*responses[i]));
    } else {
      fleet.unreachable.push_back(
          {(*members)[i], responses[i] ? "the response is not JSON" : responses[i].error()});
    }
  }
  return fleet;
}

std::string format_unreachable_members(const std::vector<UnreachableMember>& members) {
  json array = json::array();
  for (const auto& [member, error] : members) {
    array.push_back({{"node", member.node}, {"admin", to_string(member.admin_address)}, {"error", error}});
  }
  return serialize_json(array);
}

std::string format_fleet_documents(const FleetDocuments& fleet) {
  return fmt::format(R"({{"servers":[{}],"unreachable":{}}})", fmt::join(fleet.documents, ","),
                     format_unreachable_members(fleet.unreachable));
}

}  // namespace memtide
