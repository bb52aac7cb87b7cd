#include "cache/cleaner/item_reviewer.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// An upload is active if it has grown within this many epochs.
constexpr int64_t kMaxActiveUploadAge = 2;
// Limits the policy's minimum lifetime, so that its sampling error cannot take the space of all other items.
constexpr int64_t kMaxLifetimeInHorizons = 2;

}  // namespace

bool ItemReviewer::holds_chunk(Chain& chain, uint32_t value_offset, uint32_t offset) const {
  const auto* chunk = chain.find_chunk(value_offset);
  return chunk != chain.chunks.end() && chunk->sequence == segment_.sequence && chunk->offset == offset;
}

std::optional<EvictionEpoch> ItemReviewer::review_record(IndexSlot& slot, uint64_t hash,
                                                         uint32_t record_bytes, UnixSeconds expiry) {
  if (has_expired(expiry, context_.unix_now)) {
    store_.remove_entry(slot, hash, Cause::kExpired, context_.state);
    return std::nullopt;
  }
  const EvictionEpoch deadline = review_entry(slot, record_bytes, hash);
  if (!is_due(deadline)) return deadline;
  evict_record(slot, hash, record_bytes);
  return std::nullopt;
}

std::optional<EvictionEpoch> ItemReviewer::review_chain(Chain& chain) {
  IndexSlot* slot = store_.find_chain_slot(chain);
  if (!store_.get_log().is_live(segment_)) {
    // With its chunks in live segments, the flushed item would return.
    if (slot != nullptr)
      store_.remove_entry(*std::exchange(slot, nullptr), chain.hash, segment_.get_loss_cause(),
                          context_.state);
    // The flush has retired the dictionary. A reply never reads such a value piece by piece.
    if (chain.compression.dictionary_mask != 0) return std::nullopt;
  }
  if (slot != nullptr && has_expired(chain.expiry, context_.unix_now))
    store_.remove_entry(*std::exchange(slot, nullptr), chain.hash, Cause::kExpired, context_.state);
  if (chain.reference_count == 0) return std::nullopt;
  const EvictionEpoch deadline =
      slot != nullptr ? review_entry(*slot, chain.get_record_bytes(), chain.hash) : chain.write_epoch;
  const bool has_client = chain.reference_count > (slot != nullptr ? 1 : 0);
  if (!has_client) context_.pinned_chains.unpin_chain(chain);
  if (!is_due(deadline)) return deadline;
  if (has_client && try_pin_chain(chain, /*is_indexed=*/slot != nullptr)) return context_.time.epoch;
  evict_chain(chain);
  return std::nullopt;
}

void ItemReviewer::evict_record(IndexSlot& slot, uint64_t hash, uint32_t record_bytes) {
  store_.evict_entry(slot, hash, context_.state);
  account_move(record_bytes);
}

void ItemReviewer::evict_chain(Chain& chain) {
  if (IndexSlot* slot = store_.find_chain_slot(chain)) {
    store_.evict_entry(*slot, chain.hash, context_.state);
  } else {  // The eviction clock must advance also while uploads fill the cache.
    context_.state.add_count(Counter::kEvictedBytes, chain.value_bytes);
  }
  store_.discard_chunks(chain, context_.state);
  context_.pinned_chains.unpin_chain(chain);
}

bool ItemReviewer::try_pin_chain(Chain& chain, bool is_indexed) const {
  // These two are the tenant's most recently used items, and go last. A replaced value is no item.
  const Chain::Pin pin{.byte_count = chain.value_bytes,
                       .is_remote = segment_.state == SegmentState::kRemote,
                       .is_read_item = is_indexed && chain.has_recent_read(context_.unix_now)};
  const bool is_active_upload =
      !chain.was_indexed && context_.time.epoch - chain.write_epoch <= kMaxActiveUploadAge;
  // Stalled uploads leave half to readers, whose connections the loss of a chain would close.
  uint64_t max_byte_count = context_.max_pinned_bytes / (chain.was_indexed ? 1 : 2);
  if (pin.is_read_item || is_active_upload)
    max_byte_count = PinnedChains::kActiveChainFactor * context_.max_pinned_bytes;
  return context_.pinned_chains.try_pin_chain(chain, pin, max_byte_count);
}

// An entry cannot represent a great age, so an item that deserves one is made younger when it is due.
EvictionEpoch ItemReviewer::review_entry(IndexSlot& slot, size_t record_bytes, uint64_t hash) const {
  // An access in a later epoch than the step's would pass for a very old one.
  IndexEntry entry = slot.load_entry();
  const EvictionTime time = store_.get_clock().get_time();
  const EvictionEpoch deadline = store_.get_deadline(time, entry, record_bytes, hash);
  const int64_t age = time.epoch - time.get_last_access(entry);
  const EvictionEpoch early_deadline = deadline - (age / kEarlyEvictionDivisor);
  if (!is_due(early_deadline)) return deadline;
  // The policy cannot tell ages within an epoch apart, so it counts on an item outliving that of its last
  // access. The first chunks of a long value can be in the earliest segments already when it is stored, and
  // that epoch can end at once.
  const int64_t max_protected_age = record_bytes > store_.get_geometry().segment_bytes ? 1 : 0;
  if (age <= max_protected_age) return std::min(plan_.max_evicted_deadline + 1, time.epoch);
  const eviction::EvictionPolicy& policy = store_.get_policy();
  if (!policy.should_renew(entry.item_class, record_bytes + kIndexBytesPerEntry, hash)) {
    // Renewals and a change of the lifetimes can shorten the horizon below LRU's lifetime. The minimum holds
    // only at the cutoff: a stall, a release or a lagging lender evicts beyond it, and has to free a slot.
    const int64_t min_lifetime = std::min<int64_t>(policy.get_min_lifetime(entry.item_class),
                                                   kMaxLifetimeInHorizons * time.get_horizon());
    if (age >= min_lifetime || plan_.max_evicted_deadline > time.cutoff + 1) return early_deadline;
    return std::min(plan_.max_evicted_deadline + min_lifetime - age, time.epoch);
  }
  // A renewed item stays older than one that has just been stored or read.
  const int64_t renewal = std::min<int64_t>(age - 1, eviction::EvictionPolicy::kRenewalEpochs);
  entry.access_epoch += renewal;
  store_.update_entry(slot, hash, entry);
  return deadline + renewal;
}

}  // namespace memtide
