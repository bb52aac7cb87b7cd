// Estimates from a tenant's reports how fast its live bytes would grow if nothing were evicted.
// Not thread-safe.
#pragma once

#include <cstdint>

#include "market/curve/tenant_report.h"

namespace memtide {

// The mean size of a live record. Never 0.
double compute_item_bytes(const CacheUsage& usage);

class FillRateEstimator {
 public:
  // Accounts for the `seconds` from `previous` to `report`. Returns the growth in that time, in bytes.
  double record_interval(const TenantReport& previous, const TenantReport& report, double seconds,
                         uint32_t page_bytes);

  double get_bytes_per_second() const { return bytes_per_second_; }
  // Decays within seconds.
  double get_peak_bytes_per_second() const { return peak_bytes_per_second_; }

 private:
  double written_bytes_mark_ = 0;
  double bytes_per_second_ = 0;
  double peak_bytes_per_second_ = 0;
};

}  // namespace memtide
