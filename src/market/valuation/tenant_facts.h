// What the valuation needs to know about a tenant besides its curve.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/clock.h"

namespace memtide {

// Converts between a tenant's pages and the bytes of its curve.
struct PageCapacity {
  double bytes_per_page = 1;  // Live bytes that a page holds.
  double overhead_pages = 0;  // Hold no live bytes.
  uint32_t max_pages = 0;     // The most that the tenant could hold.

  // The pages that hold `bytes`.
  uint32_t count_pages(double bytes) const {
    return static_cast<uint32_t>(
        std::min<double>(std::ceil((bytes / bytes_per_page) + overhead_pages), max_pages));
  }
  double count_bytes(uint32_t page_count) const {
    return std::max(0.0, page_count - overhead_pages) * bytes_per_page;
  }
};

struct TenantFacts {
  PageCapacity capacity;
  uint32_t size_pages = 0;
  double weight = 1;
  Duration idle_age{};
  double item_bytes = 1;  // The mean.
  double live_bytes = 0;
  double lead_bytes = 0;  // What it writes until further pages could arrive.
};

}  // namespace memtide
