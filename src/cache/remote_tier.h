// The tenant's leased pages: uploads overflow segments to them, reads segments back for the cleaner, and
// gives pages up. It never reads or changes the index.
//
// Thread-safe, except that one thread at a time calls the methods marked "maintenance". Its mutex is taken
// before the Log's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "cache/log.h"
#include "cache/segment.h"

namespace memtide {

enum class CleaningGoal : uint8_t {
  kEvict,    // Only items that have been read survive.
  kCompact,  // All live items survive.
};

// A remote segment's bytes, not yet validated.
struct SegmentImage {
  SegmentHandle handle;
  CleaningGoal goal;
  std::shared_ptr<const char[]> bytes;
};

struct RemoteStatus {
  uint32_t page_count = 0;
  uint32_t usable_page_count = 0;      // At usable lenders, and not to be released.
  uint32_t free_page_count = 0;        // Usable and empty.
  uint32_t upload_count = 0;           // In flight.
  uint32_t read_back_count = 0;        // In flight or waiting for the cleaner.
  uint32_t lost_page_count = 0;        // Cumulative.
  uint32_t backlogged_page_count = 0;  // Free, at a lender that takes no further upload now.
  bool has_congested_lender = false;
};

class RemoteTier {
 public:
  RemoteTier(const CacheCallbacks& callbacks, Log& log, PageTransfer& transfer);
  ~RemoteTier();
  RemoteTier(const RemoteTier&) = delete;
  RemoteTier& operator=(const RemoteTier&) = delete;

  // See the methods of Cache with these names.
  void add_remote_pages(std::span<const RemotePage> pages);
  void release_remote_pages(Incarnation lender, uint32_t page_count);
  void drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages);

  // Drops the segments of both tiers and keeps their pages. Retires the sealing key.
  void drop_all_segments();

  RemoteStatus get_status(TimePoint now) const;

  // Maintenance. Applies finished transfers, and starts an upload if one is possible. Returns true if it
  // should be called again at once.
  bool run_transfers(TimePoint now);

  // Maintenance. Each returns the oldest unclaimed segment at a usable lender, or null. The first skips
  // backlogged lenders, so that one lender's queue does not hold all of the tenant's transfers.
  Segment* find_oldest_segment(TimePoint now);
  Segment* find_segment_to_release(TimePoint now);

  // Maintenance. Returns false if `segment` cannot be read now. A segment whose read fails stays, and
  // can be read again while its lease lasts.
  bool start_read_back(Segment& segment, CleaningGoal goal, TimePoint now);
  std::optional<SegmentImage> take_image();

  // Maintenance. Frees the page of a segment that was read back. Index entries may remain only if
  // `is_clean` is false.
  void finish_segment(const SegmentHandle& handle, bool is_clean);

 private:
  struct LeasedPage {
    Epoch epoch = 0;
    Segment* segment = nullptr;  // Stored here, or being uploaded.
  };

  struct LenderPages {
    bool is_usable(TimePoint now) const { return now >= retry_time && lender->is_usable(now); }

    std::shared_ptr<Lender> lender;
    absl::flat_hash_map<PageIndex, LeasedPage> pages;
    std::deque<PageIndex> free_pages;  // Empty while `release_count` is not 0.
    SegmentList segments;              // Oldest first.
    uint32_t release_count = 0;
    uint32_t upload_count = 0;
    TimePoint retry_time;  // After a failed transfer.
  };

  struct FinishedUpload {
    SegmentHandle handle;
    RemotePage page;
    bool has_succeeded = false;
  };

  // Shared with transfer callbacks, which can outlive this object.
  struct CompletionQueue {
    std::mutex mutex;
    std::function<void()> notify;
    std::vector<FinishedUpload> uploads;
    std::vector<SegmentImage> images;
  };

  bool start_upload(TimePoint now);
  void finish_upload(const FinishedUpload& upload, TimePoint now);
  void cancel_read_back(const SegmentHandle& handle, TimePoint now);

  // These require the mutex.
  LenderPages* find_upload_target(TimePoint now);
  void free_page(LenderPages& lender, PageIndex page);
  void return_free_pages(LenderPages& lender);
  bool drop_page(LenderPages& lender, PageIndex page);

  const CacheCallbacks& callbacks_;
  Log& log_;
  PageTransfer& transfer_;
  const std::shared_ptr<CompletionQueue> completions_ = std::make_shared<CompletionQueue>();
  std::deque<SegmentImage> images_;  // Maintenance only.
  RecordSealer sealer_;

  mutable std::mutex mutex_;
  std::map<Incarnation, LenderPages> lenders_;
  std::shared_ptr<const SealingKey> sealing_key_ = std::make_shared<SealingKey>();
  uint32_t upload_count_ = 0;
  uint32_t read_back_count_ = 0;
  uint32_t lost_page_count_ = 0;
};

}  // namespace memtide
