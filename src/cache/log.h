// The tenant's local pages and the queues of segments in them. It allocates, appends and reclaims, and
// decides nothing about eviction.
//
// Thread-safe. Appending takes the mutex only to start a segment. Memory is reclaimed only by
// reclaim_pages(), so the thread that calls it can read segments outside a read section.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "cache/cache.h"
#include "cache/read_epochs.h"
#include "cache/segment.h"

namespace memtide {

// Space for one record. The caller writes the record before it leaves its read section.
struct Reservation {
  Segment* segment = nullptr;
  uint32_t offset = 0;
  char* address = nullptr;

  explicit operator bool() const { return segment != nullptr; }
};

// A spare page is kept for the cleaner, which needs space for survivors before it can free a page.
inline constexpr uint32_t kSparePageCount = 1;
enum class SpareUse : uint8_t { kForbidden, kAllowed };

struct LogStatus {
  uint32_t page_count = 0;
  uint32_t free_page_count = 0;

  uint32_t reclaiming_page_count = 0;  // Free after a grace period.
  uint32_t release_page_count = 0;     // Still to be given up.
  uint32_t filling_head_count = 0;     // Client heads that will need a page soon.
  uint32_t dropped_segment_count = 0;  // Waiting for an index sweep.
  bool has_deferred_work = false;
  uint64_t next_sequence = 0;
  std::array<uint32_t, kQueueCount> segment_counts{};
  std::array<uint32_t, kQueueCount> sealed_counts{};

  uint32_t get_segment_count(Queue queue) const { return segment_counts[static_cast<size_t>(queue)]; }
  uint32_t get_sealed_count(Queue queue) const { return sealed_counts[static_cast<size_t>(queue)]; }
};

class Log {
 public:
  // `free_pages` and `index_page_count` together are the tenant's local pages.
  Log(const CacheOptions& options, const PageArena& arena, SegmentTable& segments, ReadEpochs& epochs,
      std::span<const PageIndex> free_pages, uint32_t index_page_count);

  // Reserves `bytes` in a probation segment. Fails if no page is free.
  Reservation reserve_for_client(uint32_t worker_index, uint32_t bytes, UnixSeconds expiry,
                                 SpareUse spare_use) {
    return reserve_record(heads_[get_client_head_index(worker_index)], bytes, expiry, spare_use);
  }
  Reservation reserve_for_cleaner(Queue queue, uint32_t bytes, UnixSeconds expiry) {
    return reserve_record(get_cleaner_head(queue), bytes, expiry, SpareUse::kAllowed);
  }
  // False after a failed reservation, until a worker that shares the head starts a segment.
  bool has_open_segment(uint32_t worker_index) const {
    return heads_[get_client_head_index(worker_index)].segment != nullptr;
  }

  void add_pages(std::span<const PageIndex> pages);
  void request_release(uint32_t page_count);

  LogStatus get_status() const;

  // Pages for the index. Freed ones are reused after a grace period.
  std::optional<PageIndex> allocate_page(SpareUse spare_use);
  void free_pages(std::span<const PageIndex> pages);

  // Returns the oldest sealed segment of `queue` that `is_eligible` accepts, or null.
  Segment* find_oldest(Queue queue, absl::FunctionRef<bool(const Segment&)> is_eligible) const;
  // True if `segment` is in a queue, sealed, and no worker is still writing to it.
  bool is_complete(const Segment& segment) const;
  // Seals every open segment. Returns false if there was none.
  bool seal_heads();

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
  };

  struct Deferred {
    uint64_t grace_period = 0;
    std::optional<PageIndex> page;
    Segment* segment = nullptr;
  };

  size_t get_client_head_index(uint32_t worker_index) const {
    return kQueueCount - 1 + (worker_index % client_head_count_);
  }
  Head& get_cleaner_head(Queue queue) {
    return heads_[(static_cast<size_t>(queue) + kQueueCount - 1) % kQueueCount];
  }
  Reservation reserve_record(Head& head, uint32_t bytes, UnixSeconds expiry, SpareUse spare_use);
  bool replace_segment(Head& head, const Segment* full_segment, SpareUse spare_use);
  void sample_expiry(Segment& segment, uint32_t offset, uint32_t bytes, UnixSeconds expiry) const;

  // These require the mutex.
  bool has_free_page(SpareUse spare_use) const;
  Segment* open_segment(Queue queue);
  void seal_segment(Head& head);
  void unlink_segment(Segment& segment);
  void mark_dropped(Segment& segment);
  void defer_reclamation(std::optional<PageIndex> page, Segment* segment);

  const CacheCallbacks& callbacks_;
  const PageArena& arena_;
  SegmentTable& segments_;
  ReadEpochs& epochs_;
  const uint32_t page_bytes_;
  const uint32_t filling_offset_;  // From here on, a segment needs a successor soon.
  const uint32_t client_head_count_;
  std::vector<Head> heads_;  // Main, overflow, then the clients'.

  alignas(kCacheLineBytes) mutable std::mutex mutex_;
  uint32_t page_count_;

  uint32_t release_page_count_ = 0;
  uint32_t reclaiming_page_count_ = 0;
  uint64_t next_sequence_;
  std::vector<PageIndex> free_pages_;
  std::vector<Segment*> free_segments_;
  std::vector<Segment*> dropped_segments_;
  std::deque<Deferred> deferred_;
  std::array<SegmentList, kQueueCount> queues_;  // Sealed segments, oldest first.
};

}  // namespace memtide
