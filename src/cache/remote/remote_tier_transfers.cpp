// The part of RemoteTier that uploads segments and reads them back.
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

}  // namespace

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
std::span<const char> RemoteTier::seal_segment(Segment& segment) {
  const uint32_t byte_count = segment.get_used_bytes();
  if (sealed_image_.bytes == nullptr || sealed_image_.sequence != segment.sequence) {
    if (key_ == nullptr) key_ = std::make_shared<SealingKey>();
    segment.sealing_key = key_;
    sealed_image_ = {segment.sequence, std::make_unique_for_overwrite<char[]>(byte_count)};
    sealer_.seal_image(*key_, segment.sequence, {log_.get_slot_address(segment.slot), byte_count},
                       {kRecordHeaderBytes, Record::decode_size}, sealed_image_.bytes.get());
  }
  return {sealed_image_.bytes.get(), byte_count};
}

RemoteTier::LenderPages* RemoteTier::find_upload_target(TimePoint now) {
  std::erase_if(lenders_, [](const auto& entry) {
    return entry.second.epochs.empty() && entry.second.upload_count == 0;
  });
  LenderPages* target = nullptr;
  const auto get_rank = [&](const LenderPages& lender) {
    const uint32_t used_count =
        (lender.epochs.size() * geometry_.slots_per_page) - lender.slots.get_free_count();
    return std::tuple(lender.lender->is_lagging(now), lender.lender->is_congested(now), lender.upload_count,
                      used_count);
  };
  for (auto& [incarnation, lender] : lenders_) {
    if (lender.slots.get_free_count() == 0 || !lender.is_usable(now) || lender.lender->is_backlogged(now))
      continue;
    if (target == nullptr || get_rank(lender) < get_rank(*target)) target = &lender;
  }
  return target;
}

bool RemoteTier::start_upload(Segment& segment, TimePoint now) {
  std::unique_lock lock(mutex_);
  LenderPages* lender = find_upload_target(now);
  if (lender == nullptr) return false;
  const SlotIndex slot = lender->slots.allocate_slot(kPendingSlot).value();
  const PageIndex page = geometry_.get_page(slot);
  const Transfer upload{.handle = make_handle(segment),
                        .page = {lender->lender, page, lender->epochs.at(page)},
                        .slot = slot,
                        .is_upload = true};
  ++lender->upload_count;
  lock.unlock();

  segment.maintenance.is_claimed = true;
  const bool has_started =
      transfer_.try_write(upload.page, geometry_.get_page_offset(slot), seal_segment(segment),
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

Segment* RemoteTier::finish_upload(const Transfer& upload) {
  LenderPages& lender = lenders_.at(upload.page.lender->get_incarnation());
  --lender.upload_count;
  Segment* segment = log_.find_live_segment(upload.handle);
  if (segment != nullptr) segment->maintenance.is_claimed = false;
  const auto epoch = lender.epochs.find(upload.page.page);
  if (epoch == lender.epochs.end() || epoch->second != upload.page.epoch) return nullptr;
  if (segment == nullptr || !upload.has_succeeded) {
    set_slot_free(lender, upload.slot);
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
    Segment* segment = log_.find_live_segment(transfer.handle);
    if (segment == nullptr) continue;
    if (transfer.has_succeeded) {
      const uint32_t byte_count = segment->get_used_bytes();
      SegmentImage image{.handle = transfer.handle,
                         .bytes = std::make_unique_for_overwrite<char[]>(byte_count),
                         .evicts = transfer.evicts};
      image.byte_count =
          sealer_.open_image(*segment->sealing_key, segment->sequence, {transfer.image.get(), byte_count},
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
