#include "tools/bench/systems/monitor.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "base/arithmetic.h"

namespace memtide::bench {
namespace {

// A surging tenant is polled at this interval until it has a remote page, for at most kFastPollSeconds.
constexpr auto kFastPollInterval = std::chrono::milliseconds(10);
constexpr double kFastPollSeconds = 1;
constexpr int kIdleTimePerPollTime = 4;

// Extends `series` to `interval_index`, repeating its last value over the intervals without a sample.
void append_sample(std::vector<uint64_t>& series, size_t interval_index, uint64_t value) {
  series.resize(interval_index + 1, series.empty() ? value : series.back());
  series.back() = value;
}

}  // namespace

Monitor::Monitor(const Workload& workload, const Deployment& deployment,
                 const std::vector<size_t>& tenant_indexes, std::vector<pid_t> pids, TimePoint start)
    : workload_(workload), deployment_(deployment), pids_(std::move(pids)), start_(start) {
  for (const size_t index : tenant_indexes) {
    const Tenant& tenant = workload.tenants[index];
    observations_.push_back({.tenant = &tenant,
                             .address = deployment.tenant_addresses[index],
                             .bytes_before_surge = tenant.size_bytes});
  }
  initial_cpu_seconds_ = measure_processes(pids_).cpu_seconds;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_sampling(stop_token); });
}

void Monitor::run_sampling(const std::stop_token& stop_token) {
  size_t next_interval = 0;
  std::this_thread::sleep_until(start_);
  while (!stop_token.stop_requested()) {
    const TimePoint poll_start = Clock::now();
    const double seconds = to_seconds(poll_start - start_);
    // A poll of the whole fleet, with the idle time after it, would delay those that time the first pages.
    const bool is_periodic = get_interval_index(seconds) >= next_interval &&
                             std::ranges::none_of(observations_, [&](const Observation& observation) {
                               return std::abs(seconds - get_surge_seconds(observation)) < kIntervalSeconds &&
                                      observation.samples.first_remote_page_seconds < 0;
                             });
    if (!deployment_.admin_addresses.empty()) sample_memory(is_periodic);
    if (is_periodic) {
      sample_usage();
      sample_footprints(seconds);
      next_interval = get_interval_index(seconds) + 1;
    }
    const Duration poll_time = Clock::now() - poll_start;
    sample_stats(seconds);
    std::this_thread::sleep_for(
        std::clamp<Duration>(kIdleTimePerPollTime * poll_time, kFastPollInterval, std::chrono::seconds(2)));
  }
}

void Monitor::sample_memory(bool is_periodic) {
  std::set<HostPort> addresses;
  const double request_seconds = to_seconds(Clock::now() - start_);
  for (const Observation& observation : observations_) {
    const double surge_age = request_seconds - get_surge_seconds(observation);
    const bool is_waiting = surge_age >= -kIntervalSeconds && surge_age < kFastPollSeconds &&
                            observation.samples.first_remote_page_seconds < 0;
    if (is_periodic || is_waiting)
      addresses.insert(deployment_.admin_addresses[observation.tenant->server_index]);
  }
  if (addresses.empty()) return;
  const auto memory_by_name = fetch_tenant_memory({addresses.begin(), addresses.end()});
  const double response_seconds = to_seconds(Clock::now() - start_);

  for (Observation& observation : observations_) {
    const auto entry = memory_by_name.find(observation.tenant->name);
    if (entry == memory_by_name.end()) continue;
    const auto [local_bytes, remote_bytes] = entry->second;
    TenantResult& samples = observation.samples;
    if (is_periodic) {
      append_sample(samples.memory_bytes, get_interval_index(request_seconds), local_bytes + remote_bytes);
      append_sample(samples.remote_bytes, get_interval_index(request_seconds), remote_bytes);
    }
    const double surge_age = response_seconds - get_surge_seconds(observation);
    if (surge_age < 0) {
      observation.bytes_before_surge = local_bytes + remote_bytes;
      continue;
    }
    if (samples.first_remote_page_seconds < 0 && remote_bytes > 0)
      samples.first_remote_page_seconds = surge_age;
    if (samples.first_added_page_seconds < 0 && local_bytes + remote_bytes > observation.bytes_before_surge) {
      samples.first_added_page_seconds = surge_age;
    }
  }
}

void Monitor::sample_usage() {
  const ProcessUsage usage = measure_processes(pids_);
  peak_usage_ = {std::max(peak_usage_.resident_bytes, usage.resident_bytes),
                 std::max(peak_usage_.private_bytes, usage.private_bytes),
                 std::max(peak_usage_.cpu_seconds, usage.cpu_seconds)};
}

void Monitor::sample_footprints(double seconds) {
  while (!pids_.empty() && footprints_.size() < workload_.phases.size() &&
         seconds >= workload_.phases[footprints_.size()].end_seconds) {
    footprints_.push_back(measure_footprint(pids_));
  }
}

void Monitor::sample_stats(double seconds) {
  for (Observation& observation : observations_) {
    const Phase& last_phase = workload_.phases[observation.tenant->last_surge_phase];
    // One interval early, so that the samples do not delay the polls at the start of the surge.
    const bool has_started = seconds + kIntervalSeconds >= get_surge_seconds(observation);
    const bool has_ended = seconds >= last_phase.end_seconds;
    std::optional<ServerStats>& stats =
        observation.initial_stats && has_ended ? observation.final_stats : observation.initial_stats;
    if (!has_started || stats) continue;
    // The counters of an endpoint that several tenants share belong to none of them.
    const bool is_shared = std::ranges::count(deployment_.tenant_addresses, observation.address) > 1;
    stats = is_shared ? ServerStats() : fetch_stats(observation.address).value_or(ServerStats());
  }
}

double Monitor::get_surge_seconds(const Observation& observation) const {
  return observation.tenant->role == Role::kSurging
             ? workload_.phases[observation.tenant->surge_phase].start_seconds
             : std::numeric_limits<double>::infinity();
}

void Monitor::finish_sampling(SystemResult& result) {
  thread_ = std::jthread();
  sample_usage();
  sample_footprints(std::numeric_limits<double>::max());
  sample_stats(std::numeric_limits<double>::max());
  result.footprints = std::move(footprints_);
  result.peak_resident_bytes = peak_usage_.resident_bytes;
  result.peak_private_bytes = peak_usage_.private_bytes;
  result.cpu_seconds = peak_usage_.cpu_seconds - initial_cpu_seconds_;
  for (size_t index = 0; index < observations_.size(); ++index) {
    Observation& observation = observations_[index];
    TenantResult& tenant = result.tenants[index];
    tenant.memory_bytes = std::move(observation.samples.memory_bytes);
    tenant.remote_bytes = std::move(observation.samples.remote_bytes);
    tenant.first_added_page_seconds = observation.samples.first_added_page_seconds;
    tenant.first_remote_page_seconds = observation.samples.first_remote_page_seconds;
    if (!observation.initial_stats || observation.initial_stats->empty() || !observation.final_stats)
      continue;
    // A server that restarted has smaller counters.
    const auto get_increase = [&](const char* name) {
      return subtract_saturating((*observation.final_stats)[name], (*observation.initial_stats)[name]);
    };
    tenant.stored_items = get_increase("total_items");
    tenant.evicted_items = get_increase("evictions");
  }
}

}  // namespace memtide::bench
