#include "bench/throughput/setup_runner.h"

#include <algorithm>
#include <future>

#include "base/units.h"
#include "bench/systems/probes.h"
#include "bench/systems/server_group.h"

namespace memtide::bench {
namespace {

constexpr uint32_t kMaxConnections = 10'000;
constexpr uint32_t kPrefillConnections = 16;
constexpr uint64_t kPrefillRoundBytes = 64 * kKiB;
constexpr auto kPrefillTimeout = std::chrono::hours(1);
// A borrower is warm when it hits this often. Otherwise it is measured as it is after kMaxWarmupRuns.
constexpr double kWarmHitRatio = 0.999;
constexpr int kMaxWarmupRuns = 20;
constexpr int kMeasurementsPerWarmup = 5;
constexpr uint32_t kLenderDatasetDivisor = 100;

struct System {
  std::string name;
  std::unique_ptr<ServerGroup> servers;
  HostPort address;
  HostPort lender_address;  // Of the first lender's tenant.
};

// The lenders' idle memory is 1.5 times the borrower's size.
std::vector<Config> make_memtide_configs(const Setup& setup) {
  const HostPort any_port{"127.0.0.1", 0};
  std::vector<Config> configs(1 + setup.lender_count);
  for (size_t index = 0; index < configs.size(); ++index) {
    const uint64_t size_bytes =
        index == 0 ? setup.memory_bytes
                   : std::max(2 * setup.memory_bytes / setup.lender_count / kMiB, uint64_t{8}) * kMiB;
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

class SetupRunner {
 public:
  SetupRunner(const Setup& setup, const ThroughputOptions& options)
      : setup_(setup),
        options_(options),
        lender_dataset_{std::max(setup.dataset.key_count / kLenderDatasetDivisor, 1U),
                        setup.dataset.value_bytes},
        client_threads_(options.client_threads != 0 ? options.client_threads
                                                    : std::clamp(std::thread::hardware_concurrency() / 2, 1U,
                                                                 2 * setup.server_threads)) {}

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
    return system_name == kMemtideServer || !has_lender_cases();
  }

  bool has_lender_cases() const { return setup_.cases.front().borrower_keys_per_second.has_value(); }

  Result<> start_servers(System& system) const {
    const auto store_address = [&](const std::vector<HostPort>& addresses) {
      system.address = addresses.front();
    };
    if (system.name == kMemcachedServer) {
      const uint64_t memory_bytes = setup_.memory_bytes * (setup_.lender_count == 0 ? 1 : 3);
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
    return system.servers->start_memtide(options_.executable, make_memtide_configs(setup_))
        .map([&](const std::vector<Config>& configs) {
          system.address = configs.front().tenants.front().listen;
          system.lender_address = configs.back().tenants.front().listen;
        });
  }

  Result<RoundResult> apply_load(const HostPort& address, const Dataset& dataset, const LoadShape& shape,
                                 Duration duration) const {
    return RoundClient::connect(address, dataset, shape, client_threads_)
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
    if (has_lender_cases()) {
      if (auto filled = prefill_tenant(system.lender_address, lender_dataset_); !filled) return filled;
    }
    return prefill_tenant(system.address, setup_.dataset);
  }

  // Runs cache-aside traffic until the tenant has borrowed memory for the whole dataset.
  Result<> warm_borrower(const System& system) const {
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
        const Result<> warmed = setup_.lender_count == 0 ? Result<>() : warm_borrower(system);
        Result<Measurement> measurement =
            warmed.and_then([&] { return measure_system(system, result.definition); });
        if (!measurement) return make_error("{}: {}", system.name, measurement.error());
        result.measurements[system.name].push_back(std::move(*measurement));
      }
    }
    return {};
  }

  Result<Measurement> measure_system(const System& system, const Case& definition) const {
    const bool is_lender = definition.borrower_keys_per_second.has_value();
    auto client =
        RoundClient::connect(is_lender ? system.lender_address : system.address,
                             is_lender ? lender_dataset_ : setup_.dataset, definition.shape, client_threads_);
    const Result<RoundResult> warmup = client.and_then([&](const auto& connected) {
      return connected->run_load(options_.duration / kMeasurementsPerWarmup);
    });
    if (!warmup) return tl::unexpected(warmup.error());

    auto borrower_load = std::async(std::launch::async, [&]() -> Result<RoundResult> {
      const double rate = definition.borrower_keys_per_second.value_or(0);
      if (rate == 0) return RoundResult();
      return apply_load(system.address, setup_.dataset,
                        {.depth = 32, .is_multi_get = true, .keys_per_second = rate}, options_.duration);
    });
    const std::vector<pid_t> pids = system.servers->list_pids();
    ServerStats initial_stats = fetch_stats(system.address).value_or(ServerStats());
    const double initial_cpu_seconds = measure_processes(pids).cpu_seconds;
    Result<RoundResult> load = (*client)->run_load(options_.duration);
    const double cpu_seconds = measure_processes(pids).cpu_seconds - initial_cpu_seconds;
    ServerStats stats = fetch_stats(system.address).value_or(initial_stats);
    return borrower_load.get()
        .and_then([&](const RoundResult&) { return load; })
        .map([&](RoundResult result) {
          return Measurement{std::move(result), cpu_seconds,
                             measure_processes({pids.data(), 1}).resident_bytes,
                             stats["memtide_remote_hits"] - initial_stats["memtide_remote_hits"],
                             stats["memtide_demoted_bytes"] - initial_stats["memtide_demoted_bytes"]};
        });
  }

  const Setup& setup_;
  const ThroughputOptions& options_;
  Dataset lender_dataset_;
  unsigned client_threads_;
  std::vector<System> systems_;
};

}  // namespace

Result<std::vector<CaseResult>> run_setup(const Setup& setup, const ThroughputOptions& options) {
  return SetupRunner(setup, options).run_cases();
}

}  // namespace memtide::bench
