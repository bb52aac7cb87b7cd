// The part of Log that opens, fills and seals segments.
#include "cache/log.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "base/prefetch.h"

namespace memtide {
namespace {

// An open segment is half empty on average, so only large tenants get a head for each worker.
constexpr uint32_t kPagesPerClientHead = 128;

// Pressure is reported to the tracker this many pages before eviction starts.
constexpr uint32_t kPressureFreePages = 8;

// The next atomic operation waits for a record's stores, so their cache lines are fetched this far ahead.
constexpr uint32_t kAppendPrefetchDistance = 2 * kKiB;

// CAS tokens are log positions. A random start keeps a token from matching after a restart.
constexpr uint64_t kFirstPositionRange = uint64_t{1} << 46;

// From here on, a segment needs a successor soon.
uint32_t get_filling_offset(uint32_t capacity_bytes) { return capacity_bytes / 4 * 3; }

}  // namespace

Log::Log(const CacheOptions& options, const PageArena& arena, SegmentTable& segments, ReadEpochs& epochs,
         std::span<const PageIndex> free_pages, uint32_t index_page_count)
    : callbacks_(options.callbacks),
      arena_(arena),
      segments_(segments),
      epochs_(epochs),
      block_bytes_(arena.get_page_bytes() / kBlocksPerPage),
      client_head_count_(std::clamp(options.size_pages / kPagesPerClientHead, 1U, options.worker_count)),
      heads_(kQueueCount + client_head_count_),
      page_count_(static_cast<uint32_t>(free_pages.size()) + index_page_count),
      allocator_(free_pages),
      sizer_(block_bytes_, segments.get_id_count()),
      next_sequence_(1 + (hash_integer(0, options.secret) % kFirstPositionRange / block_bytes_)) {
  for (const Queue queue : {Queue::kProbation, Queue::kMain, Queue::kOverflow}) {
    get_cleaner_head(queue).queue = queue;
    get_cleaner_head(queue).is_client = false;
  }
}

Reservation Log::reserve_record(Head& head, uint32_t bytes, UnixSeconds expiry, SpareUse spare_use) {
  while (true) {
    Segment* segment = head.segment;
    if (segment != nullptr) {
      const uint64_t offset = segment->write_offset.fetch_add(bytes);
      const uint32_t capacity = segment->capacity_bytes;
      if (offset + bytes <= capacity) {
        const auto start = static_cast<uint32_t>(offset);
        if (expiry != 0) sample_expiry(*segment, start, bytes, expiry);
        const uint32_t filling_offset = get_filling_offset(capacity);
        if (start < filling_offset && start + bytes >= filling_offset) callbacks_.request_maintenance();
        if (bytes <= kAppendPrefetchDistance) {
          prefetch_range<PrefetchIntent::kWrite>(segment->data, start + kAppendPrefetchDistance, bytes);
        }
        if (bytes > block_bytes_ && !segment->has_large_record.exchange(true)) ++large_segment_count_;
        return {segment, start, segment->data + start, (segment->sequence * block_bytes_) + start};
      }
      if (offset <= capacity) segment->used_bytes = offset;  // The first reservation that does not fit.
    }
    if (!replace_segment(head, segment, bytes, spare_use)) return {};
  }
}

void Log::sample_expiry(Segment& segment, uint32_t offset, uint32_t bytes, UnixSeconds expiry) {
  const int shift = std::countr_zero(segment.capacity_bytes / Segment::kExpirySampleCount);
  for (uint32_t index = (offset + (1U << shift) - 1) >> shift; index << shift < offset + bytes; ++index) {
    segment.expiry_samples[index].store(expiry, std::memory_order_relaxed);
  }
}

bool Log::replace_segment(Head& head, const Segment* full_segment, uint32_t bytes, SpareUse spare_use) {
  const std::scoped_lock lock(mutex_);
  if (head.segment != full_segment) return true;
  seal_segment(head);
  const bool is_large = bytes > block_bytes_;
  if (is_large && head.is_client) head.has_waiting_large_record = true;
  ExtentSize size = is_large || head.queue == Queue::kOverflow ? ExtentSize::kPage : choose_segment_size();
  if (!can_allocate(size, spare_use)) {
    has_waiting_writer_ |= head.is_client;
    // While the segment size changes, the cleaner frees blocks and has no whole page.
    size = ExtentSize::kBlock;
    if (is_large || head.is_client || head.queue == Queue::kOverflow || !can_allocate(size, spare_use))
      return false;
  }
  Segment* segment = open_segment(head.queue, size);
  if (segment == nullptr) return false;
  if (std::exchange(head.has_waiting_large_record, false)) {
    segment->has_large_record = true;
    ++large_segment_count_;
  }
  head.segment = segment;
  sizer_.record_first_record(bytes);
  if (head.is_client) report_client_segment(size);
  return true;
}

void Log::report_client_segment(ExtentSize size) {
  has_waiting_writer_ = false;
  writer_block_credit_ = subtract_saturating(writer_block_credit_, count_blocks(size));
  callbacks_.request_maintenance();
  const bool is_low = allocator_.get_free_space().block_count < kPressureFreePages * kBlocksPerPage;
  client_block_count_ += count_blocks(size);
  if (is_low && client_block_count_ >= kBlocksPerPage) {
    client_block_count_ = 0;
    callbacks_.report_memory_pressure();
  }
}

bool Log::can_reserve_for_client(uint32_t worker_index, SpareUse spare_use) {
  const std::scoped_lock lock(mutex_);
  if (heads_[get_client_head_index(worker_index)].segment != nullptr) return true;
  has_waiting_writer_ = true;
  return can_allocate(choose_segment_size(), spare_use);
}

// A large record needs a whole page, and so does the cleaner that moves it.
ExtentSize Log::choose_segment_size() const {
  const bool has_large_record =
      large_segment_count_ > 0 || std::ranges::any_of(heads_, &Head::has_waiting_large_record);
  return !has_large_record && sizer_.prefers_blocks(page_count_) ? ExtentSize::kBlock : ExtentSize::kPage;
}

Space Log::get_spare() const {
  if (choose_segment_size() == ExtentSize::kPage) return make_space(ExtentSize::kPage);
  // The survivors of a remote segment can exceed the rest of an overflow segment by a block.
  if (demand_.has_remote_pages) return make_space(ExtentSize::kPage) + make_space(ExtentSize::kBlock, 2);
  return make_space(ExtentSize::kBlock, page_segment_count_ > 0 ? kBlocksPerPage + 1 : 1);
}

bool Log::can_allocate(ExtentSize size, SpareUse spare_use) const {
  Space available = allocator_.get_free_space();
  if (spare_use == SpareUse::kAllowed) return available.is_at_least(make_space(size));
  const bool owes_page = release_page_count_ > 0 && writer_block_credit_ == 0;
  const Space owed = demand_.index_space + make_space(ExtentSize::kPage, owes_page ? 1 : 0);
  // The page of a sealed overflow segment is the next spare, so writers do not wait for its upload.
  if (size == ExtentSize::kBlock && owed.page_count == 0 && demand_.has_remote_pages &&
      available.page_count == 0 && !get_queue(Queue::kOverflow).empty()) {
    available = available + make_space(ExtentSize::kPage);
  }
  return available.is_at_least(make_space(size) + get_spare() + owed);
}

void Log::assign_extent(Segment& segment, Extent extent) {
  segment.extent = extent;
  segment.data = get_extent_address(arena_, extent);
  segments_.get_address(segment.id) = segment.data;
}

Segment* Log::open_segment(Queue queue, ExtentSize size) {
  Segment* segment = nullptr;
  if (free_segments_.empty()) {
    segment = segments_.add_segment();
    if (segment == nullptr) return nullptr;
  } else {
    segment = free_segments_.back();
    free_segments_.pop_back();
  }
  segment->queue = queue;
  segment->sequence = std::exchange(next_sequence_, next_sequence_ + count_blocks(size));
  segment->capacity_bytes = count_blocks(size) * block_bytes_;
  segment->used_bytes = 0;
  segment->size_bound_sum = 0;
  segment->max_bytes_by_size_class.fill(0);
  segment->write_offset = 0;
  segment->dead_bytes = 0;
  std::ranges::fill(segment->expiry_samples, 0);
  segments_.get_phase(segment->id) = 0;
  assign_extent(*segment, allocator_.allocate_extent(size).value());
  if (size == ExtentSize::kPage) ++page_segment_count_;
  segment->state = SegmentState::kLocal;
  return segment;
}

void Log::seal_segment(Head& head) {
  Segment* segment = head.segment.exchange(nullptr);
  if (segment == nullptr) return;
  const uint64_t offset = segment->write_offset.fetch_add(segment->capacity_bytes + 1);
  if (offset <= segment->capacity_bytes) segment->used_bytes = offset;
  segment->seal_grace_period = epochs_.start_grace_period();
  get_queue(head.queue).append_segment(*segment);
}

// The cleaner may never fill a segment. One is sealed once it is a page among blocks, or once it holds the
// oldest items of probation.
void Log::seal_idle_heads() {
  for (const Queue queue : {Queue::kProbation, Queue::kMain}) {
    Head& head = get_cleaner_head(queue);
    const Segment* segment = head.segment;
    if (segment == nullptr) continue;
    SegmentQueue& sealed = get_queue(queue);
    const bool is_oldest =
        queue == Queue::kProbation && !sealed.empty() && segment->sequence < sealed.begin()->sequence;
    if (is_oldest || segment->extent.size > choose_segment_size()) seal_segment(head);
  }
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
  for (const PageIndex page : pages) allocator_.free_extent({.page = page});
  page_count_ += pages.size();
}

void Log::set_demand(SpaceDemand demand) {
  const std::scoped_lock lock(mutex_);
  // Only a sealed segment can be cleaned.
  if (!demand.has_remote_pages) seal_segment(get_cleaner_head(Queue::kOverflow));
  demand_ = demand;
}

LogStatus Log::get_status() const {
  const std::scoped_lock lock(mutex_);
  LogStatus status{.page_count = page_count_,
                   .segment_size = choose_segment_size(),
                   .free = allocator_.get_free_space(),
                   .reclaiming = reclaiming_,
                   .spare = get_spare(),
                   .release_page_count = release_page_count_,
                   .dropped_segment_count = static_cast<uint32_t>(dropped_segments_.size()),
                   .has_deferred_work = !deferred_.empty(),
                   .next_sequence = next_sequence_};
  std::ranges::transform(queues_, status.sealed_block_counts.begin(), &SegmentQueue::get_block_count);
  status.block_counts = status.sealed_block_counts;
  for (const Head& head : heads_) {
    const Segment* segment = head.segment;
    if (segment != nullptr) {
      status.block_counts[static_cast<size_t>(head.queue)] += count_blocks(segment->extent.size);
    }
    if (head.is_client &&
        (segment == nullptr || segment->write_offset >= get_filling_offset(segment->capacity_bytes))) {
      ++status.filling_head_count;
    }
  }
  return status;
}

std::optional<Extent> Log::allocate_extent(ExtentSize size, SpareUse spare_use) {
  const std::scoped_lock lock(mutex_);
  const Space spare = spare_use == SpareUse::kForbidden ? get_spare() : Space{};
  if (!allocator_.get_free_space().is_at_least(make_space(size) + spare)) return std::nullopt;
  return allocator_.allocate_extent(size);
}

Segment* Log::find_oldest_segment(Queue queue) {
  const std::scoped_lock lock(mutex_);
  SegmentQueue& segments = get_queue(queue);
  const auto found = std::ranges::find_if(segments, is_unclaimed);
  return found == segments.end() ? nullptr : &*found;
}

bool Log::is_complete(const Segment& segment) const {
  const std::scoped_lock lock(mutex_);
  return segment.is_linked && epochs_.has_elapsed(segment.seal_grace_period);
}

}  // namespace memtide
