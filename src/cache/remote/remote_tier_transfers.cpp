// The part of RemoteTier that uploads segments and reads them back.
#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "cache/log/record.h"
#include "cache/remote/remote_tier.h"

namespace memtide {
namespace {

// Transfers that keep failing usually meet a page that has been recalled, and the notice is on its way.
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);
constexpr uint32_t kImmediateRetryCount = 2;

// The damage of a segment that fails verification this often is at the lender, and not on the way.
constexpr uint8_t kMaxDamagedReadCount = 3;

// A lender is stalled once its uploads have waited this long, and this multiple of its latest transfer's
// time.
constexpr Duration kMinStallDuration = std::chrono::milliseconds(50);
constexpr int kStallTransferCount = 4;

// A chain is lost with any of its chunks, so segments with chunks go to one lender in runs. A run has this
// many segments, or this share of the lender's.
constexpr uint32_t kMinChunkRunCount = 64;
constexpr uint32_t kChunkRunDivisor = 4;

}  // namespace

bool RemoteTier::LenderPages::is_stalled(TimePoint now) const {
  return get_pending_count() > 0 &&
         now - progress_time >= std::max(kMinStallDuration, kStallTransferCount * transfer_duration);
}

uint32_t RemoteTier::count_stalled_slots(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  uint32_t slot_count = 0;
  for (const auto& [incarnation, lender] : lenders_) {
    if (lender.lender->is_usable(now) && lender.is_stalled(now)) slot_count += lender.slots.get_free_count();
  }
  return slot_count;
}

void RemoteTier::CompletionQueue::add_transfer(Transfer transfer) {
  const std::scoped_lock lock(mutex);
  transfers.push_back(std::move(transfer));
  notify();
}

void RemoteTier::rotate_key() {
  key_.reset();
  sealed_image_ = {};
}

// A retry seals the same bytes at the same positions, so it reuses no nonce for another plaintext.
std::span<const char> RemoteTier::encrypt_segment(Segment& segment) {
  const uint32_t byte_count = segment.get_used_bytes();
  if (sealed_image_.bytes == nullptr || sealed_image_.sequence != segment.sequence) {
    if (key_ == nullptr) key_ = std::make_shared<SealingKey>();
    segment.sealing_key = key_;
    sealed_image_ = {segment.sequence, std::make_unique_for_overwrite<char[]>(byte_count)};
    const std::span<const char> image(log_.get_slot_address(segment.slot), byte_count);
    if (!segment.record_expiries) segment.record_expiries = RecordExpiries::scan_image(image, expiry_budget_);
    sealer_.encrypt_image(*key_, segment.sequence, image, {kRecordHeaderBytes, Record::decode_size},
                          sealed_image_.bytes.get());
  }
  return {sealed_image_.bytes.get(), byte_count};
}

RemoteTier::LenderPages* RemoteTier::find_upload_target(const Segment& segment, TimePoint now) {
  std::erase_if(lenders_, [](const auto& entry) {
    return entry.second.generations.empty() && entry.second.get_pending_count() == 0;
  });
  LenderPages* target = nullptr;
  const auto get_rank = [&](const LenderPages& lender) {
    const uint32_t used_count =
        (lender.generations.size() * geometry_.slots_per_page) - lender.slots.get_free_count();
    const bool continues_run = segment.has_chunk && lender.lender->get_incarnation() == chunk_lender_ &&
                               chunk_run_count_ < std::max(kMinChunkRunCount, used_count / kChunkRunDivisor);
    return std::tuple(lender.lender->is_link_limited(now), lender.lender->is_congested(now), !continues_run,
                      lender.get_pending_count(), used_count);
  };
  for (auto& [incarnation, lender] : lenders_) {
    if (lender.slots.get_free_count() == 0 || !lender.is_usable(now) ||
        lender.lender->should_defer_transfers(now) || lender.is_stalled(now))
      continue;
    if (target == nullptr || get_rank(lender) < get_rank(*target)) target = &lender;
  }
  return target;
}

bool RemoteTier::start_upload(Segment& segment, TimePoint now) {
  std::unique_lock lock(mutex_);
  LenderPages* lender = find_upload_target(segment, now);
  if (lender == nullptr) return false;
  const SlotIndex slot = lender->slots.allocate_slot(kPendingSlot).value();
  const PageIndex page = geometry_.get_page(slot);
  const Transfer upload{.handle = make_handle(segment),
                        .page = {lender->lender, page, lender->generations.at(page)},
                        .slot = slot,
                        .upload_id = ++last_upload_id_,
                        .is_upload = true};
  uploads_[upload.upload_id] = {upload.handle, lender->lender->get_incarnation()};
  if (segment.has_chunk) {
    const Incarnation incarnation = lender->lender->get_incarnation();
    chunk_run_count_ = std::exchange(chunk_lender_, incarnation) == incarnation ? chunk_run_count_ + 1 : 1;
  }
  if (lender->get_pending_count() == 0) lender->progress_time = now;
  ++lender->upload_count;
  lock.unlock();

  segment.maintenance.is_claimed = true;
  const bool has_started =
      transfer_.try_write(upload.page, geometry_.get_page_offset(slot), encrypt_segment(segment),
                          [completions = completions_, finished = upload](bool has_succeeded) mutable {
                            finished.has_succeeded = has_succeeded;
                            completions->add_transfer(std::move(finished));
                          });
  if (has_started) {
    sealed_image_ = {};
  } else {
    lock.lock();
    finish_upload(upload);
  }
  return has_started;
}

// Otherwise one silent lender would hold the local slots that demotion needs, until its transfers time out.
void RemoteTier::repeat_stalled_uploads(TimePoint now) {
  std::unique_lock lock(mutex_);
  if (std::ranges::none_of(lenders_, [&](const auto& entry) { return entry.second.is_stalled(now); })) return;
  for (auto& [id, upload] : uploads_) {
    if (upload.is_superseded || !lenders_.at(upload.lender).is_stalled(now)) continue;
    Segment* segment = log_.find_live_segment(upload.handle);
    // Either copy may become the segment, so both need the same key.
    if (segment == nullptr || segment->sealing_key != key_) continue;
    lock.unlock();
    if (!start_upload(*segment, now)) return;
    lock.lock();
    set_superseded(upload, true);
  }
}

void RemoteTier::set_superseded(PendingUpload& upload, bool is_superseded) {
  if (std::exchange(upload.is_superseded, is_superseded) == is_superseded) return;
  LenderPages& lender = lenders_.at(upload.lender);
  --(is_superseded ? lender.upload_count : lender.superseded_count);
  ++(is_superseded ? lender.superseded_count : lender.upload_count);
}

Segment* RemoteTier::finish_upload(const Transfer& upload) {
  LenderPages& lender = lenders_.at(upload.page.lender->get_incarnation());
  --(uploads_.extract(upload.upload_id).mapped().is_superseded ? lender.superseded_count
                                                               : lender.upload_count);
  Segment* segment = log_.find_live_segment(upload.handle);
  if (segment != nullptr && segment->state != SegmentState::kLocal) segment = nullptr;
  // A flushed segment can stay for its readers, and must not keep its page from being released.
  if (Segment* stored = log_.find_stored_segment(upload.handle);
      stored != nullptr && stored->state == SegmentState::kLocal && segment == nullptr) {
    stored->maintenance.is_claimed = false;
  }
  const auto generation = lender.generations.find(upload.page.page);
  const bool has_slot =
      generation != lender.generations.end() && generation->second == upload.page.generation;
  const bool has_succeeded = has_slot && segment != nullptr && upload.has_succeeded;
  // After a failure, the segment's newest other upload takes over.
  bool has_successor = false;
  for (auto& [id, other] : std::views::reverse(uploads_)) {
    if (segment == nullptr || other.handle.sequence != upload.handle.sequence) continue;
    set_superseded(other, has_succeeded || std::exchange(has_successor, true));
  }
  if (segment != nullptr) segment->maintenance.is_claimed = has_successor;
  if (!has_succeeded) {
    if (has_slot) set_slot_free(lender, upload.slot);
    return nullptr;
  }
  lender.slots.set_owner(upload.slot, segment->id);
  segment->remote_page = upload.page;
  segment->remote_slot = upload.slot;
  log_.convert_to_remote(*segment);
  return segment;
}

void RemoteTier::record_outcome(const Transfer& transfer, TimePoint now) {
  counts_.transfer_count += transfer.has_succeeded ? 1 : 0;
  const auto found = lenders_.find(transfer.page.lender->get_incarnation());
  if (found == lenders_.end()) return;
  LenderPages& lender = found->second;
  // The time of a stall says nothing about the next transfer, unless the link has become that slow.
  if (lender.get_pending_count() > 0) {
    lender.transfer_duration = std::min(now - std::exchange(lender.progress_time, now),
                                        std::max(kMinStallDuration, 2 * lender.transfer_duration));
  }
  lender.failure_count = transfer.has_succeeded ? 0 : lender.failure_count + 1;
  if (lender.failure_count > kImmediateRetryCount) lender.retry_time = now + kRetryDelay;
}

std::vector<Segment*> RemoteTier::finish_transfers(TimePoint now) {
  std::vector<Transfer> transfers;
  {
    const std::scoped_lock lock(completions_->mutex);
    transfers.swap(completions_->transfers);
  }
  std::vector<Segment*> uploaded_segments;
  for (Transfer& transfer : transfers) {
    const std::scoped_lock lock(mutex_);
    record_outcome(transfer, now);
    if (!transfer.is_upload) {
      read_backs_.push_back(std::move(transfer));
    } else if (Segment* segment = finish_upload(transfer)) {
      uploaded_segments.push_back(segment);
    }
  }
  repeat_stalled_uploads(now);
  return uploaded_segments;
}

bool RemoteTier::start_read_back(Segment& segment, bool evicts, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (segment.state != SegmentState::kRemote ||
      !lenders_.at(segment.remote_page.lender->get_incarnation()).is_usable(now)) {
    return false;
  }
  const bool has_started = transfer_.try_read(
      segment.remote_page, geometry_.get_page_offset(segment.remote_slot), segment.get_used_bytes(),
      [completions = completions_,
       finished = Transfer{.handle = make_handle(segment), .page = segment.remote_page, .evicts = evicts}](
          PageImage image) mutable {
        finished.has_succeeded = image != nullptr;
        finished.image = std::move(image);
        completions->add_transfer(std::move(finished));
      });
  if (!has_started) return false;
  segment.maintenance.is_claimed = true;
  ++counts_.read_back_count;
  return true;
}

std::optional<SegmentImage> RemoteTier::take_image() {
  for (; !read_backs_.empty(); finish_read_back()) {
    const Transfer transfer = std::move(read_backs_.front());
    read_backs_.pop_front();
    Segment* segment = log_.find_stored_segment(transfer.handle);
    if (segment == nullptr) continue;
    if (transfer.has_succeeded) {
      const uint32_t byte_count = segment->get_used_bytes();
      SegmentImage image{.handle = transfer.handle,
                         .bytes = std::make_unique_for_overwrite<char[]>(byte_count),
                         .evicts = transfer.evicts};
      image.byte_count =
          sealer_.decrypt_image(*segment->sealing_key, segment->sequence, {transfer.image.get(), byte_count},
                                {kRecordHeaderBytes, Record::decode_size}, image.bytes.get());
      if (image.byte_count == byte_count ||
          ++segment->maintenance.damaged_read_count >= kMaxDamagedReadCount) {
        return image;
      }
    }
    segment->maintenance.is_claimed = false;
  }
  return std::nullopt;
}

void RemoteTier::finish_read_back() {
  const std::scoped_lock lock(mutex_);
  --counts_.read_back_count;
}

}  // namespace memtide
