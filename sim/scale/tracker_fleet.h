// Runs the production tracker, market policy and curve estimator of every server in virtual time.
//
// Servers advance in lock step on several threads, and a message arrives one step after it was sent. The
// network loses nothing. The result does not depend on the thread count, except for tracker_seconds.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/trading_mode.h"
#include "sim/scale/run_result.h"
#include "sim/scale/scenario.h"
#include "tracker/market/market_options.h"

namespace memtide::sim::scale {

struct FleetOptions {
  TradingMode mode = TradingMode::kFleet;
  MarketOptions market;
  // An eighth of what a server gives a tenant of this size, which saves memory and adds noise.
  size_t shadow_key_limit = 24'576;
  uint32_t thread_count = 1;
  // Called after each simulated second.
  std::function<void(double seconds)> report_progress = [](double) {};
};

RunResult run_tracker_fleet(const Scenario& scenario, const FleetOptions& options);

}  // namespace memtide::sim::scale
