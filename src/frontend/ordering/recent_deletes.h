// When one tenant's keys were last deleted. An item dates its own write, but a delete leaves none. The table
// is direct-mapped, so a delete is forgotten after about kEntryCount deletes of other keys.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/system/mapped_region.h"

namespace memtide {

class RecentDeletes {
 public:
  static constexpr size_t kEntryCount = 16384;

  void record_delete(uint64_t hash, TimePoint now);
  void record_flush(TimePoint now) { flush_time_ = now; }
  // Of the key's latest delete or the latest flush, rounded down to milliseconds, or TimePoint::min().
  TimePoint get_delete_time(uint64_t hash) const;
  TimePoint get_flush_time() const { return flush_time_; }

  // For another program with the same hash seed. These two are not thread-safe.
  std::string save_entries() const;
  void restore_entries(std::string_view bytes);

 private:
  std::atomic_ref<uint64_t> get_entry(uint64_t hash) const;

  const MappedRegion table_{kEntryCount * sizeof(uint64_t)};
  std::atomic<TimePoint> flush_time_{TimePoint::min()};
};

}  // namespace memtide
