// A segment is one slot of records. The index addresses items by segment id and offset. A closed segment is
// immutable and has a set of copies with equal offsets: at most one local, and kMaxRemoteCopyCount in leased
// pages. Adding, moving or dropping a copy changes no index entry.
//
// A segment goes from kFree to kLocal, to kRemote, or to both in that order, and back in one of two ways:
//
//   cleaned, so that no entry refers to it -> grace period -> kFree
//   kDropped -> grace period -> removal of its entries -> grace period -> kFree
//
// An id is therefore never reused while an index entry or a reader refers to it. Each group of fields states
// which threads use it. The copies, the key and the directory are named by numbers, not by pointers.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/statistics/cause.h"
#include "cache/codec/record_sealer.h"
#include "cache/codec/value_frame.h"
#include "cache/eviction/access_event.h"
#include "cache/log/geometry.h"
#include "cache/log/shared_table.h"

namespace memtide {

using eviction::EvictionEpoch;

enum class SegmentState : uint8_t {
  kFree,
  kLocal,   // It has a local copy. With a remote copy too, it is clean.
  kRemote,  // It has only remote copies, and a directory.
  kDropped,
};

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

inline constexpr uint32_t kMaxRemoteCopyCount = 2;

// A slot in a leased page.
struct RemoteCopy {
  bool operator==(const RemoteCopy&) const = default;

  void visit_state(auto& visit) { visit(lender, slot, generation); }

  SharedId lender = kNoSharedId;
  SlotIndex slot = 0;
  LeaseGeneration generation = 0;
};

// A copy in which a read has found a record damaged or fenced.
struct UnreadableCopy {
  uint32_t index = 0;  // In Segment::remote_copies.
  uint32_t record_offset = 0;
};

// A range of a metadata slot. See RecordDirectories.
struct DirectoryLocation {
  void visit_state(auto& visit) { visit(slot, offset, max_record_count, record_count); }

  SlotIndex slot = 0;
  uint32_t offset = 0;
  uint32_t max_record_count = 0;  // 0 if the segment has no directory.
  uint32_t record_count = 0;
};

struct alignas(kCacheLineBytes) Segment {
  static constexpr uint32_t kSealedFlag = 1U << 31;

  uint32_t get_used_bytes() const { return write_offset & ~kSealedFlag; }
  bool is_sealed() const { return (write_offset & kSealedFlag) != 0; }
  uint32_t get_tag_bytes() const { return memtide::get_tag_bytes(kind); }
  bool is_clean() const { return state == SegmentState::kLocal && remote_copy_count > 0; }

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

  // For a read under `version` that has found a record damaged or fenced in one copy. Returns true if the
  // segment's copies have changed since, or it has another in which that record has not failed.
  bool report_unreadable_copy(UnreadableCopy failed, uint32_t version) const {
    const std::scoped_lock lock(mutex);
    if (copy_version != version) return true;
    if (remote_copy_count < kMaxRemoteCopyCount) return false;
    const std::optional<UnreadableCopy> previous = std::exchange(unreadable_copy, failed);
    return !previous || previous->index == failed.index || previous->record_offset != failed.record_offset;
  }

  // A scan that is in progress or has left a list is repeated.
  UnixSeconds get_restored_scan_time() const {
    if (maintenance.is_claimed) return 0;
    const std::vector<ExpiringRecord>& records = maintenance.expiring_records;
    return std::min(expiry_scan_time.load(), records.empty() ? kNeverExpires : records.back().expiry);
  }
  void visit_state(auto& visit) {
    UnixSeconds scan_time = get_restored_scan_time();
    visit(sequence, deadline, slot, state, kind, drop_cause, is_freed, key, remote_copy_count, remote_copies,
          directory, write_offset, saved_bytes, dictionary_mask, scan_time, has_chunk, has_marked_record,
          has_unreadable_record, dead_bytes, entry_count, maintenance.is_listed, maintenance.queue_position,
          read_weight);
    visit.run_if_reading([&] { expiry_scan_time = scan_time; });
  }

  // Requires the mutex.
  bool is_copy_unreadable(uint32_t index) const { return unreadable_copy && unreadable_copy->index == index; }

  // Read by workers. Constant while the segment is kLocal or kRemote, or as noted.
  std::atomic<uint64_t> sequence{0};  // Never repeats, unlike the id.
  // About that of its items when they were written. It rises when ages are renumbered.
  std::atomic<EvictionEpoch> deadline{0};
  SegmentId id = 0;
  std::atomic<SlotIndex> slot{0};  // While kLocal. Changes only once the segment is complete.
  std::atomic<SegmentState> state{SegmentState::kFree};
  SegmentKind kind = SegmentKind::kClient;
  std::atomic<Cause> drop_cause{Cause::kUnknown};  // While kDropped.
  std::atomic<bool> is_freed{false};               // From Log::free_segment until its id is reused.

  // Of an overflow segment. Only the RemoteTier writes them, under its mutex.
  SharedId key = kNoSharedId;  // Set once, before the first encryption. No byte changes from then on.
  std::atomic<uint8_t> remote_copy_count{0};
  std::atomic<bool> is_being_written{false};  // To a leased slot, by an upload or a move.
  bool is_retired = false;                    // Freed or dropped, so it gets no further copy.
  // Increases before the slot of a copy is reused. A read that failed under an earlier version is repeated.
  std::atomic<uint32_t> copy_version{0};

  // The latest since the last census of replication, under `mutex`. Readers prefer the other copy.
  mutable std::optional<UnreadableCopy> unreadable_copy;
  bool is_moving = false;          // To another local slot, so no expiry may change in place. Under `mutex`.
  uint32_t slot_change_count = 0;  // Cumulative, under the Log's mutex.

  // Guards the next three fields and the directory's bytes. Only the stale marks' lock is taken under it.
  alignas(kCacheLineBytes) mutable std::mutex mutex;
  DirectoryLocation directory;
  // The first remote_copy_count, with a replica last. The last copy of a freed or dropped segment stays, for
  // readers in progress.
  std::array<RemoteCopy, kMaxRemoteCopyCount> remote_copies;
  mutable float read_weight = 0;  // The remote reads, which each census of replication decays.

  // Written by workers.
  std::atomic<uint32_t> write_offset{0};           // With kSealedFlag.
  std::atomic<uint32_t> saved_bytes{0};            // By compression, garbage included.
  std::atomic<DictionaryMask> dictionary_mask{0};  // Of the values that have been stored in it.
  std::atomic<UnixSeconds> expiry_scan_time{kNeverExpires};
  std::atomic<bool> has_chunk{false};
  std::atomic<bool> has_marked_record{false};              // By Record::has_mark, or by a stale mark.
  mutable std::atomic<bool> has_unreadable_record{false};  // A read has found one damaged or fenced.
  std::atomic<uint64_t> seal_grace_period{0};              // 0 while the segment is open.

  // Apart from write_offset: any worker adds to it, also while another appends.
  alignas(kCacheLineBytes) std::atomic<uint32_t> dead_bytes{0};
  std::atomic<uint32_t> entry_count{0};  // Of an overflow segment: the index entries that refer to it.

  // Used by the maintenance thread only, and reset when it takes the segment from Log::take_changes.
  struct MaintenanceState {
    bool is_listed = false;          // In the SegmentOrder.
    uint8_t group = 0;               // Likewise.
    bool is_claimed = false;         // By a job, which then uses the fields of the expiry scan.
    bool awaits_scan = false;        // In the SegmentInspector's list.
    bool needs_local_slots = false;  // See JobResult::Outcome.
    uint8_t damaged_read_count = 0;
    UnixSeconds scanned_time = 0;                  // Items that had expired by then have been removed.
    uint32_t requeued_bytes = 0;                   // Its size when it was last passed over for demotion.
    uint64_t queue_position = 0;                   // In the order of demotion.
    std::vector<ExpiringRecord> expiring_records;  // Before the next scan. The earliest is last.
  } maintenance;
};

// With small pages, the segments are the largest part of the memory beyond the pool. On arm64, where
// std::mutex has 8 more bytes, the two middle cache lines are full.
static_assert(sizeof(Segment) <= 4 * kCacheLineBytes);

// Identifies one use of a segment id, for work that can outlast it.
struct SegmentHandle {
  void visit_state(auto& visit) { visit(id, sequence); }

  SegmentId id = 0;
  uint64_t sequence = 0;
};

inline SegmentHandle make_handle(const Segment& segment) { return {segment.id, segment.sequence}; }

}  // namespace memtide
