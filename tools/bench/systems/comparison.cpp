#include "tools/bench/systems/comparison.h"

#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/units.h"
#include "tools/bench/link/process_pauser.h"
#include "tools/bench/optimum/optimum.h"
#include "tools/bench/systems/emulated_network.h"
#include "tools/bench/systems/monitor.h"
#include "tools/bench/systems/server_group.h"

namespace memtide::bench {
namespace {

constexpr uint32_t kMaxPooledThreads = 8;
constexpr uint64_t kMinMemcachedMib = 2;  // Twice its largest item.
constexpr auto kStartDelay = std::chrono::milliseconds(100);
constexpr int kLoggedProgressSeconds = 5;

// A system that is prefilled and ready for the phases.
struct RunningSystem {
  std::string name;
  std::unique_ptr<EmulatedNetwork> network;  // Null unless memtide runs a workload with a link.
  std::unique_ptr<ServerGroup> servers;      // Null for given endpoints.
  PauseSchedules pause_schedules;            // For each process of `servers`, or empty.
  Deployment deployment;
  uint64_t configured_bytes = 0;
  std::unique_ptr<LoadGenerator> generator;
};

bool is_memtide_system(const std::string& system_name) { return parse_trading_mode(system_name).has_value(); }

SystemResult run_system_phases(const Workload& workload, const RunningSystem& system,
                               const LoadOptions& options, TimePoint start) {
  const std::vector<pid_t> pids = system.servers ? system.servers->list_pids() : std::vector<pid_t>();
  std::vector<std::jthread> pausers;
  for (size_t index = 0; index < system.pause_schedules.size(); ++index) {
    if (const auto& schedule = system.pause_schedules[index]) {
      pausers.push_back(start_process_pauser(pids[index], *schedule));
    }
  }
  const auto get_peer_bytes = [&] { return system.network ? system.network->get_peer_bytes() : 0; };
  const uint64_t initial_peer_bytes = get_peer_bytes();
  Monitor monitor(workload, system.deployment, options.list_tenant_indexes(workload), pids, start);
  SystemResult result = system.generator->run_phases(start);
  result.peer_bytes = get_peer_bytes() - initial_peer_bytes;
  monitor.finish_sampling(result);
  result.name = system.name;
  result.configured_bytes = system.configured_bytes;
  return result;
}

// Prints each system's database reads per second until all `results` are ready.
void show_progress(const Workload& workload, const std::vector<RunningSystem>& systems, TimePoint start,
                   const std::vector<std::future<SystemResult>>& results) {
  const bool is_terminal = isatty(STDERR_FILENO) != 0;
  const int step_seconds = is_terminal ? 1 : kLoggedProgressSeconds;
  std::vector<uint64_t> previous_reads(systems.size());
  for (int seconds = step_seconds;; seconds += step_seconds) {
    const auto is_ready = [&](const std::future<SystemResult>& result) {
      return result.wait_until(start + std::chrono::seconds(seconds)) == std::future_status::ready;
    };
    if (std::ranges::all_of(results, is_ready)) break;
    const auto phase = std::ranges::lower_bound(workload.phases.begin(), workload.phases.end() - 1, seconds,
                                                {}, &Phase::end_seconds);
    std::string line = fmt::format("{:3}/{:.0f} s {}, database reads/s:", seconds,
                                   workload.get_duration_seconds(), phase->name);
    for (size_t index = 0; index < systems.size(); ++index) {
      const uint64_t reads = systems[index].generator->get_database_reads();
      const auto added_reads = static_cast<double>(reads - std::exchange(previous_reads[index], reads));
      line +=
          fmt::format(" {} {}", systems[index].name, format_count(std::round(added_reads / step_seconds)));
    }
    fmt::print(stderr, "{}{}", line, is_terminal ? "\x1b[K\r" : "\n");
  }
  if (is_terminal) fmt::print(stderr, "\x1b[K");
}

std::vector<SystemResult> run_workload_phases(const Workload& workload,
                                              const std::vector<RunningSystem>& systems,
                                              const LoadOptions& options, TimePoint start,
                                              bool prints_progress) {
  std::vector<std::future<SystemResult>> futures;
  futures.reserve(systems.size());
  for (const RunningSystem& system : systems) {
    futures.push_back(
        std::async(std::launch::async, [&] { return run_system_phases(workload, system, options, start); }));
  }
  if (prints_progress) show_progress(workload, systems, start, futures);
  std::vector<SystemResult> results;
  results.reserve(futures.size());
  for (auto& future : futures) results.push_back(future.get());
  return results;
}

class Comparison {
 public:
  Comparison(const Workload& workload, const ComparisonOptions& options)
      : workload_(workload), options_(options), result_(make_run_result(workload)) {}

  Result<RunResult> run_systems() {
    const bool is_concurrent = options_.is_concurrent.value_or(workload_.is_concurrent);
    for (const std::string& name : kSystemNames) {
      if (std::ranges::count(options_.systems, name) == 0) continue;
      if (!is_concurrent || name == kOptimumSystem) run_started_systems();
      if (load_cached_result(name)) continue;
      if (name == kOptimumSystem) {
        if (options_.prints_progress) fmt::print(stderr, "Computing the optimum\n");
        add_result(compute_optimum(workload_, std::max(std::thread::hardware_concurrency(), 1U)));
      } else if (const Result<> started = start_system(name); !started) {
        return make_error("{}: {}", name, started.error());
      }
    }
    run_started_systems();
    std::ranges::sort(result_.systems, {}, [](const SystemResult& system) {
      return std::ranges::find(kSystemNames, system.name);
    });
    return std::move(result_);
  }

 private:
  Result<> start_system(const std::string& name) {
    if (options_.prints_progress) fmt::print(stderr, "Starting and prefilling {}\n", name);
    RunningSystem system{.name = name,
                         .servers = std::make_unique<ServerGroup>(options_.log_directory / name)};
    const Result<TradingMode> mode = parse_trading_mode(name);
    if (auto started = mode ? start_memtide(system, *mode) : start_memcached(system); !started) {
      return started;
    }
    auto generator = LoadGenerator::start(workload_, system.deployment.tenant_addresses, options_.load);
    if (!generator) return tl::unexpected(generator.error());
    system.generator = std::move(*generator);
    if (mode) record_memtide_memory(measure_processes(system.servers->list_pids()).private_bytes);
    running_systems_.push_back(std::move(system));
    return {};
  }

  Result<> start_memtide(RunningSystem& system, TradingMode mode) const {
    system.configured_bytes = workload_.get_total_bytes();
    system.pause_schedules = make_pause_schedules(workload_, Clock::now());
    std::vector<Config> configs = make_server_configs(workload_, mode);
    // All servers stop at once, so a drain would only wait for its timeout.
    for (Config& config : configs) config.node.shutdown_timeout = {};
    std::vector<std::vector<std::string>> command_prefixes;
    if (workload_.link) {
      auto network = EmulatedNetwork::create(*workload_.link, system.pause_schedules,
                                             static_cast<size_t>(mode), system.servers->get_directory());
      if (!network) return tl::unexpected(network.error());
      system.network = std::move(*network);
      system.network->configure_servers(configs);
      command_prefixes = system.network->list_command_prefixes();
    }
    return system.servers->start_memtide(options_.executable, std::move(configs), std::move(command_prefixes))
        .map([&](const std::vector<Config>& started_configs) {
          system.deployment = make_deployment(workload_, started_configs);
        });
  }

  Result<> start_memcached(RunningSystem& system) const {
    std::vector<MemcachedOptions> servers;
    servers.reserve(workload_.tenants.size());
    for (const Tenant& tenant : workload_.tenants) {
      servers.push_back({tenant.size_bytes / kMiB, workload_.worker_threads, tenant.connection_count,
                         get_max_value_bytes(tenant)});
    }
    const bool is_pooled = system.name == kPooledSystem;
    if (is_pooled) {
      MemcachedOptions pool{workload_.get_total_bytes() / kMiB,
                            std::min(workload_.server_count * workload_.worker_threads, kMaxPooledThreads),
                            0};
      for (const MemcachedOptions& server : servers) {
        pool.connection_count += server.connection_count;
        pool.max_value_bytes = std::max(pool.max_value_bytes, server.max_value_bytes);
      }
      servers = {pool};
    } else if (workload_.pauses) {
      const PauseSchedules schedules = make_pause_schedules(workload_, Clock::now());
      for (const Tenant& tenant : workload_.tenants) {
        system.pause_schedules.push_back(schedules[tenant.server_index]);
      }
    }
    if (auto matched = match_memtide_memory(servers); !matched) return matched;
    for (const MemcachedOptions& server : servers) system.configured_bytes += server.memory_mib * kMiB;
    return system.servers->start_memcached(servers).map([&](std::vector<HostPort> addresses) {
      addresses.resize(workload_.tenants.size(), addresses.front());
      system.deployment.tenant_addresses = std::move(addresses);
    });
  }

  // Scales each -m up until their sum plus the processes' idle memory equals memtide's measured memory.
  Result<> match_memtide_memory(std::vector<MemcachedOptions>& servers) const {
    ServerGroup probe(options_.log_directory / "probe");
    if (auto started = probe.start_memcached({{.thread_count = servers.front().thread_count}}); !started) {
      return tl::unexpected(started.error());
    }
    const uint64_t idle_bytes = measure_processes(probe.list_pids()).private_bytes * servers.size();
    const double factor = std::max(1.0, (static_cast<double>(memtide_private_bytes_) - idle_bytes) /
                                            static_cast<double>(workload_.get_total_bytes()));
    double remainder_mib = 0;
    for (MemcachedOptions& server : servers) {
      remainder_mib += factor * static_cast<double>(server.memory_mib);
      server.memory_mib =
          std::max(kMinMemcachedMib, static_cast<uint64_t>(std::max(std::round(remainder_mib), 0.0)));
      remainder_mib -= static_cast<double>(server.memory_mib);
    }
    return {};
  }

  void record_memtide_memory(uint64_t private_bytes) {
    memtide_private_bytes_ = std::max(memtide_private_bytes_, private_bytes);
  }

  void run_started_systems() {
    std::vector<SystemResult> results = run_workload_phases(
        workload_, running_systems_, options_.load, Clock::now() + kStartDelay, options_.prints_progress);
    for (size_t index = 0; index < results.size(); ++index) {
      const RunningSystem& system = running_systems_[index];
      if (is_memtide_system(system.name)) record_memtide_memory(results[index].peak_private_bytes);
      if (system.name == kFleetSystem) {
        results[index].audit = audit_fleet(options_.executable, system.deployment.admin_addresses.front(),
                                           system.servers->get_directory() / "audit.log");
      }
      add_result(std::move(results[index]));
    }
    running_systems_.clear();
  }

  // Returns an empty path for a system that is not cached.
  std::filesystem::path get_cache_path(const std::string& name) const {
    if (options_.cache_directory.empty() || is_memtide_system(name)) return {};
    return options_.cache_directory / fmt::format("{}-{}-{}.json", workload_.name, result_.fingerprint, name);
  }

  bool load_cached_result(const std::string& name) {
    const auto merge_cached = [this](RunResult cached) { return merge_results(result_, std::move(cached)); };
    if (!load_results(get_cache_path(name)).and_then(merge_cached)) return false;
    fmt::print(stderr, "Reusing {}\n", get_cache_path(name).string());
    return true;
  }

  void add_result(SystemResult system) {
    // A run on an overloaded machine is no baseline for later ones.
    const bool is_reusable =
        system.first_error.empty() && system.max_send_delay_seconds <= kMaxTolerableDelaySeconds;
    if (const std::filesystem::path path = get_cache_path(system.name); !path.empty() && is_reusable) {
      RunResult cached = make_run_result(workload_);
      cached.systems = {system};
      if (const Result<> saved = save_results(cached, path); !saved)
        fmt::print(stderr, "warning: {}\n", saved.error());
    }
    result_.systems.push_back(std::move(system));
  }

  const Workload& workload_;
  const ComparisonOptions& options_;
  RunResult result_;
  std::vector<RunningSystem> running_systems_;
  uint64_t memtide_private_bytes_ = 0;  // The most that any memtide system has used so far.
};

}  // namespace

Result<RunResult> compare_systems(const Workload& workload, const ComparisonOptions& options) {
  const auto run_comparison = [&] {
    const Result<> entered = workload.link ? enter_client_namespace(options.log_directory) : Result<>();
    return entered.and_then([&] { return Comparison(workload, options).run_systems(); });
  };
  // On a thread of its own, so that the caller stays in its network namespace.
  return std::async(std::launch::async, run_comparison).get();
}

Result<SystemResult> drive_deployment(const Workload& workload, const Deployment& deployment,
                                      const std::string& system_name, const LoadOptions& options,
                                      std::optional<double> start_unix_seconds) {
  fmt::print(stderr, "Prefilling {}\n", system_name);
  auto generator = LoadGenerator::start(workload, deployment.tenant_addresses, options);
  if (!generator) return tl::unexpected(generator.error());
  Duration delay = kStartDelay;
  if (start_unix_seconds) {
    delay = to_duration(*start_unix_seconds) - std::chrono::system_clock::now().time_since_epoch();
    if (delay < Duration{})
      return make_error("the prefill ended {} after --start-at", format_duration(-delay));
    fmt::print(stderr, "Starting in {}\n", format_duration(delay));
  }
  std::vector<RunningSystem> systems;
  systems.push_back({.name = system_name, .deployment = deployment, .generator = std::move(*generator)});
  return std::move(
      run_workload_phases(workload, systems, options, Clock::now() + delay, /*prints_progress=*/true)
          .front());
}

}  // namespace memtide::bench
