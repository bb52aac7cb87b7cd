#include "frontend/scheduling/load_balancer.h"

#include <cmath>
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
// A shorter difference is more likely a preemption.
constexpr Duration kMinExcessTime = std::chrono::milliseconds(30);
// Of the difference. Moving all of it would only swap the two loads.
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
    : workers_(worker_count), active_count_(worker_count), next_packing_time_(now + kPackingInterval) {}

// In turn, so that a pool of connections that opens at once is spread.
uint32_t LoadBalancer::select_worker(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const double max_load = workers_[find_least_loaded(now)].load.get_value(now) + kLoadTolerance;
  uint32_t index = select_next_worker();
  while (workers_[index].load.get_value(now) > max_load) index = select_next_worker();
  return index;
}

void LoadBalancer::record_sample(uint32_t worker_index, const LoadSample& sample, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  WorkerLoad& worker = workers_[worker_index];
  worker.load.add_run_time(sample.run_time, now);
  worker.demand.add_run_time(sample.demand_time, now);
  update_active_count(sample.needs_all_workers, now);
  update_movable_load(worker, now);
}

std::optional<uint32_t> LoadBalancer::select_target(uint32_t worker_index, Client& client, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  WorkerLoad& source = workers_[worker_index];
  update_movable_load(source, now);
  if (!may_move(worker_index, client)) return std::nullopt;
  const bool is_reassigned = std::exchange(client.generation, generation_) != generation_;
  const uint32_t target_index = is_reassigned ? select_next_worker() : find_least_loaded(now);
  if (target_index == worker_index) return std::nullopt;
  source.load.add_load(-client.load.get_last_value(), now);
  workers_[target_index].load.add_load(client.load.get_last_value(), now);
  return target_index;
}

void LoadBalancer::update_active_count(bool needs_all_workers, TimePoint now) {
  const auto worker_count = static_cast<uint32_t>(workers_.size());
  double demand = 0;
  for (uint32_t index = 0; index < active_count_; ++index) demand += workers_[index].demand.get_value(now);
  const uint32_t needed_count =
      needs_all_workers ? worker_count : std::min(static_cast<uint32_t>(std::ceil(demand)), worker_count);
  peak_needed_count_ = std::max(peak_needed_count_, needed_count);
  if (now - std::exchange(last_sample_time_, now) > kMaxSampleGap)
    next_packing_time_ = now + kPackingInterval;
  if (needed_count <= active_count_ && now < next_packing_time_) return;
  // Saturated workers cannot show how much more is needed.
  const uint32_t next_count =
      needed_count > active_count_ ? worker_count : std::exchange(peak_needed_count_, 1);
  if (std::exchange(active_count_, next_count) != next_count) ++generation_;
  next_packing_time_ = now + kPackingInterval;
}

void LoadBalancer::update_movable_load(WorkerLoad& worker, TimePoint now) {
  const double load = worker.load.get_value(now);
  const double difference = load - workers_[find_least_loaded(now)].load.get_value(now);
  if (difference < std::clamp(1 - load, kSaturatedLoadTolerance, kLoadTolerance)) worker.balanced_time = now;
  worker.movable_load = now - worker.balanced_time < kMinExcessTime ? 0 : kMaxMovedShare * difference;
}

uint32_t LoadBalancer::find_least_loaded(TimePoint now) const {
  const auto least_loaded =
      std::ranges::min_element(workers_.begin(), workers_.begin() + active_count_, {},
                               [&](const WorkerLoad& worker) { return worker.load.get_value(now); });
  return static_cast<uint32_t>(least_loaded - workers_.begin());
}

uint32_t LoadBalancer::select_next_worker() {
  last_selected_index_ = (last_selected_index_ + 1) % active_count_;
  return last_selected_index_;
}

}  // namespace memtide
