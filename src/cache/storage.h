// The data structures of one tenant, which workers and maintenance share, and the accounting of entries
// that both do. Thread-safe as its members are.
#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "cache/cache.h"
#include "cache/index.h"
#include "cache/log.h"
#include "cache/read_epochs.h"
#include "cache/record.h"
#include "cache/remote_tier.h"
#include "cache/segment.h"
#include "cache/thread_state.h"

namespace memtide {

struct Storage {
  Storage(CacheOptions cache_options, std::span<const PageIndex> local_pages, const PageArena& page_arena,
          PageTransfer& transfer);

  uint64_t hash_key(std::string_view key) const { return hash_bytes(key, options.secret); }

  ThreadState& get_maintenance_state() { return thread_states.back(); }
  uint64_t get_counter(Counter counter) const;
  uint64_t get_entry_count() const;
  uint64_t get_live_bytes() const;

  // Accounts for an entry that leaves the index: its record becomes garbage. Requires a read section or
  // the maintenance mutex.
  void account_removal(IndexEntry entry, ThreadState& state) const;

  bool is_dropped(IndexEntry entry) const {
    return segments.get_segment(format.get_segment(entry)).state == SegmentState::kDropped;
  }

  const CacheOptions options;
  const PageArena& arena;
  const uint32_t page_bytes;
  const IndexFormat format;
  ReadEpochs epochs;
  SegmentTable segments;
  Index index;
  Log log;
  RemoteTier remote_tier;
  std::vector<ThreadState> thread_states;  // The workers', then maintenance's.
};

}  // namespace memtide
