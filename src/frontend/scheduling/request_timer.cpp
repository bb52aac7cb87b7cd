#include "frontend/scheduling/request_timer.h"

#include <algorithm>
#include <thread>
#include <utility>

namespace memtide {
namespace {

uint64_t to_ticks(TimePoint time) { return time.time_since_epoch().count(); }

// For the only writer. The release orders the store after the one that made the sequence odd.
template <typename Number>
void add_to_counter(std::atomic<Number>& counter, std::type_identity_t<Number> amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_release);
}

}  // namespace

void RequestStateCounters::record_transition(RequestState previous, TimePoint start_time, RequestState next,
                                             TimePoint end_time) {
  add_to_counter(sequence_, 1);
  if (previous != RequestState::kIdle) {
    StateCounter& counter = states_[static_cast<size_t>(previous)];
    add_to_counter(counter.finished_seconds, to_seconds(end_time - start_time));
    add_to_counter(counter.connection_count, -uint64_t{1});
    add_to_counter(counter.start_time_sum, -to_ticks(start_time));
  }
  if (next != RequestState::kIdle) {
    StateCounter& counter = states_[static_cast<size_t>(next)];
    add_to_counter(counter.connection_count, 1);
    add_to_counter(counter.start_time_sum, to_ticks(end_time));
  }
  add_to_counter(sequence_, 1);
}

RequestStateSeconds RequestStateCounters::get_seconds(TimePoint now) const {
  RequestStateSeconds seconds{};
  for (;; std::this_thread::yield()) {
    const uint32_t sequence = sequence_;
    std::ranges::transform(states_, seconds.begin(), [&](const StateCounter& counter) {
      const uint64_t unfinished_ticks = (counter.connection_count * to_ticks(now)) - counter.start_time_sum;
      return counter.finished_seconds + to_seconds(Duration(static_cast<Duration::rep>(unfinished_ticks)));
    });
    if (sequence % 2 == 0 && sequence_ == sequence) break;
  }
  // The worker may end a state at a clock reading that precedes the `now` of an earlier call.
  const std::scoped_lock lock(reader_mutex_);
  std::ranges::transform(seconds, reported_seconds_, reported_seconds_.begin(), std::ranges::max);
  return reported_seconds_;
}

RequestTimer::~RequestTimer() {
  if (state_ != RequestState::kIdle) enter_state(RequestState::kIdle, Clock::now());
}

void RequestTimer::enter_state(RequestState state, TimePoint now) {
  if (state == state_) return;
  now = std::max(now, start_time_);
  counters_->record_transition(state_, start_time_, state, now);
  if (state_ == RequestState::kIdle) {
    idle_start_time_ = start_time_;
    idle_end_time_ = now;
  }
  state_ = state;
  start_time_ = now;
}

void RequestTimer::record_arrival(TimePoint arrival_time) {
  arrival_time = std::max(arrival_time, idle_start_time_);
  if (arrival_time >= idle_end_time_) return;
  add_to_counter(counters_->states_[static_cast<size_t>(RequestState::kWorkerQueue)].finished_seconds,
                 to_seconds(std::exchange(idle_end_time_, arrival_time) - arrival_time));
}

}  // namespace memtide
