// The tenant's local pages and the segments of both tiers. It allocates, appends and reclaims, and decides
// nothing about eviction.
//
// Writers append to open segments, called heads, each of which takes items of about one deadline. A full
// segment is sealed, and is complete once the last writer has left its read section. Each local slot is free,
// in a segment, in the index, in use for directories, or waiting for a grace period.
//
// Thread-safe, except that only the maintenance thread calls the methods so marked. Only they reclaim memory,
// so that thread can read segments outside a read section. No method waits for more than the mutex.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/system/mapped_region.h"
#include "cache/log/reclamation_epochs.h"
#include "cache/log/record_directory.h"
#include "cache/log/segment.h"
#include "cache/log/shared_table.h"
#include "cache/log/slot_allocator.h"
#include "cache/log/stable_table.h"
#include "memory/page_arena.h"
#include "memory/page_io.h"

namespace memtide {

// Which head a record belongs in.
struct Placement {
  SegmentKind kind = SegmentKind::kClient;
  uint32_t worker_index = 0;  // With kClient.
  EvictionEpoch deadline = 0;
  int64_t tolerance = 0;  // The head's deadline may differ by this much.
};

// Space for one record. The caller writes the record before it leaves its read section.
struct Reservation {
  explicit operator bool() const { return segment != nullptr; }

  Segment* segment = nullptr;
  uint32_t offset = 0;
  uint32_t byte_count = 0;
  char* address = nullptr;
};

// Where a segment can be read. The lender is valid in the present read section.
struct RemoteLocation {
  Lender* lender = nullptr;
  PageIndex page = 0;
  LeaseGeneration generation = 0;
  uint32_t offset = 0;        // In the page.
  uint32_t copy_version = 0;  // See Segment.
  uint8_t copy_index = 0;     // In Segment::remote_copies.
  AlternativePage alternative;
};

struct LogStatus {
  uint32_t page_count = 0;
  uint32_t free_slot_count = 0;
  uint32_t client_slot_count = 0;      // Of those, the ones that clients may take.
  uint32_t draining_slot_count = 0;    // Free, in a page that is being released.
  uint32_t reclaiming_slot_count = 0;  // Free after a grace period.
  uint32_t job_slot_count = 0;         // See set_job_slot_count.
  uint32_t head_limit = 0;             // Of each kind.
  uint32_t overflow_head_count = 0;
  uint64_t client_segment_count = 0;   // Cumulative.
  uint32_t client_credit = 0;          // See withhold_slots.
  bool has_failed_allocation = false;  // The latest attempt to open a client segment failed.
  bool has_deferred_work = false;
};

// A local slot whose bytes a manifest needs.
struct UsedSlot {
  // Unless `sequence` is 0, the bytes never change, and have not changed while the slot has had this version.
  struct Version {
    bool operator==(const Version&) const = default;

    uint64_t sequence = 0;
    uint32_t slot_change_count = 0;
  };

  SlotIndex slot = 0;
  uint32_t byte_count = 0;
  Version version;
};

struct LocalSlots {
  std::vector<PageIndex> pages;  // Ascending, and with the empty ones.
  std::vector<UsedSlot> used_slots;
};

class Log {
 public:
  // Clients leave these slots to the cleaner, which needs space for survivors before it can free a segment.
  static constexpr uint32_t kSpareSlotCount = 2;
  static constexpr uint32_t kMaxHeadCount = 10;  // Of one kind.
  static constexpr uint32_t kMaxSegmentCount = (1U << kSegmentIdBits) - kFirstSegmentId;

  // The index and the directories together get at most this share of the local slots.
  static constexpr double kMaxMetadataShare = 3.0 / 4;
  // Directories leave at least these to the reserves, the open segments and the chunks of one value, or half
  // of the slots if that is less, as in a tenant that has shrunk and keeps its large segments.
  static constexpr uint32_t kMinDataSlotCount = 12;

  // The segments that the maintenance thread has not yet been told about.
  struct Changes {
    std::vector<Segment*> opened;
    std::vector<Segment*> dropped;
    std::vector<SegmentHandle> uncleaned;  // Local, and a recall has taken their last remote copy.
  };

  // `pages` is empty if the state is restored next.
  Log(const Geometry& geometry, const PageArena& arena, ReclamationEpochs& epochs,
      std::span<const PageIndex> pages, uint32_t worker_count);

  // Ids from kFirstSegmentId up to this one have been used.
  SegmentId get_end_id() const { return kFirstSegmentId + segments_.size(); }
  Segment& get_segment(SegmentId id) const { return segments_[id - kFirstSegmentId]; }
  char* get_slot_address(SlotIndex slot) const { return base_ + (uint64_t{slot} << segment_shift_); }
  // Null unless `id` is that of a local segment that has been neither dropped nor flushed.
  const char* get_address(SegmentId id) const {
    const uint32_t slot_number = get_slot_number(id);
    return slot_number != 0 ? get_slot_address(slot_number - 1) : nullptr;
  }
  // False if the segment has been freed, dropped or flushed.
  bool is_live(const Segment& segment) const {
    const SegmentState state = segment.state;
    return (state == SegmentState::kLocal || state == SegmentState::kRemote) &&
           segment.sequence >= first_live_sequence_;
  }
  // A reused id gets its sequence before its state.
  Segment* find_live_segment(SegmentHandle handle) const {
    Segment& segment = get_segment(handle.id);
    return is_live(segment) && segment.sequence == handle.sequence ? &segment : nullptr;
  }
  // These two also find a flushed one, until it is dropped.
  Segment* find_stored_segment(SegmentHandle handle) const {
    Segment& segment = get_segment(handle.id);
    const SegmentState state = segment.state;
    const bool is_stored = state == SegmentState::kLocal || state == SegmentState::kRemote;
    return is_stored && segment.sequence == handle.sequence ? &segment : nullptr;
  }
  const Segment* find_remote_segment(SegmentHandle handle) const {
    const Segment& segment = get_segment(handle.id);
    return segment.state == SegmentState::kRemote && segment.sequence == handle.sequence ? &segment : nullptr;
  }
  // Increases with each flush.
  uint64_t get_first_live_sequence() const { return first_live_sequence_; }
  uint64_t get_next_sequence() const;
  bool is_complete(const Segment& segment) const;
  // Empty unless the segment is complete, local and live. The bytes last to the end of the read section, also
  // if no index entry refers to them.
  std::span<const char> find_local_records(SegmentHandle handle) const;

  RecordDirectories& get_directories() { return directories_; }
  const RecordDirectories& get_directories() const { return directories_; }
  // These three require that the segment has been seen in kRemote in this read section.
  RemoteLocation get_remote_location(const Segment& segment) const;  // Of its first copy.
  // Of the copy that a read should use. It is at a lost lender only if all are. Adds `read_count` to the
  // segment's read_weight.
  RemoteLocation choose_remote_location(const Segment& segment, TimePoint now, float read_count = 0) const;
  const std::shared_ptr<SealingKey>& get_sealing_key(const Segment& segment) const {
    return keys_.get_object(segment.key);
  }

  // Reserves between `min_bytes` and `max_bytes`, if the head has space. Takes no lock.
  Reservation try_reserve(const Placement& placement, uint32_t min_bytes, uint32_t max_bytes);
  // The same in any head of `kind` that is not a client's, preferring those close to `deadline`.
  Reservation try_reserve_anywhere(SegmentKind kind, EvictionEpoch deadline, uint32_t min_bytes,
                                   uint32_t max_bytes);
  // Gives the head of `placement` space for `min_bytes`. Returns false if no more than `retained_slot_count`
  // slots are free for its kind.
  bool open_segment(const Placement& placement, uint32_t min_bytes, uint32_t retained_slot_count = 0);
  void close_segment(Segment& segment);

  // Changes the expiry of a local record in place. Requires its key's lock. Fails for an overflow segment,
  // whose bytes are encrypted under their position, and as Record::try_update_expiry does.
  bool try_update_expiry(Segment& segment, uint32_t offset, UnixSeconds expiry) const;

  // Keeps the value's dictionary referenced until `segment` is reclaimed. Call it before the index refers to
  // the value there, in the read section in which the dictionary was active or the value's source was live.
  void add_compressed_value(Segment& segment, CompressionSummary summary);
  DictionaryMask get_referenced_dictionaries() const;

  // Makes all items absent at once. No segment opens meanwhile, so a record that is copied to a later segment
  // finds its source flushed. The maintenance thread drops the flushed segments.
  void flush_segments();
  // Makes a segment's items absent at once. The caller has freed its remote slot. `cause` applies unless
  // the segment has been flushed.
  void drop_segment(Segment& segment, Cause cause);

  void add_pages(std::span<const PageIndex> pages);
  LogStatus get_status() const;

  // Maintenance.
  Changes take_changes();
  // Whoever leaves kSpareSlotCount free also leaves `slot_count` more, to concurrent jobs.
  void set_job_slot_count(uint32_t slot_count);
  // Frees a sealed segment to which no index entry refers. The caller has freed its remote slot.
  void free_segment(Segment& segment);
  // Frees what has passed its grace period, and surplus directory slots. Returns the bytes that freed
  // segments still counted as live.
  int64_t reclaim_slots();
  // Leaves `retained_slot_count` free.
  std::optional<SlotIndex> allocate_index_block(uint32_t retained_slot_count);
  void free_index_block(SlotIndex slot);

  // For the RemoteTier, which adds and removes the copies.
  SharedTable<Lender>& get_lenders() { return lenders_; }
  SharedTable<SealingKey>& get_keys() { return keys_; }
  Lender& get_lender(RemoteCopy copy) const { return *lenders_.get_object(copy.lender); }
  // While enabled, one free slot is hidden from all counts and all other allocations, unless the directories
  // have spare space.
  void set_directory_reserve(bool is_enabled);
  // Takes any free slot if it needs one, and the reserve last. A directory is smaller than the slot that its
  // upload frees, and a freed slot restores the reserve first. So this fails only until an earlier upload's
  // local copy has been dropped, or an output's sources have been freed.
  bool try_allocate_directory(Segment& segment, uint32_t max_record_count);
  // See RemoteStatus::directory_surplus.
  int64_t get_directory_surplus(uint32_t released_slot_count) const;
  // Returns an id and a sequence without a slot, or null. The segment is kFree until it is published.
  Segment* create_remote_segment(EvictionEpoch deadline);
  void publish_remote_segment(Segment& segment);
  void drop_local_copy(Segment& segment);
  void report_uncleaned_segment(const Segment& segment);

  // Maintenance, to release pages. Clients leave `slot_count` more slots free, after they have taken
  // `credit`.
  void withhold_slots(uint32_t slot_count, uint32_t credit);
  // Each of these leaves `retained_slot_count` free.
  std::vector<PageIndex> take_empty_pages(uint32_t max_count, uint32_t retained_slot_count);
  // Starts to drain the emptiest page unless one is draining. Returns the occupied slots of that page.
  std::vector<std::pair<SlotIndex, SlotOwner>> drain_page(uint32_t retained_slot_count);
  void cancel_drain();
  // Copies a complete segment to another slot. Returns false if none is free.
  bool move_segment(Segment& segment, uint32_t retained_slot_count);
  // Likewise for a slot of kDirectorySlot.
  bool move_directory_slot(SlotIndex slot, uint32_t retained_slot_count);
  bool is_draining(const Segment& segment) const;

  // While enabled, try_update_expiry fails, so no byte of a complete segment changes. It waits for the
  // updates in progress.
  void set_append_only(bool is_enabled);
  // The versions are valid only while it is enabled.
  LocalSlots list_local_slots() const;

  // Precedes the restoration of another server's manifest.
  void set_page_map(PageMap page_map) { page_map_ = std::move(page_map); }
  // The slot at this server for one that such a manifest names. It is unchanged if its page is not in the
  // map.
  SlotIndex translate_slot(SlotIndex slot) const;
  // For a manifest, which restores the segments first.
  StableTable<Segment>& get_segment_table() { return segments_; }
  // Every grace period counts as elapsed, and a segment that has not been published as freed. The RemoteTier
  // restores the lenders and the keys.
  void visit_state(auto& visit) {
    std::vector<std::vector<SegmentId>> head_ids = list_heads();
    visit(allocator_, directories_, first_live_sequence_, next_sequence_, head_ids);
    visit.run_if_reading([&] { restore_segments(head_ids); });
  }
  // Throws StateError unless these are exactly the slots of the index.
  void verify_index_blocks(std::vector<SlotIndex> blocks) const;

 private:
  struct alignas(kCacheLineBytes) HeadSet {
    std::array<std::atomic<Segment*>, kMaxHeadCount> heads{};
    std::atomic<uint32_t> head_count{0};  // The open heads are the first ones.
  };

  // A slot or a segment id that is free after its grace period.
  struct Deferred {
    uint64_t grace_period = 0;
    std::optional<SlotIndex> slot;
    Segment* segment = nullptr;
  };

  // One more than the slot, or 0. A dense array, because every hit reads it.
  std::atomic_ref<uint32_t> get_slot_number(SegmentId id) const {
    return std::atomic_ref(reinterpret_cast<uint32_t*>(slot_numbers_.data())[id]);
  }
  HeadSet& get_head_set(const Placement& placement);
  Segment* find_head(const Placement& placement);
  Reservation try_reserve(Segment& segment, uint32_t min_bytes, uint32_t max_bytes) const;

  // By head set.
  std::vector<std::vector<SegmentId>> list_heads() const;
  void restore_segments(const std::vector<std::vector<SegmentId>>& head_ids);
  void restore_segment(Segment& segment);

  // These require the mutex.
  void update_head_limit();
  uint32_t get_client_slot_count() const;
  uint32_t get_free_count() const;  // Without the directory reserve.
  Segment* allocate_segment();
  bool can_allocate_slot(uint32_t retained_slot_count) const;
  void initialize_segment(Segment& segment, SegmentKind kind, EvictionEpoch deadline);
  void close_head(HeadSet& set, Segment& segment);
  void close_head(Segment& segment);
  void defer_reclamation(std::optional<SlotIndex> slot, Segment* segment);

  const Geometry geometry_;
  char* const base_;
  const uint32_t max_page_count_;
  const int segment_shift_;
  ReclamationEpochs& epochs_;
  StableTable<Segment> segments_{kMaxSegmentCount};
  MappedRegion slot_numbers_{sizeof(uint32_t) << kSegmentIdBits};
  RecordDirectories directories_{base_, geometry_.segment_bytes};
  SharedTable<Lender> lenders_{epochs_, kMaxSegmentCount};
  SharedTable<SealingKey> keys_{epochs_, kMaxSegmentCount};
  std::vector<HeadSet> head_sets_;  // For survivors, for overflow, and then the clients'.
  std::atomic<uint32_t> head_limit_{1};
  std::atomic<uint32_t> client_set_count_{1};  // Those in use.
  std::atomic<uint64_t> first_live_sequence_{0};
  std::atomic<bool> is_append_only_{false};
  std::array<std::atomic<uint32_t>, kDictionaryIdCount> segment_counts_by_dictionary_{};

  alignas(kCacheLineBytes) mutable std::mutex mutex_;
  SlotAllocator allocator_;
  uint64_t next_sequence_ = 1;
  uint64_t client_segment_count_ = 0;
  uint32_t reclaiming_slot_count_ = 0;
  uint32_t index_slot_count_ = 0;
  uint32_t job_slot_count_ = 0;
  uint32_t withheld_slot_count_ = 0;
  uint32_t client_credit_ = 0;
  bool has_directory_reserve_ = false;
  bool has_failed_allocation_ = false;
  std::vector<Segment*> free_segments_;
  std::deque<Deferred> deferred_;
  Changes changes_;
  PageMap page_map_;
};

}  // namespace memtide
