// A segment is one slot of records. The index addresses items by segment id, so a segment can move to another
// slot or to a leased page without an index update.
//
// A segment goes from kFree to kLocal, perhaps to kRemote, and back in one of two ways:
//
//   cleaned, so that no entry refers to it -> grace period -> kFree
//   kDropped -> grace period -> index sweep -> grace period -> kFree
//
// An id is therefore never reused while an index entry or a reader refers to it. Each group of fields states
// which threads use it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/statistics/cause.h"
#include "cache/codec/record_sealer.h"
#include "cache/codec/value_frame.h"
#include "cache/eviction/access_event.h"
#include "cache/log/geometry.h"
#include "cache/log/record_expiries.h"
#include "memory/page_io.h"

namespace memtide {

using eviction::EvictionEpoch;

enum class SegmentState : uint8_t { kFree, kLocal, kRemote, kDropped };

enum class SegmentKind : uint8_t {
  kClient,    // Written by clients.
  kSurvivor,  // Written by the cleaner, to stay local.
  kOverflow,  // Written by the cleaner, to be uploaded. Each record is followed by space for its tag.
};

inline uint32_t get_tag_bytes(SegmentKind kind) { return kind == SegmentKind::kOverflow ? kSealTagBytes : 0; }

inline constexpr UnixSeconds kNeverExpires = UINT32_MAX;

struct ExpiringRecord {
  UnixSeconds expiry = 0;
  uint32_t offset = 0;
};

struct alignas(kCacheLineBytes) Segment {
  static constexpr uint32_t kSealedFlag = 1U << 31;
  static constexpr uint32_t kExpirySampleCount = 8;

  uint32_t get_used_bytes() const { return write_offset & ~kSealedFlag; }
  bool is_sealed() const { return (write_offset & kSealedFlag) != 0; }
  uint32_t get_tag_bytes() const { return memtide::get_tag_bytes(kind); }

  // Requires that the segment has been dropped or flushed.
  Cause get_loss_cause() const {
    return state == SegmentState::kDropped ? drop_cause.load() : Cause::kFlushed;
  }

  // Makes sure that the segment is scanned for expired items at `time`.
  void schedule_expiry_scan(UnixSeconds time) {
    UnixSeconds current = expiry_scan_time.load(std::memory_order_relaxed);
    while (time < current && !expiry_scan_time.compare_exchange_weak(current, time)) {
    }
  }

  // Read by workers. Constant while the segment is kLocal or kRemote, or as noted.
  std::atomic<uint64_t> sequence{0};  // Never repeats, unlike the id.
  // About that of its items when they were written. It rises when ages are renumbered.
  std::atomic<EvictionEpoch> deadline{0};
  SegmentId id = 0;
  std::atomic<SlotIndex> slot{0};  // While kLocal. Changes only once the segment is complete.
  std::atomic<SegmentState> state{SegmentState::kFree};
  SegmentKind kind = SegmentKind::kClient;
  std::atomic<Cause> drop_cause{Cause::kUnknown};  // While kDropped.

  // Of an overflow segment. Workers read them once it is kRemote.
  RemotePage remote_page;
  SlotIndex remote_slot = 0;
  uint32_t max_stored_bytes = 0;  // Of the records that the index refers to directly, with their tags.
  uint32_t stored_byte_sum = 0;   // Likewise.
  uint32_t size_bound_sum = 0;    // Likewise. Scales the size of an entry that is removed unread.
  std::shared_ptr<const SealingKey> sealing_key;
  std::unique_ptr<const RecordExpiries> record_expiries;  // Null if no record expires.
  std::vector<ChainId> chain_ids;                         // Of its chunks. Maintenance only.

  // Written by workers.
  alignas(kCacheLineBytes) std::atomic<uint32_t> write_offset{0};  // With kSealedFlag.
  std::atomic<uint32_t> saved_bytes{0};                            // By compression, garbage included.
  std::atomic<DictionaryMask> dictionary_mask{0};  // Of the values that have been stored in it.
  std::atomic<UnixSeconds> expiry_scan_time{kNeverExpires};
  std::atomic<bool> has_chunk{false};
  std::atomic<uint64_t> seal_grace_period{0};  // 0 while the segment is open.
  // Maintenance only, of an overflow segment: at evenly spaced offsets. Fills this cache line.
  std::array<UnixSeconds, kExpirySampleCount> expiry_samples{};

  // Apart from write_offset: any worker adds to it, also while another appends.
  alignas(kCacheLineBytes) std::atomic<uint32_t> dead_bytes{0};

  // Used by the maintenance thread only, and reset when it takes the segment from Log::take_changes.
  struct MaintenanceState {
    bool is_listed = false;   // In the SegmentOrder.
    bool is_claimed = false;  // Being transferred or cleaned.
    uint8_t damaged_read_count = 0;
    UnixSeconds scanned_time = 0;                  // Items that had expired by then have been removed.
    uint32_t requeued_bytes = 0;                   // Its size when it was last passed over for demotion.
    uint64_t queue_position = 0;                   // In the order of demotion.
    std::vector<ExpiringRecord> expiring_records;  // Before the next scan. The earliest is last.
  } maintenance;
};

// With small pages, the segments are the largest part of the memory beyond the pool.
static_assert(sizeof(Segment) <= 4 * kCacheLineBytes);

// Identifies one use of a segment id, for work that can outlast it.
struct SegmentHandle {
  SegmentId id = 0;
  uint64_t sequence = 0;
};

inline SegmentHandle make_handle(const Segment& segment) { return {segment.id, segment.sequence}; }

}  // namespace memtide
