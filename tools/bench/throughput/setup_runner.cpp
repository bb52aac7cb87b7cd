#include "tools/bench/throughput/setup_runner.h"

#include <algorithm>
#include <future>
#include <thread>

#include "base/units.h"
#include "tools/bench/systems/probes.h"
#include "tools/bench/systems/server_group.h"

namespace memtide::bench {
namespace {

constexpr uint32_t kMaxConnections = 10'000;
constexpr uint64_t kMinLenderMib = 8;
// Where memtide borrows, memcached gets this multiple of the tenant's size.
constexpr uint64_t kMemcachedMemoryFactor = 3;
constexpr uint32_t kPrefillConnections = 16;
constexpr uint64_t kPrefillRoundBytes = 64 * kKiB;
constexpr auto kPrefillTimeout = std::chrono::hours(1);
// A borrower is warm when it hits this often. Otherwise it is measured as it is after kMaxWarmupRuns.
constexpr double kWarmHitRatio = 0.999;
constexpr int kMaxWarmupRuns = 20;
constexpr int kMeasurementsPerWarmup = 5;
constexpr auto kResidentPollInterval = std::chrono::milliseconds(100);

struct System {
  std::string name;
  std::unique_ptr<ServerGroup> servers;
  HostPort address;
  HostPort lender_address;  // Of the first lender's tenant.
  HostPort lender_admin_address;
};

uint64_t compute_lender_bytes(const Setup& setup) {
  const uint64_t total_bytes = setup.lender_memory_factor * setup.memory_bytes;
  return std::max(total_bytes / setup.lender_count / kMiB, kMinLenderMib) * kMiB;
}

// The first server has the measured tenant, and the others are its lenders.
std::vector<Config> make_memtide_configs(const Setup& setup) {
  const HostPort any_port{"127.0.0.1", 0};
  std::vector<Config> configs(1 + setup.lender_count);
  for (size_t index = 0; index < configs.size(); ++index) {
    const uint64_t size_bytes = index == 0 ? setup.memory_bytes : compute_lender_bytes(setup);
    configs[index] = {
        .node = {.name = fmt::format("server-{}", index),
                 .peer_listen = any_port,
                 .admin_listen = any_port,
                 .worker_threads = index == 0 || setup.lender_count == 1 ? setup.server_threads : 1},
        .trading = {.injected_latency = setup.injected_latency},
        .tenants = {{.name = index == 0 ? "benchmark" : fmt::format("lender-{}", index),
                     .listen = any_port,
                     .size_bytes = size_bytes,
                     .floor_bytes = index == 0 ? size_bytes : size_bytes / 4 / kMiB * kMiB}}};
  }
  return configs;
}

// memtide makes its pool resident in the background, which is no part of a request's cost.
void wait_until_resident(const std::vector<pid_t>& pids) {
  for (uint64_t previous_bytes = 0;;) {
    const uint64_t resident_bytes = measure_processes(pids).resident_bytes;
    if (resident_bytes < previous_bytes + kMiB) return;
    previous_bytes = resident_bytes;
    std::this_thread::sleep_for(kResidentPollInterval);
  }
}

class SetupRunner {
 public:
  SetupRunner(const Setup& setup, const ThroughputOptions& options)
      : setup_(setup),
        options_(options),
        client_options_{options.client_threads != 0 ? options.client_threads
                                                    : std::clamp(std::thread::hardware_concurrency() / 2, 1U,
                                                                 2 * setup.server_threads),
                        options.has_polling_clients} {}

  Result<std::vector<CaseResult>> run_cases() {
    for (const std::string& name : options_.systems) {
      if (!is_applicable(name)) continue;
      System& system =
          systems_.emplace_back(System{name, std::make_unique<ServerGroup>(options_.log_directory / name)});
      const Result<> started = start_servers(system).and_then([&] { return prefill_system(system); });
      if (!started) return make_error("{}: {}", name, started.error());
    }
    std::vector<CaseResult> results;
    for (const Case& definition : setup_.cases) {
      fmt::print(stderr, "Measuring {}\n", definition.name);
      CaseResult& result = results.emplace_back(CaseResult{setup_, definition});
      result.setup.cases.clear();
      if (const Result<> measured = measure_case(result); !measured) {
        return make_error("{}: {}", definition.name, measured.error());
      }
    }
    return results;
  }

 private:
  bool is_applicable(const std::string& system_name) const {
    if (system_name == kCannedServer) return setup_.has_roofline;
    return system_name != kMemcachedServer || !setup_.cases.front().targets_lender;
  }

  Result<> start_servers(System& system) const {
    const auto store_address = [&](const std::vector<HostPort>& addresses) {
      system.address = addresses.front();
    };
    if (system.name == kMemcachedServer) {
      const uint64_t memory_bytes =
          setup_.memory_bytes * (setup_.lender_count == 0 ? 1 : kMemcachedMemoryFactor);
      return system.servers->start_memcached({{memory_bytes / kMiB, setup_.server_threads, kMaxConnections}})
          .map(store_address);
    }
    if (system.name == kCannedServer) {
      return system.servers
          ->start_programs({{std::filesystem::read_symlink("/proc/self/exe"), "canned-server", "--threads",
                             std::to_string(setup_.server_threads), "--value-bytes",
                             std::to_string(setup_.dataset.value_bytes)}})
          .map(store_address);
    }
    const std::filesystem::path& executable =
        system.name == kBaselineServer ? options_.baseline_executable : options_.executable;
    return system.servers->start_memtide(executable, make_memtide_configs(setup_))
        .map([&](const std::vector<Config>& configs) {
          const Config& lender = configs[std::min<size_t>(1, setup_.lender_count)];
          system.address = configs.front().tenants.front().listen;
          system.lender_address = lender.tenants.front().listen;
          system.lender_admin_address = lender.node.admin_listen;
        });
  }

  Result<RoundResult> apply_load(const HostPort& address, const Dataset& dataset, const LoadShape& shape,
                                 Duration duration) const {
    return RoundClient::open_connections(address, dataset, shape, client_options_)
        .and_then([&](const std::unique_ptr<RoundClient>& client) { return client->run_load(duration); })
        .and_then([](RoundResult result) -> Result<RoundResult> {
          if (result.counters.wrong_values == 0) return result;
          return make_error("{} wrong values outside the measurement", result.counters.wrong_values);
        });
  }

  Result<> prefill_tenant(const HostPort& address, const Dataset& dataset) const {
    const auto depth =
        static_cast<uint32_t>(kPrefillRoundBytes / (kDatasetKeyBytes + dataset.value_bytes) + 1);
    const LoadShape shape{
        .steps = {{Verb::kSet}}, .depth = depth, .connection_count = kPrefillConnections, .is_prefill = true};
    return apply_load(address, dataset, shape, kPrefillTimeout).map([](const RoundResult&) {});
  }

  Result<> prefill_system(const System& system) const {
    fmt::print(stderr, "Started {} (pid {}) with {} threads and {}, for {} keys of {} B\n", system.name,
               system.servers->list_pids().front(), setup_.server_threads, format_size(setup_.memory_bytes),
               format_count(setup_.dataset.key_count), setup_.dataset.value_bytes);
    if (system.name == kCannedServer) return {};
    wait_until_resident(system.servers->list_pids());
    return prefill_tenant(system.address, setup_.dataset);
  }

  // Runs cache-aside traffic until the tenant has borrowed memory for the whole dataset.
  Result<> warm_up_borrower(const System& system) const {
    const LoadShape shape{.depth = 32, .is_multi_get = true, .fills_misses = true};
    for (int run = 0; run < kMaxWarmupRuns; ++run) {
      const Result<RoundResult> result =
          apply_load(system.address, setup_.dataset, shape, options_.duration / 2);
      if (!result) return tl::unexpected(result.error());
      const RoundCounters& counters = result->counters;
      if (counters.hits >= kWarmHitRatio * static_cast<double>(counters.hits + counters.misses)) break;
    }
    return {};
  }

  // Turns a share of memcached's maximum into a rate.
  Result<> resolve_rate(Case& definition) const {
    if (definition.memcached_rate_share == 0) return {};
    const auto memcached = std::ranges::find(systems_, kMemcachedServer, &System::name);
    if (memcached == systems_.end()) return make_error("--systems must include memcached");
    return apply_load(memcached->address, setup_.dataset, definition.shape, options_.duration)
        .map([&](const RoundResult& result) {
          definition.shape.keys_per_second =
              definition.memcached_rate_share * result.counters.operations / result.seconds;
        });
  }

  Result<> measure_case(CaseResult& result) const {
    if (auto resolved = resolve_rate(result.definition); !resolved) return resolved;
    for (unsigned repeat = 0; repeat < options_.repeat_count; ++repeat) {
      for (const System& system : systems_) {
        const Result<> warmed = setup_.lender_count == 0 ? Result<>() : warm_up_borrower(system);
        Result<Measurement> measurement =
            warmed.and_then([&] { return measure_system(system, result.definition); });
        if (!measurement) return make_error("{}: {}", system.name, measurement.error());
        result.measurements[system.name].push_back(std::move(*measurement));
      }
    }
    return {};
  }

  // Runs the case's background load and its recall.
  Result<> run_background_work(const System& system, const Case& definition) const {
    auto recall = std::async(std::launch::async, [&]() -> Result<> {
      if (!definition.has_recall || system.name == kMemcachedServer) return {};
      std::this_thread::sleep_for(options_.duration / 4);
      return run_admin_command(options_.executable, "recall", system.lender_admin_address,
                               system.servers->get_directory() / "recall.log");
    });
    if (!definition.background) return recall.get();
    return apply_load(system.address, setup_.dataset, *definition.background, options_.duration)
        .and_then([&](const RoundResult&) { return recall.get(); });
  }

  // Returns a client for the case's own load, after its warm-up.
  Result<std::unique_ptr<RoundClient>> prepare_client(const System& system, const Case& definition) const {
    const HostPort& address = definition.targets_lender ? system.lender_address : system.address;
    Dataset dataset = setup_.dataset;
    if (definition.local_key_count != 0) {
      dataset.key_count = std::min(dataset.key_count, definition.local_key_count);
      const Result<> filled = system.name == kCannedServer ? Result<>() : prefill_tenant(address, dataset);
      if (!filled) return tl::unexpected(filled.error());
    }
    auto client = RoundClient::open_connections(address, dataset, definition.shape, client_options_);
    if (!client) return client;
    const Result<RoundResult> warmup = (*client)->run_load(options_.duration / kMeasurementsPerWarmup);
    if (!warmup) return tl::unexpected(warmup.error());
    return client;
  }

  Result<Measurement> measure_system(const System& system, const Case& definition) const {
    const auto client = prepare_client(system, definition);
    if (!client) return tl::unexpected(client.error());
    const std::vector<pid_t> pids = system.servers->list_pids();
    ServerStats initial_stats = fetch_stats(system.address).value_or(ServerStats());
    auto background_work =
        std::async(std::launch::async, [&] { return run_background_work(system, definition); });
    const double initial_cpu_seconds = measure_processes(pids).cpu_seconds;
    Result<RoundResult> load = (*client)->run_load(options_.duration);
    const double cpu_seconds = measure_processes(pids).cpu_seconds - initial_cpu_seconds;
    ServerStats stats = fetch_stats(system.address).value_or(initial_stats);
    const auto get_increase = [&](const char* name) { return stats[name] - initial_stats[name]; };
    return background_work.get().and_then([&] { return load; }).map([&](RoundResult result) {
      return Measurement{.load = std::move(result),
                         .cpu_seconds = cpu_seconds,
                         .resident_bytes = measure_processes({pids.data(), 1}).resident_bytes,
                         .peak_resident_bytes = measure_peak_resident_bytes(pids.front()),
                         .index_bytes = stats["hash_bytes"],
                         .item_count = stats["curr_items"],
                         .evicted_items = get_increase("evictions"),
                         .remote_hits = get_increase("memtide_remote_hits"),
                         .demoted_bytes = get_increase("memtide_demoted_bytes")};
    });
  }

  const Setup& setup_;
  const ThroughputOptions& options_;
  ClientOptions client_options_;
  std::vector<System> systems_;
};

}  // namespace

Result<std::vector<CaseResult>> run_setup(const Setup& setup, const ThroughputOptions& options) {
  if (!setup.restarts_servers) return SetupRunner(setup, options).run_cases();
  ThroughputOptions single_repeat = options;
  single_repeat.repeat_count = 1;
  Result<std::vector<CaseResult>> results = SetupRunner(setup, single_repeat).run_cases();
  for (unsigned repeat = 1; results && repeat < options.repeat_count; ++repeat) {
    Result<std::vector<CaseResult>> repeated = SetupRunner(setup, single_repeat).run_cases();
    if (!repeated) return repeated;
    for (size_t index = 0; index < repeated->size(); ++index) {
      for (auto& [system, runs] : (*repeated)[index].measurements) {
        (*results)[index].measurements[system].push_back(std::move(runs.front()));
      }
    }
  }
  return results;
}

}  // namespace memtide::bench
