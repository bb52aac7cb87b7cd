// Estimates from a tenant's reports how fast the memory that it needs would grow if nothing were evicted: its
// live bytes, and the garbage that is too thinly spread to be compacted. Not thread-safe.
#pragma once

#include <cstdint>

#include "market/curve/tenant_report.h"
#include "market/valuation/pacing.h"

namespace memtide {

// The mean size of a live record. Never 0.
double compute_item_bytes(const CacheUsage& usage);

class FillRateEstimator {
 public:
  // Accounts for the `seconds` from `previous` to `report`, which needs `used_pages`.
  void record_interval(const TenantReport& previous, const TenantReport& report, double seconds,
                       uint32_t page_bytes, uint32_t used_pages);

  // The growth to expect within kLeadTime.
  double get_lead_bytes() const { return bytes_per_second_ * to_seconds(kLeadTime); }
  bool is_growing() const { return is_growing_; }  // In the last interval.
  double get_total_growth_bytes() const { return total_growth_bytes_; }

  void visit_state(auto& visit) {
    visit(written_bytes_mark_, garbage_bytes_mark_, bytes_per_second_, total_growth_bytes_, is_growing_);
  }

 private:
  double written_bytes_mark_ = 0;
  double garbage_bytes_mark_ = 0;
  double bytes_per_second_ = 0;
  double total_growth_bytes_ = 0;
  bool is_growing_ = false;
};

}  // namespace memtide
