// Snapshots of one tenant's cache for clients, operators and the tracker.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/statistics/cause.h"

namespace memtide {

// Cumulative event counts.
enum class Counter : uint8_t {  // NOLINT(readability-enum-initial-value)
  kGetHits,
  kGetMisses,
  kGetExpired,
  kRemoteHits,          // Included in kGetHits or kTouchHits.
  kRemoteReadFailures,  // Unusable lender, timeout or fence.
  kChecksumFailures,
  kSetCommands,
  kFlushCommands,
  kTouchHits,
  kTouchMisses,
  kGetAndTouchHits,    // Of `gat` and `mg T`. Included in kTouchHits.
  kGetAndTouchMisses,  // Included in kTouchMisses.
  kDeleteHits,
  kDeleteMisses,
  kIncrementHits,
  kIncrementMisses,
  kDecrementHits,
  kDecrementMisses,
  kCasHits,
  kCasMisses,
  kCasMismatches,
  kUpdateLookups,  // Of the commands other than retrievals whose result depends on the item.
  kStoreFailures,
  kOutOfMemoryStores,
  kStoredItems,
  kStoredBytes,  // Log bytes that clients wrote.
  kEvictedBytes,
  kEvictedUnreadItems,
  kExpiredUnreadItems,
  kRelocatedBytes,  // Rewritten within local memory.
  kDemotedBytes,    // Packed for the remote tier.
  kPromotedItems,
  kLostRemotePages,  // The segments that were dropped with contents, in pages, rounded up.
  // One for each of kRemovalCauses. Their sum is kStoredItems less the item count.
  kExpiredItems,
  kEvictedItems,
  // One for each of kMissCauses. Their sum is CacheCounters::count_misses.
  kUnknownMisses = kExpiredItems + kRemovalCauses.size(),
  kCount = kUnknownMisses + kMissCauses.size(),
};

constexpr Counter get_removal_counter(Cause cause) {
  return static_cast<Counter>(static_cast<int>(Counter::kExpiredItems) + static_cast<int>(cause) -
                              static_cast<int>(Cause::kExpired));
}
static_assert(get_removal_counter(Cause::kEvicted) == Counter::kEvictedItems);

constexpr Counter get_miss_counter(Cause cause) {
  return static_cast<Counter>(static_cast<int>(Counter::kUnknownMisses) + static_cast<int>(cause));
}

struct CacheCounters {
  // Each of the three groups of counters can grow at its end.
  void visit_state(auto& visit) {
    const auto get_group = [&](Counter first, Counter end) {
      return std::span(values).first(static_cast<size_t>(end)).subspan(static_cast<size_t>(first));
    };
    visit(get_group(Counter::kGetHits, Counter::kExpiredItems),
          get_group(Counter::kExpiredItems, Counter::kUnknownMisses),
          get_group(Counter::kUnknownMisses, Counter::kCount));
  }

  std::array<uint64_t, static_cast<size_t>(Counter::kCount)> values{};

  uint64_t operator[](Counter counter) const { return values[static_cast<size_t>(counter)]; }
  uint64_t& operator[](Counter counter) { return values[static_cast<size_t>(counter)]; }

  // Of all commands that retrieve a value.
  uint64_t count_hits() const { return (*this)[Counter::kGetHits] + (*this)[Counter::kGetAndTouchHits]; }
  uint64_t count_misses() const {
    return (*this)[Counter::kGetMisses] + (*this)[Counter::kGetAndTouchMisses];
  }
};

struct CacheUsage {
  // The most garbage that a segment keeps while live items are evicted.
  static constexpr double kMaxGarbageShare = 1.0 / 8;

  // Of whole records, keys and headers included.
  double get_compression_ratio() const {
    return live_bytes > 0
               ? 1 + (static_cast<double>(compression_saved_bytes) / static_cast<double>(live_bytes))
               : 1;
  }

  void visit_state(auto& visit) {
    visit(local_pages, remote_pages, index_pages, free_local_pages, free_remote_pages, min_local_pages,
          max_remote_pages, local_overhead_pages, remote_overhead_pages, index_bytes, item_count, live_bytes,
          compression_saved_bytes, dictionary_bytes, dictionary_count, has_waiting_writer, has_slow_uploads);
  }

  uint32_t local_pages = 0;        // Held now, including index, free and not yet released pages.
  uint32_t remote_pages = 0;       // Held now, including free and not yet released pages.
  uint32_t index_pages = 0;        // `index_bytes`, rounded up.
  uint32_t free_local_pages = 0;   // Empty, beyond the cache's working reserve.
  uint32_t free_remote_pages = 0;  // Empty, at usable lenders.
  uint32_t min_local_pages = 0;    // With fewer local pages the index cannot cover the present items.
  uint32_t max_remote_pages = 0;   // More cannot be indexed at the present item size and local pages.
  // Pages that a full cache spends on open segments and its working reserve, without and with remote pages.
  float local_overhead_pages = 0;
  float remote_overhead_pages = 0;
  uint64_t index_bytes = 0;  // In local pages. With the directories of the remote segments.
  uint64_t item_count = 0;
  uint64_t live_bytes = 0;               // Log bytes of indexed items in both tiers.
  uint64_t compression_saved_bytes = 0;  // What they would take more without compression. An estimate.
  uint64_t dictionary_bytes = 0;         // Included in the overhead pages.
  uint32_t dictionary_count = 0;
  bool has_waiting_writer = false;  // For a free slot.
  bool has_slow_uploads = false;    // See SlotWaitQueue.
};

}  // namespace memtide
