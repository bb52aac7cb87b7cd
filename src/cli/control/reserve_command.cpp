// `memtide reserve`.
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "admin/reports.h"
#include "base/text.h"
#include "base/units.h"
#include "cli/common/output.h"
#include "cli/common/server_requests.h"
#include "cli/control/reservation_plan.h"
#include "cluster/core/wire.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kPollInterval = std::chrono::milliseconds(250);
// A server that takes longer to give its status does not delay the next poll.
constexpr Duration kPollTimeout = std::chrono::seconds(2);
// A reservation that makes no progress for this long has a shortfall.
constexpr auto kStallTimeout = std::chrono::seconds(10);
// Until then the servers' offers may still have the pages that the tenant holds.
constexpr auto kOfferRefreshTime = std::chrono::milliseconds(1500);

// With --node, a fleet of that server alone.
Result<FleetStatus> fetch_candidate_servers(const ClientOptions& client) {
  if (client.node.empty()) return fetch_fleet_status(client.admin_address, client.http);
  return find_selected_server(client).and_then([&](const NodeIdentity& server) {
    return fetch_status(client, server).map([&](json status) {
      return FleetStatus{.servers = {{server, std::move(status)}}};
    });
  });
}

// A member's summary may omit its smallest tenants, and the server then counts as having a shard.
Result<> check_all_shards_answer(const FleetStatus& fleet, const std::string& tenant) {
  for (const auto* servers : {&fleet.unreachable, &fleet.stopped}) {
    for (const auto& [member, error] : *servers) {
      const ServerSummary& summary = member.summary;
      const bool is_listed = std::ranges::count(summary.tenant_names, tenant) > 0 ||
                             std::ranges::count(summary.omitted_name_hashes, hash_tenant_name(tenant)) > 0;
      if (!is_listed &&
          summary.tenant_names.size() + summary.omitted_name_hashes.size() == summary.tenant_count)
        continue;
      return make_error(
          R"(server "{}" {} a shard of tenant "{}" and does not answer; start it, `memtide forget` it, )"
          "or select each shard with --node",
          escape_control_characters(member.node.name), is_listed ? "has" : "may have",
          escape_control_characters(tenant));
    }
  }
  return {};
}

// Returns once `total_bytes` are held, or without --wait available, or when that is out of reach or has
// stalled.
Result<ReservationProgress> follow_progress(const ClientOptions& client, const ReserveOptions& options,
                                            const std::vector<ShardReservation>& shards,
                                            uint64_t total_bytes) {
  const HttpClientOptions http{.timeout = std::min(client.http.timeout, kPollTimeout)};
  const TimePoint refresh_time = Clock::now() + kOfferRefreshTime;
  uint64_t most_held_bytes = 0;
  for (TimePoint deadline = Clock::now() + kStallTimeout;;) {
    std::this_thread::sleep_for(kPollInterval);
    const bool counts_offers = !options.waits && Clock::now() >= refresh_time;
    const Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, http);
    if (!fleet && Clock::now() < deadline) continue;
    if (!fleet) return make_error("cannot follow the reservation: {}", fleet.error());
    const ReservationProgress progress = measure_progress(*fleet, options.tenant, shards);
    if (progress.held_bytes > most_held_bytes) {
      most_held_bytes = progress.held_bytes;
      deadline = Clock::now() + kStallTimeout;
      if (options.waits && !client.prints_json)
        print_text(
            fmt::format("{} of {} held\n", format_size(progress.held_bytes), format_size(total_bytes)));
    }
    const bool is_met = (counts_offers ? progress.available_bytes : progress.held_bytes) >= total_bytes;
    const bool has_all_shards = std::ranges::none_of(fleet->unreachable, [&](const AbsentServer& server) {
      return std::ranges::count(shards, server.member.node.name,
                                [](const auto& shard) { return shard.server.name; }) > 0;
    });
    if (is_met || (has_all_shards && progress.attainable_bytes < total_bytes) || Clock::now() >= deadline)
      return progress;
  }
}

std::string describe_shortfall(const ReserveOptions& options, const ReservationProgress& progress,
                               uint64_t total_bytes) {
  const std::string cause =
      progress.attainable_bytes < total_bytes
          ? fmt::format("floors, drains, zones, trading modes and max_remote allow at most {}",
                        format_size(progress.attainable_bytes))
          : fmt::format("it has gained no idle memory for {}", format_duration(kStallTimeout));
  return fmt::format(R"(shortfall: tenant "{}" holds {} of {}, and {})", options.tenant,
                     format_size(progress.held_bytes), format_size(total_bytes), cause);
}

// Returns the servers' responses. A failure does not keep the other shards from changing.
Result<json> send_reservations(const ClientOptions& client, const ReserveOptions& options,
                               const std::vector<ShardReservation>& shards) {
  json responses = json::array();
  std::string error;
  for (const auto& [server, size_bytes, duration] : shards) {
    const Result<json> response = send_command(client, server, "/v1/reserve",
                                               {{"tenant", options.tenant},
                                                {"size", fmt::format("{}B", size_bytes)},
                                                {"duration", fmt::format("{:f}s", to_seconds(duration))}});
    if (!response) {
      error = response.error();
      continue;
    }
    responses.push_back(*response);
    if (client.prints_json) continue;
    print_progress(server, size_bytes == 0
                               ? fmt::format(R"(tenant "{}" has no reservation now)", options.tenant)
                               : fmt::format(R"(tenant "{}" reserves {} in all for {})", options.tenant,
                                             format_size(size_bytes), format_duration(duration)));
  }
  if (!error.empty())
    return make_error("{}; {} of {} shards were changed", error, responses.size(), shards.size());
  return responses;
}

void print_outcome(const ClientOptions& client, const ReserveOptions& options, const json& responses,
                   uint64_t total_bytes, uint64_t held_bytes, uint64_t shortfall_bytes) {
  if (!client.prints_json) return;
  // A tenant with one shard also has the fields of its server's response.
  json document = responses.size() == 1 ? responses.front() : json::object();
  document.update({{"tenant", options.tenant},
                   {"reserved_bytes", total_bytes},
                   {"held_bytes", held_bytes},
                   {"shortfall_bytes", shortfall_bytes},
                   {"shards", responses}});
  print_text(serialize_json(document) + '\n');
}

// Replaces the reservations `earlier` with `shards`, or restores them on a failure. Returns the exit code.
int change_reservations(const ClientOptions& client, const ReserveOptions& options, const FleetStatus& fleet,
                        const std::vector<ShardReservation>& earlier,
                        const std::vector<ShardReservation>& shards) {
  uint64_t total_bytes = 0;
  for (const ShardReservation& shard : shards) total_bytes += shard.size_bytes;
  // Even a brief reservation would evict cold items everywhere.
  const ReservationProgress initial = measure_progress(fleet, options.tenant, shards);
  if (initial.attainable_bytes < total_bytes) {
    print_outcome(client, options, json::array(), total_bytes, initial.held_bytes,
                  total_bytes - initial.attainable_bytes);
    return report_error(kExitFailure,
                        describe_shortfall(options, initial, total_bytes) + "; nothing has changed");
  }
  // A lowered shard loses its idle items, which no withdrawal restores. So the others are raised first.
  std::vector<ShardReservation> raised = shards;
  for (size_t index = 0; index < raised.size(); ++index)
    raised[index].size_bytes = std::max(raised[index].size_bytes, earlier[index].size_bytes);
  const uint64_t surplus_bytes =
      measure_progress(fleet, options.tenant, raised).held_bytes - initial.held_bytes;
  bool has_released_surplus = false;
  const auto withdraw_reservation = [&](int exit_code, const std::string& cause) {
    report_error(exit_code, cause);
    if (options.size_bytes == 0) return exit_code;
    if (has_released_surplus)
      report_error(exit_code, fmt::format("shards were lowered by {} meanwhile, and may have lost idle items",
                                          format_size(surplus_bytes)));
    const Result<json> restored = send_reservations(client, options, earlier);
    return report_error(exit_code, restored
                                       ? "the reservation is withdrawn, and any earlier one is in force again"
                                       : "cannot withdraw the reservation: " + restored.error());
  };
  const auto get_shortfall = [&](const ReservationProgress& progress) {
    return total_bytes -
           (options.waits ? progress.held_bytes : std::max(progress.held_bytes, progress.available_bytes));
  };
  const auto report_outcome = [&](const json& responses, const ReservationProgress& progress) {
    print_outcome(client, options, responses, total_bytes, progress.held_bytes, get_shortfall(progress));
    return get_shortfall(progress) == 0
               ? kExitSuccess
               : withdraw_reservation(kExitFailure, describe_shortfall(options, progress, total_bytes));
  };
  Result<ReservationProgress> progress = ReservationProgress();
  if (surplus_bytes > 0 && initial.held_bytes < total_bytes) {
    const Result<json> responses = send_reservations(client, options, raised);
    if (!responses) return withdraw_reservation(kExitFailure, responses.error());
    progress = follow_progress(client, options, shards, total_bytes);
    if (!progress) return withdraw_reservation(kExitNoResult, progress.error());
    if (get_shortfall(*progress) > surplus_bytes) return report_outcome(*responses, *progress);
  }
  has_released_surplus = surplus_bytes > 0;
  const Result<json> responses = send_reservations(client, options, shards);
  if (!responses) return withdraw_reservation(kExitFailure, responses.error());
  if (get_shortfall(*progress) > 0) progress = follow_progress(client, options, shards, total_bytes);
  if (!progress) return withdraw_reservation(kExitNoResult, progress.error());
  return report_outcome(*responses, *progress);
}

}  // namespace

int run_reserve(const ClientOptions& client, const ReserveOptions& options) {
  if (options.size_bytes > 0 && !options.duration)
    return report_error(kExitNoResult, "--for DURATION is required unless SIZE is 0");
  const Result<FleetStatus> fleet = fetch_candidate_servers(client);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  const Result<> complete = check_all_shards_answer(*fleet, options.tenant);
  if (!complete && options.size_bytes > 0) return report_error(kExitNoResult, complete.error());
  const std::vector<ShardReservation> shards =
      split_reservation(*fleet, options.tenant, options.size_bytes, options.duration.value_or(Duration()));
  if (shards.empty() && complete) {
    return report_error(kExitNoResult,
                        client.node.empty()
                            ? fmt::format(R"(no server has a tenant "{}")", options.tenant)
                            : fmt::format(R"(server "{}" has no tenant "{}")", client.node, options.tenant));
  }
  const Result<FleetStatus> whole_fleet =
      client.node.empty() ? fleet : fetch_fleet_status(client.admin_address, client.http);
  if (!whole_fleet) return report_error(kExitNoResult, whole_fleet.error());
  if (complete)
    return change_reservations(client, options, *whole_fleet, list_reservations(*fleet, options.tenant),
                               shards);
  const Result<json> responses = send_reservations(client, options, shards);
  return responses ? report_error(kExitNoResult, complete.error())
                   : report_error(kExitFailure, responses.error());
}

}  // namespace memtide
