// Estimates one tenant's miss ratio curve online from a sample of its keys.
//
// Thread-safe. Workers append events to a buffer. Whichever thread finds the buffer full and the shadow
// queue unlocked applies them, so a worker never waits for estimate_curve to compute.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>

#include "base/clock.h"
#include "base/trading_mode.h"
#include "market/curve/key_event.h"
#include "market/curve/miss_curve.h"

namespace memtide {

class StateReader;
class StateWriter;

// What the cache holds, in both tiers.
struct ResidentItems {
  uint64_t item_count = 0;
  uint64_t byte_count = 0;  // With their metadata.
};

class CurveEstimator {
 public:
  // Memory grows with the keys seen, up to 0.5% of `tenant_bytes` but between 0.7 MB and 5.6 MB.
  explicit CurveEstimator(uint64_t tenant_bytes);
  // Tracks at most `key_limit` keys, and fewer once a second has had more sampled events than the budget.
  CurveEstimator(uint64_t tenant_bytes, size_t key_limit, size_t events_per_second_budget);
  ~CurveEstimator();
  CurveEstimator(const CurveEstimator&) = delete;
  CurveEstimator& operator=(const CurveEstimator&) = delete;

  bool is_sampled(uint64_t hash) const { return get_sample_bits(hash) < get_threshold(); }
  // A hit or a store is also recorded if this is true.
  bool is_sampled_by_size(uint64_t hash, uint32_t item_bytes) const {
    return static_cast<float>(get_sample_bits(hash)) <
           static_cast<float>(item_bytes) * threshold_per_byte_.load(std::memory_order_relaxed);
  }
  // A key is sampled if get_sample_bits(hash) is below this.
  uint32_t get_threshold() const { return threshold_.load(std::memory_order_relaxed); }

  // `events` are those for which is_sampled or is_sampled_by_size was true, in the order of their execution.
  void record_events(std::span<const KeyEvent> events, UnixSeconds now);
  // Removes all keys, as flush_all does.
  void clear();
  // Follows a resized tenant. A change by more than a factor of 2 starts over, with all items counted as new.
  void set_tenant_bytes(uint64_t tenant_bytes);

  // Returns the current curve, never null. `get_count` is the tenant's cumulative count of gets, sampled or
  // not. Cheap enough for every tick: it returns the same object until enough has changed.
  std::shared_ptr<const MissCurve> estimate_curve(TimePoint now, uint64_t get_count,
                                                  Duration idle_age = kDefaultIdleAge,
                                                  const ResidentItems& resident = {});

  size_t get_memory_bytes() const;

  void visit_state(StateWriter& visit) const;
  void visit_state(StateReader& visit);

 private:
  struct State;

  // Requires State::queue_mutex.
  void apply_buffered_events();
  void publish_queue_state();

  // Read on every request and rarely written, so the rest of the state is in another allocation.
  std::atomic<uint32_t> threshold_{kSampleSpace};
  std::atomic<float> threshold_per_byte_{0};
  std::atomic<uint64_t> generation_salt_{0};  // Identifies this estimator's head generation.
  std::unique_ptr<State> state_;
};

}  // namespace memtide
