// The recent page requests at this server. A congested lender states a worse offer, which sends its borrowers
// elsewhere before it has to refuse them. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace memtide {

// In a smaller fleet, frequent requests come from a few fast surges, which no rule should delay.
inline constexpr uint32_t kMinHerdingMemberCount = 64;

class LenderLoad {
 public:
  // Ignores the request in a small fleet, or if this server has few leases.
  void record_request(uint32_t page_count, uint32_t member_count, size_t lease_count, TimePoint now);

  // Both are neutral up to 16 requests a second.
  float get_price_factor(TimePoint now) const;
  // The pages to keep for the buyers that have already chosen this lender. An offer states the price after
  // them.
  uint32_t get_expected_demand_pages(TimePoint now) const;

 private:
  double get_decay_factor(TimePoint now) const;
  double get_excess_request_count(TimePoint now) const;

  // Exponentially decayed sums, as of last_request_time_.
  double request_count_ = 0;
  double requested_pages_ = 0;
  TimePoint last_request_time_;
};

}  // namespace memtide
