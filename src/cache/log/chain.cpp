#include "cache/log/chain.h"

#include <utility>

namespace memtide {
namespace {

// The key's allocation has a header, and the free list an entry.
uint64_t count_heap_bytes(const Chain& chain) { return sizeof(Chain) + chain.key.capacity() + 32; }

}  // namespace

ChainReference ChainTable::create_chain(std::string_view key, uint64_t hash) {
  std::unique_lock lock(mutex_);
  Chain* chain = nullptr;
  if (free_chains_.empty()) {
    chain = chains_.add_element();
    if (chain == nullptr) return nullptr;
    chain->table = this;
    chain->id = chains_.size() - 1;
  } else {
    chain = free_chains_.back();
    free_chains_.pop_back();
  }
  lock.unlock();
  chain->hash = hash;
  chain->key = key;
  byte_count_ += count_heap_bytes(*chain);
  chain->value_bytes = 0;
  chain->expiry = chain->read_time = chain->append_time = 0;
  chain->is_evicted = chain->is_lost = chain->was_indexed = false;
  chain->compression = {};
  chain->reference_count = 1;  // Publishes the other fields to the cleaner.
  return {chain, /*add_ref=*/false};
}

ChainReference ChainTable::try_reference_chain(ChainId id) const {
  Chain& chain = chains_[id];
  for (uint32_t count = chain.reference_count; count > 0;) {
    if (chain.reference_count.compare_exchange_weak(count, count + 1)) return {&chain, /*add_ref=*/false};
  }
  return nullptr;
}

void ChainTable::release_chain(Chain& chain) {
  chain.next_released = released_chains_;
  while (!released_chains_.compare_exchange_weak(chain.next_released, &chain)) {
  }
}

void ChainTable::free_released_chains(ReclamationEpochs& epochs, absl::FunctionRef<void(Chain&)> on_free) {
  for (int round = 0; round < 2; ++round) {  // The second one takes the chains that were released meanwhile.
    if (deferred_chains_ == nullptr) {
      deferred_chains_ = released_chains_.exchange(nullptr);
      if (deferred_chains_ == nullptr) return;
      grace_period_ = epochs.start_grace_period();
    }
    if (!epochs.has_elapsed(grace_period_)) return;
    while (Chain* chain = deferred_chains_) {
      deferred_chains_ = chain->next_released;
      on_free(*chain);
      chain->chunks.clear();
      byte_count_ -= count_heap_bytes(*chain);
      const std::scoped_lock lock(mutex_);
      free_chains_.push_back(chain);
    }
  }
}

void ChainTable::restore_chains(ChainId first_id, ChainId end_id, SegmentId end_segment_id) {
  uint64_t byte_count = 0;
  std::vector<Chain*> free_chains;
  for (ChainId id = first_id; id < end_id; ++id) {
    Chain& chain = chains_[id];
    chain.table = this;
    chain.id = id;
    for (const Chunk& chunk : chain.chunks)
      require_state(chunk.segment >= kFirstSegmentId && chunk.segment < end_segment_id,
                    "chain {} has a chunk in the unknown segment {}", id, chunk.segment);
    const bool is_referenced = chain.reference_count > 0;
    chain.reference_count.store(is_referenced ? 1 : 0, std::memory_order_relaxed);
    if (!is_referenced && chain.chunks.empty()) {
      free_chains.push_back(&chain);
      continue;
    }
    byte_count += count_heap_bytes(chain);
    if (!is_referenced) release_chain(chain);
  }
  byte_count_ += byte_count;
  const std::scoped_lock lock(mutex_);
  free_chains_.insert(free_chains_.end(), free_chains.begin(), free_chains.end());
}

}  // namespace memtide
