#include "cache/log/log.h"

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/arithmetic.h"
#include "base/prefetch.h"
#include "serialization/state_error.h"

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
      max_page_count_(arena.get_max_page_count()),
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

RemoteLocation Log::choose_remote_location(const Segment& segment, TimePoint now, float read_count) const {
  const std::scoped_lock lock(segment.mutex);
  segment.read_weight += read_count;
  uint8_t index = 0;
  AlternativePage alternative;
  if (segment.remote_copy_count == kMaxRemoteCopyCount) {
    const auto get_defects = [&](uint32_t copy_index) {
      const Lender& lender = get_lender(segment.remote_copies.at(copy_index));
      return std::tuple(!lender.holds_pages(now), lender.is_silent(), lender.is_suspect(),
                        segment.is_copy_unreadable(copy_index));
    };
    const std::array defects{get_defects(0), get_defects(1)};
    const bool prefers_replica =
        defects[0] == defects[1]
            ? get_lender(segment.remote_copies[0]).is_slower_than(get_lender(segment.remote_copies[1]))
            : defects[1] < defects[0];
    index = prefers_replica ? 1 : 0;
    if (const auto [is_lost, is_silent, is_suspect, is_unreadable] = defects.at(1 - index);
        !is_lost && !is_unreadable) {
      const RemoteCopy other = segment.remote_copies.at(1 - index);
      alternative = {&get_lender(other), geometry_.get_page(other.slot), other.generation};
    }
  }
  const RemoteCopy copy = segment.remote_copies.at(index);
  return {&get_lender(copy),    geometry_.get_page(copy.slot),
          copy.generation,      geometry_.get_page_offset(copy.slot),
          segment.copy_version, index,
          alternative};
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

Log::Changes Log::take_changes() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(changes_, {});
}

void Log::drop_local_copy(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  // A touch that sees the new state changes only the directory. It waits here until no get can find the copy.
  const std::scoped_lock segment_lock(segment.mutex);
  segment.state = SegmentState::kRemote;
  get_slot_number(segment.id) = 0;
  defer_reclamation(segment.slot.load(), nullptr);
}

void Log::report_uncleaned_segment(const Segment& segment) {
  const std::scoped_lock lock(mutex_);
  changes_.uncleaned.push_back(make_handle(segment));
}

void Log::drop_segment(Segment& segment, Cause cause) {
  const std::scoped_lock lock(mutex_);
  close_head(segment);
  if (segment.state == SegmentState::kDropped) return;
  segment.drop_cause = is_live(segment) ? cause : Cause::kFlushed;
  const SegmentState state = segment.state.exchange(SegmentState::kDropped);
  get_slot_number(segment.id) = 0;
  if (state == SegmentState::kLocal) defer_reclamation(segment.slot.load(), nullptr);
  changes_.dropped.push_back(&segment);
}

// A reader that has found an entry before its removal can still use the segment, so its state stays.
void Log::free_segment(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  segment.is_freed = true;
  defer_reclamation(segment.state == SegmentState::kLocal ? std::optional(segment.slot.load()) : std::nullopt,
                    &segment);
}

void Log::defer_reclamation(std::optional<SlotIndex> slot, Segment* segment) {
  deferred_.push_back({epochs_.start_grace_period(), slot, segment});
  if (!slot) return;
  allocator_.set_owner(*slot, kPendingSlot);
  ++reclaiming_slot_count_;
}

void Log::add_compressed_value(Segment& segment, CompressionSummary summary) {
  const DictionaryMask mask = summary.dictionary_mask;
  segment.saved_bytes.fetch_add(summary.saved_bytes, std::memory_order_relaxed);
  if ((segment.dictionary_mask & mask) != mask && (segment.dictionary_mask.fetch_or(mask) & mask) == 0) {
    ++segment_counts_by_dictionary_[std::countr_zero(mask)];
  }
}

DictionaryMask Log::get_referenced_dictionaries() const {
  DictionaryMask mask = 0;
  for (DictionaryId id = 0; id < kDictionaryIdCount; ++id) {
    if (segment_counts_by_dictionary_[id] > 0) mask |= 1U << id;
  }
  return mask;
}

int64_t Log::reclaim_slots() {
  const std::optional<SlotIndex> directory_slot = directories_.take_surplus_slot();
  const std::scoped_lock lock(mutex_);
  if (directory_slot) allocator_.set_owner(*directory_slot, kFreeSlot);
  int64_t live_bytes = 0;
  for (; !deferred_.empty() && epochs_.has_elapsed(deferred_.front().grace_period); deferred_.pop_front()) {
    if (Segment* segment = deferred_.front().segment) {
      live_bytes += int64_t{segment->get_used_bytes()} - segment->dead_bytes;
      segment->state = SegmentState::kFree;
      if (segment->key != kNoSharedId) keys_.release_reference(std::exchange(segment->key, kNoSharedId));
      if (segment->kind == SegmentKind::kOverflow) directories_.free_directory(*segment);
      segment->saved_bytes = 0;
      for (uint32_t mask = segment->dictionary_mask.exchange(0); mask != 0; mask &= mask - 1) {
        --segment_counts_by_dictionary_[std::countr_zero(mask)];
      }
      get_slot_number(segment->id) = 0;
      free_segments_.push_back(segment);
    }
    if (const std::optional<SlotIndex> slot = deferred_.front().slot) {
      allocator_.set_owner(*slot, kFreeSlot);
      --reclaiming_slot_count_;
    }
  }
  lenders_.reclaim_objects();
  keys_.reclaim_objects();
  return live_bytes;
}

void Log::set_directory_reserve(bool is_enabled) {
  const std::scoped_lock lock(mutex_);
  has_directory_reserve_ = is_enabled;
}

bool Log::try_allocate_directory(Segment& segment, uint32_t max_record_count) {
  while (!directories_.try_allocate_directory(segment, max_record_count)) {
    const std::scoped_lock lock(mutex_);
    const std::optional<SlotIndex> slot = allocator_.allocate_slot(kDirectorySlot);
    if (!slot) return false;
    directories_.add_slot(*slot);
  }
  return true;
}

int64_t Log::get_directory_surplus(uint32_t released_slot_count) const {
  std::unique_lock lock(mutex_);
  const int64_t slot_count =
      (int64_t{allocator_.get_page_count()} * geometry_.slots_per_page) - released_slot_count;
  const int64_t max_count =
      std::min(static_cast<int64_t>(kMaxMetadataShare * static_cast<double>(slot_count)),
               std::max(slot_count - kMinDataSlotCount, slot_count / 2)) -
      index_slot_count_;
  lock.unlock();
  return directories_.count_further_directories(std::max<int64_t>(max_count, 0));
}

std::optional<SlotIndex> Log::allocate_index_block(uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  if (!can_allocate_slot(retained_slot_count)) return std::nullopt;
  ++index_slot_count_;
  return allocator_.allocate_slot(kIndexSlot);
}

void Log::free_index_block(SlotIndex slot) {
  const std::scoped_lock lock(mutex_);
  --index_slot_count_;
  defer_reclamation(slot, nullptr);
}

void Log::withhold_slots(uint32_t slot_count, uint32_t credit) {
  const std::scoped_lock lock(mutex_);
  withheld_slot_count_ = slot_count;
  client_credit_ = credit;
}

std::vector<PageIndex> Log::take_empty_pages(uint32_t max_count, uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  std::vector<PageIndex> pages;
  while (pages.size() < max_count) {
    const auto& draining_pages = allocator_.get_draining_pages();
    std::optional<PageIndex> page = allocator_.find_emptiest_page();
    if (!draining_pages.empty() && allocator_.is_empty(*draining_pages.begin())) {
      page = *draining_pages.begin();
    } else if (!page || !allocator_.is_empty(*page) ||
               get_free_count() < retained_slot_count + geometry_.slots_per_page ||
               pages.size() + draining_pages.size() == max_count) {
      break;
    }
    allocator_.remove_page(*page);
    pages.push_back(*page);
  }
  update_head_limit();
  return pages;
}

std::vector<std::pair<SlotIndex, SlotOwner>> Log::drain_page(uint32_t retained_slot_count) {
  const std::scoped_lock lock(mutex_);
  if (allocator_.get_draining_pages().empty()) {
    const std::optional<PageIndex> page = allocator_.find_emptiest_page();
    if (!page || get_free_count() < retained_slot_count + allocator_.get_free_count(*page)) return {};
    allocator_.set_draining(*page, true);
  }
  const PageIndex page = *allocator_.get_draining_pages().begin();
  std::vector<std::pair<SlotIndex, SlotOwner>> slots;
  for (SlotIndex slot = page * geometry_.slots_per_page;
       const SlotOwner owner : allocator_.get_owners(page)) {
    if (owner != kFreeSlot && owner != kPendingSlot) slots.emplace_back(slot, owner);
    ++slot;
  }
  return slots;
}

void Log::cancel_drain() {
  const std::scoped_lock lock(mutex_);
  while (!allocator_.get_draining_pages().empty())
    allocator_.set_draining(*allocator_.get_draining_pages().begin(), false);
}

bool Log::try_update_expiry(Segment& segment, uint32_t offset, UnixSeconds expiry) const {
  const std::scoped_lock lock(segment.mutex);
  if (segment.kind == SegmentKind::kOverflow || segment.is_moving || is_append_only_) return false;
  if (!Record::try_update_expiry(get_slot_address(segment.slot) + offset, expiry)) return false;
  segment.schedule_expiry_scan(expiry);
  return true;
}

bool Log::move_segment(Segment& segment, uint32_t retained_slot_count) {
  std::unique_lock lock(mutex_);
  if (!can_allocate_slot(retained_slot_count)) return false;
  const SlotIndex target = allocator_.allocate_slot(segment.id).value();
  lock.unlock();
  const auto set_moving = [&segment](bool is_moving) {
    const std::scoped_lock segment_lock(segment.mutex);
    segment.is_moving = is_moving;
  };
  set_moving(true);
  std::memcpy(get_slot_address(target), get_slot_address(segment.slot), segment.get_used_bytes());
  lock.lock();
  if (is_live(segment)) get_slot_number(segment.id) = target + 1;
  defer_reclamation(segment.slot.exchange(target), nullptr);
  ++segment.slot_change_count;
  set_moving(false);
  return true;
}

bool Log::move_directory_slot(SlotIndex slot, uint32_t retained_slot_count) {
  std::unique_lock lock(mutex_);
  if (!can_allocate_slot(retained_slot_count)) return false;
  const SlotIndex target = allocator_.allocate_slot(kDirectorySlot).value();
  lock.unlock();
  const bool has_moved = directories_.replace_slot(slot, target);
  lock.lock();
  allocator_.set_owner(has_moved ? slot : target, kFreeSlot);
  return has_moved;
}

bool Log::is_draining(const Segment& segment) const {
  const std::scoped_lock lock(mutex_);
  return allocator_.get_draining_pages().contains(geometry_.get_page(segment.slot));
}

void Log::set_append_only(bool is_enabled) {
  is_append_only_ = is_enabled;
  const std::scoped_lock lock(mutex_);
  for (SegmentId id = kFirstSegmentId, end = get_end_id(); is_enabled && id < end; ++id)
    const std::scoped_lock segment_lock(get_segment(id).mutex);
}

LocalSlots Log::list_local_slots() const {
  const std::scoped_lock lock(mutex_);
  LocalSlots slots;
  allocator_.visit_slots([&](SlotIndex slot, SlotOwner owner) {
    if (slot % geometry_.slots_per_page == 0) slots.pages.push_back(geometry_.get_page(slot));
    if (owner == kIndexSlot || owner == kDirectorySlot) {
      slots.used_slots.push_back({.slot = slot, .byte_count = geometry_.segment_bytes});
    } else if (owner >= kFirstSegmentId && get_segment(owner).slot == slot) {  // Not the target of a move.
      const Segment& segment = get_segment(owner);
      const UsedSlot::Version version{is_complete(segment) ? segment.sequence.load() : 0,
                                      segment.slot_change_count};
      slots.used_slots.push_back({slot, segment.get_used_bytes(), version});
    }
  });
  return slots;
}

SlotIndex Log::translate_slot(SlotIndex slot) const {
  const auto target = page_map_.find(geometry_.get_page(slot));
  if (target == page_map_.end()) return slot;
  return (target->second * geometry_.slots_per_page) + (slot % geometry_.slots_per_page);
}

std::vector<std::vector<SegmentId>> Log::list_heads() const {
  std::vector<std::vector<SegmentId>> head_ids;
  for (const HeadSet& set : head_sets_) {
    std::vector<SegmentId>& ids = head_ids.emplace_back();
    for (const Segment* head : std::span(set.heads).first(set.head_count)) ids.push_back(head->id);
  }
  return head_ids;
}

void Log::restore_segments(const std::vector<std::vector<SegmentId>>& head_ids) {
  if (!page_map_.empty()) {
    allocator_.renumber_pages(page_map_);
    for (SegmentId id = kFirstSegmentId; id < get_end_id(); ++id) {
      Segment& segment = get_segment(id);
      segment.slot = translate_slot(segment.slot);
      segment.directory.slot = translate_slot(segment.directory.slot);
    }
  }
  int64_t unmatched_count = 0;  // Slots with a segment, less the segments with a slot.
  allocator_.visit_slots([&](SlotIndex slot, SlotOwner owner) {
    require_state(geometry_.get_page(slot) < max_page_count_, "slot {} lies outside the arena", slot);
    if (owner == kIndexSlot) {
      ++index_slot_count_;
    } else if (owner == kDirectorySlot) {
      directories_.add_slot(slot);
    } else if (owner != kFreeSlot) {
      const Segment* segment =
          owner >= kFirstSegmentId && owner < get_end_id() ? &get_segment(owner) : nullptr;
      require_state(segment != nullptr && segment->state == SegmentState::kLocal && !segment->is_freed &&
                        segment->slot == slot,
                    "segment {} is not in its slot {}", owner, slot);
      ++unmatched_count;
    }
  });
  cancel_drain();
  for (SegmentId id = kFirstSegmentId; id < get_end_id(); ++id) {
    get_segment(id).id = id;
    restore_segment(get_segment(id));
    unmatched_count -= get_segment(id).state == SegmentState::kLocal ? 1 : 0;
  }
  require_state(unmatched_count == 0, "{} local segments have no slot", -unmatched_count);
  // The heads of further workers stay sealed.
  for (size_t index = 0; index < std::min(head_ids.size(), head_sets_.size()); ++index) {
    HeadSet& set = head_sets_[index];
    for (const SegmentId id : head_ids[index]) {
      require_state(id < get_end_id() && get_address(id) != nullptr && get_segment(id).is_sealed() &&
                        get_segment(id).key == kNoSharedId && set.head_count < kMaxHeadCount,
                    "segment {} cannot be open", id);
      Segment& head = get_segment(id);
      head.write_offset = head.get_used_bytes();
      head.seal_grace_period = 0;
      set.heads[set.head_count++] = &head;
    }
  }
  const std::scoped_lock lock(mutex_);
  update_head_limit();
}

void Log::restore_segment(Segment& segment) {
  const SegmentState state = segment.state;
  require_state(state <= SegmentState::kDropped && segment.kind <= SegmentKind::kOverflow &&
                    segment.sequence < next_sequence_ &&
                    segment.get_used_bytes() <= geometry_.segment_bytes &&
                    segment.remote_copy_count <= kMaxRemoteCopyCount,
                "segment {} is malformed", segment.id);
  directories_.restore_directory(segment);
  if (state == SegmentState::kFree || segment.is_freed) {
    segment.state = SegmentState::kFree;
    segment.key = kNoSharedId;
    segment.remote_copy_count = segment.saved_bytes = segment.dictionary_mask = 0;
    segment.maintenance.is_listed = false;
    directories_.free_directory(segment);
    return free_segments_.push_back(&segment);
  }
  segment.write_offset |= Segment::kSealedFlag;
  segment.seal_grace_period = epochs_.start_grace_period();
  for (uint32_t mask = segment.dictionary_mask; mask != 0; mask &= mask - 1)
    ++segment_counts_by_dictionary_[std::countr_zero(mask)];
  if (state == SegmentState::kDropped) {
    segment.is_retired = true;
    segment.maintenance.is_listed = false;
    changes_.dropped.push_back(&segment);
  } else if (state == SegmentState::kLocal) {
    if (is_live(segment)) get_slot_number(segment.id) = segment.slot + 1;
    if (!segment.maintenance.is_listed) changes_.opened.push_back(&segment);
  } else {
    require_state(
        segment.remote_copy_count > 0 && segment.key != kNoSharedId && segment.directory.max_record_count > 0,
        "the remote segment {} lacks a copy, a key or a directory", segment.id);
  }
}

void Log::verify_index_blocks(std::vector<SlotIndex> blocks) const {
  std::ranges::sort(blocks);
  require_state(blocks.size() == index_slot_count_ && std::ranges::adjacent_find(blocks) == blocks.end() &&
                    std::ranges::all_of(
                        blocks, [&](SlotIndex slot) { return allocator_.find_owner(slot) == kIndexSlot; }),
                "the {} blocks of the index differ from its {} slots", blocks.size(), index_slot_count_);
}

}  // namespace memtide
