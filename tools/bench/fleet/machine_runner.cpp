#include "tools/bench/fleet/machine_runner.h"

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/system/file.h"
#include "http/client.h"
#include "tools/bench/fleet/fleet_events.h"
#include "tools/bench/fleet/machine_probes.h"
#include "tools/bench/fleet/round_trip_probe.h"
#include "tools/bench/systems/comparison.h"
#include "tools/bench/systems/probes.h"
#include "tools/bench/systems/server_group.h"

namespace memtide::bench {
namespace {

constexpr auto kJoinPollInterval = std::chrono::milliseconds(100);
constexpr auto kAuditPollInterval = std::chrono::seconds(1);
constexpr auto kAuditTimeout = std::chrono::seconds(150);
// Server 0 counts as stopped after this many failed polls in a row.
constexpr int kMaxFailedPolls = 3;
constexpr uint32_t kMaxProbedPeers = 8;
constexpr auto kCommandTimeout = std::chrono::seconds(120);

double get_unix_seconds() { return to_seconds(std::chrono::system_clock::now().time_since_epoch()); }

// Returns false if `stop_token` ended the sleep.
bool sleep_until(TimePoint deadline, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_until(lock, stop_token, deadline,
                                                   [&] { return stop_token.stop_requested(); });
}

class MachineRunner {
 public:
  MachineRunner(const Workload& workload, const MachineOptions& options, Deployment deployment)
      : workload_(workload),
        options_(options),
        deployment_(std::move(deployment)),
        admin_address_(deployment_.admin_addresses[options.server_index]),
        config_path_(options.fleet_directory / admin_address_.host /
                     fmt::format("server-{}.toml", options.server_index)),
        start_(Clock::now() + to_duration(options.start_unix_seconds - get_unix_seconds())) {
    samples_.server_index = options.server_index;
  }

  Result<MachineResult> run_workload(const LoadOptions& load) {
    const Result<Config> config = load_config(config_path_);
    if (!config) return tl::unexpected(config.error());
    is_trading_ = config->trading.mode == TradingMode::kFleet;
    const std::string system_name(to_string(config->trading.mode));
    base_path_ = options_.output_directory /
                 fmt::format("{}-{}-{}", workload_.name, system_name, options_.server_index);
    if (auto checked = prepare_partition(config->node.peer_listen.port); !checked)
      return tl::unexpected(checked.error());
    // The probes use the UDP port with the number of the admin port, which is free.
    const auto probe =
        RoundTripProbe::start(config->node.admin_listen, list_probed_peers(), workload_.phases, start_);
    if (!probe) return tl::unexpected(probe.error());
    if (auto started = start_server(base_path_ + ".log"); !started) {
      return tl::unexpected(started.error());
    }

    std::this_thread::sleep_until(start_ - options_.prefill_time);
    std::jthread sampler([this](const std::stop_token& stop_token) { sample_phases(stop_token); });
    Result<SystemResult> system =
        drive_deployment(workload_, deployment_, system_name, load, options_.start_unix_seconds);
    if (!system) return tl::unexpected(system.error());
    sampler.join();
    samples_.peak_resident_bytes = measure_peak_resident_bytes(server_.get_pid());
    if (options_.skips_audit) {
      std::this_thread::sleep_for(options_.load.timeout);  // Borrowers may still have requests.
    } else if (is_trading_ && options_.server_index == 0) {
      system->audit = audit_fleet(options_.executable, admin_address_, base_path_ + "-audit.log");
    } else if (is_trading_) {
      wait_for_audit();
    }
    samples_.round_trips = (*probe)->finish_probing();

    MachineResult result{make_run_result(workload_), std::move(samples_)};
    result.run.systems.push_back(std::move(*system));
    return save_machine_result(result, base_path_ + ".json")
        .and_then([&] { return partition_result_; })
        .map([&] { return std::move(result); });
  }

 private:
  // Returns other servers at even distances. Without trading they need not run.
  std::vector<HostPort> list_probed_peers() const {
    const uint32_t other_count = workload_.server_count - 1;
    const uint32_t peer_count = is_trading_ ? std::min(kMaxProbedPeers, other_count) : 0;
    std::vector<HostPort> peers;
    peers.reserve(peer_count);
    for (uint32_t index = 0; index < peer_count; ++index) {
      const uint32_t distance = 1 + index * other_count / peer_count;
      peers.push_back(
          deployment_.admin_addresses[(options_.server_index + distance) % workload_.server_count]);
    }
    return peers;
  }

  // Returns once the server has joined the fleet, or when the prefill is due.
  Result<> start_server(const std::filesystem::path& log_path) {
    samples_.start_unix_seconds = get_unix_seconds();
    Result<ChildProcess> server = write_file(log_path, "").and_then([&] {
      return ChildProcess::start(
          {find_memtide_program(options_.executable), "serve", "--config", config_path_}, log_path);
    });
    if (!server) return tl::unexpected(server.error());
    server_ = std::move(*server);
    while (Clock::now() < start_) {
      if (const std::optional<int> exit_code = server_.wait_for_exit(Clock::now() + kJoinPollInterval)) {
        return make_error("the server exited with code {}; see {}", *exit_code, log_path.string());
      }
      const double member_count = fetch_metrics(admin_address_)["members"];
      if (member_count >= workload_.server_count) samples_.join_unix_seconds = get_unix_seconds();
      const bool is_prefill_due = Clock::now() >= start_ - options_.prefill_time;
      if (member_count >= (is_trading_ && !is_prefill_due ? workload_.server_count : 1) &&
          fetch_one({admin_address_, {.target = "/healthz"}}))
        return {};
    }
    return make_error("the server did not answer on {} before --start-at", to_string(admin_address_));
  }

  void sample_phases(const std::stop_token& stop_token) {
    const auto wait_until = [&](double seconds) {
      return sleep_until(start_ + to_duration(seconds), stop_token);
    };
    for (const Phase& phase : workload_.phases) {
      if (!wait_until(phase.start_seconds)) return;
      sample_boundary();
      if (phase.name == kRackLossPhase) {
        set_rack_lost(true);
        wait_until(phase.end_seconds);
        set_rack_lost(false);
      } else if (phase.name == kUpgradePhase &&
                 wait_until(get_upgrade_seconds(workload_, phase, options_.server_index))) {
        upgrade_server();
      }
    }
    if (wait_until(workload_.get_duration_seconds())) sample_boundary();
  }

  Result<> run_nft(std::string_view rules, bool is_dry_run = false) const {
    std::vector<std::string> arguments = {"nft", "--file", base_path_ + ".nft"};
    if (is_dry_run) arguments.emplace_back("--check");
    return write_file(base_path_ + ".nft", rules).and_then([&] {
      return run_program(arguments, base_path_ + "-nft.log", kCommandTimeout);
    });
  }

  // Fails before the run if the rules cannot be applied.
  Result<> prepare_partition(uint16_t peer_port) {
    if (!options_.uses_partition) return {};
    return format_partition_rules(workload_, deployment_, options_.server_index, peer_port)
        .and_then([&](std::string rules) {
          partition_rules_ = std::move(rules);
          return run_nft(partition_rules_, /*is_dry_run=*/true);
        });
  }

  void set_rack_lost(bool is_lost) {
    const bool is_member = is_in_lost_rack(workload_, options_.server_index);
    if (options_.uses_partition) {
      samples_.was_partitioned = is_member;
      if (Result<> applied = run_nft(is_lost ? partition_rules_ : kHealingRules); !applied)
        partition_result_ = applied;
    } else if (is_member) {
      samples_.was_paused = true;
      server_.send_signal(is_lost ? SIGSTOP : SIGCONT);
    }
  }

  void upgrade_server() {
    const Sample before = sample_server();
    const std::string log_path = base_path_ + "-upgrade.log";
    const TimePoint start = Clock::now();
    const Result<> upgraded = run_program(
        {find_memtide_program(options_.executable), "upgrade", "--json", "--config", config_path_}, log_path,
        kCommandTimeout);
    UpgradeResult& result =
        samples_.upgrades.emplace_back(UpgradeResult{.command_seconds = to_seconds(Clock::now() - start)});
    if (!upgraded) {
      result.error = upgraded.error();
      return;
    }
    const auto output =
        nlohmann::json::parse(read_file(log_path, kMiB).value_or(""), nullptr, /*allow_exceptions=*/false);
    if (output.is_object()) result.pause_seconds = output.value("pause_seconds", 0.0);
    counter_offsets_ = find_restarted_counters(before, sample_server());
  }

  Sample sample_server() const {
    Sample sample = sample_cpu_times(server_.get_pid());
    sample.merge(fetch_metrics(admin_address_));
    return sample;
  }

  void sample_boundary() {
    Sample sample = sample_server();
    for (auto& [name, value] : sample) {
      if (const auto offset = counter_offsets_.find(name); offset != counter_offsets_.end())
        value += offset->second;
    }
    // A value that could not be read keeps its last one, so that its increase counts in the next phase.
    if (!samples_.boundaries.empty()) sample.merge(Sample(samples_.boundaries.back()));
    samples_.boundaries.push_back(std::move(sample));
  }

  void wait_for_audit() const {
    const TimePoint deadline = Clock::now() + kAuditTimeout;
    for (int failure_count = 0; failure_count < kMaxFailedPolls && Clock::now() < deadline;) {
      std::this_thread::sleep_for(kAuditPollInterval);
      const bool has_answered =
          fetch_one({deployment_.admin_addresses.front(), {.target = "/healthz"}}).has_value();
      failure_count = has_answered ? 0 : failure_count + 1;
    }
  }

  const Workload& workload_;
  const MachineOptions& options_;
  Deployment deployment_;
  HostPort admin_address_;
  std::filesystem::path config_path_;
  std::string base_path_;  // Of the output files.
  TimePoint start_;
  bool is_trading_ = false;
  ChildProcess server_;
  MachineSamples samples_;
  Sample counter_offsets_;  // The last values of the counters that the upgrade restarted.
  std::string partition_rules_;
  Result<> partition_result_;
};

}  // namespace

Result<MachineResult> run_machine(const Workload& workload, const MachineOptions& options) {
  if (options.server_index >= workload.server_count) {
    return make_error("--index is {}, but the workload has {} servers", options.server_index,
                      workload.server_count);
  }
  if (options.start_unix_seconds < get_unix_seconds()) return make_error("--start-at has passed");
  for (size_t index = 0; index < workload.tenants.size(); ++index) {
    if (workload.tenants[index].server_index != index % workload.server_count) {
      return make_error("tenant {} has the key `servers`, but the tenants must take the servers in turn",
                        workload.tenants[index].name);
    }
  }
  const auto endpoints_path = options.fleet_directory / "endpoints.json";
  Result<Deployment> deployment = load_deployment(workload, endpoints_path);
  if (!deployment) return tl::unexpected(deployment.error());
  if (deployment->admin_addresses.empty())
    return make_error("{} has no key `admin`", endpoints_path.string());
  LoadOptions load = options.load;
  load.share_index = options.server_index;
  load.share_count = workload.server_count;
  return MachineRunner(workload, options, std::move(*deployment)).run_workload(load);
}

}  // namespace memtide::bench
