#include "cache/remote/remote_tier.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "serialization/state_error.h"

namespace memtide {
namespace {

// A write is tried at this many slots before its buffer is given up.
constexpr uint32_t kMaxWriteCount = 3;
// What each census leaves of a segment's read_weight.
constexpr float kReadWeightDecay = 0.875;

// Requires the tier's mutex, under which the copies do not change.
std::span<const RemoteCopy> get_copies(const Segment& segment) {
  return std::span(segment.remote_copies).first(segment.remote_copy_count);
}

bool has_idle_link(const Lender& lender, TimePoint now) {
  return lender.get_state(now) == LenderState::kAvailable && !lender.is_link_limited(now) &&
         !lender.is_link_full(now);
}

}  // namespace

RemoteOutput::RemoteOutput(Log& log, Segment& segment, std::unique_ptr<UploadTicket> ticket,
                           uint32_t max_byte_count, uint32_t max_record_count)
    : log_(log),
      segment_(segment),
      ticket_(std::move(ticket)),
      max_byte_count_(max_byte_count),
      max_record_count_(max_record_count) {}

RemoteOutput::~RemoteOutput() {
  if (ticket_) log_.free_segment(segment_);
}

uint32_t RemoteOutput::append_record(const RecordSealer& sealer, Record record,
                                     const DirectoryRecord& source) {
  const uint32_t stored_bytes = record.get_size() + kSealTagBytes;
  if (records_.size() == max_record_count_ || stored_bytes > max_byte_count_ - byte_count_)
    throw std::length_error("RemoteOutput: the record exceeds max_record_count or the segment's size");
  const uint32_t offset = std::exchange(byte_count_, byte_count_ + stored_bytes);
  sealer.encrypt_record(*log_.get_sealing_key(segment_), segment_.sequence, offset,
                        {record.data(), record.get_size()}, ticket_->get_buffer().get() + offset);
  records_.push_back({record.is_chunk() ? KeyDigest::make_for_chunk(record) : source.digest, offset,
                      stored_bytes, source.expiry});
  if (record.is_chunk()) segment_.has_chunk = true;
  if (record.has_mark()) segment_.has_marked_record = true;
  if (source.expiry != 0) segment_.schedule_expiry_scan(source.expiry);
  return offset;
}

void RemoteTier::CompletionQueue::add_transfer(Transfer transfer) {
  const std::scoped_lock lock(mutex);
  transfers.push_back(std::move(transfer));
  notify();
}

RemoteTier::RemoteTier(const Geometry& geometry, const CacheOptions& options, Log& log,
                       PageTransfer& transfer)
    : geometry_(geometry),
      hash_seed_(options.secret),
      find_lender_(options.callbacks.find_lender),
      log_(log),
      transfer_(transfer),
      replication_budget_(options.replication_budget),
      return_pages_(options.callbacks.return_remote_pages),
      pages_(geometry, log, return_pages_) {
  completions_->notify = options.callbacks.request_maintenance;
}

RemoteTier::~RemoteTier() {
  const std::scoped_lock lock(completions_->mutex);
  completions_->notify = [] {};
}

void RemoteTier::add_remote_pages(std::span<const RemotePage> pages) {
  const std::scoped_lock lock(mutex_);
  for (const RemotePage& page : pages)
    drop_replica_pages(page.lender->get_incarnation(), {&page.page, 1}, Cause::kRecalled,
                       [](const Segment&) {});
  pages_.add_pages(pages, [&](Segment& segment, RemoteCopy copy) {
    lose_copy(segment, copy, Cause::kRecalled, [](const Segment&) {});
  });
  log_.set_directory_reserve(pages_.has_pages());
}

void RemoteTier::release_remote_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  pages_.change_release(lender, page_count);
}

void RemoteTier::cancel_remote_release(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  pages_.change_release(lender, -int64_t{page_count});
}

void RemoteTier::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause,
                                   absl::FunctionRef<void(const Segment&)> on_loss) {
  const std::scoped_lock lock(mutex_);
  drop_replica_pages(lender, pages, cause, on_loss);
  pages_.drop_pages(lender, pages,
                    [&](Segment& segment, RemoteCopy copy) { lose_copy(segment, copy, cause, on_loss); });
}

std::vector<RemotePage> RemoteTier::list_empty_pages(uint32_t max_count_per_lender) const {
  const std::scoped_lock lock(mutex_);
  return pages_.list_empty_pages(max_count_per_lender);
}

std::vector<RemotePage> RemoteTier::list_cold_pages(uint32_t max_count_per_lender) const {
  const std::scoped_lock lock(mutex_);
  return pages_.list_cold_pages(max_count_per_lender);
}

void RemoteTier::add_replica_pages(std::span<const RemotePage> pages) {
  const std::scoped_lock lock(mutex_);
  const auto ignore_loss = [](const Segment&) {};
  for (const RemotePage& page : pages) {
    // Both remove an earlier lease of the same page.
    drop_replica_pages(page.lender->get_incarnation(), {&page.page, 1}, Cause::kRecalled, ignore_loss);
    pages_.drop_pages(
        page.lender->get_incarnation(), {&page.page, 1},
        [&](Segment& segment, RemoteCopy copy) { lose_copy(segment, copy, Cause::kRecalled, ignore_loss); });
    replicas_.add_page(page);
  }
  counts_.added_replica_page_count += pages.size();
}

void RemoteTier::promote_replica_pages(std::span<const RemotePage> pages) {
  const std::scoped_lock lock(mutex_);
  for (const RemotePage& page : pages) {
    const std::optional<ReplicaPages::SlotOwners> owners = replicas_.extract_page(page);
    if (!owners) continue;
    for (const SlotOwner owner : *owners) {
      if (owner == kFreeSlot) continue;
      Segment& segment = log_.get_segment(owner);
      if (segment.remote_copy_count > 1) remove_copy(segment, segment.remote_copies.front());
    }
    pages_.adopt_page(page, *owners);
  }
  log_.set_directory_reserve(pages_.has_pages());
}

void RemoteTier::release_replica_pages(uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  return_replica_pages(replicas_.list_cheapest_pages(page_count));
}

std::vector<RemotePage> RemoteTier::list_replica_pages(Incarnation first_lender, uint32_t max_count) const {
  const std::scoped_lock lock(mutex_);
  return replicas_.list_mirrors(first_lender, max_count,
                                [&](PageIndex page) { return pages_.is_draining(first_lender, page); });
}

std::map<Incarnation, ReplicaCounts> RemoteTier::count_replica_pages() const {
  const std::scoped_lock lock(mutex_);
  return replicas_.count_pages();
}

void RemoteTier::return_unused_replica_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  return_replica_pages(replicas_.list_unused_pages(lender, page_count));
}

void RemoteTier::describe_copies(SegmentId first_id, SegmentId end_id, TimePoint now,
                                 std::vector<SegmentCopies>& segments,
                                 std::map<Incarnation, std::shared_ptr<Lender>>& lenders) {
  const std::scoped_lock lock(mutex_);
  for (SegmentId id = first_id; id < end_id; ++id) {
    Segment& segment = log_.get_segment(id);
    if (segment.remote_copy_count == 0 || !log_.is_live(segment)) continue;
    std::unique_lock segment_lock(segment.mutex);
    const float read_weight = std::exchange(segment.read_weight, segment.read_weight * kReadWeightDecay);
    const bool has_unreadable_replica = segment.is_copy_unreadable(1) && !segment.has_unreadable_record;
    segment.unreadable_copy.reset();
    segment_lock.unlock();
    if (has_unreadable_replica) remove_copy(segment, segment.remote_copies.back());
    const RemoteCopy first = segment.remote_copies.front();
    SegmentCopies& entry = segments.emplace_back(SegmentCopies{
        .handle = make_handle(segment),
        .deadline = segment.deadline,
        .read_weight = read_weight,
        .live_share =
            static_cast<float>(subtract_saturating(segment.get_used_bytes(), segment.dead_bytes.load())) /
            static_cast<float>(std::max(segment.get_used_bytes(), 1U)),
        .first_lender = log_.get_lender(first).get_incarnation(),
        .first_page = geometry_.get_page(first.slot),
        .is_remote = segment.state == SegmentState::kRemote,
        .has_replica = segment.remote_copy_count > 1,
        .is_orphan = replicas_.contains_copy(first),
        .is_leaving = pages_.is_draining(first)});
    for (const RemoteCopy copy : get_copies(segment)) {
      const std::shared_ptr<Lender>& lender = log_.get_lenders().get_object(copy.lender);
      lenders.try_emplace(lender->get_incarnation(), lender);
      if (!lender->is_usable(now)) continue;
      ++entry.readable_count;
      entry.readable_lender = lender->get_incarnation();
    }
  }
}

bool RemoteTier::try_protect_segment(SegmentHandle handle, bool can_move, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Segment* segment = log_.find_live_segment(handle);
  if (segment == nullptr || segment->remote_copy_count != 1 || segment->is_being_written) return true;
  const RemoteCopy first = segment->remote_copies.front();
  const Lender& lender = log_.get_lender(first);
  if (!has_idle_link(lender, now) || pages_.is_draining(first)) return true;
  if (!has_capacity(lender, now)) return false;
  if (replicas_.contains_copy(first))
    return !can_move || (counts_.move_count == 0 && try_start_move(*segment, first, now));
  Transfer read{
      .kind = TransferKind::kReplicaRead,
      .segment = handle,
      .source = first,
      .reservation = replication_budget_->try_reserve_bytes(geometry_.segment_bytes, /*is_read_back=*/true)};
  if (!read.reservation) return false;
  const std::optional<RemoteCopy> target = allocate_replica_slot(first, now);
  if (!target) return true;
  read.target = *target;
  read.buffer = transfer_.try_reserve_buffer(geometry_.segment_bytes);
  if (!read.buffer) return replicas_.finish_write(read.target, nullptr);
  read.read_versions = {{handle, segment->copy_version}};
  transfer_.start_read({make_extent(first, 0, segment->get_used_bytes())}, read.buffer, make_callback(read));
  return true;
}

RemoteStatus RemoteTier::get_status(TimePoint now, uint32_t released_slot_count) const {
  const std::scoped_lock lock(mutex_);
  RemoteStatus status = counts_;
  static_cast<LeasedSlotCounts&>(status) = pages_.count_slots(now);
  status.replica_page_count = replicas_.get_page_count();
  const uint32_t ticket_count = ticket_count_;
  status.upload_count += ticket_count;
  status.directory_surplus = log_.get_directory_surplus(released_slot_count);
  status.free_slot_count = subtract_saturating(status.free_slot_count, ticket_count + move_read_count_);
  // A move needs no further directory.
  const int64_t max_count = std::max<int64_t>(status.directory_surplus, 0) +
                            subtract_saturating(status.releasing_slot_count, status.move_count);
  status.free_slot_count = std::min<int64_t>(status.free_slot_count, max_count);
  return status;
}

BackloggedLenders RemoteTier::find_backlogged_lenders(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return pages_.find_backlogged_lenders(now, [&](const Lender& lender) { return has_capacity(lender, now); });
}

void RemoteTier::set_urgent_until(TimePoint time) {
  const std::scoped_lock lock(mutex_);
  pages_.set_urgent_until(time);
}

std::unique_ptr<UploadTicket> RemoteTier::try_reserve_upload(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  TransferBuffer buffer = try_reserve_write_buffer(/*is_move=*/false, now);
  return buffer ? std::make_unique<UploadTicket>(std::move(buffer), ticket_count_) : nullptr;
}

// A repeated upload encrypts the same bytes at the same positions, so it uses no nonce for other plaintext.
bool RemoteTier::try_start_upload(std::unique_ptr<UploadTicket> ticket, Segment& segment,
                                  const RecordSealer& sealer, TimePoint now) {
  std::unique_lock lock(mutex_);
  if (segment.is_retired || !log_.is_live(segment) || segment.remote_copy_count > 0 ||
      segment.is_being_written.exchange(true)) {
    return false;
  }
  const bool has_directory = segment.key != kNoSharedId;
  lock.unlock();
  const std::span<const char> bytes(log_.get_slot_address(segment.slot), segment.get_used_bytes());
  if (!has_directory) {
    if (!try_build_directory(segment, bytes)) {
      segment.is_being_written = false;
      return false;
    }
    lock.lock();
    assign_key(segment);
    lock.unlock();
  }
  sealer.encrypt_image(*log_.get_sealing_key(segment), segment.sequence, bytes,
                       {kRecordHeaderBytes, Record::decode_size}, ticket->get_buffer().get());
  lock.lock();
  Transfer upload{
      .kind = TransferKind::kUpload, .buffer = ticket->get_buffer(), .segment = make_handle(segment)};
  ticket.reset();
  const bool has_started = try_start_write(upload, segment, now);
  segment.is_being_written = has_started;
  counts_.upload_count += has_started ? 1 : 0;
  return has_started;
}

bool RemoteTier::try_drop_local_copy(Segment& segment, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (!segment.is_clean() || !log_.get_lender(segment.remote_copies.front()).holds_pages(now)) return false;
  --counts_.clean_count;
  log_.drop_local_copy(segment);
  return true;
}

bool RemoteTier::try_drop_remote_copies(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  if (!segment.is_clean()) return false;
  remove_copies(segment);
  return true;
}

std::optional<ReadId> RemoteTier::try_start_read(std::span<const SegmentExtent> extents, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Transfer read{.kind = TransferKind::kRead};
  std::vector<PageExtent> page_extents;
  uint32_t byte_count = 0;
  std::optional<RemoteCopy> copy;
  for (const SegmentExtent& extent : extents) {
    if (!copy || read.read_versions.back().first.sequence != extent.segment.sequence) {
      const Segment* segment = find_segment(extent.segment);
      copy = segment != nullptr ? find_readable_copy(*segment, now) : std::nullopt;
      if (!copy) return std::nullopt;
      read.read_versions.emplace_back(extent.segment, segment->copy_version);
      read.lenders.push_back(log_.get_lenders().get_object(copy->lender));
    }
    page_extents.push_back(make_extent(*copy, extent.offset, extent.byte_count));
    byte_count += extent.byte_count;
  }
  read.buffer = transfer_.try_reserve_buffer(byte_count);
  if (!read.buffer) return std::nullopt;
  read.read_id = ++last_read_id_;
  ++counts_.read_count;
  transfer_.start_read(std::move(page_extents), read.buffer, make_callback(read));
  return read.read_id;
}

bool RemoteTier::can_read(const Segment& segment, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return find_readable_copy(segment, now).has_value();
}

std::optional<Record> RemoteTier::decrypt_record(const RecordSealer& sealer, const Segment& segment,
                                                 uint32_t offset, std::span<char> bytes) const {
  const auto plaintext =
      sealer.decrypt_record(*log_.get_sealing_key(segment), segment.sequence, offset, bytes,
                            {kRecordHeaderBytes, Record::decode_size}, bytes.data());
  return plaintext ? std::optional(Record(plaintext->data())) : std::nullopt;
}

std::unique_ptr<RemoteOutput> RemoteTier::try_reserve_output(std::unique_ptr<UploadTicket> ticket,
                                                             EvictionEpoch deadline,
                                                             uint32_t max_record_count) {
  Segment* segment = log_.create_remote_segment(deadline);
  if (segment == nullptr) return nullptr;
  auto output = std::make_unique<RemoteOutput>(log_, *segment, std::move(ticket), geometry_.segment_bytes,
                                               max_record_count);
  if (!log_.try_allocate_directory(*segment, max_record_count)) return nullptr;
  const std::scoped_lock lock(mutex_);
  assign_key(*segment);
  return output;
}

void RemoteTier::start_upload(std::unique_ptr<RemoteOutput> output, TimePoint now) {
  Segment& segment = output->segment_;
  segment.write_offset = output->byte_count_ | Segment::kSealedFlag;
  segment.dead_bytes = output->byte_count_;
  log_.get_directories().store_records(segment, output->records_);
  const std::scoped_lock lock(mutex_);
  Transfer upload{.kind = TransferKind::kOutput,
                  .buffer = output->ticket_->get_buffer(),
                  .segment = make_handle(segment)};
  output->ticket_.reset();
  ++counts_.upload_count;
  if (!output->records_.empty() && try_start_write(upload, segment, now)) return;
  upload.write_count = kMaxWriteCount;
  completions_->add_transfer(std::move(upload));
}

bool RemoteTier::try_start_move(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  // A flushed segment stays only for the readers of its chunks.
  const auto [segment, copy] = pages_.find_draining_copy(
      now, [&](const Lender& lender) { return has_capacity(lender, now); },
      [&](const Segment& candidate) {
        return !candidate.is_being_written && (log_.is_live(candidate) || candidate.has_chunk);
      });
  if (segment == nullptr) return false;
  if (segment->is_clean()) {
    lose_copy(*segment, copy, Cause::kRecalled, [](const Segment&) {});
    return true;
  }
  return try_start_move(*segment, copy, now);
}

Segment* RemoteTier::find_segment_to_release(TimePoint now,
                                             absl::FunctionRef<bool(const Segment&)> is_eligible) const {
  const std::scoped_lock lock(mutex_);
  const auto is_candidate = [&](const Segment& segment) {
    return segment.state == SegmentState::kRemote && !segment.is_being_written && is_eligible(segment);
  };
  return pages_.find_draining_copy(now, [](const Lender&) { return true; }, is_candidate).segment;
}

bool RemoteTier::is_draining(const Segment& segment) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(get_copies(segment), [&](RemoteCopy copy) { return pages_.is_draining(copy); });
}

FinishedTransfers RemoteTier::finish_transfers(TimePoint now) {
  std::vector<Transfer> transfers;
  {
    const std::scoped_lock lock(completions_->mutex);
    transfers.swap(completions_->transfers);
  }
  FinishedTransfers finished;
  const std::scoped_lock lock(mutex_);
  discard_flushed_key();
  if (std::exchange(is_restored_, false)) pages_.resume_releases();
  log_.set_directory_reserve(pages_.has_pages());
  for (Transfer& transfer : transfers) {
    if (transfer.kind >= TransferKind::kReplicaRead) {
      continue_replication(transfer);
      continue;
    }
    for (const auto& lender : transfer.lenders) pages_.record_outcome(*lender, transfer.has_succeeded, now);
    counts_.transfer_count += transfer.has_succeeded ? 1 : 0;
    transfer.has_succeeded &= is_read_current(transfer);
    if (transfer.kind == TransferKind::kRead) {
      --counts_.read_count;
      finished.reads.push_back({transfer.read_id, transfer.has_succeeded ? transfer.buffer : nullptr});
    } else if (finish_copy(transfer, now)) {
      const bool is_move = transfer.kind >= TransferKind::kMoveRead;
      --(is_move ? counts_.move_count : counts_.upload_count);
      (is_move ? counts_.moved_count : counts_.uploaded_count) += transfer.has_succeeded ? 1 : 0;
      if (!is_move) finished.uploads.push_back({transfer.segment, transfer.has_succeeded});
      if (transfer.has_succeeded) replicate_upload(transfer, now);
    }
  }
  return finished;
}

void RemoteTier::free_segment(Segment& segment, uint32_t reserve_count) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(segment.is_retired, true)) return;
  counts_.freed_count += segment.state == SegmentState::kRemote ? 1 : 0;
  remove_copies(segment, reserve_count);
  log_.free_segment(segment);
}

void RemoteTier::drop_segment(Segment& segment, Cause cause) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(segment.is_retired, true)) return;
  counts_.lost_segment_count += segment.state == SegmentState::kRemote && log_.is_live(segment) ? 1 : 0;
  counts_.clean_count -= segment.is_clean() ? 1 : 0;
  log_.drop_segment(segment, cause);  // First, so that no reader that starts later looks for a lender.
  remove_copies(segment);
}

bool RemoteTier::try_build_directory(Segment& segment, std::span<const char> bytes) {
  std::vector<DirectoryRecord> records;
  for (uint32_t offset = 0; offset < bytes.size(); offset += records.back().stored_bytes) {
    const Record record(bytes.data() + offset);
    const std::string_view key = record.get_key();
    if (record.has_mark()) segment.has_marked_record = true;
    records.push_back({record.is_chunk()
                           ? KeyDigest::make_for_chunk(record)
                           : KeyDigest::make_for_key(key, hash_bytes(key, hash_seed_), hash_seed_),
                       offset, record.get_size() + kSealTagBytes, record.get_expiry()});
  }
  if (!log_.try_allocate_directory(segment, std::max<uint32_t>(records.size(), 1))) return false;
  log_.get_directories().store_records(segment, records);
  // A scan of the local copy may have left its earliest expiries to a list, which a directory scan lacks.
  UnixSeconds earliest_expiry = kNeverExpires;
  for (const DirectoryRecord& record : records) {
    if (record.expiry != 0) earliest_expiry = std::min(earliest_expiry, record.expiry);
  }
  segment.schedule_expiry_scan(earliest_expiry);
  return true;
}

bool RemoteTier::has_capacity(const Lender& lender, TimePoint now) const {
  return !lender.is_link_full(now) && transfer_.has_capacity(lender, now);
}

// Uploads and moves share the windows. Whichever has fewer in flight may exceed them, so neither starves.
TransferBuffer RemoteTier::try_reserve_write_buffer(bool is_move, TimePoint now) {
  const uint32_t upload_count = counts_.upload_count + ticket_count_;
  const bool is_behind = is_move ? counts_.move_count < upload_count : upload_count < counts_.move_count;
  const bool has_slot = pages_.count_slots(now).free_slot_count > ticket_count_ + move_read_count_ &&
                        pages_.has_writable_slot(now, [&](const Lender& lender) {
                          return is_behind || has_capacity(lender, now);
                        });
  return has_slot ? transfer_.try_reserve_buffer(geometry_.segment_bytes) : nullptr;
}

Segment* RemoteTier::find_segment(SegmentHandle handle) const {
  Segment* segment = log_.find_stored_segment(handle);
  return segment != nullptr && !segment->is_retired ? segment : nullptr;
}

std::optional<RemoteCopy> RemoteTier::find_readable_copy(const Segment& segment, TimePoint now) const {
  if (segment.state != SegmentState::kRemote) return std::nullopt;
  auto copies = get_copies(segment);
  // The copies take turns after damaged reads, so that the segment is dropped only if each has failed.
  if (const uint8_t count = segment.maintenance.damaged_read_count; count > 0 && copies.size() > 1)
    copies = copies.subspan(count % copies.size(), 1);
  for (const RemoteCopy copy : copies) {
    if ((pages_.is_available(copy, now) || replicas_.contains_copy(copy)) &&
        has_capacity(log_.get_lender(copy), now))
      return copy;
  }
  return std::nullopt;
}

// The key is destroyed with the last flushed segment, so that nobody can decrypt what the lenders still hold.
void RemoteTier::discard_flushed_key() {
  const uint64_t sequence = log_.get_first_live_sequence();
  if (std::exchange(key_flush_sequence_, sequence) != sequence && key_ != kNoSharedId)
    log_.get_keys().release_reference(std::exchange(key_, kNoSharedId));
}

void RemoteTier::assign_key(Segment& segment) {
  discard_flushed_key();
  if (key_ == kNoSharedId) key_ = log_.get_keys().add_object(std::make_shared<SealingKey>());
  log_.get_keys().add_reference(key_);
  segment.key = key_;
}

PageExtent RemoteTier::make_extent(RemoteCopy copy, uint32_t offset, uint32_t byte_count) const {
  return {{log_.get_lenders().get_object(copy.lender), geometry_.get_page(copy.slot), copy.generation},
          geometry_.get_page_offset(copy.slot) + offset,
          byte_count};
}

PageTransfer::Callback RemoteTier::make_callback(const Transfer& transfer) const {
  return [completions = completions_, finished = transfer](bool has_succeeded) mutable {
    finished.has_succeeded = has_succeeded;
    completions->add_transfer(std::move(finished));
  };
}

bool RemoteTier::try_start_write(Transfer& transfer, const Segment& segment, TimePoint now) {
  if (segment.is_retired || transfer.write_count == kMaxWriteCount) return false;
  const std::optional<RemoteCopy> target =
      pages_.allocate_slot(segment, now, [&](const Lender& lender) { return has_capacity(lender, now); });
  if (!target) return false;
  ++transfer.write_count;
  transfer.target = *target;
  transfer.lenders = {log_.get_lenders().get_object(target->lender)};
  transfer_.start_write(make_extent(*target, 0, segment.get_used_bytes()), transfer.buffer,
                        make_callback(transfer));
  return true;
}

bool RemoteTier::try_start_move(Segment& segment, RemoteCopy source, TimePoint now) {
  const Transfer move{.kind = TransferKind::kMoveRead,
                      .buffer = try_reserve_write_buffer(/*is_move=*/true, now),
                      .lenders = {log_.get_lenders().get_object(source.lender)},
                      .read_versions = {{make_handle(segment), segment.copy_version}},
                      .segment = make_handle(segment),
                      .source = source};
  if (!move.buffer) return false;
  segment.is_being_written = true;
  ++counts_.move_count;
  ++move_read_count_;
  transfer_.start_read({make_extent(source, 0, segment.get_used_bytes())}, move.buffer, make_callback(move));
  return true;
}

std::optional<RemoteCopy> RemoteTier::allocate_replica_slot(RemoteCopy first, TimePoint now) {
  return replicas_.allocate_slot(first, [&](const Lender& lender) { return has_idle_link(lender, now); });
}

void RemoteTier::replicate_upload(const Transfer& upload, TimePoint now) {
  const Segment* segment = find_segment(upload.segment);
  if (!replicates_uploads_ || replicas_.get_page_count() == 0 || segment == nullptr ||
      pages_.is_draining(upload.target)) {
    return;
  }
  Transfer write{
      .buffer = upload.buffer,
      .segment = upload.segment,
      .source = upload.target,
      .reservation = replication_budget_->try_reserve_bytes(geometry_.segment_bytes, /*is_read_back=*/false)};
  const std::optional<RemoteCopy> target =
      write.reservation ? allocate_replica_slot(write.source, now) : std::nullopt;
  if (!target) return;
  write.target = *target;
  start_replica_write(write, *segment);
}

void RemoteTier::start_replica_write(Transfer& transfer, const Segment& segment) {
  transfer.kind = TransferKind::kReplicaWrite;
  transfer.read_versions.clear();
  transfer_.start_write(make_extent(transfer.target, 0, segment.get_used_bytes()), transfer.buffer,
                        make_callback(transfer));
}

void RemoteTier::continue_replication(Transfer& transfer) {
  counts_.replica_failure_count += transfer.has_succeeded ? 0 : 1;
  Segment* segment = find_segment(transfer.segment);
  const bool has_first_copy = segment != nullptr && segment->remote_copy_count == 1 &&
                              segment->remote_copies.front() == transfer.source;
  const bool is_valid = transfer.has_succeeded && has_first_copy && is_read_current(transfer);
  if (transfer.kind == TransferKind::kReplicaRead) {
    // A page that has been promoted meanwhile may hold another segment in that slot.
    if (is_valid && replicas_.contains_copy(transfer.target)) return start_replica_write(transfer, *segment);
    replicas_.finish_write(transfer.target, nullptr);
  } else if (replicas_.finish_write(transfer.target, is_valid ? segment : nullptr)) {
    replicated_bytes_ += segment->get_used_bytes();
    const std::scoped_lock lock(segment->mutex);
    segment->remote_copies.back() = transfer.target;
    ++segment->remote_copy_count;
  }
}

void RemoteTier::drop_replica_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause,
                                    absl::FunctionRef<void(const Segment&)> on_loss) {
  for (const PageIndex page : pages) {
    replicas_.drop_page(lender, page,
                        [&](Segment& segment, RemoteCopy copy) { lose_copy(segment, copy, cause, on_loss); });
  }
}

void RemoteTier::return_replica_pages(std::vector<RemotePage> pages) {
  for (const RemotePage& page : pages)
    drop_replica_pages(page.lender->get_incarnation(), {&page.page, 1}, Cause::kRecalled,
                       [](const Segment&) {});
  if (!pages.empty()) return_pages_(std::move(pages));
}

// Either class only releases the lender's reference if the page is gone.
void RemoteTier::free_slot(RemoteCopy copy, uint32_t reserve_count) {
  if (replicas_.contains_copy(copy)) return replicas_.free_slot(copy);
  pages_.free_slot(copy, reserve_count);
}

// Otherwise the slot may have been written again before it was read.
bool RemoteTier::is_read_current(const Transfer& transfer) const {
  return std::ranges::all_of(transfer.read_versions, [&](const auto& read) {
    const Segment* segment = find_segment(read.first);
    return segment != nullptr && segment->copy_version == read.second;
  });
}

bool RemoteTier::finish_copy(Transfer& transfer, TimePoint now) {
  const bool is_output = transfer.kind == TransferKind::kOutput;
  Segment* segment = is_output ? &log_.get_segment(transfer.segment.id) : find_segment(transfer.segment);
  const bool is_flushed = transfer.segment.sequence < log_.get_first_live_sequence();
  bool needs_copy = segment != nullptr && (!is_flushed || transfer.kind >= TransferKind::kMoveRead);
  if (transfer.kind == TransferKind::kMoveRead) {
    --move_read_count_;
    transfer.kind = TransferKind::kMoveWrite;
    transfer.read_versions.clear();
    needs_copy &= std::exchange(transfer.has_succeeded, false);
  } else if (transfer.target.lender != kNoSharedId) {
    transfer.has_succeeded =
        pages_.finish_write(transfer.target, needs_copy && transfer.has_succeeded ? segment : nullptr);
  }
  if (transfer.has_succeeded) {
    add_copy(transfer, *segment);
  } else if (needs_copy && try_start_write(transfer, *segment, now)) {
    return false;
  }
  if (segment != nullptr) segment->is_being_written = false;
  if (is_output && !transfer.has_succeeded) log_.free_segment(*segment);
  return true;
}

// The target of a move replaces the copies that the segment has by now, since a replica mirrors the old slot.
void RemoteTier::add_copy(const Transfer& transfer, Segment& segment) {
  if (segment.remote_copy_count > 1) remove_copy(segment, segment.remote_copies.back());
  const bool has_copy = segment.remote_copy_count > 0;
  const RemoteCopy previous = segment.remote_copies.front();
  {
    const std::scoped_lock lock(segment.mutex);
    segment.remote_copies.front() = transfer.target;
    segment.read_weight = has_copy ? segment.read_weight : 0;
    if (has_copy) ++segment.copy_version;
  }
  if (has_copy) return free_slot(previous);
  if (++segment.remote_copy_count == 1 && segment.is_clean()) ++counts_.clean_count;
  if (transfer.kind == TransferKind::kOutput) log_.publish_remote_segment(segment);
}

void RemoteTier::remove_copy(Segment& segment, RemoteCopy copy, uint32_t reserve_count) {
  if (segment.remote_copy_count == 1 && segment.is_clean()) --counts_.clean_count;
  {
    const std::scoped_lock lock(segment.mutex);
    *std::ranges::find(segment.remote_copies, copy) = segment.remote_copies[--segment.remote_copy_count];
    segment.unreadable_copy.reset();
    ++segment.copy_version;
  }
  free_slot(copy, reserve_count);
}

void RemoteTier::remove_copies(Segment& segment, uint32_t reserve_count) {
  while (segment.remote_copy_count > 0) remove_copy(segment, get_copies(segment).back(), reserve_count);
}

void RemoteTier::lose_copy(Segment& segment, RemoteCopy copy, Cause cause,
                           absl::FunctionRef<void(const Segment&)> on_loss) {
  if (segment.state == SegmentState::kRemote && segment.remote_copy_count == 1) {
    if (log_.is_live(segment)) on_loss(segment);
    ++counts_.lost_segment_count;
    segment.is_retired = true;
    log_.drop_segment(segment, cause);
  }
  const bool leaves_replica = segment.remote_copy_count > 1 && copy == segment.remote_copies.front();
  remove_copy(segment, copy);
  if (leaves_replica && segment.state == SegmentState::kRemote) {
    replicas_.set_orphan(segment.remote_copies.front());
  } else if (leaves_replica) {
    remove_copies(segment);  // The local copy must not be dropped for one that can be revoked.
  }
  if (segment.state == SegmentState::kLocal && !segment.is_clean()) log_.report_uncleaned_segment(segment);
}

// The record of a lender without pages can outlast its session. The substitute has no lease.
std::shared_ptr<Lender> RemoteTier::restore_lender(Incarnation incarnation) const {
  std::shared_ptr<Lender> lender = find_lender_(incarnation);
  return lender ? lender : std::make_shared<Lender>(incarnation, "");
}

std::vector<RemotePage> RemoteTier::renew_leases(std::span<const AdoptedPage> pages) {
  const std::scoped_lock lock(mutex_);
  absl::flat_hash_map<std::tuple<Incarnation, PageIndex, LeaseGeneration>, LeaseGeneration> generations;
  std::map<Incarnation, std::shared_ptr<Lender>> lenders;
  for (const auto& [page, old_generation, is_replica] : pages) {
    generations[{page.lender->get_incarnation(), page.page, old_generation}] = page.generation;
    lenders.try_emplace(page.lender->get_incarnation(), page.lender);
  }
  const auto renew = [&](Incarnation lender, PageIndex page, LeaseGeneration generation) {
    const auto found = generations.find({lender, page, generation});
    return found != generations.end() ? found->second : generation;
  };
  log_.get_lenders().update_objects([&](std::shared_ptr<Lender>& lender) {
    if (const auto found = lenders.find(lender->get_incarnation()); found != lenders.end())
      lender = found->second;
  });
  for (SegmentId id = kFirstSegmentId; id < log_.get_end_id(); ++id) {
    Segment& segment = log_.get_segment(id);
    for (RemoteCopy& copy : std::span(segment.remote_copies).first(segment.remote_copy_count))
      copy.generation =
          renew(log_.get_lender(copy).get_incarnation(), geometry_.get_page(copy.slot), copy.generation);
  }
  std::vector<RemotePage> held;
  pages_.renew_leases(renew, held);
  replicas_.renew_leases(renew, held);
  return held;
}

void RemoteTier::finish_restore() {
  for (SegmentId id = kFirstSegmentId; id < log_.get_end_id(); ++id) {
    const Segment& segment = log_.get_segment(id);
    if (segment.key != kNoSharedId) log_.get_keys().restore_reference(segment.key);
    for (const RemoteCopy copy : get_copies(segment)) {
      log_.get_lenders().restore_reference(copy.lender);
      require_state(pages_.is_slot_owner(segment, copy) || replicas_.is_slot_owner(segment, copy),
                    "segment {} does not hold the leased slot {}", id, copy.slot);
    }
    counts_.clean_count += segment.is_clean() ? 1 : 0;
  }
  log_.get_keys().release_unreferenced_objects();
  log_.get_lenders().release_unreferenced_objects();
  log_.set_directory_reserve(pages_.has_pages());
  is_restored_ = true;
}

}  // namespace memtide
