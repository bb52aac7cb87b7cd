// Runs the production tracker, market policy and curve estimator of every server in virtual time.
//
// Servers advance in lock step on several threads, and a message arrives one step after it was sent. The
// network loses no message. Remote hits beyond a lender's link count as misses, and its tracker learns of the
// load. The result does not depend on the thread count, except for tracker_seconds.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/trading_mode.h"
#include "market/valuation/market_options.h"
#include "tools/sim/scale/tenant_model.h"

namespace memtide::sim::scale {

struct FleetModel {
  struct Tenant {
    uint32_t server_index = 0;
    TenantSettings settings;  // The name is ignored.
    uint64_t seed = 0;
    std::function<std::unique_ptr<TenantModel>(const PageFlow&)> make_model;
  };

  uint32_t server_count = 0;
  uint32_t page_bytes = 0;
  double measure_start_seconds = 0;
  double end_seconds = 0;
  std::vector<Tenant> tenants;
};

struct FleetOptions {
  TradingMode mode = TradingMode::kFleet;
  MarketOptions market;
  uint64_t link_bytes_per_second = 0;  // For the remote hits at each lender. 0 is unlimited.
  uint32_t thread_count = 1;
  // Called after each simulated second.
  std::function<void(double seconds)> report_progress = [](double) {};
};

uint32_t get_default_thread_count();

RunResult run_tracker_fleet(const FleetModel& model, const FleetOptions& options);

}  // namespace memtide::sim::scale
