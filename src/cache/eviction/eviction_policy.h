// Decides how long each class and size of item is kept. An item's deadline is the epoch of its last access
// plus its lifetime offset, and the cache evicts items in the order of their deadlines. Equal offsets give
// LRU.
//
// The shadow table measures reuse, and the solver turns it into lifetimes. Offsets are never positive, so no
// item is placed later than LRU would evict it, and a fallback to LRU needs no reordering.
//
// Thread-safe, except that calls of advance_epoch must not overlap.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/clock.h"
#include "cache/eviction/access_event.h"
#include "cache/eviction/item_class.h"
#include "cache/eviction/lifetime_solver.h"
#include "cache/eviction/shadow_table.h"

namespace memtide::eviction {

class EvictionPolicy {
 public:
  // The oldest age that the index can represent with a safe margin.
  static constexpr int kMaxHorizon = 3 * kEpochsPerTurnover;
  // An item that should live longer is renewed: its age is reduced by up to this.
  static constexpr int kRenewalEpochs = kMaxHorizon / 2;

  // Whether record_events needs the event. It does not need a hit that changes neither the item's class nor
  // its epoch. Lock-free.
  bool is_sampled(const AccessEvent& event) const { return table_.get_sampler().is_sampled(event); }
  // For is_sampled of an event other than a hit.
  [[gnu::always_inline]] void prefetch_key(uint64_t hash) const { table_.get_sampler().prefetch_key(hash); }
  // Does not wait for another thread's work on the shadow table.
  void record_events(std::span<const AccessEvent> events, UnixSeconds now);

  // From -kMaxHorizon to 0. Lock-free.
  int get_lifetime_offset(ItemClass item_class, uint32_t item_bytes, uint64_t hash) const {
    return std::min(0, get_rule(item_class, item_bytes, hash));
  }
  // Whether to renew an item that has reached its deadline. Lock-free.
  bool should_renew(ItemClass item_class, uint32_t item_bytes, uint64_t hash) const;

  // An item of `item_class` is not due before this age, whatever the horizon is. Lock-free.
  int get_min_lifetime(ItemClass item_class) const {
    return is_unread_write(item_class) ? min_write_lifetime_.load(std::memory_order_relaxed) : 0;
  }

  // While true, advance_epoch gives unread writes the longest lifetime, and at least LRU's.
  void set_keeps_unread_writes(bool is_enabled) { keeps_unread_writes_ = is_enabled; }
  // While true, it gives all items the same lifetime.
  void set_lru_order(bool is_enabled) { requires_lru_ = is_enabled; }
  // Recomputes the lifetimes.
  void advance_epoch(const EpochSummary& summary);
  // Forgets all keys, after the cache has dropped all items.
  void clear();

  // Without the few events that have not been applied.
  void visit_state(auto& visit) {
    visit(rules_, epoch_, keeps_unread_writes_, requires_lru_, min_write_lifetime_, fallback_end_epoch_,
          renewal_end_epoch_, reference_lifetime_, lru_lifetime_, now_, table_);
  }

 private:
  // A rule of at most 0 is an offset. A positive rule is the most renewals that an item gets.
  using Rule = int8_t;

  int get_rule(ItemClass item_class, uint32_t item_bytes, uint64_t hash) const {
    return rules_[get_group_index(item_class, item_bytes)][(hash / kSampleValueCount) % kLaneCount].load(
        std::memory_order_relaxed);
  }
  void apply_pending_events();
  bool is_young_read_group(GroupIndex group, int lru_lifetime) const;
  void publish_rules(const LifetimePlan& plan, int lru_lifetime, int64_t horizon);

  std::array<std::array<std::atomic<Rule>, kLaneCount>, kGroupCount> rules_{};
  std::atomic<EvictionEpoch> epoch_{0};
  std::atomic<bool> keeps_unread_writes_{false};
  std::atomic<bool> requires_lru_{false};
  std::atomic<int> min_write_lifetime_{0};
  EvictionEpoch fallback_end_epoch_ = 0;
  EvictionEpoch renewal_end_epoch_ = 0;  // Until then, renewed items other than kept writes can remain.
  double reference_lifetime_ = 0;        // The lifetime that has offset 0.
  int lru_lifetime_ = 0;                 // In the previous epoch.

  std::mutex pending_mutex_;  // Is taken after table_mutex_.
  std::vector<AccessEvent> pending_events_;
  UnixSeconds now_ = 0;

  std::mutex table_mutex_;
  std::vector<AccessEvent> applied_events_;
  ShadowTable table_;
};

}  // namespace memtide::eviction
