// Decides which worker serves a connection. A load is a recent share of one thread's time.
//
// A light load uses few workers, since each wakeup then serves more requests. Once those are not enough, all
// workers become active at once. Their number falls again to the peak demand of each kPackingInterval.
// Connections leave the inactive workers, and move between the active ones while that evens the loads.
#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "base/clock.h"

namespace memtide {

// A moving average of the run time for each second. Not thread-safe.
class DecayingLoad {
 public:
  static constexpr Duration kTimeConstant = std::chrono::milliseconds(10);

  double get_value(TimePoint now) const { return compute_value({}, now); }
  // As of the last add_run_time. For a connection that is about to run again, however long it has been idle.
  double get_last_value() const { return value_; }

  void add_run_time(Duration run_time, TimePoint now) {
    value_ = compute_value(run_time, now);
    time_ = std::max(time_, now);
  }
  // `load` may be negative.
  void add_load(double load, TimePoint now) {
    add_run_time({}, now);
    value_ = std::max(value_ + load, 0.0);
  }

 private:
  double compute_value(Duration run_time, TimePoint now) const {
    return ((value_ * kTimeConstant) + run_time) / (kTimeConstant + std::max(now - time_, Duration()));
  }

  double value_ = 0;  // At `time_`.
  TimePoint time_;
};

// One worker's turns since its last report.
struct LoadSample {
  void add_turn(Duration turn_time);

  Duration run_time{};
  Duration demand_time{};  // The workers' time that serves those turns with little queueing.
  // A request has waited for a lender, for space or for buffers, of which each worker has a share of its own.
  bool needs_all_workers = false;
};

// Thread-safe.
class LoadBalancer {
 public:
  static constexpr Duration kPackingInterval = std::chrono::seconds(1);

  LoadBalancer(uint32_t worker_count, TimePoint now);

  // A busy worker calls this every few milliseconds.
  void record_sample(uint32_t worker_index, const LoadSample& sample, TimePoint now);
  // A connection of that worker should move if its load is below the result.
  double get_movable_load(uint32_t worker_index, TimePoint now) const;
  // Returns the worker that the connection should move to, if any, and counts its load there.
  std::optional<uint32_t> select_target(uint32_t worker_index, double connection_load, TimePoint now);
  // For a new connection, whose load is not known.
  uint32_t select_worker(TimePoint now);

 private:
  // These require the mutex.
  void update_active_count(bool needs_all_workers, TimePoint now);
  uint32_t find_least_loaded(TimePoint now) const;
  double compute_movable_load(uint32_t worker_index, TimePoint now) const;

  mutable std::mutex mutex_;
  std::vector<DecayingLoad> loads_;  // These two are by worker.
  std::vector<DecayingLoad> demands_;
  uint32_t active_count_;           // The first workers.
  uint32_t peak_needed_count_ = 1;  // Since the last packing.
  TimePoint next_packing_time_;
  TimePoint last_sample_time_;
  uint32_t last_selected_index_ = 0;
};

}  // namespace memtide
