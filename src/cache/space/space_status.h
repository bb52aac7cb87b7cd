// The state of a tenant's space at the start of a maintenance step. Amounts are in slots unless named
// otherwise.
#pragma once

#include <cstdint>

#include "cache/log/log.h"
#include "cache/remote/remote_tier.h"
#include "cache/store/eviction_clock.h"

namespace memtide {

// A write waits this long for space that needs no eviction. Clients would take a longer wait for a failure.
inline constexpr Duration kMaxWriterWait = std::chrono::milliseconds(200);
// A tenant counts as evicting, or its uploads as slow, for this long after the last sign of it.
inline constexpr Duration kTurnoverDuration = std::chrono::seconds(1);

// See SlotWaitQueue.
struct WaitDecision {
  bool bypasses_network = false;  // The next local slot is freed without a transfer, by eviction if need be.
  uint32_t margin_count =
      0;                    // The free slots that maintenance leaves to the writers, while uploads free more.
  Duration slot_wait{};     // Since any writer got a slot, if one is waiting.
  Duration longest_wait{};  // Of one waiting write, over all the slots that it needs or loses to others.
};

struct SpaceStatus {
  // Free leased slots that cannot be written now, because their lender is silent or its link is busy.
  uint32_t get_delayed_slot_count() const {
    return remote.unavailable_slot_count + remote.backlogged_slot_count;
  }
  bool can_await_uploads() const { return can_demote && !wait.bypasses_network; }

  TimePoint now;
  UnixSeconds unix_now = 0;
  EvictionTime time;
  LogStatus log;
  RemoteStatus remote;
  uint32_t read_back_count = 0;

  uint32_t local_count = 0;             // Without the pages that are to be released.
  uint32_t release_count = 0;           // In those pages.
  uint32_t capacity_count = 0;          // What items and the index can fill, in both tiers.
  uint32_t reserve_count = 0;           // Kept free ahead of the writers, and for the dictionaries.
  uint32_t writer_reserve_count = 0;    // Of those, the ones for writers.
  uint32_t optional_reserve_count = 0;  // Of those, the ones for which no item is evicted.
  uint32_t early_demotion_count = 0;    // Freed beyond the reserve while leased slots are plentiful.
  uint32_t remote_reserve_count = 0;    // Kept free ahead of the uploads.
  int64_t local_surplus = 0;            // Free beyond the reserve and the release.
  int64_t remote_surplus = 0;           // Free beyond the segments that wait for their upload.
  uint32_t staged_count = 0;            // Sealed overflow segments in local slots.
  uint32_t max_staged_count = 0;
  bool is_writer_waiting = false;
  bool can_demote = false;
  uint32_t pending_block_count = 0;  // See IndexMaintainer::count_pending_blocks.
  WaitDecision wait;
};

}  // namespace memtide
