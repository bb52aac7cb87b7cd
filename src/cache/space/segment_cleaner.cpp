#include "cache/space/segment_cleaner.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>

#include "base/prefetch.h"
#include "cache/space/expired_items.h"

namespace memtide {
namespace {

constexpr size_t kPrefetchRecordCount = 32;
// A record's header gives the next one's address, so the scan cannot overlap its own cache misses.
constexpr uint32_t kScanPrefetchDistance = 4 * kKiB;
constexpr size_t kBatchesPerStep = 16;

// A segment is scanned again once this share of it has expired, which bounds the scans in its life. The
// records that expire sooner are listed, in at most a thousandth of its size.
constexpr double kExpiredSharePerScan = 1.0 / 64;
constexpr uint32_t kBytesPerListedRecord = 8 * kKiB;

// An upload is active if it has grown within this many epochs.
constexpr int64_t kMaxActiveUploadAge = 2;

// Limits the policy's minimum lifetime, so that its sampling error cannot take the space of all other items.
constexpr int64_t kMaxLifetimeInHorizons = 2;

}  // namespace

SegmentCleaner::SegmentCleaner(ItemStore& store, PinnedChains& pinned_chains, Segment& segment,
                               CleaningPlan plan, std::optional<SegmentImage> image)
    : store_(store),
      state_(store.get_maintenance_state()),
      pinned_chains_(pinned_chains),
      segment_(segment),
      handle_(make_handle(segment)),
      is_flushed_(image && !store.get_log().is_live(segment)),
      plan_(is_flushed_ ? CleaningPlan{} : plan),
      image_(std::move(image)),
      bytes_(image_ ? std::span<const char>(image_->bytes.get(), image_->byte_count)
                    : std::span<const char>(store.get_log().get_slot_address(segment.slot),
                                            segment.get_used_bytes())) {
  if (plan.goal == CleaningGoal::kExpire) segment.expiry_scan_time = kNeverExpires;
}

SegmentCleaner::Progress SegmentCleaner::run_step(const CleaningConditions& conditions) {
  if (!has_segment()) return Progress::kAbandoned;
  conditions_ = conditions;
  time_ = store_.get_clock().get_time();
  if (offset_ == 0) start_time_ = conditions.now;
  for (size_t batch = 0; batch < kBatchesPerStep && offset_ < bytes_.size(); ++batch) {
    std::array<PendingRecord, kPrefetchRecordCount> records;
    size_t count = 0;
    uint32_t end = offset_;
    for (size_t step = 0; step < records.size() && end < bytes_.size(); ++step) {
      const Record record(bytes_.data() + end);
      const uint32_t offset = std::exchange(end, end + record.get_size() + segment_.get_tag_bytes());
      if (end - offset < kScanPrefetchDistance / 2) {
        prefetch_range<PrefetchIntent::kRead>(bytes_.data(), offset + kScanPrefetchDistance, end - offset);
      }
      if (record.is_chunk()) {
        records[count++] = {record, offset};
      } else if (needs_lookup(record)) {
        records[count] = {record, offset, store_.hash_key(record.get_key())};
        store_.get_index().prefetch_for_update(records[count++].hash);
      } else if (record.get_expiry() > conditions.now) {
        expiring_records_.push_back({record.get_expiry(), offset});
      }
    }
    for (const PendingRecord& pending : std::span(records).first(count)) {
      if (!(pending.record.is_chunk() ? clean_chunk(pending) : clean_record(pending))) {
        offset_ = pending.offset;
        return std::exchange(is_out_of_space_, true) ? Progress::kWaiting : Progress::kAdvanced;
      }
      is_out_of_space_ = false;
    }
    offset_ = end;
  }
  if (offset_ < bytes_.size()) return Progress::kAdvanced;
  if (plan_.goal == CleaningGoal::kExpire) schedule_next_scan();
  if (offset_ == segment_.get_used_bytes()) return Progress::kFinished;
  state_.add_count(Counter::kChecksumFailures);
  return Progress::kAbandoned;
}

bool SegmentCleaner::has_segment() const {
  return (is_flushed_ ? store_.get_log().find_stored_segment(handle_)
                      : store_.get_log().find_live_segment(handle_)) != nullptr;
}

bool SegmentCleaner::needs_lookup(const Record& record) const {
  if (plan_.goal != CleaningGoal::kExpire) return !is_flushed_;
  const UnixSeconds expiry = record.get_expiry();
  return expiry > segment_.maintenance.scanned_time && expiry <= conditions_.now;
}

void SegmentCleaner::schedule_next_scan() {
  segment_.maintenance.scanned_time = start_time_;
  std::ranges::sort(expiring_records_, {}, &ExpiringRecord::expiry);
  const uint32_t segment_bytes = store_.get_geometry().segment_bytes;
  auto end = expiring_records_.begin();
  for (double expired_bytes = 0; end != expiring_records_.end(); ++end) {
    const Record record(bytes_.data() + end->offset);
    expired_bytes += record.get_size();
    if (record.is_chunk() || expired_bytes >= kExpiredSharePerScan * segment_bytes ||
        end - expiring_records_.begin() > segment_bytes / kBytesPerListedRecord) {
      segment_.schedule_expiry_scan(end->expiry);
      break;
    }
  }
  segment_.maintenance.expiring_records = {std::make_reverse_iterator(end), expiring_records_.rend()};
}

bool SegmentCleaner::clean_record(const PendingRecord& pending) {
  const auto get_listed_expiry = [&] {
    return store_.get_log().get_directories().find_record(segment_, pending.offset).value().expiry;
  };
  std::string updated_bytes;
  const Record updated =
      is_remote() ? pending.record.replace_expiry(get_listed_expiry(), updated_bytes) : pending.record;
  const UnixSeconds expiry = updated.get_expiry();
  const std::optional<Destination> destination = examine_record({updated, pending.offset, pending.hash});
  if (!destination) return true;
  const Record record = updated;
  const uint32_t record_bytes = record.get_size();
  const Reservation space = reserve_space(*destination, record_bytes, record_bytes);
  if (!space && should_wait()) return false;
  IndexEntry target{};
  if (space) {
    std::memcpy(space.address, record.data(), record_bytes);
    Segment& segment = *space.segment;
    const uint32_t stored_bytes = record_bytes + segment.get_tag_bytes();
    target = IndexEntry::make_for_record(segment.id, space.offset, stored_bytes);
  }
  std::unique_lock lock(store_.get_index().get_lock(pending.hash));
  IndexSlot* slot =
      store_.get_index().find_slot(pending.hash, {.tagged_offset = pending.offset, .segment = segment_.id});
  // The source is checked after the copy has its space: see Log::flush_segments.
  if (slot == nullptr || !store_.get_log().is_live(segment_)) {
    if (space) discard_space(space);
  } else if (is_remote() && get_listed_expiry() != expiry) {
    if (space) discard_space(space);
    lock.unlock();
    return clean_record(pending);  // The copy may lack an update.
  } else if (space) {
    if (record.is_compressed())
      store_.get_log().add_compressed_value(*space.segment, summarize_frame(record.get_value()));
    IndexEntry entry = slot->load_entry().move_to(target);
    if (plan_.goal >= CleaningGoal::kDemote) entry.is_referenced = 0;
    store_.update_entry(*slot, pending.hash, entry);
  } else {
    store_.evict_entry(*slot, pending.hash, state_);
  }
  return true;
}

std::optional<SegmentCleaner::Destination> SegmentCleaner::examine_record(const PendingRecord& pending) {
  const std::scoped_lock lock(store_.get_index().get_lock(pending.hash));
  IndexSlot* slot =
      store_.get_index().find_slot(pending.hash, {.tagged_offset = pending.offset, .segment = segment_.id});
  if (slot == nullptr) return std::nullopt;  // Overwritten or deleted.
  const IndexEntry entry = slot->load_entry();
  const UnixSeconds expiry = pending.record.get_expiry();
  if (has_expired(expiry, conditions_.now)) {
    remove_expired_entry(store_, *slot, pending.hash);
    return std::nullopt;
  }
  const EvictionEpoch deadline = review_entry(*slot, pending.record.get_size(), pending.hash);
  if (!is_due(deadline)) return Destination{choose_placement(deadline, entry.is_referenced != 0), expiry};
  store_.evict_entry(*slot, pending.hash, state_);
  return std::nullopt;
}

// A chunk is split if that fills the tail of a segment.
bool SegmentCleaner::clean_chunk(const PendingRecord& pending) {
  Chain& chain = store_.get_chains().get_chain(pending.record.get_chain());
  if (chain.reference_count == 0) return true;
  const std::optional<Destination> destination = examine_chunk(pending, chain);
  if (!destination) return true;
  absl::InlinedVector<Reservation, 3> spaces;
  absl::InlinedVector<Chunk, 3> copies;
  std::string_view value = pending.record.get_chunk_value();
  for (uint32_t value_offset = pending.record.get_value_offset(); !value.empty();) {
    const uint32_t max_bytes = kChunkHeaderBytes + value.size();
    const Reservation space =
        reserve_space(*destination, std::min(max_bytes, store_.get_geometry().min_chunk_bytes), max_bytes);
    if (!space) break;
    const uint32_t byte_count = space.byte_count - kChunkHeaderBytes;
    value.copy(Record::encode_chunk(space.address, chain.id, value_offset, byte_count), byte_count);
    space.segment->has_chunk = true;
    spaces.push_back(space);
    copies.push_back({space.segment->sequence, space.segment->id, space.offset, value_offset, byte_count});
    value.remove_prefix(byte_count);
    value_offset += byte_count;
  }
  const bool is_waiting = !value.empty() && should_wait();
  const std::scoped_lock lock(store_.get_index().get_lock(chain.hash));
  const bool is_current = holds_chunk(chain, pending) && has_segment();
  if (is_current && value.empty()) {
    const auto* next = chain.chunks.erase(chain.find_chunk(pending.record.get_value_offset()));
    chain.chunks.insert(next, copies.begin(), copies.end());
    if (chain.compression.is_compressed()) store_.add_compressed_chunks(chain, copies);
    return true;
  }
  for (const Reservation& space : spaces) discard_space(space);
  if (is_current && !is_waiting) evict_chain(chain);
  return !is_waiting;
}

// The chain's id may have been reused since the chunk was written.
bool SegmentCleaner::holds_chunk(Chain& chain, const PendingRecord& pending) const {
  const auto* chunk = chain.find_chunk(pending.record.get_value_offset());
  return chunk != chain.chunks.end() && chunk->sequence == handle_.sequence &&
         chunk->offset == pending.offset;
}

std::optional<SegmentCleaner::Destination> SegmentCleaner::examine_chunk(const PendingRecord& pending,
                                                                         Chain& chain) {
  const std::scoped_lock lock(store_.get_index().get_lock(chain.hash));
  if (!holds_chunk(chain, pending)) return std::nullopt;
  IndexSlot* slot = store_.find_chain_slot(chain);
  if (is_flushed_) {
    // With its chunks in live segments, the item would return.
    if (slot != nullptr)
      remove_lost_entry(store_, *std::exchange(slot, nullptr), chain.hash, Cause::kFlushed);
    // The flush has retired the dictionary. A reply never reads such a value piece by piece.
    if (chain.compression.dictionary_mask != 0) return std::nullopt;
  }
  if (slot != nullptr && has_expired(chain.expiry, conditions_.now)) {
    remove_expired_entry(store_, *std::exchange(slot, nullptr), chain.hash);
  }
  if (chain.reference_count == 0) return std::nullopt;
  if (plan_.goal == CleaningGoal::kExpire) {
    if (chain.expiry > conditions_.now) expiring_records_.push_back({chain.expiry, pending.offset});
    return std::nullopt;
  }
  EvictionEpoch deadline =
      slot != nullptr ? review_entry(*slot, chain.get_record_bytes(), chain.hash) : chain.write_epoch;
  const bool has_client = chain.reference_count > (slot != nullptr ? 1 : 0);
  if (!has_client) pinned_chains_.unpin_chain(chain);
  if (is_due(deadline)) {
    deadline = time_.epoch;
    if (!has_client || !try_pin_chain(chain, /*is_indexed=*/slot != nullptr)) {
      evict_chain(chain);
      return std::nullopt;
    }
  }
  IndexEntry entry = slot != nullptr ? slot->load_entry() : IndexEntry{};
  const Destination destination{choose_placement(deadline, entry.is_referenced != 0), chain.expiry};
  // The last chunk ends the chain's demotion pass.
  if (slot != nullptr && plan_.goal >= CleaningGoal::kDemote &&
      chain.chunks.back().sequence == handle_.sequence && chain.chunks.back().offset == pending.offset) {
    entry.is_referenced = 0;
    store_.update_entry(*slot, chain.hash, entry);
  }
  return destination;
}

void SegmentCleaner::evict_chain(Chain& chain) {
  if (IndexSlot* slot = store_.find_chain_slot(chain)) {
    store_.evict_entry(*slot, chain.hash, state_);
  } else {  // The eviction clock must advance also while uploads fill the cache.
    state_.add_count(Counter::kEvictedBytes, chain.value_bytes);
  }
  store_.discard_chunks(chain, state_);
  pinned_chains_.unpin_chain(chain);
}

bool SegmentCleaner::try_pin_chain(Chain& chain, bool is_indexed) {
  pinned_chains_.unpin_chain(chain);
  // These two are the tenant's most recently used items, and go last. A replaced value is no item.
  const Chain::Pin pin{.byte_count = chain.value_bytes,
                       .is_remote = is_remote(),
                       .is_read_item = is_indexed && chain.has_recent_read(conditions_.now)};
  const bool is_active_upload = !chain.was_indexed && time_.epoch - chain.write_epoch <= kMaxActiveUploadAge;
  // Stalled uploads leave half to readers, whose connections the loss of a chain would close.
  uint64_t max_byte_count = pinned_chains_.max_byte_count / (chain.was_indexed ? 1 : 2);
  if (pin.is_read_item || is_active_upload)
    max_byte_count = PinnedChains::kActiveChainFactor * pinned_chains_.max_byte_count;
  if (pinned_chains_.count_competing_bytes(pin) + pin.byte_count > max_byte_count) return false;
  pinned_chains_.pin_chain(chain, pin);
  return true;
}

// An entry cannot represent a great age, so an item that deserves one is made younger when it is due.
EvictionEpoch SegmentCleaner::review_entry(IndexSlot& slot, size_t record_bytes, uint64_t hash) const {
  IndexEntry entry = slot.load_entry();
  const EvictionEpoch deadline = store_.get_deadline(time_, entry, record_bytes, hash);
  const int64_t age = time_.epoch - time_.get_last_access(entry);
  const EvictionEpoch early_deadline = deadline - (age / kEarlyEvictionDivisor);
  if (!is_due(early_deadline)) return deadline;
  // The policy cannot tell ages within an epoch apart, so it counts on an item outliving that of its last
  // access. The first chunks of a long value can be in the earliest segments already when it is stored, and
  // that epoch can end at once.
  const int64_t max_protected_age = record_bytes > store_.get_geometry().segment_bytes ? 1 : 0;
  if (age <= max_protected_age) return std::min(plan_.max_evicted_deadline + 1, time_.epoch);
  if (!store_.get_policy().should_renew(entry.item_class, record_bytes + kIndexBytesPerEntry, hash)) {
    // Renewals and a change of the lifetimes can shorten the horizon below LRU's lifetime. The minimum holds
    // only at the cutoff: a stall, a release or a lagging lender evicts beyond it, and has to free a slot.
    const int64_t min_lifetime = std::min<int64_t>(store_.get_policy().get_min_lifetime(entry.item_class),
                                                   kMaxLifetimeInHorizons * time_.get_horizon());
    if (age >= min_lifetime || plan_.max_evicted_deadline > time_.cutoff + 1) return early_deadline;
    return std::min(plan_.max_evicted_deadline + min_lifetime - age, time_.epoch);
  }
  // A renewed item stays older than one that has just been stored or read.
  const int64_t renewal = std::min<int64_t>(age - 1, eviction::EvictionPolicy::kRenewalEpochs);
  entry.access_epoch += renewal;
  store_.update_entry(slot, hash, entry);
  return deadline + renewal;
}

bool SegmentCleaner::is_due(EvictionEpoch deadline) const {
  return plan_.goal == CleaningGoal::kEvict && deadline <= plan_.max_evicted_deadline;
}

Placement SegmentCleaner::choose_placement(EvictionEpoch deadline, bool is_referenced) {
  earliest_deadline_ = std::min(earliest_deadline_, deadline);
  const bool is_overflow = segment_.kind == SegmentKind::kOverflow;
  const bool prefers_overflow = is_overflow ? !conditions_.has_local_space
                                            : plan_.goal == CleaningGoal::kDemoteAll ||
                                                  (plan_.goal == CleaningGoal::kDemote && !is_referenced);
  Placement placement = time_.place_survivor(
      deadline, prefers_overflow && conditions_.can_demote ? SegmentKind::kOverflow : SegmentKind::kSurvivor);
  // A head of their own would never fill, so they join the items that are being demoted now.
  if (is_overflow && plan_.goal >= CleaningGoal::kDemote)
    placement = {placement.kind, 0, time_.epoch, INT32_MAX};
  return placement;
}

// Without a free slot, a record goes to a head with another deadline, and then to one of the other tier.
Reservation SegmentCleaner::reserve_space(const Destination& destination, uint32_t min_bytes,
                                          uint32_t max_bytes) {
  Log& log = store_.get_log();
  const Placement& placement = destination.placement;
  const uint32_t tag_bytes = get_tag_bytes(placement.kind);
  Reservation space;
  do {
    space = log.try_reserve(placement, min_bytes + tag_bytes, max_bytes + tag_bytes);
  } while (!space && log.open_segment(placement, min_bytes + tag_bytes));
  const bool is_overflow = placement.kind == SegmentKind::kOverflow;
  for (const SegmentKind kind :
       {placement.kind, is_overflow ? SegmentKind::kSurvivor : SegmentKind::kOverflow}) {
    if (space || (kind != placement.kind && should_wait())) break;
    space = log.try_reserve_anywhere(kind, placement.deadline, min_bytes + get_tag_bytes(kind),
                                     max_bytes + get_tag_bytes(kind));
  }
  if (!space) return space;

  const bool is_demotion = space.segment->kind == SegmentKind::kOverflow;
  state_.add_count(is_demotion ? Counter::kDemotedBytes : Counter::kRelocatedBytes, space.byte_count);
  state_.live_bytes.add(space.byte_count);  // The source's bytes are subtracted when its segment is freed.
  if (is_demotion == is_remote()) retained_bytes_ += space.byte_count;
  if (destination.expiry != 0) {
    space.segment->schedule_expiry_scan(destination.expiry);
  }
  space.byte_count -= space.segment->get_tag_bytes();
  return space;
}

void SegmentCleaner::discard_space(const Reservation& space) {
  ItemStore::account_garbage(*space.segment, space.byte_count + space.segment->get_tag_bytes(), state_);
}

// A failed attempt can seal a segment, whose upload `conditions_` shows only in the next step.
bool SegmentCleaner::should_wait() const { return conditions_.can_wait || !is_out_of_space_; }

}  // namespace memtide
