// The most pages that a server lends while, and shortly after, its borrowers' reads fill its network link.
// See journal/congested-lender.md. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "base/link_load.h"

namespace memtide {

class CongestionLimit {
 public:
  // Requires a `load` above kNormal. Returns how many of the `lent_pages` to recall at once.
  uint32_t record_congestion(LinkLoad load, uint32_t lent_pages, TimePoint now);

  // Rises ever faster from the latest congestion on, and then ends.
  std::optional<uint32_t> get_page_limit(TimePoint now) const;

 private:
  std::optional<TimePoint> congestion_time_;  // The latest.
  uint32_t base_pages_ = 0;                   // The limit at that time.
  uint32_t peak_pages_ = 0;  // The most that were lent at any congestion since the limit began.
  TimePoint next_recall_time_;
};

}  // namespace memtide
