// The tenant's local pages and the queues of segments in them. It allocates, appends and reclaims, and
// decides nothing about eviction.
//
// Writers append to the open segment of a head. A full segment is sealed and joins its queue, and is complete
// once the last writer has left its read section. Each local block is free, in a segment, in the index, or
// waiting for a grace period.
//
// Thread-safe. Appending takes the mutex only to start a segment. Memory is reclaimed only by
// reclaim_pages(), so the thread that calls it and vacate_page() can read segments outside a read section.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <numeric>
#include <optional>
#include <span>
#include <vector>

#include "cache/cache.h"
#include "cache/read_epochs.h"
#include "cache/segment.h"
#include "cache/segment_queue.h"
#include "cache/segment_sizer.h"

namespace memtide {

// Space for one record. The caller writes the record before it leaves its read section.
struct Reservation {
  Segment* segment = nullptr;
  uint32_t offset = 0;
  char* address = nullptr;
  uint64_t position = 0;  // The bytes of all earlier segments, plus `offset`.

  explicit operator bool() const { return segment != nullptr; }
};

// A spare extent is kept for the cleaner, which needs space for survivors before it can free a segment.
enum class SpareUse : uint8_t { kForbidden, kAllowed };

// What the rest of the cache needs local space for.
struct SpaceDemand {
  bool operator==(const SpaceDemand&) const = default;

  bool has_remote_pages = false;
  Space index_space;  // What a resize is waiting for.
};

struct LogStatus {
  uint32_t page_count = 0;
  ExtentSize segment_size = ExtentSize::kPage;  // Of new probation and main segments.
  Space free;
  Space reclaiming;  // Free after a grace period.
  Space spare;
  uint32_t release_page_count = 0;     // Still to be given up.
  uint32_t filling_head_count = 0;     // Client heads that will need a segment soon.
  uint32_t dropped_segment_count = 0;  // Waiting for an index sweep.
  bool has_deferred_work = false;
  uint64_t next_sequence = 0;
  std::array<uint32_t, kQueueCount> block_counts{};
  std::array<uint32_t, kQueueCount> sealed_block_counts{};

  uint32_t get_block_count(Queue queue) const { return block_counts[static_cast<size_t>(queue)]; }
  uint32_t get_sealed_block_count(Queue queue) const {
    return sealed_block_counts[static_cast<size_t>(queue)];
  }
  uint32_t get_used_block_count() const { return std::reduce(block_counts.begin(), block_counts.end()); }
  // Overflow segments are whole pages.
  uint32_t get_staged_page_count() const { return get_sealed_block_count(Queue::kOverflow) / kBlocksPerPage; }
};

class Log {
 public:
  // `free_pages` and `index_page_count` together are the tenant's local pages.
  Log(const CacheOptions& options, const PageArena& arena, SegmentTable& segments, ReadEpochs& epochs,
      std::span<const PageIndex> free_pages, uint32_t index_page_count);

  // Reserves `bytes` in a probation segment. Fails if no extent is free.
  Reservation reserve_for_client(uint32_t worker_index, uint32_t bytes, UnixSeconds expiry,
                                 SpareUse spare_use) {
    return reserve_record(heads_[get_client_head_index(worker_index)], bytes, expiry, spare_use);
  }
  Reservation reserve_for_cleaner(Queue queue, uint32_t bytes, UnixSeconds expiry) {
    return reserve_record(get_cleaner_head(queue), bytes, expiry, SpareUse::kAllowed);
  }
  // True if a failed reservation is worth repeating. Records that a writer waits for a segment.
  bool can_reserve_for_client(uint32_t worker_index, SpareUse spare_use);

  void add_pages(std::span<const PageIndex> pages);
  void request_release(uint32_t page_count);
  void set_demand(SpaceDemand demand);
  LogStatus get_status() const;

  // Extents for the index. Freed ones are reused after a grace period.
  std::optional<Extent> allocate_extent(ExtentSize size, SpareUse spare_use);
  void free_extents(std::span<const Extent> extents);

  // Returns the oldest sealed, unclaimed segment of `queue`, or null.
  Segment* find_oldest_segment(Queue queue);
  // True if `segment` is in a queue, sealed, and no worker is still writing to it.
  bool is_complete(const Segment& segment) const;
  // Seals every open segment. Returns false if there was none.
  bool seal_heads();

  // Makes a page whole by moving its segments to the free blocks of others. The page is free after a grace
  // period. Returns false if too few blocks are free, or no page has only complete, unclaimed segments.
  bool vacate_page();

  // Frees the local page of an uploaded segment.
  void convert_to_remote(Segment& segment);
  // Frees a segment to which no index entry refers, unless it has been dropped. The caller has unlinked it
  // if it is remote.
  void free_cleaned_segment(Segment& segment);
  // Makes a segment's items absent at once. The caller has unlinked it if it is remote.
  void drop_segment(Segment& segment);
  // Drops every local segment. No segment starts meanwhile, so a record that is moved to a later one finds
  // its source dropped.
  void drop_local_segments();

  // Passes the dropped segments to an index sweep. It starts after a grace period, since a worker may still
  // be publishing an entry for one of them.
  std::vector<Segment*> take_dropped_segments();
  void free_swept_segments(std::span<Segment* const> segments);

  // Frees what has passed its grace period, and gives up requested pages as long as `min_page_count` remain.
  // Returns the bytes that the freed segments still counted as live.
  int64_t reclaim_pages(uint32_t min_page_count);

 private:
  // The open segment to which one kind of writer appends.
  struct alignas(kCacheLineBytes) Head {
    std::atomic<Segment*> segment{nullptr};
    Queue queue = Queue::kProbation;
    bool is_client = true;
    bool has_waiting_large_record = false;  // Guarded by the mutex.
  };

  // An extent or a segment id that is free after its grace period.
  struct Deferred {
    uint64_t grace_period = 0;
    std::optional<Extent> extent;
    Segment* segment = nullptr;
  };

  size_t get_client_head_index(uint32_t worker_index) const {
    return kQueueCount + (worker_index % client_head_count_);
  }
  // No writer shares these, or it could use up the spare that the cleaner has just opened.
  Head& get_cleaner_head(Queue queue) { return heads_[static_cast<size_t>(queue)]; }
  Reservation reserve_record(Head& head, uint32_t bytes, UnixSeconds expiry, SpareUse spare_use);
  bool replace_segment(Head& head, const Segment* full_segment, uint32_t bytes, SpareUse spare_use);
  static void sample_expiry(Segment& segment, uint32_t offset, uint32_t bytes, UnixSeconds expiry);

  // These require the mutex.
  SegmentQueue& get_queue(Queue queue) { return queues_[static_cast<size_t>(queue)]; }
  const SegmentQueue& get_queue(Queue queue) const { return queues_[static_cast<size_t>(queue)]; }
  ExtentSize choose_segment_size() const;
  Space get_spare() const;
  bool can_allocate(ExtentSize size, SpareUse spare_use) const;
  Segment* open_segment(Queue queue, ExtentSize size);
  void assign_extent(Segment& segment, Extent extent);
  // Requests maintenance, and reports memory pressure once for each page that clients start.
  void report_client_segment(ExtentSize size);
  void seal_segment(Head& head);
  void seal_idle_heads();
  // Also frees the segment's extent, after a grace period.
  void unlink_segment(Segment& segment);
  void mark_dropped(Segment& segment);
  void defer_reclamation(std::optional<Extent> extent, Segment* segment);
  void recycle_segment(Segment& segment);
  void release_pages(uint32_t min_page_count);

  const CacheCallbacks& callbacks_;
  const PageArena& arena_;
  SegmentTable& segments_;
  ReadEpochs& epochs_;
  const uint32_t block_bytes_;
  const uint32_t client_head_count_;
  std::vector<Head> heads_;  // The cleaner's, one for each queue, then the clients'.

  alignas(kCacheLineBytes) mutable std::mutex mutex_;
  uint32_t page_count_;
  uint32_t release_page_count_ = 0;
  // During a release, writers may start as many blocks as have been released, so that neither starves the
  // other.
  uint32_t writer_block_credit_ = 0;
  bool has_waiting_writer_ = false;  // Until a writer starts a segment.
  SpaceDemand demand_;
  ExtentAllocator allocator_;
  Space reclaiming_;
  SegmentSizer sizer_;
  uint32_t page_segment_count_ = 0;               // Local segments of a whole page.
  std::atomic<uint32_t> large_segment_count_{0};  // Segments of both tiers with a large record.
  uint32_t client_block_count_ = 0;               // Started since the last report of memory pressure.
  uint64_t next_sequence_;
  std::vector<Segment*> free_segments_;
  std::vector<Segment*> dropped_segments_;
  std::deque<Deferred> deferred_;
  std::array<SegmentQueue, kQueueCount> queues_;
};

}  // namespace memtide
