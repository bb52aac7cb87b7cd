// The remote copies of a tenant's segments: uploads, reads and moves them, and drops those of lost pages. It
// never reads or changes the index, and decides nothing about eviction.
//
// A transfer starts only at a lender whose link has space in its window, so each lender takes work at its own
// rate. A failed write is repeated at another lender from the same buffer. Transfers need no claim on their
// segments: one whose segment has been freed or dropped meanwhile fails.
//
// A segment gets a replica only beside its first copy, and loses it when that is freed or moved. It becomes
// readable once its write has succeeded. The Replicator decides which segments get one.
//
// Thread-safe. The methods for jobs require a read section, and request maintenance when their transfer has
// ended. No method holds the mutex while it encrypts. The mutex is taken before the Log's.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "cache/codec/record_sealer.h"
#include "cache/log/cache_options.h"
#include "cache/log/log.h"
#include "cache/remote/leased_pages.h"
#include "cache/remote/replica_pages.h"

namespace memtide {

// Consecutive records of a segment, with their tags.
struct SegmentExtent {
  SegmentHandle segment;
  uint32_t offset = 0;
  uint32_t byte_count = 0;
};

using ReadId = uint64_t;

struct FinishedRead {
  ReadId id = 0;
  TransferBuffer bytes;  // The extents in order, not yet verified. Null after a failure.
};

struct FinishedUpload {
  SegmentHandle segment;
  bool has_succeeded = false;
};

struct FinishedTransfers {
  std::vector<FinishedUpload> uploads;
  std::vector<FinishedRead> reads;
};

struct RemoteStatus : LeasedSlotCounts {
  uint32_t upload_count = 0;  // In flight, or tickets. free_slot_count excludes their slots.
  uint32_t move_count = 0;    // Likewise. Their sources are in releasing_slot_count.
  uint32_t read_count = 0;    // In flight.
  uint32_t clean_count = 0;   // Segments with both a local and a remote copy.
  // How many more directories of the mean size fit the limit of metadata. It bounds free_slot_count. If it
  // is negative, that many remote segments must be evicted.
  int64_t directory_surplus = 0;
  uint64_t lost_segment_count = 0;  // Cumulative.
  uint64_t transfer_count = 0;      // Cumulative, of those that have succeeded.
  uint64_t uploaded_count = 0;      // Of those, the uploads.
  uint64_t moved_count = 0;         // Likewise.
  uint64_t freed_count = 0;         // Cumulative, of the kRemote segments that jobs have emptied.
  // The other members exclude replica pages and the transfers of replicas.
  uint32_t replica_page_count = 0;
  uint64_t added_replica_page_count = 0;  // Cumulative.
  uint64_t replica_failure_count = 0;     // Likewise, of transfers.
};

// A live segment that has remote copies.
struct SegmentCopies {
  SegmentHandle handle;
  EvictionEpoch deadline = 0;
  float read_weight = 0;
  float live_share = 0;
  Incarnation first_lender = 0;
  PageIndex first_page = 0;
  bool is_remote = false;
  bool has_replica = false;         // Beside its first copy.
  bool is_orphan = false;           // Its only copy is in a replica page.
  bool is_leaving = false;          // Its first copy is in a page that is being released.
  uint8_t readable_count = 0;       // Of its remote copies, now.
  Incarnation readable_lender = 0;  // Of one of those.
};

class RemoteTier;

// A transfer buffer and the claim on one free leased slot, both freed unless a write takes them. The slot's
// lender is chosen when the write starts. It must not outlive its RemoteTier.
class UploadTicket {
 public:
  UploadTicket(TransferBuffer buffer, std::atomic<uint32_t>& ticket_count)
      : buffer_(std::move(buffer)), ticket_count_(ticket_count) {
    ++ticket_count_;
  }
  ~UploadTicket() { --ticket_count_; }
  UploadTicket(const UploadTicket&) = delete;
  UploadTicket& operator=(const UploadTicket&) = delete;

  const TransferBuffer& get_buffer() const { return buffer_; }

 private:
  const TransferBuffer buffer_;
  std::atomic<uint32_t>& ticket_count_;
};

// A new segment that is encrypted straight into a transfer buffer, and never has a local copy. It holds its
// ticket, segment id and directory from the start, and frees them unless it is uploaded. Not
// thread-safe. It can outlast a read section, but not its RemoteTier.
class RemoteOutput {
 public:
  RemoteOutput(Log& log, Segment& segment, std::unique_ptr<UploadTicket> ticket, uint32_t max_byte_count,
               uint32_t max_record_count);
  ~RemoteOutput();
  RemoteOutput(const RemoteOutput&) = delete;
  RemoteOutput& operator=(const RemoteOutput&) = delete;

  // kFree until its upload has succeeded. It is then kRemote, and appears in Log::Changes::opened. All of its
  // bytes start as dead_bytes: the job subtracts those of each record that it commits.
  Segment& get_segment() const { return segment_; }
  // Returns the record's offset. `source` gives the digest and the expiry. Throws std::length_error beyond
  // the segment's size or max_record_count.
  uint32_t append_record(const RecordSealer& sealer, Record record, const DirectoryRecord& source);

 private:
  friend class RemoteTier;

  Log& log_;
  Segment& segment_;
  std::unique_ptr<UploadTicket> ticket_;  // Null once the upload has started.
  const uint32_t max_byte_count_;
  const uint32_t max_record_count_;
  std::vector<DirectoryRecord> records_;
  uint32_t byte_count_ = 0;
};

class RemoteTier {
 public:
  // The callbacks of `options` can be called on any thread, under the mutex.
  RemoteTier(const Geometry& geometry, const CacheOptions& options, Log& log, PageTransfer& transfer);
  ~RemoteTier();
  RemoteTier(const RemoteTier&) = delete;
  RemoteTier& operator=(const RemoteTier&) = delete;

  // See the methods of Cache with these names.
  void add_remote_pages(std::span<const RemotePage> pages);
  void release_remote_pages(Incarnation lender, uint32_t page_count);
  void cancel_remote_release(Incarnation lender, uint32_t page_count);
  // A clean segment stays local. One without another copy is passed to `on_loss`, under the mutex, and then
  // dropped.
  void drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause,
                         absl::FunctionRef<void(const Segment&)> on_loss);
  std::vector<RemotePage> list_empty_pages(uint32_t max_count_per_lender) const;
  std::vector<RemotePage> list_cold_pages(uint32_t max_count_per_lender) const;

  void add_replica_pages(std::span<const RemotePage> pages);
  void promote_replica_pages(std::span<const RemotePage> pages);
  void release_replica_pages(uint32_t page_count);
  std::vector<RemotePage> list_replica_pages(Incarnation first_lender, uint32_t max_count) const;

  // Gives the held ones of `pages` their new leases, and cancels all releases. Returns all held pages.
  // Requires a restored tier that no other thread has used.
  std::vector<RemotePage> renew_leases(std::span<const AdoptedPage> pages);

  // These are for the Replicator.

  std::map<Incarnation, ReplicaCounts> count_replica_pages() const;
  uint64_t get_replicated_bytes() const { return replicated_bytes_; }
  void return_unused_replica_pages(Incarnation lender, uint32_t page_count);
  // Appends the segments with ids from `first_id` to before `end_id`, adds their lenders to `lenders`, and
  // decays their read_weight. It drops the replicas that reads have found unreadable.
  void describe_copies(SegmentId first_id, SegmentId end_id, TimePoint now,
                       std::vector<SegmentCopies>& segments,
                       std::map<Incarnation, std::shared_ptr<Lender>>& lenders);
  // While enabled, the buffer of an upload that has succeeded is also written to the replica's slot.
  void set_replicates_uploads(bool is_enabled) {
    replicates_uploads_.store(is_enabled, std::memory_order_relaxed);
  }
  // Starts to copy a segment to its replica's slot, or an orphan to a slot for first copies if `can_move`.
  // Does nothing if there is no such slot or no need. Returns false if a transfer has to end first.
  bool try_protect_segment(SegmentHandle handle, bool can_move, TimePoint now);

  // `released_slot_count` local slots are about to be released, and cannot hold directories.
  RemoteStatus get_status(TimePoint now, uint32_t released_slot_count = 0) const;
  BackloggedLenders find_backlogged_lenders(TimePoint now) const;
  // See Lender::has_urgent_transfers.
  void set_urgent_until(TimePoint time);

  // The remaining methods are for jobs. A `try_` method that fails has changed nothing that matters.

  // Returns null without a buffer, or without a free slot at a lender that has space in its window.
  std::unique_ptr<UploadTicket> try_reserve_upload(TimePoint now);
  // Builds the directory of a complete overflow segment, encrypts it into the ticket's buffer and sends that.
  // The local copy stays. Fails if the segment is clean, flushed or being written, if the ticket's slot has
  // been lost, or as Log::try_allocate_directory does.
  bool try_start_upload(std::unique_ptr<UploadTicket> ticket, Segment& segment, const RecordSealer& sealer,
                        TimePoint now);
  // Makes a clean segment kRemote, in constant time. Its local slot is free after a grace period. Fails if it
  // is no longer clean.
  bool try_drop_local_copy(Segment& segment, TimePoint now);
  // Frees the leased slots of a clean segment, which can be uploaded again. Fails if it is not clean.
  bool try_drop_remote_copies(Segment& segment);

  // Reads extents of kRemote segments, of at most a page in all, into one buffer. Fails unless there is a
  // buffer, and can_read holds for each segment.
  std::optional<ReadId> try_start_read(std::span<const SegmentExtent> extents, TimePoint now);
  // True if the segment is kRemote, at an available lender with space in its window.
  bool can_read(const Segment& segment, TimePoint now) const;
  // Verifies and decrypts in place the record at the start of `bytes`, which were read at `offset`.
  std::optional<Record> decrypt_record(const RecordSealer& sealer, const Segment& segment, uint32_t offset,
                                       std::span<char> bytes) const;

  // Returns null without a segment id or space for the directory. `max_record_count` is positive.
  std::unique_ptr<RemoteOutput> try_reserve_output(std::unique_ptr<UploadTicket> ticket,
                                                   EvictionEpoch deadline, uint32_t max_record_count);
  // finish_transfers reports the outcome. An output that has failed, or has no record, is freed.
  void start_upload(std::unique_ptr<RemoteOutput> output, TimePoint now);

  // Starts to copy the ciphertext of a segment in a page that is being released to a free leased slot, from
  // the page with the latest deadlines first. It takes almost no CPU: call it until it fails.
  bool try_start_move(TimePoint now);
  // For a release without free leased slots. Returns a kRemote segment that `is_eligible`, is not being moved
  // and is in a page that is being released, at an available lender. `is_eligible` runs under the mutex.
  Segment* find_segment_to_release(TimePoint now, absl::FunctionRef<bool(const Segment&)> is_eligible) const;
  // True if a copy of `segment` is in a page that is being released.
  bool is_draining(const Segment& segment) const;

  // Applies the transfers that have ended, and continues moves and failed writes. Each upload and read is
  // reported once, to one caller.
  FinishedTransfers finish_transfers(TimePoint now);

  // Use these two instead of the Log's, for a segment in any state. They free its leased slots at once. A
  // page that is empty then replaces a draining one, unless fewer than `reserve_count` slots of its lender
  // would stay free.
  void free_segment(Segment& segment, uint32_t reserve_count = 0);
  void drop_segment(Segment& segment, Cause cause);

  // Transfers in flight count as failed. New segments get a new key. The Log has been restored.
  void visit_state(auto& visit) {
    const auto visit_keys = [&](auto& keys) {
      log_.get_keys().visit_objects<std::string_view>(
          keys, std::mem_fn(&SealingKey::get_bytes),
          [](std::string_view bytes) { return std::make_shared<SealingKey>(bytes); });
    };
    const auto visit_lenders = [&](auto& lenders) {
      log_.get_lenders().visit_objects<Incarnation>(
          lenders, std::mem_fn(&Lender::get_incarnation),
          [&](Incarnation lender) { return restore_lender(lender); });
    };
    visit(visit_keys, visit_lenders, pages_, replicas_, counts_.lost_segment_count, replicated_bytes_);
  }
  void finish_restore();

 private:
  enum class TransferKind : uint8_t {
    kRead,
    kUpload,
    kOutput,
    kMoveRead,
    kMoveWrite,
    kReplicaRead,
    kReplicaWrite
  };

  struct Transfer {
    TransferKind kind = TransferKind::kRead;
    TransferBuffer buffer;
    std::vector<std::shared_ptr<Lender>> lenders;
    bool has_succeeded = false;

    // Of a read: each segment, with its copy_version.
    ReadId read_id = 0;
    std::vector<std::pair<SegmentHandle, uint32_t>> read_versions;

    // Of the others.
    SegmentHandle segment;
    RemoteCopy source;  // Of a move or a replica: the first copy.
    RemoteCopy target;
    uint32_t write_count = 0;  // The attempts so far.
    ReplicationBudget::Reservation reservation;
  };

  // Shared with transfer callbacks, which can outlive this object.
  struct CompletionQueue {
    void add_transfer(Transfer transfer);

    std::mutex mutex;
    std::function<void()> notify;
    std::vector<Transfer> transfers;
  };

  std::shared_ptr<Lender> restore_lender(Incarnation incarnation) const;
  bool try_build_directory(Segment& segment, std::span<const char> bytes);

  // These require the mutex.
  bool has_capacity(const Lender& lender, TimePoint now) const;
  // Null also if the write would find no slot.
  TransferBuffer try_reserve_write_buffer(bool is_move, TimePoint now);
  // Null if the segment has been freed or dropped.
  Segment* find_segment(SegmentHandle handle) const;
  std::optional<RemoteCopy> find_readable_copy(const Segment& segment, TimePoint now) const;
  void discard_flushed_key();
  void assign_key(Segment& segment);
  PageExtent make_extent(RemoteCopy copy, uint32_t offset, uint32_t byte_count) const;
  PageTransfer::Callback make_callback(const Transfer& transfer) const;
  // Returns false if no lender has a free slot.
  bool try_start_write(Transfer& transfer, const Segment& segment, TimePoint now);
  bool try_start_move(Segment& segment, RemoteCopy source, TimePoint now);
  // Returns nothing without a slot at a lender whose link has room.
  std::optional<RemoteCopy> allocate_replica_slot(RemoteCopy first, TimePoint now);
  void replicate_upload(const Transfer& upload, TimePoint now);
  void start_replica_write(Transfer& transfer, const Segment& segment);
  void continue_replication(Transfer& transfer);
  void drop_replica_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause,
                          absl::FunctionRef<void(const Segment&)> on_loss);
  void return_replica_pages(std::vector<RemotePage> pages);
  void free_slot(RemoteCopy copy, uint32_t reserve_count = 0);
  bool is_read_current(const Transfer& transfer) const;
  // Returns false if the transfer continues with a write. Otherwise has_succeeded is its final outcome.
  bool finish_copy(Transfer& transfer, TimePoint now);
  void add_copy(const Transfer& transfer, Segment& segment);
  void remove_copy(Segment& segment, RemoteCopy copy, uint32_t reserve_count = 0);
  void remove_copies(Segment& segment, uint32_t reserve_count = 0);
  void lose_copy(Segment& segment, RemoteCopy copy, Cause cause,
                 absl::FunctionRef<void(const Segment&)> on_loss);

  const Geometry geometry_;
  const uint64_t hash_seed_;
  const std::function<std::shared_ptr<Lender>(Incarnation)> find_lender_;
  Log& log_;
  PageTransfer& transfer_;
  const std::shared_ptr<CompletionQueue> completions_ = std::make_shared<CompletionQueue>();
  const std::shared_ptr<ReplicationBudget> replication_budget_;
  const std::function<void(std::vector<RemotePage>)> return_pages_;
  std::atomic<uint32_t> ticket_count_{0};
  std::atomic<bool> replicates_uploads_{false};
  std::atomic<uint64_t> replicated_bytes_{0};

  mutable std::mutex mutex_;
  LeasedPages pages_;
  ReplicaPages replicas_{geometry_, log_};
  RemoteStatus counts_;              // Those that are not sums over the lenders, without the tickets.
  uint32_t move_read_count_ = 0;     // The moves that have yet to take their slots.
  SharedId key_ = kNoSharedId;       // Created by the first upload after a flush.
  uint64_t key_flush_sequence_ = 0;  // Log::get_first_live_sequence when it was created.
  ReadId last_read_id_ = 0;
  bool is_restored_ = false;  // Until the next finish_transfers.
};

}  // namespace memtide
