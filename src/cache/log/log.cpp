// The part of Log that opens, fills and seals segments.
#include "cache/log/log.h"

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "base/arithmetic.h"
#include "base/prefetch.h"

namespace memtide {
namespace {

// An open segment is half empty on average, so a small tenant has fewer of them.
constexpr uint32_t kSlotsPerHead = 128;
// Likewise, only large tenants get heads for each worker.
constexpr uint32_t kSlotsPerClientHeadSet = 256;

constexpr uint32_t kSurvivorHeadSet = 0;
constexpr uint32_t kOverflowHeadSet = 1;
constexpr uint32_t kCleanerHeadSetCount = 2;

// The next atomic operation waits for a record's stores, so their cache lines are fetched this far ahead.
constexpr uint32_t kAppendPrefetchDistance = 2 * kKiB;

}  // namespace

Log::Log(const Geometry& geometry, const PageArena& arena, ReclamationEpochs& epochs,
         std::span<const PageIndex> pages, uint32_t worker_count)
    : geometry_(geometry),
      base_(arena.get_page(0)),
      segment_shift_(std::countr_zero(geometry.segment_bytes)),
      epochs_(epochs),
      head_sets_(kCleanerHeadSetCount + worker_count),
      allocator_(geometry.slots_per_page) {
  add_pages(pages);
}

void Log::add_pages(std::span<const PageIndex> pages) {
  const std::scoped_lock lock(mutex_);
  for (const PageIndex page : pages) allocator_.add_page(page);
  update_head_limit();
}

void Log::update_head_limit() {
  const uint32_t slot_count = allocator_.get_page_count() * geometry_.slots_per_page;
  head_limit_ = std::min(1 + ((slot_count + (kSlotsPerHead / 2)) / kSlotsPerHead), kMaxHeadCount);
  client_set_count_ =
      std::clamp<uint32_t>(slot_count / kSlotsPerClientHeadSet, 1, head_sets_.size() - kCleanerHeadSetCount);
  for (uint32_t index = 0; HeadSet & set : head_sets_) {
    const uint32_t limit = index++ < kCleanerHeadSetCount + client_set_count_ ? head_limit_.load() : 0;
    while (set.head_count > limit) close_head(set, *set.heads[0]);
  }
}

uint32_t Log::get_free_count() const {
  return subtract_saturating(allocator_.get_free_count(),
                             has_directory_reserve_ && !directories_.has_spare_space() ? 1U : 0U);
}

bool Log::can_allocate_slot(uint32_t retained_slot_count) const {
  return get_free_count() >
         retained_slot_count + (retained_slot_count >= kSpareSlotCount ? job_slot_count_ : 0);
}

void Log::set_job_slot_count(uint32_t slot_count) {
  const std::scoped_lock lock(mutex_);
  job_slot_count_ = slot_count;
}

uint32_t Log::get_client_slot_count() const {
  return subtract_saturating(
      get_free_count(), kSpareSlotCount + job_slot_count_ + (client_credit_ > 0 ? 0 : withheld_slot_count_));
}

bool Log::is_complete(const Segment& segment) const {
  const uint64_t grace_period = segment.seal_grace_period;
  return grace_period != 0 && epochs_.has_elapsed(grace_period);
}

uint64_t Log::get_next_sequence() const {
  const std::scoped_lock lock(mutex_);
  return next_sequence_;
}

// A freed segment stays kLocal for a grace period, which can have begun before this read section.
std::span<const char> Log::find_local_records(SegmentHandle handle) const {
  const Segment& segment = get_segment(handle.id);
  if (segment.is_freed || find_live_segment(handle) == nullptr || !is_complete(segment)) return {};
  const char* address = get_address(handle.id);
  return {address, address != nullptr ? segment.get_used_bytes() : 0};
}

Log::HeadSet& Log::get_head_set(const Placement& placement) {
  if (placement.kind == SegmentKind::kSurvivor) return head_sets_[kSurvivorHeadSet];
  if (placement.kind == SegmentKind::kOverflow) return head_sets_[kOverflowHeadSet];
  return head_sets_[kCleanerHeadSetCount + (placement.worker_index % client_set_count_)];
}

// Returns the head with the closest deadline, or null if another one should be opened.
[[gnu::always_inline]] inline Segment* Log::find_head(const Placement& placement) {
  const HeadSet& set = get_head_set(placement);
  const uint32_t head_count = set.head_count;
  Segment* closest = nullptr;
  int64_t min_distance = head_count < head_limit_ ? placement.tolerance + 1 : INT64_MAX;
  for (uint32_t index = 0; index < head_count; ++index) {
    Segment* segment = set.heads[index];
    if (segment == nullptr) continue;
    const int64_t distance = std::abs(segment->deadline - placement.deadline);
    if (distance < min_distance) std::tie(closest, min_distance) = std::pair(segment, distance);
  }
  return closest;
}

[[gnu::always_inline]] inline Reservation Log::try_reserve(Segment& segment, uint32_t min_bytes,
                                                           uint32_t max_bytes) const {
  prefetch_for_write(&segment.write_offset);
  uint32_t offset = segment.write_offset.load(std::memory_order_relaxed);
  uint32_t byte_count = 0;
  do {
    if (offset > geometry_.segment_bytes - min_bytes) return {};  // Also if the segment is sealed.
    byte_count = std::min(max_bytes, geometry_.segment_bytes - offset);
  } while (!segment.write_offset.compare_exchange_weak(offset, offset + byte_count));
  char* address = get_slot_address(segment.slot) + offset;
  if (byte_count <= kAppendPrefetchDistance) {
    prefetch_range(address, kAppendPrefetchDistance, byte_count);
  }
  return {&segment, offset, byte_count, address};
}

Reservation Log::try_reserve(const Placement& placement, uint32_t min_bytes, uint32_t max_bytes) {
  Segment* head = find_head(placement);
  return head != nullptr ? try_reserve(*head, min_bytes, max_bytes) : Reservation{};
}

Reservation Log::try_reserve_anywhere(SegmentKind kind, EvictionEpoch deadline, uint32_t min_bytes,
                                      uint32_t max_bytes) {
  Segment* closest = nullptr;
  for (Segment* head : get_head_set({.kind = kind}).heads) {
    if (head == nullptr || head->write_offset > geometry_.segment_bytes - min_bytes) continue;
    if (closest == nullptr || std::abs(head->deadline - deadline) < std::abs(closest->deadline - deadline)) {
      closest = head;
    }
  }
  return closest != nullptr ? try_reserve(*closest, min_bytes, max_bytes) : Reservation{};
}

bool Log::open_segment(const Placement& placement, uint32_t min_bytes, uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  Segment* head = find_head(placement);
  if (head != nullptr && head->write_offset <= geometry_.segment_bytes - min_bytes) return true;
  const bool is_client = placement.kind == SegmentKind::kClient;
  const bool has_slot =
      is_client ? get_client_slot_count() > retained_slot_count : can_allocate_slot(retained_slot_count);
  Segment* segment = has_slot ? allocate_segment() : nullptr;
  if (is_client) has_failed_allocation_ = segment == nullptr;
  HeadSet& set = get_head_set(placement);
  // Only a sealed overflow segment can be uploaded, which frees its slot.
  if (head != nullptr && (segment != nullptr || placement.kind == SegmentKind::kOverflow))
    close_head(set, *head);
  if (segment == nullptr) return false;

  initialize_segment(*segment, placement.kind, placement.deadline);
  segment->slot = allocator_.allocate_slot(segment->id).value();
  get_slot_number(segment->id) = segment->slot + 1;
  segment->state = SegmentState::kLocal;
  set.heads[set.head_count] = segment;
  ++set.head_count;
  changes_.opened.push_back(segment);
  if (is_client) {
    ++client_segment_count_;
    client_credit_ = subtract_saturating(client_credit_, 1U);
  }
  return true;
}

Segment* Log::create_remote_segment(EvictionEpoch deadline) {
  const std::scoped_lock lock(mutex_);
  Segment* segment = allocate_segment();
  if (segment == nullptr) return nullptr;
  initialize_segment(*segment, SegmentKind::kOverflow, deadline);
  segment->seal_grace_period = epochs_.start_grace_period();
  return segment;
}

void Log::publish_remote_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  segment.state = SegmentState::kRemote;
  changes_.opened.push_back(&segment);
}

RemoteLocation Log::get_remote_location(const Segment& segment) const {
  const std::scoped_lock lock(segment.mutex);
  const RemoteCopy copy = segment.remote_copies.front();
  return {&get_lender(copy), geometry_.get_page(copy.slot), copy.generation,
          geometry_.get_page_offset(copy.slot), segment.copy_version};
}

void Log::initialize_segment(Segment& segment, SegmentKind kind, EvictionEpoch deadline) {
  segment.sequence = next_sequence_++;
  segment.is_freed = false;
  segment.deadline = deadline;
  segment.kind = kind;
  segment.is_being_written = segment.is_retired = false;
  segment.write_offset = 0;
  segment.expiry_scan_time = kNeverExpires;
  segment.seal_grace_period = 0;
  segment.has_chunk = segment.has_marked_record = segment.has_unreadable_record = false;
  segment.dead_bytes = segment.entry_count = 0;
}

Segment* Log::allocate_segment() {
  if (free_segments_.empty()) {
    const SegmentId id = get_end_id();
    Segment* segment = segments_.add_element();
    if (segment != nullptr) segment->id = id;
    return segment;
  }
  Segment* segment = free_segments_.back();
  free_segments_.pop_back();
  return segment;
}

void Log::close_head(HeadSet& set, Segment& segment) {
  auto* const head = std::ranges::find(set.heads, &segment, [](const auto& entry) { return entry.load(); });
  if (head == set.heads.end()) return;
  const uint32_t last = --set.head_count;
  *head = set.heads[last].load();
  set.heads[last] = nullptr;
  segment.write_offset |= Segment::kSealedFlag;
  segment.seal_grace_period = epochs_.start_grace_period();
}

void Log::close_head(Segment& segment) {
  if (segment.is_sealed()) return;
  for (HeadSet& set : head_sets_) close_head(set, segment);
}

void Log::close_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  close_head(segment);
}

void Log::flush_segments() {
  const std::scoped_lock lock(mutex_);
  for (HeadSet& set : head_sets_) {
    while (set.head_count > 0) close_head(set, *set.heads[0]);
  }
  first_live_sequence_ = next_sequence_;
  for (SegmentId id = kFirstSegmentId, end = get_end_id(); id < end; ++id) {
    get_slot_number(id).store(0, std::memory_order_release);
  }
}

LogStatus Log::get_status() const {
  const std::scoped_lock lock(mutex_);
  return {.page_count = allocator_.get_page_count(),
          .free_slot_count = get_free_count(),
          .client_slot_count = get_client_slot_count(),
          .draining_slot_count = allocator_.get_draining_count(),
          .reclaiming_slot_count = reclaiming_slot_count_,
          .job_slot_count = job_slot_count_,
          .head_limit = head_limit_,
          .overflow_head_count = head_sets_[kOverflowHeadSet].head_count,
          .client_segment_count = client_segment_count_,
          .client_credit = client_credit_,
          .has_failed_allocation = has_failed_allocation_,
          .has_deferred_work = !deferred_.empty()};
}

}  // namespace memtide
