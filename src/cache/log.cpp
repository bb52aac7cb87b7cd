#include "cache/log.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "base/prefetch.h"

namespace memtide {
namespace {

// An open segment wastes half a page on average, so only large tenants get a head for each worker.
constexpr uint32_t kPagesPerClientHead = 128;

// Pressure is reported to the tracker this many pages before eviction starts.
constexpr size_t kPressureFreePages = 8;

// The next atomic operation waits for a record's stores, so their cache lines are fetched this far ahead.
constexpr uint32_t kAppendPrefetchDistance = 2 * kKiB;

// CAS tokens are log positions. A random start keeps a token from matching after a restart.
constexpr uint64_t kFirstPositionRange = uint64_t{1} << 46;

}  // namespace

Log::Log(const CacheOptions& options, const PageArena& arena, SegmentTable& segments, ReadEpochs& epochs,
         std::span<const PageIndex> free_pages, uint32_t index_page_count)
    : callbacks_(options.callbacks),
      arena_(arena),
      segments_(segments),
      epochs_(epochs),
      page_bytes_(arena.get_page_bytes()),
      filling_offset_(page_bytes_ / 4 * 3),
      client_head_count_(std::clamp(options.size_pages / kPagesPerClientHead, 1U, options.worker_count)),
      heads_(kQueueCount - 1 + client_head_count_),
      page_count_(static_cast<uint32_t>(free_pages.size()) + index_page_count),
      next_sequence_(1 + (hash_integer(0, options.secret) % kFirstPositionRange / page_bytes_)),
      free_pages_(free_pages.rbegin(), free_pages.rend()) {
  for (const Queue queue : {Queue::kMain, Queue::kOverflow}) get_cleaner_head(queue).queue = queue;
}

Reservation Log::reserve_record(Head& head, uint32_t bytes, UnixSeconds expiry, SpareUse spare_use) {
  while (true) {
    Segment* segment = head.segment;
    if (segment != nullptr) {
      const uint64_t offset = segment->write_offset.fetch_add(bytes);
      if (offset + bytes <= page_bytes_) {
        const auto start = static_cast<uint32_t>(offset);
        if (expiry != 0) sample_expiry(*segment, start, bytes, expiry);
        if (start < filling_offset_ && start + bytes >= filling_offset_) callbacks_.request_maintenance();
        char* page = arena_.get_page(segment->local_page);
        if (bytes <= kAppendPrefetchDistance) {
          prefetch_range<PrefetchIntent::kWrite>(page, start + kAppendPrefetchDistance, bytes);
        }
        return {segment, start, page + start};
      }
      if (offset <= page_bytes_) segment->used_bytes = offset;  // The first reservation that does not fit.
    }
    if (!replace_segment(head, segment, spare_use)) return {};
  }
}

void Log::sample_expiry(Segment& segment, uint32_t offset, uint32_t bytes, UnixSeconds expiry) const {
  const int shift = std::countr_zero(page_bytes_ / Segment::kExpirySampleCount);
  for (uint32_t index = (offset + (1U << shift) - 1) >> shift; index << shift < offset + bytes; ++index) {
    segment.expiry_samples[index].store(expiry, std::memory_order_relaxed);
  }
}

bool Log::replace_segment(Head& head, const Segment* full_segment, SpareUse spare_use) {
  const std::scoped_lock lock(mutex_);
  if (head.segment != full_segment) return true;
  seal_segment(head);
  if (!has_free_page(spare_use)) return false;
  head.segment = open_segment(head.queue);
  if (head.queue == Queue::kProbation) {
    callbacks_.request_maintenance();
    if (free_pages_.size() < kPressureFreePages) callbacks_.report_memory_pressure();
  }
  return head.segment != nullptr;
}

bool Log::has_free_page(SpareUse spare_use) const {
  return free_pages_.size() > (spare_use == SpareUse::kAllowed ? 0 : kSparePageCount);
}

Segment* Log::open_segment(Queue queue) {
  Segment* segment = nullptr;
  if (free_segments_.empty()) {
    segment = segments_.add_segment();
    if (segment == nullptr) return nullptr;
  } else {
    segment = free_segments_.back();
    free_segments_.pop_back();
  }
  segment->queue = queue;
  segment->sequence = next_sequence_++;
  segment->used_bytes = 0;
  segment->size_bound_sum = 0;
  segment->write_offset = 0;
  segment->dead_bytes = 0;
  std::ranges::fill(segment->expiry_samples, 0);
  segments_.get_phase(segment->id) = 0;
  segment->local_page = free_pages_.back();
  free_pages_.pop_back();
  segments_.get_address(segment->id) = arena_.get_page(segment->local_page);
  segment->state = SegmentState::kLocal;
  return segment;
}

void Log::seal_segment(Head& head) {
  Segment* segment = head.segment.exchange(nullptr);
  if (segment == nullptr) return;
  const uint64_t offset = segment->write_offset.fetch_add(page_bytes_ + 1);
  if (offset <= page_bytes_) segment->used_bytes = offset;
  segment->seal_grace_period = epochs_.start_grace_period();
  segment->is_linked = true;
  queues_[static_cast<size_t>(head.queue)].push_back(*segment);
}

bool Log::seal_heads() {
  const std::scoped_lock lock(mutex_);
  const bool has_open_head =
      std::ranges::any_of(heads_, [](const Head& head) { return head.segment != nullptr; });
  for (Head& head : heads_) seal_segment(head);
  return has_open_head;
}

void Log::add_pages(std::span<const PageIndex> pages) {
  const std::scoped_lock lock(mutex_);
  free_pages_.insert(free_pages_.end(), pages.begin(), pages.end());
  page_count_ += pages.size();
}

void Log::request_release(uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  release_page_count_ += page_count;
}

LogStatus Log::get_status() const {
  const std::scoped_lock lock(mutex_);
  LogStatus status{.page_count = page_count_,
                   .free_page_count = static_cast<uint32_t>(free_pages_.size()),

                   .reclaiming_page_count = reclaiming_page_count_,
                   .release_page_count = release_page_count_,
                   .dropped_segment_count = static_cast<uint32_t>(dropped_segments_.size()),
                   .has_deferred_work = !deferred_.empty(),
                   .next_sequence = next_sequence_};
  for (size_t index = 0; index < kQueueCount; ++index) status.sealed_counts[index] = queues_[index].size();
  status.segment_counts = status.sealed_counts;
  for (const Head& head : heads_) {
    const Segment* segment = head.segment;
    if (segment != nullptr) ++status.segment_counts[static_cast<size_t>(head.queue)];
    if (head.queue == Queue::kProbation && (segment == nullptr || segment->write_offset >= filling_offset_)) {
      ++status.filling_head_count;
    }
  }
  return status;
}

std::optional<PageIndex> Log::allocate_page(SpareUse spare_use) {
  const std::scoped_lock lock(mutex_);
  if (!has_free_page(spare_use)) return std::nullopt;
  const PageIndex page = free_pages_.back();
  free_pages_.pop_back();
  return page;
}

void Log::free_pages(std::span<const PageIndex> pages) {
  const std::scoped_lock lock(mutex_);
  for (const PageIndex page : pages) defer_reclamation(page, nullptr);
}

Segment* Log::find_oldest(Queue queue, absl::FunctionRef<bool(const Segment&)> is_eligible) const {
  const std::scoped_lock lock(mutex_);
  const SegmentList& list = queues_[static_cast<size_t>(queue)];
  const auto found = std::ranges::find_if(list, is_eligible);
  return found == list.end() ? nullptr : &segments_.get_segment(found->id);
}

bool Log::is_complete(const Segment& segment) const {
  const std::scoped_lock lock(mutex_);
  return segment.is_linked && epochs_.has_elapsed(segment.seal_grace_period);
}

void Log::unlink_segment(Segment& segment) {
  SegmentList& list = queues_[static_cast<size_t>(segment.queue.load())];
  list.erase(list.iterator_to(segment));
  segment.is_linked = false;
}

void Log::convert_to_remote(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  unlink_segment(segment);
  segment.state = SegmentState::kRemote;
  segments_.get_address(segment.id) = nullptr;
  defer_reclamation(segment.local_page, nullptr);
}

void Log::free_cleaned_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  if (segment.state == SegmentState::kDropped) return;
  std::optional<PageIndex> page;
  if (segment.is_linked) {
    unlink_segment(segment);
    page = segment.local_page;
  }
  defer_reclamation(page, &segment);
}

void Log::mark_dropped(Segment& segment) {
  segment.state = SegmentState::kDropped;
  segments_.get_address(segment.id) = nullptr;
  dropped_segments_.push_back(&segment);
  if (segment.is_linked) {
    unlink_segment(segment);
    defer_reclamation(segment.local_page, nullptr);
  }
}

void Log::drop_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  mark_dropped(segment);
}

void Log::drop_local_segments() {
  const std::scoped_lock lock(mutex_);
  for (Head& head : heads_) seal_segment(head);
  for (SegmentList& list : queues_) {
    while (!list.empty()) mark_dropped(list.front());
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

void Log::defer_reclamation(std::optional<PageIndex> page, Segment* segment) {
  deferred_.push_back({epochs_.start_grace_period(), page, segment});
  if (page) ++reclaiming_page_count_;
}

int64_t Log::reclaim_pages(uint32_t min_page_count) {
  const std::scoped_lock lock(mutex_);
  int64_t live_bytes = 0;
  for (; !deferred_.empty() && epochs_.has_elapsed(deferred_.front().grace_period); deferred_.pop_front()) {
    const Deferred& deferred = deferred_.front();
    if (deferred.page) {
      free_pages_.push_back(*deferred.page);
      --reclaiming_page_count_;
    }
    if (Segment* segment = deferred.segment) {
      live_bytes += int64_t{segment->used_bytes} - segment->dead_bytes;
      segment->state = SegmentState::kFree;
      segment->remote_page = {};
      segments_.get_address(segment->id) = nullptr;
      free_segments_.push_back(segment);
    }
  }
  if (release_page_count_ > 0 && page_count_ > min_page_count && has_free_page(SpareUse::kForbidden)) {
    const auto count = std::min({release_page_count_, page_count_ - min_page_count,
                                 static_cast<uint32_t>(free_pages_.size()) - kSparePageCount});
    // The front has been free the longest, and is still contiguous in a tenant that never filled.
    std::vector<PageIndex> pages(free_pages_.begin(), free_pages_.begin() + count);
    free_pages_.erase(free_pages_.begin(), free_pages_.begin() + count);
    release_page_count_ -= count;
    page_count_ -= count;
    callbacks_.return_local_pages(std::move(pages));
  }
  return live_bytes;
}

}  // namespace memtide
