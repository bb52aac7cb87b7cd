// What the maintainers of the index and of compression need to know about a tenant's space. Amounts are in
// slots.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace memtide {

struct CompressionStatus {
  bool has_work = false;
  bool frees_slots =
      false;  // It starts with plain values, and the recent ones have shrunk by an eighth or more.
};

struct MaintenanceConditions {
  TimePoint now;
  UnixSeconds unix_now = 0;
  uint32_t local_count = 0;          // Without the pages that are to be released.
  uint32_t capacity_count = 0;       // What items and the index can fill, in both tiers.
  uint32_t free_count = 0;           // Of those, the free ones.
  uint32_t margin_count = 0;         // The free local slots that maintenance leaves to writers.
  bool is_releasing = false;         // Pages of either tier are being given up.
  bool is_evicting = false;          // The tenant has evicted items within the last second.
  bool can_take_spare_slot = false;  // Compression stands in for an eviction, so it may take one.
};

}  // namespace memtide
