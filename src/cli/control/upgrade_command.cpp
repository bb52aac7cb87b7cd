// `memtide upgrade`.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/reports.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/common/server_requests.h"

namespace memtide {
namespace {

using nlohmann::json;

// For the list of servers and for the status requests around an upgrade, which take no time.
constexpr Duration kMaxStatusTimeout = std::chrono::seconds(10);
constexpr Duration kStatusRetryInterval = std::chrono::milliseconds(50);

// An error without a status means that the server has not answered.
bool is_refusal(const std::string& error) { return error.find("(HTTP ") != std::string::npos; }

// A server that starts empty closes its admin port first.
Result<json> wait_for_status(const ClientOptions& client, const NodeIdentity& server) {
  const TimePoint deadline = Clock::now() + client.http.timeout;
  while (true) {
    Result<json> status = fetch_status(client, server);
    if (status || Clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kStatusRetryInterval);
  }
}

std::string describe_unanswered_upgrade(const ClientOptions& client, const NodeIdentity& server,
                                        const json& previous_status) {
  const Result<json> status = wait_for_status(client, server);
  if (!status) return "the server does not answer, so check its log";
  if (status->at("incarnation") != previous_status.at("incarnation"))
    return "the server has started empty, and its log has the cause";
  return fmt::format("the server runs release {} with its items", status->at("version").get<std::string>());
}

// Fails if a server that should be running does not answer, since an upgrade might then add to an outage.
Result<std::vector<NodeIdentity>> list_fleet(const ClientOptions& client) {
  const Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, client.http);
  if (!fleet) return tl::unexpected(fleet.error());
  if (!fleet->unreachable.empty()) {
    const AbsentServer& absent = fleet->unreachable.front();
    return make_error(
        "server {:?} is unreachable: {}. Nothing has changed; start it, or run `memtide forget`",
        absent.member.node.name, absent.error);
  }
  std::vector<NodeIdentity> servers;
  for (const RunningServer& server : fleet->servers) servers.push_back(server.node);
  return servers;
}

std::string describe_upgrade(const json& result) {
  return fmt::format("upgraded from {} to {}, with a pause of {:.0f} ms and {} open connections",
                     result.at("previous_version").get<std::string>(),
                     result.at("version").get<std::string>(), 1000 * result.at("pause_seconds").get<double>(),
                     result.at("connection_count").get<uint64_t>());
}

}  // namespace

int run_upgrade(const ClientOptions& client, bool is_fleet_wide) {
  ClientOptions status_client = client;
  status_client.http.timeout = std::min(client.http.timeout, kMaxStatusTimeout);
  const Result<std::vector<NodeIdentity>> servers =
      is_fleet_wide ? list_fleet(status_client)
                    : find_selected_server(status_client).map([](NodeIdentity server) {
                        return std::vector{std::move(server)};
                      });
  if (!servers) return report_error(kExitNoResult, servers.error());
  json upgraded = json::array();
  std::string error;
  int exit_code = kExitFailure;
  for (const NodeIdentity& server : *servers) {
    const Result<json> status = fetch_status(status_client, server);
    if (!status) {
      error = status.error();
      exit_code =
          upgraded.empty() ? kExitNoResult : kExitFailure;  // The first means that nothing has changed.
      break;
    }
    const Result<json> result = send_command(client, server, "/v1/upgrade");
    if (!result) {
      error = result.error();
      if (!is_refusal(error)) error += "; " + describe_unanswered_upgrade(status_client, server, *status);
      break;
    }
    if (!client.prints_json) print_progress(server, describe_upgrade(*result));
    upgraded.push_back(*result);
  }
  if (client.prints_json && is_fleet_wide) {
    print_text(serialize_json({{"server_count", servers->size()}, {"upgraded", upgraded}}) + '\n');
  } else if (client.prints_json && error.empty()) {
    print_text(serialize_json(upgraded.front()) + '\n');
  }
  if (error.empty()) return kExitSuccess;
  if (is_fleet_wide)
    error += fmt::format("; stopped after {} of {} servers", upgraded.size(), servers->size());
  return report_error(exit_code, error);
}

}  // namespace memtide
