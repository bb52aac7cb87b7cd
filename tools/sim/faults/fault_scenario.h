// One run of the fault simulator: a small random fleet trades through random faults, which then heal.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/clock.h"

namespace memtide::sim {

enum class PolicyKind : uint8_t { kProduction, kRandom };

struct ScenarioOptions {
  uint64_t seed = 0;
  PolicyKind policy = PolicyKind::kProduction;
  Duration fault_duration = std::chrono::seconds(30);
  double upgrade_rate = 0;     // The share of the steps after which a restored tracker takes over.
  bool moves_tenants = false;  // Besides the faults. The same seed then gives another scenario.
  // Gets a line for each fault and each trade, if set.
  std::function<void(const std::string&)> trace;
};

struct ScenarioResult {
  std::optional<std::string> violation;
  uint64_t message_digest = 0;  // Of all messages in order: equal for equal runs.
  // From healing until ownership is permanently exact. It is 0 in runs that keep trading after healing.
  Duration recovery_time{};
  uint64_t upgrade_count = 0;
  std::map<std::string, uint64_t> fault_counts;
  std::map<std::string, uint64_t> event_counts;
};

ScenarioResult run_fault_scenario(const ScenarioOptions& options);

}  // namespace memtide::sim
