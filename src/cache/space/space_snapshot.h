// The state of a tenant's space at one instant, from which the next job is planned. Amounts are in slots
// unless named otherwise.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "cache/log/log.h"
#include "cache/maintainer/maintenance_conditions.h"
#include "cache/remote/remote_tier.h"
#include "cache/store/eviction_clock.h"

namespace memtide {

// A write waits this long for space that needs no eviction. Clients would take a longer wait for a failure.
inline constexpr Duration kMaxWriterWait = std::chrono::milliseconds(200);
// A write waits this long for the copying of recently used items, before the cleaner may evict them.
inline constexpr Duration kMaxCopyWait = kMaxWriterWait / 4;
// A tenant counts as evicting, or its uploads as slow, for this long after the last sign of it.
inline constexpr Duration kTurnoverDuration = std::chrono::seconds(1);

// See SlotWaitQueue.
struct WaitDecision {
  bool bypasses_network = false;   // The next local slot is freed without a transfer, by eviction if need be.
  bool suspends_demotion = false;  // Only with bypasses_network. See Cache::suspend_demotion.
  bool has_waiting_owner = false;  // Another tenant waits for the pages that are being released.
  bool awaits_lent_pages = false;  // Rule 1 forbids an eviction.
  bool awaits_compression = false;  // Loaders do, and count as no waiting writers.
  // The free slots that maintenance leaves to the writers, while uploads free more.
  uint32_t margin_count = 0;
  Duration slot_wait{};     // Since any writer got a slot, if one is waiting.
  Duration longest_wait{};  // Of one waiting write, over all the slots that it needs or loses to others.
};

// The cleaner's budget: under load it trades memory for throughput. Pressures and shares are from 0 to 1.
struct CleaningBudget {
  // The load costs a tenant less than this share of its items, so refills of those cannot sustain a higher
  // eviction_share.
  static constexpr double kMinOverflowShare = 1.0 / 16;
  // Under overload, a local cleaning copies no more than it frees. A remote survivor costs two transfers.
  static constexpr double kMaxLocalYield = 1.0 / 2;
  static constexpr double kMaxRemoteYield = 0.9;

  // New keys force evictions, whatever maintenance does.
  bool is_overflowing() const { return eviction_share >= kMinOverflowShare; }
  // The share of its segment that each cleaning should free. It is 0 in a tenant whose items fit.
  double get_local_yield() const { return cpu_pressure * get_overflow_share(kMaxLocalYield); }
  double get_remote_yield() const { return remote_pressure * get_overflow_share(kMaxRemoteYield); }
  double get_overflow_share(double max_share) const {
    return is_overflowing() ? std::min(eviction_share, max_share) : 0;
  }

  double cpu_pressure = 0;     // The square of the recent share of one CPU that jobs took.
  double write_pressure = 0;   // The recent share of client segments for which a writer waited or evicted.
  double remote_pressure = 0;  // 0 with spare CPU and link, and 1 if new items leave nothing of one of them.
  double write_rate = 0;       // The recent client segments per second.
  double eviction_share = 0;   // The recently evicted bytes for each byte of client segments.
};

// Of the jobs in progress.
struct JobTotals {
  uint32_t copying_count = 0;   // They take local slots for survivors.
  uint32_t blocked_count = 0;   // Of those, the ones that no thread is running.
  uint32_t demotion_count = 0;  // Each adds about one segment to those that are staged.
  uint32_t drop_count = 0;      // Each ends by dropping a clean copy.
  uint32_t fetch_count = 0;     // They bring remote segments home.
  // The slots that they are expected to free, less those that they will take.
  double local_gain = 0;
  double remote_gain = 0;
};

// What the SegmentSelector and the SegmentInspector have found.
struct Findings {
  static constexpr size_t kMaxRemoteCount = 32;

  double local_garbage_share = 0;  // The highest of a segment.
  absl::InlinedVector<double, kMaxRemoteCount>
      remote_garbage_shares;            // The highest ones, in descending order.
  bool needs_local_slots = false;       // For the first of those. See JobResult::Outcome.
  bool is_remote_victim_first = false;  // The segment with the earliest deadline is remote.
  bool has_expired_items = false;
  bool has_flushed_segments = false;
  bool is_inspecting = false;  // The inspection may yet find either.
  CompressionStatus compression;
  bool is_training = false;  // A new dictionary may let further values be compressed.
};

struct SpaceSnapshot {
  bool can_await_uploads() const { return can_demote && !wait.bypasses_network; }
  // Free beyond the segments that wait for their upload.
  int64_t get_remote_surplus() const {
    return int64_t{remote.free_slot_count} - staged_count + std::min<int64_t>(remote.directory_surplus, 0);
  }
  // True for more free leased slots than the tenant's own evictions can have made.
  bool are_new_pages(uint32_t free_count) const {
    return free_count > remote_reserve_count + (2 * max_staged_count);
  }
  // Compression precedes demotion and eviction while more slots than these are free or clean.
  uint32_t get_min_writer_count() const { return (writer_reserve_count + (optional_count / 2)) / 2; }
  // The staged segments that have or will get a leased slot, and those that are being uploaded.
  int64_t count_uploads() const {
    return upload_count +
           std::clamp<int64_t>(int64_t{remote.free_slot_count} - output_reserve_count, 0, staged_count);
  }

  TimePoint now;
  UnixSeconds unix_now = 0;
  EvictionTime time;
  LogStatus log;
  RemoteStatus remote;
  CleaningBudget budget;
  // Of an overflowing tenant. Reclamation skips them, and `remote` excludes their free slots.
  // Otherwise free slots would accumulate at the slowest lender, and every upload would wait for its link.
  decltype(BackloggedLenders::incarnations) backlogged_lenders;

  uint32_t local_count = 0;           // Without the pages that are to be released.
  uint32_t release_count = 0;         // In those pages.
  uint32_t capacity_count = 0;        // What items and metadata can fill, in both tiers.
  uint32_t live_count = 0;            // What the items would fill without garbage.
  uint32_t reserve_count = 0;         // Kept free ahead of the writers, and for the dictionaries.
  uint32_t writer_reserve_count = 0;  // Of those, the ones for writers.
  // Kept free or clean beyond the reserve, as far as that evicts nothing. A borrower's write-behind.
  uint32_t optional_count = 0;
  uint32_t optional_free_count = 0;   // Of those, the ones that are kept free.
  uint32_t remote_reserve_count = 0;  // Kept free ahead of the uploads.
  uint32_t output_reserve_count = 0;  // Of those, the ones that only remote compaction takes.
  uint32_t max_output_count = 0;      // Of one remote compaction.
  int64_t local_surplus = 0;          // Free beyond the reserve and the release.

  // Closed overflow segments in local slots: before, during and after their upload.
  uint32_t staged_count = 0;
  uint32_t upload_count = 0;
  uint32_t clean_count = 0;
  uint32_t max_staged_count = 0;  // Of the first two together.

  bool can_demote = false;
  bool fits_floor = false;  // The items and the metadata do.
  bool is_evicting = false;
  bool is_writer_waiting = false;
  uint32_t pending_block_count = 0;  // See IndexMaintainer::count_pending_blocks.
  uint32_t eviction_run_count = 0;   // Local evictions since the last demotion.
  WaitDecision wait;
  JobTotals jobs;
  Findings findings;
};

}  // namespace memtide
