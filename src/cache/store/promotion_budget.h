// Decides how many bytes move home because a whole set of remote items is hotter than the local ones. No item
// of such a set stands out, so the PromotionFilter finds none.
//
// It simulates an LRU cache of the local size on a sample of the keys. A remote hit that LRU would have
// served locally adds to the budget, and a local hit that LRU would have served remotely subtracts from it.
// So the budget stays empty while the placement is as good as LRU's, as with uniform reads of all items.
//
// Thread-safe. The simulation runs only while the tenant has remote hits.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <list>
#include <mutex>
#include <span>

#include "base/types.h"
#include "market/curve/key_event.h"

namespace memtide {

class alignas(kCacheLineBytes) PromotionBudget {
 public:
  struct Conditions {
    uint64_t local_bytes = 0;  // Of the local slots that can hold items.
    uint64_t mean_item_bytes = 0;
    uint32_t sample_threshold = 0;  // The events include all keys whose sample bits are below it.
  };

  // `get_conditions` is called rarely. Drops the events if another thread is recording.
  void record_events(std::span<const KeyEvent> events, absl::FunctionRef<Conditions()> get_conditions);
  // For a remote hit. Returns true, and charges the budget, if the item should move home.
  bool try_spend_bytes(uint64_t byte_count);

 private:
  struct SampledItem {
    uint64_t hash = 0;
    uint32_t byte_count = 0;
  };

  // These require the mutex.
  void apply_conditions(const Conditions& conditions);
  void apply_event(const KeyEvent& event);
  // Returns true if the simulated cache had the key.
  bool remove_item(uint64_t hash);

  std::atomic<uint32_t> threshold_{0};  // Of the sample bits. 0 while the simulation does not run.
  alignas(kCacheLineBytes) std::atomic<int64_t> budget_bytes_{0};

  alignas(kCacheLineBytes) std::mutex mutex_;
  std::list<SampledItem> items_;  // The most recently used is first.
  absl::flat_hash_map<uint64_t, std::list<SampledItem>::iterator> positions_;
  uint64_t sampled_bytes_ = 0;
  uint64_t local_bytes_ = 0;
  uint32_t event_count_ = 0;
  uint32_t local_event_count_ = 0;  // Since the last remote hit.
};

}  // namespace memtide
