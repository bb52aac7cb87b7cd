// Injects random faults and operator commands into a simulated fleet. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "tools/sim/faults/fleet.h"

namespace memtide::sim {

// Servers 0 to kSeedCount - 1 are the seeds.
inline constexpr size_t kSeedCount = 2;

ServerOptions draw_server_options(Random& random);

class FaultInjector {
 public:
  // `trace` gets a description of each fault.
  FaultInjector(Fleet& fleet, std::function<void(const std::string&)> trace);

  void inject_random_fault();
  // Repairs the network, and resumes and restarts all servers except the seeds that were permanently lost.
  void heal_faults();

  bool are_seeds_lost() const { return are_seeds_lost_; }
  const std::map<std::string, uint64_t>& get_fault_counts() const { return fault_counts_; }

 private:
  void record_fault(const std::string& name, size_t server);
  void degrade_network();
  void partition_network(size_t server, bool is_one_way);
  void pause_server(size_t server);
  void restart_server_later(size_t server);
  void start_stopped_server(size_t server);
  void lose_seeds();
  void reload_server(size_t server);
  void limit_drain(size_t server, Duration notice);
  void run_operator_command(size_t server);
  void report_lender_event(size_t server);

  Fleet& fleet_;
  Random& random_;
  std::function<void(const std::string&)> trace_;
  std::vector<std::function<void()>> healing_actions_;
  bool are_seeds_lost_ = false;
  std::map<std::string, uint64_t> fault_counts_;
};

}  // namespace memtide::sim
