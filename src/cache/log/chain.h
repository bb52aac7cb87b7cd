// An item that is too large for one record. Its value is a list of chunks, which fill segments to the end and
// can be in either tier. The key and the other fields are on the heap, so only the value needs a remote read.
//
// The bytes of a value never change once they have been appended. The index entry, an upload in progress and
// each reader hold a reference, and the chunks become garbage when the last one is released.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "cache/log/reclamation_epochs.h"
#include "cache/log/record.h"
#include "cache/log/segment.h"
#include "cache/log/stable_table.h"

namespace memtide {

class ChainTable;

struct Chunk {
  SegmentHandle get_segment() const { return {segment, sequence}; }

  void visit_state(auto& visit) { visit(sequence, segment, offset, value_offset, value_bytes); }

  uint64_t sequence = 0;  // Of the segment, which may have been dropped and its id reused.
  SegmentId segment = 0;
  uint32_t offset = 0;  // Of the chunk's record.
  uint32_t value_offset = 0;
  uint32_t value_bytes = 0;
};

struct Chain {
  using Chunks = absl::InlinedVector<Chunk, 2>;

  // See PinnedChains.
  struct Pin {
    uint32_t byte_count = 0;
    bool is_remote = false;     // Of the segment in which the chain was last due.
    bool is_read_item = false;  // It was in the index then, and had a recent read.
  };

  static constexpr UnixSeconds kRecentReadSeconds = 60;

  // What the item would take as one record.
  size_t get_record_bytes() const { return kRecordKeyOffset + key.size() + value_bytes; }

  // If false, the chain's readers have stalled.
  bool has_recent_read(UnixSeconds now) const { return now < read_time + kRecentReadSeconds; }

  // Such a chain is left uncompressed, since the next append would have to copy it.
  bool has_recent_append(UnixSeconds now) const { return now < append_time + kRecentReadSeconds; }

  // The chunk that holds `value_offset`, or the end.
  Chunks::iterator find_chunk(uint32_t value_offset) {
    return std::ranges::upper_bound(
        chunks, value_offset, {}, [](const Chunk& chunk) { return chunk.value_offset + chunk.value_bytes; });
  }

  void visit_state(auto& visit) {
    visit(reference_count, hash, key, value_bytes, client_flags, chunks, cas, update_bytes, expiry, read_time,
          append_time, compression, write_epoch, is_stale, has_recache_winner, is_evicted, is_lost,
          was_indexed);
  }

  // Constant while the chain has a reference.
  ChainTable* table = nullptr;
  ChainId id = 0;
  std::atomic<uint32_t> reference_count{0};
  uint64_t hash = 0;
  std::string key;

  // Written under the lock of the key's shard. Once the chain is in the index, only an append raises it.
  std::atomic<uint32_t> value_bytes{0};

  // Guarded by that lock.
  uint32_t client_flags = 0;
  Chunks chunks;  // By value_offset. Empty if is_evicted.
  uint64_t cas = 0;
  uint32_t update_bytes = 0;  // The final size for an append, a prepend or a replace, and otherwise 0.
  UnixSeconds expiry = 0;
  UnixSeconds read_time = 0;  // Of the latest read of any part of the value, or write of an upload.
  std::atomic<UnixSeconds> append_time{0};  // Also read without the lock.
  CompressionSummary compression;           // Set when the chain enters the index.
  EvictionEpoch write_epoch = 0;
  bool is_stale = false;
  bool has_recache_winner = false;
  bool is_evicted = false;
  bool is_lost = false;      // It has been counted as such.
  bool was_indexed = false;  // Otherwise it is an upload, which can have no reader.

  Pin pin;
  Chain* next_released = nullptr;
};

// Requires the lock of its key.
inline void decode_chain(Chain& chain, Item& item) {
  item = {.key = chain.key,
          .chain = &chain,
          .cas = chain.cas,
          .chain_bytes = chain.value_bytes,
          .client_flags = chain.client_flags,
          .expiry = chain.expiry,
          .is_stale = chain.is_stale,
          .has_recache_winner = chain.has_recache_winner,
          .is_compressed = chain.compression.is_compressed()};
}

// Must not outlive the cache. Copying and destroying one is lock-free, on any thread.
using ChainReference = boost::intrusive_ptr<Chain>;

// Thread-safe. A chain that has been seen with a reference can be used without one until the read section
// ends, and by the maintenance thread.
class ChainTable {
 public:
  // With a long key, its allocation's header, and an entry of the free list.
  static constexpr uint64_t kMaxBytesPerChain = sizeof(Chain) + 288;

  explicit ChainTable(uint32_t id_count) : chains_(id_count) {}

  Chain& get_chain(ChainId id) const { return chains_[id]; }
  // Ids below this one have been used.
  ChainId get_end_id() const { return chains_.size(); }
  // The heap memory of the chains that have not been freed, without long lists of chunks.
  uint64_t get_byte_count() const { return byte_count_; }

  // Returns null if all ids are in use.
  ChainReference create_chain(std::string_view key, uint64_t hash);
  // Returns null if the chain has no reference.
  ChainReference try_reference_chain(ChainId id) const;
  // For a chain whose last reference has been released.
  void release_chain(Chain& chain);
  // Maintenance. Calls `on_free` for each released chain after a grace period, and then frees it.
  void free_released_chains(ReclamationEpochs& epochs, absl::FunctionRef<void(Chain&)> on_free);
  bool has_deferred_chains() const { return deferred_chains_ != nullptr; }

  // For a manifest.
  StableTable<Chain>& get_table() { return chains_; }
  // Call for each restored range of the table. Each chain that had references gets one. Throws StateError
  // unless all chunks are in segments below `end_segment_id`.
  void restore_chains(ChainId first_id, ChainId end_id, SegmentId end_segment_id);

 private:
  StableTable<Chain> chains_;
  std::atomic<Chain*> released_chains_{nullptr};
  Chain* deferred_chains_ = nullptr;  // Released before the start of grace_period_.
  uint64_t grace_period_ = 0;
  std::atomic<uint64_t> byte_count_{0};
  std::mutex mutex_;
  std::vector<Chain*> free_chains_;
};

inline void intrusive_ptr_add_ref(Chain* chain) {
  chain->reference_count.fetch_add(1, std::memory_order_relaxed);
}
inline void intrusive_ptr_release(Chain* chain) {
  if (chain->reference_count.fetch_sub(1) == 1) chain->table->release_chain(*chain);
}

}  // namespace memtide
