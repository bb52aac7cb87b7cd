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
// A longer gap between steps means that this process was not running, which is no fault of the network.
inline constexpr Duration kMaxCountedStepGap = std::chrono::milliseconds(1);

struct SpaceStatus {
  // Free leased slots that cannot be written now, because their lender is silent or its link is busy.
  uint32_t get_delayed_slot_count() const { return remote.suspect_slot_count + remote.backlogged_slot_count; }

  TimePoint now;
  UnixSeconds unix_now = 0;
  EvictionTime time;
  LogStatus log;
  RemoteStatus remote;

  uint32_t local_count = 0;             // Without the pages that are to be released.
  uint32_t release_count = 0;           // In those pages.
  uint32_t capacity_count = 0;          // What items and the index can fill, in both tiers.
  uint32_t reserve_count = 0;           // Kept free ahead of the writers, and for the dictionaries.
  uint32_t optional_reserve_count = 0;  // Of those, the ones for which no item is evicted.
  uint32_t remote_reserve_count = 0;    // Kept free ahead of the uploads.
  int64_t local_surplus = 0;            // Free beyond the reserve and the release.
  int64_t remote_surplus = 0;           // Free beyond the segments that wait for their upload.
  uint32_t staged_count = 0;            // Sealed overflow segments in local slots.
  uint32_t max_staged_count = 0;
  bool is_writer_waiting = false;
  bool can_demote = false;
  bool awaits_suspect_lender = false;  // The waiting writer has time left to wait for its free slots.
  uint32_t pending_block_count = 0;    // See IndexMaintainer::count_pending_blocks.
  Duration writer_wait{};              // How long the waiting writer has waited.
  Duration
      longest_write_wait{};  // Of one waiting write, over all the slots that it needs or loses to others.
};

}  // namespace memtide
