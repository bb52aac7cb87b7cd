// What stays at home of the records of a segment that has been encrypted: 76 bits of the key's hash, the
// offset and the expiry, in 16 bytes, and a bit that marks the record dead. A directory finds each record's
// index entry, and identifies an entry's key without a remote read.
//
// The index is the authority. A record that is marked dead has no entry, but one that is not may have none
// either. Only Index::find_slot with the record's hash, segment and offset tells.
//
// Directories are packed into metadata slots, which the Log provides. Each access holds the segment's mutex
// and returns values, so a directory can move at any time, and a slot is compacted in place.
//
// Thread-safe. A method that takes a segment requires a read section in which that was stored or dropped. It
// can be called under a shard's lock.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cache/log/record.h"
#include "cache/log/segment.h"

namespace memtide {

// Two keys have the same digest with a probability of 2^-76.
struct KeyDigest {
  static constexpr int kExtensionBits = 12;

  // `hash` is the index's hash of `key` under `seed`.
  static KeyDigest make_for_key(std::string_view key, uint64_t hash, uint64_t seed);
  static KeyDigest make_for_chunk(Record chunk) {
    return {.hash = (uint64_t{chunk.get_value_offset()} << 32) | chunk.get_chain()};
  }
  bool operator==(const KeyDigest&) const = default;

  uint64_t hash = 0;
  uint32_t extension = 0;  // Of an independent hash. 0 only for a chunk.
};

struct DirectoryRecord {
  // Gives the item that has been decoded from this record the changes that its bytes lack.
  void update_item(Item& item) const {
    item.expiry = expiry;
    if (stale_cas == 0) return;
    item.cas = stale_cas;
    item.is_stale = true;
    item.has_recache_winner = false;
  }
  // Returns `record`, or its updated copy in `buffer`, which can be 7 bytes longer.
  Record update_record(Record record, std::string& buffer) const;
  bool is_chunk() const { return digest.extension == 0; }
  // These two require a chunk.
  ChainId get_chain() const { return static_cast<ChainId>(digest.hash); }
  uint32_t get_value_offset() const { return digest.hash >> 32; }

  KeyDigest digest;
  uint32_t offset = 0;
  uint32_t stored_bytes = 0;  // With the tag.
  // 0 is never. It overrides the expiry in the record's bytes. A chunk has that of its chain instead.
  UnixSeconds expiry = 0;
  uint64_t stale_cas = 0;  // Of mark_stale, or 0. Only find_record sets it.
};

class RecordDirectories {
 public:
  static constexpr uint32_t kBytesPerRecord = 16;
  // With its dead bit, and its share of the free space in the metadata slots.
  static constexpr double kSlotBytesPerRecord = 17.5;

  // Slot n is at `base` + n * `slot_bytes`.
  RecordDirectories(char* base, uint32_t slot_bytes) : base_(base), slot_bytes_(slot_bytes) {}

  static bool has_directory(const Segment& segment) {
    const std::scoped_lock lock(segment.mutex);
    return segment.directory.record_count > 0;
  }
  // Also finds a dead record. Returns nothing only if the segment has no directory, or no record starts at
  // `offset`. So it succeeds for each index entry of a segment that has been seen in kRemote.
  std::optional<DirectoryRecord> find_record(const Segment& segment, uint32_t offset) const;
  // Starts the cache miss with which find_record would begin.
  void prefetch_record(const Segment& segment, uint32_t offset) const;
  // The records that are not marked dead, by offset.
  std::vector<DirectoryRecord> list_records(const Segment& segment) const;
  // Requires the lock of the key's shard, and a kRemote segment: a local copy is read without its directory.
  // Schedules the segment's expiry scan.
  void set_expiry(Segment& segment, uint32_t offset, UnixSeconds expiry) const;
  // As set_expiry, and makes the item stale with the token `cas`, which is not 0. The mark is on the heap
  // until the directory is freed.
  void mark_stale(Segment& segment, uint32_t offset, UnixSeconds expiry, uint64_t cas);
  // False if a further mark would exceed their limit. Moving one to another segment is always allowed.
  bool can_mark_stale() const;
  // For a record that no entry or chain will refer to again. Returns its stored_bytes, or 0 if find_record
  // would fail.
  uint32_t mark_dead(const Segment& segment, uint32_t offset) const;
  // Fills the directory that Log::try_allocate_directory has allocated. `records` are all of the segment's,
  // by offset.
  void store_records(Segment& segment, std::span<const DirectoryRecord> records);

  uint32_t get_slot_count() const { return slot_count_; }
  // True if a directory of any size fits without a further slot.
  bool has_spare_space() const { return has_spare_space_; }
  // How many more directories of the mean size fit in `max_slot_count`. Negative if the present ones do not.
  int64_t count_further_directories(uint32_t max_slot_count) const;

  // The remaining methods are for the Log. A slot that one returns is free at once.

  void add_slot(SlotIndex slot);
  // Returns false if no slot has the space.
  bool try_allocate_directory(Segment& segment, uint32_t max_record_count);
  void free_directory(Segment& segment);
  // Moves the directories of the emptiest slot to the others, if there is much free space. Returns the slot
  // if it is empty then.
  std::optional<SlotIndex> take_surplus_slot();
  // Moves the directories of `slot` to the empty `target`, which takes its place. Returns false, and does not
  // take `target`, if `slot` is no longer a metadata slot.
  bool replace_slot(SlotIndex slot, SlotIndex target);

  void visit_state(auto& visit) { visit(stale_tokens_); }
  void finish_restore() { stale_count_ = stale_tokens_.size(); }
  // Registers the directory that a restored segment has, if any. Its slot has been added.
  void restore_directory(Segment& segment);

 private:
  struct Slot {
    absl::btree_map<uint32_t, Segment*> segments;  // By the offset of their directories.
    uint32_t used_bytes = 0;
  };

  char* get_address(const DirectoryLocation& location) const {
    return base_ + (uint64_t{location.slot} * slot_bytes_) + location.offset;
  }

  // These require the mutex.
  bool has_space(uint32_t max_record_count) const;
  void update_spare_space();
  void add_used_bytes(SlotIndex slot, int64_t byte_count);
  // Returns the offset of a free range, and compacts the slot if it has none. Requires the free bytes.
  uint32_t find_free_range(SlotIndex slot, uint32_t byte_count);
  void move_directory(Segment& segment, SlotIndex slot, uint32_t offset);
  void remove_slot(SlotIndex slot);

  char* const base_;
  const uint32_t slot_bytes_;
  std::atomic<uint32_t> slot_count_{0};
  std::atomic<uint32_t> directory_count_{0};
  std::atomic<uint64_t> byte_count_{0};
  std::atomic<bool> has_spare_space_{false};
  std::atomic<size_t> stale_count_{0};  // The size of stale_tokens_.

  // The marks of mark_stale, by segment and offset. Only a segment with has_marked_record has any.
  mutable std::mutex mark_mutex_;  // Taken last.
  absl::btree_map<std::pair<SegmentId, uint32_t>, uint64_t> stale_tokens_;

  std::mutex mutex_;  // Taken after the Log's, and before a segment's.
  absl::btree_map<SlotIndex, Slot> slots_;
  absl::btree_set<std::pair<uint32_t, SlotIndex>> slots_by_used_bytes_;
  uint64_t moved_bytes_ = 0;  // Cumulative.
};

}  // namespace memtide
