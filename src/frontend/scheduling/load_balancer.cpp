#include "frontend/scheduling/load_balancer.h"

#include <cmath>
#include <limits>
#include <utility>

#include "frontend/scheduling/scheduler.h"

namespace memtide {
namespace {

// The turns' share of a worker's time. Its polls and wakeups take most of the rest.
constexpr int kMaxUtilizationPercent = 70;
// The mean wait for other connections' turns that is worth one wakeup less.
constexpr Duration kMaxQueueingDelay = std::chrono::microseconds(20);
// A smaller difference between two workers is noise. A load near 1 can hide a backlog, so it tolerates less.
constexpr double kLoadTolerance = 0.25;
constexpr double kSaturatedLoadTolerance = 0.1;
// Of that difference. Moving all of it would only swap the two loads.
constexpr double kMaxMovedShare = 0.75;
// A server without samples for this long is idle: packing saves it nothing, and would meet the next burst.
constexpr Duration kMaxSampleGap = std::chrono::milliseconds(100);

}  // namespace

// By the Pollaczek-Khinchine formula, a mean wait of W takes `utilization + sum(turn^2) / (2 W T)` workers
// over a time T. The bounds keep a preemption from counting as load.
void LoadSample::add_turn(Duration turn_time) {
  turn_time = std::min(turn_time, Scheduler::kExclusiveSlice);
  run_time += turn_time;
  demand_time +=
      (turn_time * 100 / kMaxUtilizationPercent) +
      (turn_time * std::min(turn_time, Scheduler::kSharedSlice).count() / (2 * kMaxQueueingDelay.count()));
}

LoadBalancer::LoadBalancer(uint32_t worker_count, TimePoint now)
    : loads_(worker_count),
      demands_(worker_count),
      active_count_(worker_count),
      next_packing_time_(now + kPackingInterval) {}

void LoadBalancer::record_sample(uint32_t worker_index, const LoadSample& sample, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  loads_[worker_index].add_run_time(sample.run_time, now);
  demands_[worker_index].add_run_time(sample.demand_time, now);
  update_active_count(sample.needs_all_workers, now);
}

double LoadBalancer::get_movable_load(uint32_t worker_index, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return compute_movable_load(worker_index, now);
}

std::optional<uint32_t> LoadBalancer::select_target(uint32_t worker_index, double connection_load,
                                                    TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (connection_load >= compute_movable_load(worker_index, now)) return std::nullopt;
  const uint32_t target_index = find_least_loaded(now);
  loads_[worker_index].add_load(-connection_load, now);
  loads_[target_index].add_load(connection_load, now);
  return target_index;
}

// In turn, so that a pool of connections that opens at once is spread.
uint32_t LoadBalancer::select_worker(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const double max_load = loads_[find_least_loaded(now)].get_value(now) + kLoadTolerance;
  do {
    last_selected_index_ = (last_selected_index_ + 1) % active_count_;
  } while (loads_[last_selected_index_].get_value(now) > max_load);
  return last_selected_index_;
}

void LoadBalancer::update_active_count(bool needs_all_workers, TimePoint now) {
  const auto worker_count = static_cast<uint32_t>(loads_.size());
  double demand = 0;
  for (const DecayingLoad& worker_demand : demands_) demand += worker_demand.get_value(now);
  const uint32_t needed_count =
      needs_all_workers ? worker_count : std::min(static_cast<uint32_t>(std::ceil(demand)), worker_count);
  peak_needed_count_ = std::max(peak_needed_count_, needed_count);
  if (now - std::exchange(last_sample_time_, now) > kMaxSampleGap)
    next_packing_time_ = now + kPackingInterval;
  if (needed_count > active_count_) {  // Saturated workers cannot show how much more is needed.
    active_count_ = worker_count;
    next_packing_time_ = now + kPackingInterval;
  } else if (now >= next_packing_time_) {
    active_count_ = std::exchange(peak_needed_count_, 1);
    next_packing_time_ = now + kPackingInterval;
  }
}

uint32_t LoadBalancer::find_least_loaded(TimePoint now) const {
  const auto least_loaded =
      std::ranges::min_element(loads_.begin(), loads_.begin() + active_count_, {},
                               [&](const DecayingLoad& load) { return load.get_value(now); });
  return static_cast<uint32_t>(least_loaded - loads_.begin());
}

double LoadBalancer::compute_movable_load(uint32_t worker_index, TimePoint now) const {
  if (worker_index >= active_count_) return std::numeric_limits<double>::infinity();
  const double load = loads_[worker_index].get_value(now);
  const double difference = load - loads_[find_least_loaded(now)].get_value(now);
  const double tolerance = std::clamp(1 - load, kSaturatedLoadTolerance, kLoadTolerance);
  return difference < tolerance ? 0 : kMaxMovedShare * difference;
}

}  // namespace memtide
