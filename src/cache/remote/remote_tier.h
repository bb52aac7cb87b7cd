// The tenant's leased pages: seals and uploads overflow segments, reads segments back for the cleaner, and
// gives pages up. It never reads or changes the index, and decides nothing about eviction.
//
// Thread-safe, except that only the maintenance thread calls the methods so marked. Its mutex is taken before
// the Log's.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "cache/codec/record_sealer.h"
#include "cache/log/log.h"

namespace memtide {

// The verified records of a remote segment.
struct SegmentImage {
  SegmentHandle handle;
  std::unique_ptr<char[]> bytes;
  uint32_t byte_count = 0;  // Less than the segment's if a record is damaged.
  bool evicts = false;      // As passed to start_read_back.
};

// Slot counts are of usable lenders, without the pages that are to be released.
struct RemoteStatus {
  uint32_t page_count = 0;
  uint32_t usable_slot_count = 0;
  uint32_t free_slot_count = 0;
  uint32_t backlogged_slot_count = 0;  // Free, at a lender that takes no further upload now.
  uint32_t releasing_slot_count = 0;   // Occupied, in the pages that are to be released.
  uint32_t upload_count = 0;           // In flight.
  uint32_t read_back_count = 0;        // In flight, waiting for the cleaner, or being cleaned.
  uint64_t lost_segment_count = 0;     // Cumulative.
  uint64_t transfer_count = 0;         // Cumulative, of those that have succeeded.
  uint32_t suspect_upload_count = 0;   // Of upload_count, those at a lender that is not usable.
  uint32_t suspect_slot_count = 0;     // Free, at such a lender.
  // The segments that a throttled lender needs in flight to use `max_bandwidth`. The most of any lender.
  uint32_t bandwidth_delay_count = 0;
  // A lender lags, and no other has a free slot.
  bool is_link_limited = false;
  bool is_throttled = false;  // See Lender::is_throttled. The limit is shared by all lenders.
};

class RemoteTier {
 public:
  // Both callbacks can be called on any thread, under the mutex.
  RemoteTier(const Geometry& geometry, uint32_t size_pages, Log& log, PageTransfer& transfer,
             std::function<void()> on_completion, std::function<void(std::vector<RemotePage>)> return_pages);
  ~RemoteTier();
  RemoteTier(const RemoteTier&) = delete;
  RemoteTier& operator=(const RemoteTier&) = delete;

  // See the methods of Cache with these names.
  void add_remote_pages(std::span<const RemotePage> pages);
  void release_remote_pages(Incarnation lender, uint32_t page_count);
  void cancel_remote_release(Incarnation lender, uint32_t page_count);
  void drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause);

  RemoteStatus get_status(TimePoint now) const;
  std::vector<RemotePage> list_empty_pages(uint32_t max_count_per_lender) const;
  // Of free_slot_count, those at a lender whose uploads make no progress.
  uint32_t count_stalled_slots(TimePoint now) const;

  // Maintenance, as are all further methods. Later uploads use a new key.
  void rotate_key();

  // Claims and uploads a sealed overflow segment. Returns false if no lender can take it now.
  bool start_upload(Segment& segment, TimePoint now);
  // Applies the transfers that have ended, and repeats stalled uploads at another lender. Returns the
  // segments that have become remote.
  std::vector<Segment*> finish_transfers(TimePoint now);

  // Returns an unclaimed segment in a page that is to be released, at a lender that can be read. A flushed
  // one comes last.
  Segment* find_segment_to_release(TimePoint now) const;
  // True if `segment` is remote, in a page that is to be released.
  bool is_draining(const Segment& segment) const;
  // Claims and reads a segment. Returns false if that cannot start now. A failed read ends the claim, and
  // leaves the segment in place.
  bool start_read_back(Segment& segment, bool evicts, TimePoint now);
  // The caller then calls finish_read_back.
  std::optional<SegmentImage> take_image();
  void finish_read_back();

  // Frees a remote segment and its slot, unless it has been dropped with its page. Index entries may remain
  // only if `is_clean` is false. A page that is empty then replaces a draining one, unless fewer than
  // `reserve_count` slots of its lender would stay free.
  void remove_segment(Segment& segment, bool is_clean, uint32_t reserve_count = 0);

 private:
  struct LenderPages {
    bool is_usable(TimePoint now) const { return now >= retry_time && lender->is_usable(now); }
    uint32_t get_pending_count() const { return upload_count + superseded_count; }
    bool is_stalled(TimePoint now) const;

    std::shared_ptr<Lender> lender;
    SlotAllocator slots;
    absl::flat_hash_map<PageIndex, LeaseGeneration> generations;
    uint32_t release_count = 0;  // This many pages are draining.
    uint32_t upload_count = 0;
    uint32_t superseded_count = 0;  // Further uploads in flight; see PendingUpload.
    TimePoint progress_time;       // Since then, pending uploads have waited without the end of any transfer.
    Duration transfer_duration{};  // The latest such wait that has ended.
    uint32_t failure_count = 0;    // Of consecutive transfers.
    TimePoint retry_time;
  };

  struct Transfer {
    SegmentHandle handle;
    RemotePage page;
    SlotIndex slot = 0;
    uint64_t upload_id = 0;
    bool is_upload = false;
    bool evicts = false;
    bool has_succeeded = false;
    PageImage image;
  };

  // A segment can have several. The first that succeeds makes it remote, and it is claimed until then, or
  // until all have failed.
  struct PendingUpload {
    SegmentHandle handle;
    Incarnation lender = 0;
    bool is_superseded = false;  // Another upload of the segment is expected to succeed, or has.
  };

  // Shared with transfer callbacks, which can outlive this object.
  struct CompletionQueue {
    void add_transfer(Transfer transfer);

    std::mutex mutex;
    std::function<void()> notify;
    std::vector<Transfer> transfers;
  };

  // A segment's ciphertext, kept while the transfer buffers are full.
  struct SealedImage {
    uint64_t sequence = 0;
    std::unique_ptr<char[]> bytes;
  };

  std::span<const char> encrypt_segment(Segment& segment);
  void repeat_stalled_uploads(TimePoint now);

  // These require the mutex.
  LenderPages* find_upload_target(const Segment& segment, TimePoint now);
  void set_superseded(PendingUpload& upload, bool is_superseded);
  void record_outcome(const Transfer& transfer, TimePoint now);
  // Returns the segment if it has become remote.
  Segment* finish_upload(const Transfer& upload);
  void set_slot_free(LenderPages& lender, SlotIndex slot, uint32_t reserve_count = 0);
  bool drop_page(LenderPages& lender, PageIndex page, Cause cause);
  // Returns the empty pages beyond `reserve_count` free slots, and makes release_count of the others drain.
  void update_release(LenderPages& lender, uint32_t reserve_count = 0);
  void drain_pages(LenderPages& lender, uint32_t page_count) const;

  const Geometry geometry_;
  Log& log_;
  PageTransfer& transfer_;
  const std::function<void(std::vector<RemotePage>)> return_pages_;
  const std::shared_ptr<CompletionQueue> completions_ = std::make_shared<CompletionQueue>();

  // Maintenance only.
  RecordSealer sealer_;
  std::shared_ptr<const SealingKey> key_;  // Created by the first upload that needs it.
  const RecordExpiries::Budget expiry_budget_;
  SealedImage sealed_image_;
  std::deque<Transfer> read_backs_;
  std::map<uint64_t, PendingUpload> uploads_;  // By id.
  uint64_t last_upload_id_ = 0;
  Incarnation chunk_lender_ = 0;  // Of the latest segment with chunks.
  uint32_t chunk_run_count_ = 0;  // Such segments in a row that went there.

  mutable std::mutex mutex_;
  std::map<Incarnation, LenderPages> lenders_;
  RemoteStatus counts_;  // The counts that are not sums over the lenders.
};

}  // namespace memtide
