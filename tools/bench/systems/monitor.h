// Samples a system from a background thread while a workload runs: tenants' memory, evictions and the
// processes' resource usage. It polls less often when polls are slow, to stay below a fifth of a core.
#pragma once

#include <optional>
#include <thread>
#include <vector>

#include "tools/bench/report/results.h"
#include "tools/bench/systems/deployment.h"
#include "tools/bench/systems/probes.h"

namespace memtide::bench {

class Monitor {
 public:
  // Observes the tenants at `tenant_indexes`, from `start`. The references outlive the monitor.
  Monitor(const Workload& workload, const Deployment& deployment, const std::vector<size_t>& tenant_indexes,
          std::vector<pid_t> pids, TimePoint start);

  // Stops sampling and adds the samples to `result`, whose tenants are those at tenant_indexes.
  void finish_sampling(SystemResult& result);

 private:
  struct Observation {
    const Tenant* tenant = nullptr;
    HostPort address;
    TenantResult samples;
    uint64_t bytes_before_surge = 0;
    // At the start and the end of its surge. Empty if they could not be read.
    std::optional<ServerStats> initial_stats;
    std::optional<ServerStats> final_stats;
  };

  void run_sampling(const std::stop_token& stop_token);
  // Samples all tenants if `is_periodic`, and otherwise those that are about to surge or await their first
  // remote page.
  void sample_memory(bool is_periodic);
  void sample_usage();
  // Samples once for each phase that has ended at `seconds`.
  void sample_footprints(double seconds);
  // Reads the counters of the tenants whose surge starts or has ended at `seconds`.
  void sample_stats(double seconds);
  double get_surge_seconds(const Observation& observation) const;

  const Workload& workload_;
  const Deployment& deployment_;
  std::vector<pid_t> pids_;
  TimePoint start_;
  std::vector<Observation> observations_;
  double initial_cpu_seconds_ = 0;
  ProcessUsage peak_usage_;
  std::vector<Footprint> footprints_;
  std::jthread thread_;
};

}  // namespace memtide::bench
