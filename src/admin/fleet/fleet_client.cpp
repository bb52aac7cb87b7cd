#include "admin/fleet/fleet_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <set>

#include "admin/control/authorization.h"
#include "admin/fleet/member_json.h"
#include "admin/json_parser.h"
#include "base/text.h"

namespace memtide {
namespace {

using nlohmann::json;

Result<std::vector<MemberSnapshot>> parse_members(const HostPort& entry_address, const std::string& body) {
  try {
    const json document = parse_json(body).value_or(json());
    std::vector<MemberSnapshot> members = {{.node = {.name = document.at("node")}}};
    for (const json& records : {document.at("members"), document.value("former_members", json::array())}) {
      for (const json& record : records) {
        const bool is_entry = record.at("incarnation") == document.at("incarnation");
        (is_entry ? members.front() : members.emplace_back()) = decode_member(record, Clock::now());
      }
    }
    members.front().node.admin_address = to_string(entry_address);
    return members;
  } catch (const json::exception&) {
    return make_error("the response is not a memtide member list");
  }
}

// Another program may listen at the address of a stopped or dead member.
Result<json> parse_status(const NodeIdentity& node, const std::string& body) {
  json status = parse_json(body).value_or(json());
  if (!status.is_object() || status["node"] != node.name || !status["incarnation"].is_string() ||
      !status["page_bytes"].is_number_unsigned() || !status["tenants"].is_array()) {
    return make_error("the response is not the status of this memtide server");
  }
  return status;
}

}  // namespace

HttpCall make_member_call(const NodeIdentity& node, std::string target) {
  // An invalid address becomes an empty one, so that the member is reported as unreachable.
  return {parse_host_port(node.admin_address).value_or(HostPort()),
          {.target = std::move(target), .headers = {{kNodeHeader, escape_control_characters(node.name)}}}};
}

Result<std::vector<MemberSnapshot>> fetch_members(const HostPort& entry_address,
                                                  const HttpClientOptions& options) {
  return fetch_one({entry_address, {.target = "/v1/members"}}, options)
      .and_then([&](const std::string& body) { return parse_members(entry_address, body); })
      .map_error([&](const std::string& error) {
        return fmt::format("cannot reach the admin interface at {}: {}", to_string(entry_address), error);
      });
}

Result<FleetStatus> fetch_fleet_status(const HostPort& entry_address, const HttpClientOptions& options) {
  Result<std::vector<MemberSnapshot>> members = fetch_members(entry_address, options);
  if (!members) return tl::unexpected(members.error());
  std::ranges::stable_sort(*members, {}, [](const MemberSnapshot& member) { return member.node.name; });
  std::vector<HttpCall> calls;
  for (const MemberSnapshot& member : *members) calls.push_back(make_member_call(member.node, "/v1/status"));
  const std::vector<Result<std::string>> responses = fetch_all(calls, options);
  FleetStatus fleet;
  std::set<json> incarnations;  // A server that has changed its peer address has two records for a moment.
  for (size_t i = 0; i < responses.size(); ++i) {
    const MemberSnapshot& member = (*members)[i];
    Result<json> status = responses[i].and_then(std::bind_front(parse_status, member.node));
    if (!status) {
      (member.state == MemberState::kStopped ? fleet.stopped : fleet.unreachable)
          .push_back({member, status.error()});
    } else if (incarnations.insert(status->at("incarnation")).second) {
      fleet.servers.push_back({member.node, std::move(*status)});
      if (!member.is_member()) fleet.split_addresses.insert(member.node.peer_address);
    }
  }
  return fleet;
}

Result<FleetStatus> fetch_fleet_placement(const HostPort& entry_address, const HttpClientOptions& options) {
  return fetch_fleet_status(entry_address, options).and_then([&](FleetStatus fleet) -> Result<FleetStatus> {
    const Result<json> document =
        fetch_one({entry_address, {.target = "/v1/shards"}}, options).and_then(parse_json);
    if (!document && document.error().ends_with("(HTTP 404)")) return fleet;
    if (!document || !document->contains("moved_shards") || !document->at("moved_shards").is_array())
      return make_error("cannot read the moved shards at {}: {}", to_string(entry_address),
                        document ? "the response has no list of them" : document.error());
    document->at("moved_shards").get_to(fleet.moved_shards);
    return fleet;
  });
}

std::vector<std::string> fetch_documents(FleetStatus& fleet, const std::string& target,
                                         const HttpClientOptions& options) {
  std::vector<HttpCall> calls;
  calls.reserve(fleet.servers.size());
  for (const RunningServer& server : fleet.servers) calls.push_back(make_member_call(server.node, target));
  std::vector<Result<std::string>> responses = fetch_all(calls, options);
  std::vector<RunningServer> servers = std::exchange(fleet.servers, {});
  std::vector<std::string> documents;
  for (size_t i = 0; i < servers.size(); ++i) {
    if (responses[i]) {
      documents.push_back(std::move(*responses[i]));
      fleet.servers.push_back(std::move(servers[i]));
    } else {
      fleet.unreachable.push_back({{.node = servers[i].node}, responses[i].error()});
    }
  }
  return documents;
}

}  // namespace memtide
