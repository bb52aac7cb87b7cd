// Applies expiry and the eviction policy to the items of one segment, in either tier. A job creates one for
// each step. Not thread-safe.
#pragma once

#include <optional>

#include "cache/cleaner/job.h"

namespace memtide {

class ItemReviewer {
 public:
  // An item is evicted, not copied, if the time until its deadline is at most its age divided by this.
  static constexpr int64_t kEarlyEvictionDivisor = 8;

  ItemReviewer(const JobContext& context, const CleaningPlan& plan, Segment& segment)
      : context_(context), store_(context.store), plan_(plan), segment_(segment) {}
  ~ItemReviewer() { ItemStore::account_garbage(segment_, removed_bytes_, context_.state); }
  ItemReviewer(const ItemReviewer&) = delete;
  ItemReviewer& operator=(const ItemReviewer&) = delete;

  // Returns null if the chain has been released. Its id may have been reused: see holds_chunk.
  Chain* find_chain(ChainId id) const {
    Chain& chain = store_.get_chains().get_chain(id);
    return chain.reference_count > 0 ? &chain : nullptr;
  }

  // The remaining methods require the key's lock.

  // Null if the record at `offset` has been overwritten or removed.
  IndexSlot* find_slot(uint64_t hash, uint32_t offset) const {
    return store_.get_index().find_slot(hash, {.tagged_offset = offset, .segment = segment_.id});
  }
  bool holds_chunk(Chain& chain, uint32_t value_offset, uint32_t offset) const;

  // These two remove an item that has expired or is due. They return the deadline of any other.
  std::optional<EvictionEpoch> review_record(IndexSlot& slot, uint64_t hash, uint32_t record_bytes,
                                             UnixSeconds expiry);
  std::optional<EvictionEpoch> review_chain(Chain& chain);

  void evict_record(IndexSlot& slot, uint64_t hash, uint32_t record_bytes);
  void evict_chain(Chain& chain);
  // For a record or chunk that has been copied to another segment.
  void account_move(uint32_t record_bytes) { removed_bytes_ += record_bytes + segment_.get_tag_bytes(); }

 private:
  EvictionEpoch review_entry(IndexSlot& slot, size_t record_bytes, uint64_t hash) const;
  bool is_due(EvictionEpoch deadline) const {
    return plan_.goal == CleaningGoal::kEvict && deadline <= plan_.max_evicted_deadline;
  }
  bool try_pin_chain(Chain& chain, bool is_indexed) const;

  const JobContext& context_;
  ItemStore& store_;
  const CleaningPlan plan_;
  Segment& segment_;
  uint32_t removed_bytes_ = 0;  // They become garbage together, which saves an atomic operation for each.
};

}  // namespace memtide
