#include "cache/remote_tier.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "cache/record.h"

namespace memtide {
namespace {

// A transfer usually fails because the page has been recalled and the notice is on its way.
constexpr Duration kRetryDelay = std::chrono::milliseconds(20);

}  // namespace

RemoteTier::RemoteTier(const CacheCallbacks& callbacks, Log& log, PageTransfer& transfer)
    : callbacks_(callbacks), log_(log), transfer_(transfer) {
  completions_->notify = callbacks.request_maintenance;
}

RemoteTier::~RemoteTier() {
  const std::scoped_lock lock(completions_->mutex);
  completions_->notify = [] {};
}

void RemoteTier::add_remote_pages(std::span<const RemotePage> pages) {
  const std::scoped_lock lock(mutex_);
  for (const RemotePage& page : pages) {
    LenderPages& lender = lenders_[page.lender->get_incarnation()];
    lender.lender = page.lender;
    if (drop_page(lender, page.page)) std::erase(lender.free_pages, page.page);  // From an earlier lease.
    lender.pages[page.page] = {.epoch = page.epoch};
    free_page(lender, page.page);
  }
}

void RemoteTier::release_remote_pages(Incarnation lender, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& pages = found->second;
  pages.release_count = std::min<uint64_t>(uint64_t{pages.release_count} + page_count, pages.pages.size());
  return_free_pages(pages);
}

void RemoteTier::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages) {
  const std::scoped_lock lock(mutex_);
  const auto found = lenders_.find(lender);
  if (found == lenders_.end()) return;
  LenderPages& held = found->second;
  for (const PageIndex page : pages) {
    if (drop_page(held, page) && held.release_count > 0) --held.release_count;
  }
  std::erase_if(held.free_pages, [&](PageIndex page) { return !held.pages.contains(page); });
}

// A segment that is still being uploaded stays local, and is uploaded again.
bool RemoteTier::drop_page(LenderPages& lender, PageIndex page) {
  const auto node = lender.pages.extract(page);
  if (node.empty()) return false;
  Segment* segment = node.mapped().segment;
  if (segment != nullptr && segment->state == SegmentState::kRemote) {
    lender.segments.erase(lender.segments.iterator_to(*segment));
    log_.drop_segment(*segment);
    ++lost_page_count_;
  }
  return true;
}

void RemoteTier::drop_all_segments() {
  const std::scoped_lock lock(mutex_);
  for (auto& [incarnation, lender] : lenders_) {
    lender.segments.clear_and_dispose([&](Segment* segment) { log_.drop_segment(*segment); });
    for (auto& [index, page] : lender.pages) {
      if (std::exchange(page.segment, nullptr) != nullptr) lender.free_pages.push_back(index);
    }
    return_free_pages(lender);
  }
  sealing_key_ = std::make_shared<SealingKey>();
  // Last, because records move only into local segments.
  log_.drop_local_segments();
}

void RemoteTier::free_page(LenderPages& lender, PageIndex page) {
  lender.pages.at(page).segment = nullptr;
  lender.free_pages.push_back(page);
  return_free_pages(lender);
}

void RemoteTier::return_free_pages(LenderPages& lender) {
  std::vector<RemotePage> pages;
  for (; lender.release_count > 0 && !lender.free_pages.empty(); --lender.release_count) {
    const PageIndex page = lender.free_pages.back();
    lender.free_pages.pop_back();
    pages.push_back({lender.lender, page, lender.pages.extract(page).mapped().epoch});
  }
  if (!pages.empty()) callbacks_.return_remote_pages(std::move(pages));
}

RemoteStatus RemoteTier::get_status(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  RemoteStatus status{.upload_count = upload_count_,
                      .read_back_count = read_back_count_,
                      .lost_page_count = lost_page_count_};
  for (const auto& [incarnation, lender] : lenders_) {
    status.page_count += lender.pages.size();
    if (!lender.lender->is_usable(now)) continue;
    status.usable_page_count += lender.pages.size() - lender.release_count;
    status.free_page_count += lender.free_pages.size();
    if (lender.lender->is_backlogged(now)) status.backlogged_page_count += lender.free_pages.size();
    status.has_congested_lender |= lender.lender->is_congested(now);
  }
  return status;
}

bool RemoteTier::run_transfers(TimePoint now) {
  std::vector<FinishedUpload> uploads;
  std::vector<SegmentImage> images;
  {
    const std::scoped_lock lock(completions_->mutex);
    uploads.swap(completions_->uploads);
    images.swap(completions_->images);
  }
  for (SegmentImage& image : images) {
    if (image.bytes != nullptr) {
      images_.push_back(std::move(image));
    } else {
      cancel_read_back(image.handle, now);
    }
  }
  for (const FinishedUpload& upload : uploads) finish_upload(upload, now);
  return start_upload(now) || !uploads.empty() || !images.empty();
}

RemoteTier::LenderPages* RemoteTier::find_upload_target(TimePoint now) {
  std::erase_if(lenders_, [](const auto& entry) {
    return entry.second.pages.empty() && entry.second.upload_count == 0;
  });
  LenderPages* target = nullptr;
  const auto get_rank = [now](const LenderPages& lender) {
    return std::tuple(lender.lender->is_congested(now), lender.upload_count, lender.segments.size());
  };
  for (auto& [incarnation, lender] : lenders_) {
    if (lender.free_pages.empty() || !lender.is_usable(now) || lender.lender->is_backlogged(now)) continue;
    if (target == nullptr || get_rank(lender) < get_rank(*target)) target = &lender;
  }
  return target;
}

bool RemoteTier::start_upload(TimePoint now) {
  std::unique_lock lock(mutex_);
  LenderPages* lender = find_upload_target(now);
  Segment* segment = lender != nullptr ? log_.find_oldest_segment(Queue::kOverflow) : nullptr;
  if (segment == nullptr) return false;
  const PageIndex page_index = lender->free_pages.front();
  lender->free_pages.pop_front();
  LeasedPage& page = lender->pages.at(page_index);
  page.segment = segment;
  segment->sealing_key = sealing_key_;
  segment->set_claimed(true);
  ++lender->upload_count;
  ++upload_count_;
  const FinishedUpload upload{SegmentHandle(*segment), {lender->lender, page_index, page.epoch}};
  lock.unlock();

  // A repeated upload has the same plaintext, so it may use the same nonces.
  std::vector<char> image(segment->used_bytes);
  sealer_.seal_image(*segment->sealing_key, segment->sequence, {segment->data, image.size()},
                     get_record_framing(), image.data());
  const bool has_started =
      transfer_.try_write(upload.page, 0, image, [completions = completions_, upload](bool has_succeeded) {
        const std::scoped_lock completion_lock(completions->mutex);
        completions->uploads.push_back({upload.handle, upload.page, has_succeeded});
        completions->notify();
      });
  // Full transfer buffers are not the lender's fault, so its retry time stays at `now`.
  if (!has_started) finish_upload(upload, now - kRetryDelay);
  return has_started;
}

void RemoteTier::finish_upload(const FinishedUpload& upload, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  LenderPages& lender = lenders_.at(upload.page.lender->get_incarnation());
  --lender.upload_count;
  --upload_count_;
  if (!upload.handle.is_valid()) return;
  Segment& segment = upload.handle.get_segment();
  segment.set_claimed(false);
  const auto page = lender.pages.find(upload.page.page);
  if (page == lender.pages.end() || page->second.segment != &segment) return;
  if (!upload.has_succeeded) {
    lender.retry_time = now + kRetryDelay;
    free_page(lender, upload.page.page);
    return;
  }
  segment.remote_page = upload.page;
  log_.convert_to_remote(segment);
  lender.segments.push_back(segment);
}

Segment* RemoteTier::find_oldest_segment(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  Segment* oldest = nullptr;
  for (auto& [incarnation, lender] : lenders_) {
    const auto found = std::ranges::find_if(lender.segments, is_unclaimed);
    if (found == lender.segments.end() || !lender.is_usable(now) || lender.lender->is_backlogged(now))
      continue;
    if (oldest == nullptr || found->sequence < oldest->sequence) oldest = &*found;
  }
  return oldest;
}

Segment* RemoteTier::find_segment_to_release(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  for (auto& [incarnation, lender] : lenders_) {
    if (!lender.is_usable(now)) continue;
    uint32_t remaining_count = lender.release_count;
    for (auto segment = lender.segments.begin(); remaining_count > 0 && segment != lender.segments.end();
         ++segment, --remaining_count) {
      if (!segment->is_claimed()) return &*segment;
    }
  }
  return nullptr;
}

bool RemoteTier::start_read_back(Segment& segment, CleaningGoal goal, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (segment.state != SegmentState::kRemote || !segment.remote_page.lender->is_usable(now)) return false;
  const bool has_started =
      transfer_.try_read(segment.remote_page, 0, segment.used_bytes,
                         [completions = completions_, handle = SegmentHandle(segment),
                          goal](std::shared_ptr<const char[]> bytes) {
                           const std::scoped_lock completion_lock(completions->mutex);
                           completions->images.push_back({handle, goal, std::move(bytes)});
                           completions->notify();
                         });
  if (!has_started) return false;
  segment.set_claimed(true);
  ++read_back_count_;
  return true;
}

void RemoteTier::cancel_read_back(const SegmentHandle& handle, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  --read_back_count_;
  if (!handle.is_valid()) return;
  Segment& segment = handle.get_segment();
  segment.set_claimed(false);
  lenders_.at(segment.remote_page.lender->get_incarnation()).retry_time = now + kRetryDelay;
}

std::optional<SegmentImage> RemoteTier::take_image() {
  while (!images_.empty()) {
    SegmentImage image = std::move(images_.front());
    images_.pop_front();
    if (image.handle.is_valid()) return image;
    finish_segment(image.handle, /*is_clean=*/false);
  }
  return std::nullopt;
}

void RemoteTier::finish_segment(const SegmentHandle& handle, bool is_clean) {
  const std::scoped_lock lock(mutex_);
  --read_back_count_;
  if (!handle.is_valid()) return;
  Segment& segment = handle.get_segment();
  LenderPages& lender = lenders_.at(segment.remote_page.lender->get_incarnation());
  lender.segments.erase(lender.segments.iterator_to(segment));
  free_page(lender, segment.remote_page.page);
  if (is_clean) {
    log_.free_cleaned_segment(segment);
  } else {
    log_.drop_segment(segment);
    ++lost_page_count_;
  }
}

}  // namespace memtide
