// Runs a workload on a simulated fleet, in virtual time. Caches, sessions, trackers, the market, the fence
// and flow control are the production code; sockets, threads and clocks are models. The same arguments give
// the same result. Separate runs share nothing, so they can run on different threads.
//
// The servers join, the tenants are prefilled, the phases run, and once all faults have ended an audit reads
// every item that should exist.
#pragma once

#include <string_view>
#include <vector>

#include "tools/sim/end_to_end/client_model.h"

namespace memtide::sim {

// For a workload that has none.
inline constexpr bench::Link kDefaultLink{.round_trip = std::chrono::microseconds(200)};

struct Fault {
  enum class Kind : uint8_t {
    kStop,   // SIGSTOP, and SIGCONT after `duration`.
    kDrain,  // `memtide drain`, with `duration` as its notice.
  };

  Kind kind = Kind::kStop;
  uint32_t server = 0;
  Duration start{};  // From the start of the first phase.
  Duration duration{};
};

struct SimulationOptions {
  uint64_t seed = 1;  // Of the servers. The workload has its own.
  TradingMode mode = TradingMode::kFleet;
  CpuModel cpu;
  Duration timeout = std::chrono::seconds(2);  // A request fails if its client cannot send it for this long.
  std::vector<Fault> faults;
  // Called every kIntervalSeconds during the phases, with the time since their start.
  std::function<void(Duration elapsed, std::deque<ServerModel>& servers)> observe_servers = [](auto&&...) {};
};

struct SimulationResult {
  // Requires that the tenant exists.
  const TenantOutcome& get_tenant(std::string_view name) const;

  std::vector<TenantOutcome> tenants;   // In the order of the workload.
  std::vector<StatusSnapshot> servers;  // At the end of the phases.
  Duration duration{};                  // From the start of the phases to their last reply.
};

// Throws Violation after a malformed reply, or if a connection gets no reply for a minute. Requires that each
// fault names a server of `workload`.
SimulationResult run_simulation(const bench::Workload& workload, const SimulationOptions& options);

}  // namespace memtide::sim
