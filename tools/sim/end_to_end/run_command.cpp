#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>

#include "base/log.h"
#include "base/parsed_option.h"
#include "base/units.h"
#include "config/value_parsers.h"
#include "tools/sim/commands.h"
#include "tools/sim/end_to_end/simulation.h"
#include "tools/sim/faults/violation.h"
#include "tools/sim/scale/result_table.h"

namespace memtide::sim {
namespace {

using Json = nlohmann::ordered_json;

struct CommandOptions {
  std::filesystem::path path;
  bench::WorkloadOptions workload;
  SimulationOptions simulation;
  std::optional<Duration> round_trip;
  std::optional<Duration> mean_jitter;
  std::optional<uint64_t> link_bytes_per_second;
  std::string watched_tenant;
  bool prints_json = false;
};

double to_milliseconds(Duration duration) { return 1e3 * to_seconds(duration); }

Json describe_phases(const bench::Workload& workload, const SimulationResult& result,
                     const std::string& group) {
  Json rows = Json::array();
  for (size_t phase = 0; phase < workload.phases.size(); ++phase) {
    bench::Counters counters;
    bench::LatencyHistogram latencies;
    for (size_t index = 0; index < result.tenants.size(); ++index) {
      if (workload.tenants[index].group != group) continue;
      counters += result.tenants[index].phases[phase];
      latencies += result.tenants[index].get_latencies[phase];
    }
    rows.push_back({{"tenants", group},
                    {"phase", workload.phases[phase].name},
                    {"gets", counters.gets},
                    {"database_reads", counters.get_database_reads()},
                    {"failed_gets", counters.failed_gets},
                    {"sets", counters.sets},
                    {"failed_writes", counters.failed_mutations},
                    {"p50_ms", to_milliseconds(latencies.get_quantile(0.5))},
                    {"p99_ms", to_milliseconds(latencies.get_quantile(0.99))},
                    {"max_ms", to_milliseconds(latencies.get_quantile(1))}});
  }
  return rows;
}

Json describe_tenant(const TenantOutcome& tenant) {
  return {{"tenant", tenant.name},
          {"local_pages", tenant.usage.local_pages},
          {"remote_pages", tenant.usage.remote_pages},
          {"longest_stall_ms", to_milliseconds(tenant.longest_stall)},
          {"blocked_ms", to_milliseconds(tenant.blocked_time)},
          {"remote_ms", to_milliseconds(tenant.remote_time)},
          {"evicted", tenant.counters[Counter::kEvictedItems]},
          {"recalled", tenant.counters[get_removal_counter(Cause::kRecalled)]},
          {"lender_lost", tenant.counters[get_removal_counter(Cause::kLenderLost)]},
          {"audited", tenant.audited_items},
          {"lost", tenant.lost_items},
          {"wrong_values", tenant.wrong_values}};
}

void print_counters(const bench::Tenant& tenant, Duration elapsed, ServerModel& server) {
  const Cache& cache = server.get_cache(tenant.name);
  const CacheUsage usage = cache.get_usage(server.get_machine().get_time());
  const CacheCounters counters = cache.get_counters();
  const ReplicaReport replicas = cache.get_replica_report(server.get_machine().get_time());
  fmt::print(stderr,
             "seconds={:.2f} local_pages={} remote_pages={} free_remote_pages={} items={} misses={} "
             "unavailable={} evicted={} stored_bytes={} demoted_bytes={} relocated_bytes={} "
             "replica_pages={} replicated_bytes={} rack_survival_share={:.3f}\n",
             to_seconds(elapsed), usage.local_pages, usage.remote_pages, usage.free_remote_pages,
             usage.item_count, counters.count_misses(), counters[get_miss_counter(Cause::kUnavailable)],
             counters[Counter::kEvictedItems], counters[Counter::kStoredBytes],
             counters[Counter::kDemotedBytes], counters[Counter::kRelocatedBytes], replicas.page_count,
             replicas.written_bytes, replicas.rack_survival_share);
}

void print_result(const bench::Workload& workload, const SimulationResult& result, bool prints_json) {
  Json phases = Json::array();
  Json tenants = Json::array();
  for (size_t index = 0; index < result.tenants.size(); ++index) {
    tenants.push_back(describe_tenant(result.tenants[index]));
    const std::string& group = workload.tenants[index].group;
    if (index > 0 && workload.tenants[index - 1].group == group) continue;
    for (Json& row : describe_phases(workload, result, group)) phases.push_back(std::move(row));
  }
  uint64_t request_count = 0;
  uint64_t refusal_count = 0;
  for (const StatusSnapshot& server : result.servers) {
    request_count += server.counters.requests_received;
    refusal_count += server.counters.requests_refused;
  }
  if (prints_json) {
    const Json document{{"seconds", to_seconds(result.duration)},
                        {"lease_requests", request_count},
                        {"refused_requests", refusal_count},
                        {"phases", phases},
                        {"tenants", tenants}};
    return fmt::print("{}\n", document.dump(2));
  }
  fmt::print("Simulated: {} on {} servers, {:.2f} s, {} lease requests, {} of them refused\n", workload.name,
             workload.server_count, to_seconds(result.duration), request_count, refusal_count);
  scale::print_rows(phases);
  fmt::print("\n");
  scale::print_rows(tenants);
}

void run_command(CommandOptions options) {
  set_log_level("error");
  bench::Workload workload = unwrap_result(bench::load_workload(options.path, options.workload));
  const bench::Link link = workload.link.value_or(kDefaultLink);
  workload.link = {options.round_trip.value_or(link.round_trip),
                   options.mean_jitter.value_or(link.mean_jitter),
                   options.link_bytes_per_second.value_or(link.bytes_per_second)};
  options.simulation.seed = options.workload.seed.value_or(options.simulation.seed);
  for (const Fault& fault : options.simulation.faults) {
    if (fault.server >= workload.server_count)
      throw CLI::ValidationError(fmt::format("the workload has no server {}", fault.server));
  }
  if (!options.watched_tenant.empty()) {
    const auto tenant = std::ranges::find(workload.tenants, options.watched_tenant, &bench::Tenant::name);
    if (tenant == workload.tenants.end())
      throw CLI::ValidationError("--watch", "the workload has no such tenant");
    options.simulation.observe_servers = [tenant](Duration elapsed, std::deque<ServerModel>& servers) {
      print_counters(*tenant, elapsed, servers[tenant->server_index]);
    };
  }
  try {
    const SimulationResult result = run_simulation(workload, options.simulation);
    print_result(workload, result, options.prints_json);
    if (std::ranges::any_of(result.tenants, &TenantOutcome::wrong_values)) throw CLI::RuntimeError(1);
  } catch (const Violation& violation) {
    fmt::print(stderr, "{}\n", violation.what());
    throw CLI::RuntimeError(1);
  }
}

void add_fault_option(CLI::App& command, const std::string& name, Fault::Kind kind,
                      std::vector<Fault>& faults, const std::string& description) {
  using Arguments = std::vector<std::tuple<uint32_t, std::string, std::string>>;
  const auto add_faults = [kind, &faults](const Arguments& arguments) {
    for (const auto& [server, start, duration] : arguments)
      faults.push_back(
          {kind, server, unwrap_result(parse_duration(start)), unwrap_result(parse_duration(duration))});
  };
  command.add_option_function<Arguments>(name, add_faults, description)->type_name("SERVER START DURATION");
}

void add_model_options(CLI::App& command, SimulationOptions& options) {
  add_parsed_option(command, "--mode", "MODE", options.mode, parse_trading_mode,
                    "fleet (default), local or off");
  command.add_option("--cpu-slowdown", options.cpu.slowdown, "Multiplies all CPU times")
      ->check(CLI::Range(0.01, 1000.0));
  add_parsed_option(command, "--timeout", "DURATION", options.timeout, parse_duration,
                    "A request fails if it cannot be sent for this long. 2s by default");
  add_fault_option(command, "--stop", Fault::Kind::kStop, options.faults, "Stops a server's process");
  add_fault_option(command, "--drain", Fault::Kind::kDrain, options.faults,
                   "Drains a server, with DURATION as its notice");
}

void add_link_options(CLI::App& command, CommandOptions& options) {
  const auto parse_delay = restrict_range(parse_duration, "0", "1s");
  add_parsed_option(command, "--round-trip", "DURATION", options.round_trip, parse_delay,
                    "Replaces that of the workload's link, which is 200us if it has none");
  add_parsed_option(command, "--jitter", "DURATION", options.mean_jitter, parse_delay,
                    "Replaces that of the link");
  add_parsed_option(command, "--link-bandwidth", "RATE", options.link_bytes_per_second,
                    restrict_range(parse_rate, "1Mbit/s", "100Gbit/s"), "Replaces the link's rate");
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<CommandOptions>();
  CLI::App& command = *app.add_subcommand(
      "run", "Run a memtide-bench workload on production caches, sessions and trackers, in virtual time");
  command.add_option("workload", options->path, "Workload file")->required();
  command.add_option("--trace-directory", options->workload.trace_directory, "Base of relative trace paths");
  command.add_option("--seed", options->workload.seed, "Of the workload and the servers");
  add_link_options(command, *options);
  add_model_options(command, options->simulation);
  command.add_option("--watch", options->watched_tenant, "Prints this tenant's counters every 250 ms")
      ->type_name("TENANT");
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.callback([options] { run_command(*options); });
}

}  // namespace memtide::sim
