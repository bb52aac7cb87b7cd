// The part of Log that frees segments and extents after their grace periods, and gives up pages.
#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "base/arithmetic.h"
#include "cache/log.h"

namespace memtide {

void Log::request_release(uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  if (release_page_count_ == 0) writer_block_credit_ = kBlocksPerPage;
  release_page_count_ += page_count;
}

void Log::free_extents(std::span<const Extent> extents) {
  const std::scoped_lock lock(mutex_);
  for (const Extent extent : extents) defer_reclamation(extent, nullptr);
}

void Log::unlink_segment(Segment& segment) {
  get_queue(segment.queue).remove_segment(segment);
  if (segment.extent.size == ExtentSize::kPage) --page_segment_count_;
  defer_reclamation(segment.extent, nullptr);
}

bool Log::vacate_page() {
  const std::scoped_lock lock(mutex_);
  const uint32_t spare_block_count = get_spare().block_count % kBlocksPerPage;
  if (allocator_.get_split_block_count() < kBlocksPerPage + spare_block_count) return false;
  std::map<PageIndex, std::vector<Segment*>> movable;
  for (SegmentQueue& queue : queues_) {
    for (Segment& segment : queue) {
      if (segment.extent.size == ExtentSize::kBlock && !segment.is_claimed() &&
          epochs_.has_elapsed(segment.seal_grace_period)) {
        movable[segment.extent.page].push_back(&segment);
      }
    }
  }
  std::erase_if(movable, [&](const auto& entry) {
    return entry.second.size() + allocator_.get_split_block_count(entry.first) < kBlocksPerPage;
  });
  if (movable.empty()) return false;
  const auto& [page, segments] =
      *std::ranges::min_element(movable, {}, [](const auto& entry) { return entry.second.size(); });
  allocator_.allocate_split_blocks(page);
  for (Segment* segment : segments) {
    const Extent extent = allocator_.allocate_extent(ExtentSize::kBlock).value();
    std::memcpy(get_extent_address(arena_, extent), segment->data, segment->used_bytes);
    assign_extent(*segment, extent);
  }
  defer_reclamation(Extent{.page = page}, nullptr);
  return true;
}

void Log::convert_to_remote(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  segment.state = SegmentState::kRemote;
  segments_.get_address(segment.id) = nullptr;
  unlink_segment(segment);
}

void Log::free_cleaned_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  if (segment.state == SegmentState::kDropped) return;
  if (segment.is_linked) unlink_segment(segment);
  defer_reclamation(std::nullopt, &segment);
}

void Log::mark_dropped(Segment& segment) {
  segment.state = SegmentState::kDropped;
  segments_.get_address(segment.id) = nullptr;
  dropped_segments_.push_back(&segment);
  if (segment.is_linked) unlink_segment(segment);
}

void Log::drop_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  mark_dropped(segment);
}

void Log::drop_local_segments() {
  const std::scoped_lock lock(mutex_);
  for (Head& head : heads_) seal_segment(head);
  for (SegmentQueue& queue : queues_) {
    while (!queue.empty()) mark_dropped(*queue.begin());
  }
}

std::vector<Segment*> Log::take_dropped_segments() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(dropped_segments_, {});
}

void Log::free_swept_segments(std::span<Segment* const> segments) {
  const std::scoped_lock lock(mutex_);
  for (Segment* segment : segments) defer_reclamation(std::nullopt, segment);
}

void Log::defer_reclamation(std::optional<Extent> extent, Segment* segment) {
  deferred_.push_back({epochs_.start_grace_period(), extent, segment});
  if (extent) reclaiming_ = reclaiming_ + make_space(extent->size);
}

int64_t Log::reclaim_pages(uint32_t min_page_count) {
  const std::scoped_lock lock(mutex_);
  int64_t live_bytes = 0;
  for (; !deferred_.empty() && epochs_.has_elapsed(deferred_.front().grace_period); deferred_.pop_front()) {
    const Deferred& deferred = deferred_.front();
    if (deferred.extent) {
      allocator_.free_extent(*deferred.extent);
      reclaiming_ = reclaiming_ - make_space(deferred.extent->size);
    }
    if (Segment* segment = deferred.segment) {
      live_bytes += int64_t{segment->used_bytes} - segment->dead_bytes;
      recycle_segment(*segment);
    }
  }
  seal_idle_heads();
  if (release_page_count_ > 0) release_pages(min_page_count);
  return live_bytes;
}

void Log::recycle_segment(Segment& segment) {
  if (segment.has_large_record.exchange(false)) --large_segment_count_;
  segment.state = SegmentState::kFree;
  segment.remote_page = {};
  segment.sealing_key.reset();
  segments_.get_address(segment.id) = nullptr;
  free_segments_.push_back(&segment);
}

void Log::release_pages(uint32_t min_page_count) {
  const bool owes_segment = has_waiting_writer_ && writer_block_credit_ > 0;
  const Space retained = get_spare() + make_space(choose_segment_size(), owes_segment ? 1 : 0);
  const uint32_t count = std::min({release_page_count_, subtract_saturating(page_count_, min_page_count),
                                   allocator_.get_free_space().count_pages_beyond(retained)});
  if (count == 0) return;
  release_page_count_ -= count;
  page_count_ -= count;
  writer_block_credit_ = std::max(writer_block_credit_, count * kBlocksPerPage);
  callbacks_.return_local_pages(allocator_.allocate_oldest_pages(count));
}

}  // namespace memtide
