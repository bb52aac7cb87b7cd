// `memtide move`, `evacuate` and `stop-forwarding`.
#include <fmt/format.h>

#include <thread>

#include "admin/reports.h"
#include "base/text.h"
#include "base/units.h"
#include "cli/common/output.h"
#include "cli/common/server_requests.h"
#include "cli/control/drain_steps.h"
#include "cli/control/evacuation_plan.h"
#include "cli/control/move_losses.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr Duration kMovePollInterval = std::chrono::milliseconds(100);

int report_server_error(int exit_code, const std::string& error) {
  return report_error(exit_code, escape_control_characters(error));
}

Result<const RunningServer*> find_server(const FleetStatus& fleet, const std::string& name) {
  const auto has_name = [&](const RunningServer& server) { return server.node.name == name; };
  const auto count = std::ranges::count_if(fleet.servers, has_name);
  if (count == 1) return &*std::ranges::find_if(fleet.servers, has_name);
  return count == 0 ? make_error("the fleet has no running server {:?}", name)
                    : make_error("several servers are named {:?}", name);
}

// Null unless the server has a shard that `options` selects.
const json* find_selected_shard(const RunningServer& server, const MoveOptions& options) {
  for (const json& tenant : server.status.at("tenants")) {
    if (tenant.at("name") == options.tenant && tenant.value("serving", true) &&
        (options.shard.empty() || tenant.value("shard", "") == options.shard))
      return &tenant;
  }
  return nullptr;
}

// Null if only the destination has such a shard. Among several, the one at the admin address moves.
Result<const RunningServer*> select_source(const ClientOptions& client, const FleetStatus& fleet,
                                           const MoveOptions& options) {
  std::vector<const RunningServer*> sources;
  std::vector<std::string> names;
  bool is_at_destination = false;
  for (const RunningServer& server : fleet.servers) {
    if (find_selected_shard(server, options) == nullptr ||
        (!client.node.empty() && server.node.name != client.node))
      continue;
    if (server.node.name == options.destination) {
      // A source reports its tenant until the other server has confirmed the arrival.
      if (std::ranges::any_of(server.status.value("moves", json::array()), [&](const json& move) {
            return move.at("tenant") == options.tenant && move.at("from") == server.node.name;
          }))
        return make_error("tenant {:?} is leaving server {:?}; try again later", options.tenant,
                          server.node.name);
      is_at_destination = true;
      continue;
    }
    if (server.node.admin_address == to_string(client.admin_address)) return &server;
    sources.push_back(&server);
    names.push_back(server.node.name);
  }
  if (sources.size() == 1) return sources.front();
  if (sources.empty() && is_at_destination) return nullptr;
  if (sources.empty())
    return make_error("no running server{} has {}tenant {:?}",
                      client.node.empty() ? "" : fmt::format(" named {:?}", client.node),
                      options.shard.empty() ? "" : fmt::format("shard {:?} of ", options.shard),
                      options.tenant);
  return make_error("tenant {:?} has shards on {}; select one with --from or --shard", options.tenant,
                    fmt::join(names, ", "));
}

// Adds the result to `moves`, and returns the exit code. Sets `is_refused` if the destination has refused.
int send_move(ClientOptions client, const NodeIdentity& source, const MoveOptions& options, json& moves,
              bool* is_refused = nullptr) {
  json arguments{{"tenant", options.tenant}, {"to", options.destination}};
  if (options.listen) arguments["listen"] = to_string(*options.listen);
  client.http.timeout = options.timeout;
  const Result<json> result = send_command(client, source, "/v1/move", arguments);
  if (!result && result.error().find("(HTTP 4") != std::string::npos) {
    if (is_refused != nullptr) *is_refused = result.error().find("\" refuses: ") != std::string::npos;
    return report_error(kExitFailure, result.error());
  }
  if (!result)
    return report_error(kExitNoResult,
                        result.error() + "; `memtide endpoints` shows whether the tenant has moved");
  moves.push_back(*result);
  if (client.prints_json) return kExitSuccess;
  print_progress(source, fmt::format("moved tenant {:?} with {} items to {} at {}, with a pause of {:.0f} ms",
                                     options.tenant, result->at("item_count").get<uint64_t>(),
                                     options.destination, result->at("listen").get<std::string>(),
                                     result->at("pause_seconds").get<double>() * 1000));
  return kExitSuccess;
}

// An interrupted command leaves its move running.
Result<FleetStatus> wait_for_moves(const ClientOptions& client, const std::string& node, Duration timeout) {
  for (const TimePoint deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kMovePollInterval)) {
    Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, client.http);
    const Result<const RunningServer*> server =
        fleet.and_then([&](const FleetStatus& status) { return find_server(status, node); });
    if (!server) return tl::unexpected(server.error());
    const json& status = (*server)->status;
    if (!status.contains("moves"))
      return make_error("server {:?} runs a release without moves; upgrade it first", node);
    if (status.at("moves").empty()) return fleet;
    if (Clock::now() >= deadline)
      return make_error("a move from or to server {:?} is still in progress", node);
  }
}

int drain_server(const ClientOptions& client, const NodeIdentity& server, BorrowerLosses& losses) {
  const Result<json> response = send_command(client, server, "/v1/drain");
  return response ? wait_until_drained(client, server, losses) : report_error(kExitFailure, response.error());
}

// After a destination's refusal, it plans the remaining moves again. Returns the exit code.
int send_planned_moves(const ClientOptions& client, const NodeIdentity& source,
                       const EvacuateOptions& options, std::vector<PlannedMove> plan, json& moves) {
  std::vector<PlannedMove> refused_moves;
  while (!plan.empty()) {
    const PlannedMove move = plan.front();
    plan.erase(plan.begin());
    bool is_refused = false;
    const int exit_code =
        send_move(client, source,
                  {.tenant = move.tenant, .destination = move.destination, .timeout = options.move_timeout},
                  moves, &is_refused);
    if (exit_code == kExitSuccess) continue;
    if (!is_refused) return exit_code;
    refused_moves.push_back(move);
    const Result<std::vector<PlannedMove>> next_plan =
        wait_for_moves(client, source.name, options.move_timeout).and_then([&](const FleetStatus& fleet) {
          return plan_evacuation(**find_server(fleet, source.name), fleet, refused_moves);
        });
    if (!next_plan) return report_server_error(kExitFailure, next_plan.error());
    plan = *next_plan;
  }
  return kExitSuccess;
}

int move_and_count_losses(const ClientOptions& client, const FleetStatus& fleet, const RunningServer& source,
                          const MoveOptions& options) {
  const bool can_lend = source.status.at("mode") == "fleet" && source.status.at("draining") != true;
  if (const Result<> checked =
          check_move_capacity(fleet, source, options.tenant, options.destination, can_lend);
      !checked && !options.is_forced)
    return report_server_error(kExitFailure, checked.error());
  MoveLosses losses(client, fleet, source);
  json moves = json::array();
  if (const int exit_code = send_move(client, source.node, options, moves); exit_code != kExitSuccess)
    return exit_code;
  json result = moves.front();
  const std::string loss_clause = losses.record_losses(moves, options.timeout, result);
  if (client.prints_json) print_text(serialize_json(result) + '\n');
  if (!options.is_forced && result.at("lost_items") != 0)
    return report_error(kExitFailure, "the move is complete" + loss_clause);
  if (!client.prints_json && !loss_clause.empty())
    print_progress(source.node, "the move is complete" + loss_clause);
  return kExitSuccess;
}

}  // namespace

int run_move(const ClientOptions& client, const MoveOptions& options) {
  const Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, client.http);
  const Result<const RunningServer*> destination =
      fleet.and_then([&](const FleetStatus& status) { return find_server(status, options.destination); });
  const Result<const RunningServer*> source =
      destination.and_then([&](auto) { return select_source(client, *fleet, options); });
  if (!source) return report_server_error(kExitNoResult, source.error());
  if (*source != nullptr) return move_and_count_losses(client, *fleet, **source, options);
  const json& shard = *find_selected_shard(**destination, options);
  const json result{{"tenant", options.tenant},
                    {"shard", shard.value("shard", "")},
                    {"to", options.destination},
                    {"listen", shard.at("listen")}};
  client.prints_json
      ? print_text(serialize_json(result) + '\n')
      : print_progress((*destination)->node, fmt::format("has tenant {:?} already", options.tenant));
  return kExitSuccess;
}

int run_evacuate(const ClientOptions& client, const EvacuateOptions& options) {
  const Result<FleetStatus> fleet = wait_for_moves(client, options.node, options.move_timeout);
  if (!fleet) return report_server_error(kExitNoResult, fleet.error());
  const RunningServer& source = **find_server(*fleet, options.node);
  const Result<std::vector<PlannedMove>> plan = plan_evacuation(source, *fleet);
  if (!plan) return report_server_error(kExitFailure, plan.error() + ". Nothing has changed");
  for (const auto& [tenant, destination] : *plan) {
    if (const Result<> checked =
            check_move_capacity(*fleet, source, tenant, destination, /*are_neighbors_lenders=*/true);
        !checked && !options.is_forced)
      return report_server_error(kExitFailure, checked.error());
  }
  json result{{"node", options.node}, {"moves", json::array()}};
  if (options.is_dry_run) {
    for (const auto& [tenant, destination] : *plan) {
      result["moves"].push_back({{"tenant", tenant}, {"to", destination}});
      if (!client.prints_json)
        print_progress(source.node, fmt::format("would move tenant {:?} to {}", tenant, destination));
    }
    if (client.prints_json) print_text(serialize_json(result) + '\n');
    return kExitSuccess;
  }
  MoveLosses move_losses(client, *fleet, source);
  BorrowerLosses& losses = move_losses.get_borrower_losses();
  // The drain is first, unless the borrowers need the idle memory that the tenants take along.
  const DrainForecast forecast = forecast_drain(*fleet, source.status);
  int exit_code =
      forecast.needed_bytes <= forecast.idle_bytes ? drain_server(client, source.node, losses) : kExitSuccess;
  if (exit_code == kExitSuccess) {
    exit_code = send_planned_moves(client, source.node, options, *plan, result["moves"]);
    if (exit_code == kExitFailure && result["moves"].empty() && source.status.at("draining") == false &&
        send_command(client, source.node, "/v1/undrain"))
      return report_error(exit_code, "no tenant has moved, and the server lends again");
  }
  if (exit_code == kExitSuccess) exit_code = drain_server(client, source.node, losses);
  if (exit_code == kExitSuccess) {
    const Result<json> status = fetch_status(client, source.node);
    if (!status || !status->at("tenants").empty())
      exit_code = report_error(kExitFailure, status ? "the server still has a tenant" : status.error());
  }
  if (exit_code != kExitSuccess)
    return report_error(exit_code, "the evacuation is incomplete; run it again to continue");
  const std::string loss_clause = move_losses.record_losses(result["moves"], options.move_timeout, result);
  result["draining"] = true;
  if (client.prints_json) {
    print_text(serialize_json(result) + '\n');
  } else {
    print_progress(source.node, fmt::format("evacuated and drained{}. Give its clients the addresses of "
                                            "`memtide endpoints` before you stop it",
                                            loss_clause));
  }
  return options.is_forced || result.at("lost_items") == 0
             ? kExitSuccess
             : report_error(kExitFailure, "the evacuation is complete" + loss_clause);
}

int run_stop_forwarding(const ClientOptions& client, const std::string& tenant) {
  const Result<NodeIdentity> server = find_selected_server(client);
  if (!server) return report_error(kExitNoResult, server.error());
  const Result<json> result = send_command(client, *server, "/v1/stop-forwarding", {{"tenant", tenant}});
  if (!result) return report_error(kExitFailure, result.error());
  const std::vector<std::string> addresses = result->at("closed_addresses");
  if (client.prints_json) {
    print_text(serialize_json(*result) + '\n');
  } else {
    print_progress(*server, addresses.empty() ? "no such address forwards"
                                              : fmt::format("closed {}", fmt::join(addresses, ", ")));
  }
  return kExitSuccess;
}

}  // namespace memtide
