// Decides which worker serves a connection. A load is a recent share of one thread's time.
//
// A light load uses few workers, since each wakeup then serves more requests. Once those are not enough, all
// workers become active at once. Their number falls again to the peak demand of each kPackingInterval. After
// each change, the connections are assigned to the active workers in turn. They then move only to even out a
// lasting difference between two loads.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/types.h"

namespace memtide {

// A moving average of the run time for each second. Not thread-safe.
class DecayingLoad {
 public:
  static constexpr Duration kTimeConstant = std::chrono::milliseconds(10);

  // A busy worker reports late, so only a longer silence counts as idleness.
  double get_value(TimePoint now) const { return compute_value({}, now - kTimeConstant); }
  // As of the last add_run_time. For a connection that is about to run again, however long it has been idle.
  double get_last_value() const { return value_; }

  void add_run_time(Duration run_time, TimePoint now) {
    value_ = compute_value(run_time, now);
    time_ = std::max(time_, now);
  }
  // `load` may be negative.
  void add_load(double load, TimePoint now) {
    add_run_time({}, now - kTimeConstant);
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
  // The worker has a backlog. Or a request has waited for space, or for a lender, to which each worker has a
  // link of its own.
  bool needs_all_workers = false;
};

// Thread-safe.
class LoadBalancer {
 public:
  static constexpr Duration kPackingInterval = std::chrono::seconds(1);

  // One connection. Only its worker uses it.
  struct Client {
    uint32_t generation = 0;  // In which it was assigned.
    DecayingLoad load;
  };

  LoadBalancer(uint32_t worker_count, TimePoint now);

  // For a new connection, whose load is not known.
  uint32_t select_worker(TimePoint now);
  Client make_client() const { return {.generation = generation_}; }

  // A busy worker calls this every few milliseconds.
  void record_sample(uint32_t worker_index, const LoadSample& sample, TimePoint now);
  // True if select_target is worth calling. Takes no lock.
  bool may_move(uint32_t worker_index, const Client& client) const {
    const double load = client.load.get_last_value();
    return client.generation != generation_ || (load > 0 && load < workers_[worker_index].movable_load);
  }
  // Returns the worker that the connection must move to, if any, and counts its load there.
  std::optional<uint32_t> select_target(uint32_t worker_index, Client& client, TimePoint now);

 private:
  struct alignas(kCacheLineBytes) WorkerLoad {
    DecayingLoad load;
    DecayingLoad demand;
    TimePoint balanced_time;              // When it last had no excess load.
    std::atomic<double> movable_load{0};  // A connection with less should move.
  };

  // These require the mutex.
  void update_active_count(bool needs_all_workers, TimePoint now);
  void update_movable_load(WorkerLoad& worker, TimePoint now);
  uint32_t find_least_loaded(TimePoint now) const;
  uint32_t select_next_worker();

  std::vector<WorkerLoad> workers_;
  std::atomic<uint32_t> generation_{0};  // Counts the changes of `active_count_`.
  alignas(kCacheLineBytes) std::mutex mutex_;
  uint32_t active_count_;           // The first workers.
  uint32_t peak_needed_count_ = 1;  // Since the last packing.
  uint32_t last_selected_index_ = 0;
  TimePoint next_packing_time_;
  TimePoint last_sample_time_;
};

}  // namespace memtide
