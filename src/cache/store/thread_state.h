// What one thread counts and buffers for one tenant, so that a hit writes no shared cache line. Only its
// thread writes it; any thread may read the counts.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <vector>

#include "base/statistics/cache_statistics.h"
#include "base/statistics/single_writer_counter.h"
#include "base/types.h"
#include "cache/codec/record_sealer.h"
#include "cache/eviction/access_event.h"
#include "cache/log/chain.h"
#include "cache/store/promotion_filter.h"
#include "cache/store/removal_sample.h"
#include "market/curve/key_event.h"

namespace memtide {

struct alignas(kCacheLineBytes) ThreadState {
  static constexpr size_t kMaxReplacedEntryCount = 32;

  void add_count(Counter counter, int64_t amount = 1) { counters[static_cast<size_t>(counter)].add(amount); }

  std::array<SingleWriterCounter<int64_t>, static_cast<size_t>(Counter::kCount)> counters;
  // This thread's net changes. Only the sums over threads are meaningful.
  SingleWriterCounter<int64_t> entry_count;
  SingleWriterCounter<int64_t> live_bytes;

  RecordSealer sealer;
  PromotionFilter promotion_filter;
  MissAttributor miss_attributor;
  // Of the current batch.
  std::vector<KeyEvent> key_events;
  std::vector<eviction::AccessEvent> access_events;
  std::vector<ChainReference> chains;  // Those that its results refer to.
  // See ItemStore::account_replaced_entries.
  boost::container::static_vector<IndexEntry, kMaxReplacedEntryCount> replaced_entries;
};

}  // namespace memtide
