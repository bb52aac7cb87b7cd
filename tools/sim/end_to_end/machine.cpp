#include "tools/sim/end_to_end/machine.h"

#include <cmath>

namespace memtide::sim {
namespace {

// The packets of this period share their jitter.
constexpr Duration kJitterPeriod = std::chrono::milliseconds(1);

}  // namespace

void ActionGate::close_for(Duration duration) {
  ++closure_count_;
  events_.schedule_after(duration, [this] {
    if (--closure_count_ > 0) return;
    for (const std::function<void()>& action : std::exchange(deferred_actions_, {})) action();
  });
}

void ActionGate::run_action(std::function<void()> action) {
  if (closure_count_ == 0) return action();
  deferred_actions_.push_back(std::move(action));
}

void Machine::schedule_after(Duration delay, std::function<void()> action) {
  events_.schedule_after(
      delay, [this, deferred = std::move(action)]() mutable { process_.run_action(std::move(deferred)); });
}

void Machine::send_bytes(Machine& destination, size_t byte_count, Receiver receiver) {
  const TimePoint now = get_time();
  const Duration serialization_time = Duration(std::chrono::seconds(byte_count)) / link_.bytes_per_second;
  send_end_time_ = std::max(send_end_time_, now) + serialization_time;
  Path& path = paths_[&destination];
  if (now >= path.jitter_end_time) {
    path.jitter_end_time = now + kJitterPeriod;
    path.jitter = draw_exponential(link_.jitter / 2);
  }
  path.last_arrival_time =
      std::max(path.last_arrival_time, send_end_time_ + (link_.round_trip / 2) + path.jitter);
  events_.schedule_after(path.last_arrival_time - now,
                         [&destination, serialization_time, deferred = std::move(receiver)]() mutable {
                           destination.receive_bytes(serialization_time, std::move(deferred));
                         });
}

// The bytes have already taken `serialization_time` at their sender, so they wait only for those of others.
void Machine::receive_bytes(Duration serialization_time, Receiver receiver) {
  receive_end_time_ = std::max(receive_end_time_ + serialization_time, get_time());
  auto deliver = [this, deferred = std::move(receiver)]() mutable {
    process_.run_action(std::bind_front(std::move(deferred), get_time()));
  };
  events_.schedule_after(receive_end_time_ - get_time(), [this, deferred = std::move(deliver)]() mutable {
    kernel_.run_action(std::move(deferred));
  });
}

void Machine::start_pauses(double share, Duration mean_duration) {
  const Duration running_time =
      draw_exponential(to_duration(to_seconds(mean_duration) * (1 - share) / share));
  events_.schedule_after(running_time, [this, share, mean_duration] {
    const Duration duration = draw_exponential(mean_duration);
    kernel_.close_for(duration);
    process_.close_for(duration);
    events_.schedule_after(duration, [this, share, mean_duration] { start_pauses(share, mean_duration); });
  });
}

Duration Machine::draw_exponential(Duration mean) {
  return to_duration(-std::log1p(-random_.draw_fraction()) * to_seconds(mean));
}

void ThreadModel::post_task(Task task) {
  tasks_.push_back(std::move(task));
  if (idle_count_ == 0) return;
  --idle_count_;
  machine_.schedule_after({}, [this] { run_next_task(); });
}

void ThreadModel::run_next_task() {
  if (tasks_.empty()) {
    ++idle_count_;
    return;
  }
  const Task task = std::move(tasks_.front());
  tasks_.pop_front();
  machine_.schedule_after(task(), [this] { run_next_task(); });
}

}  // namespace memtide::sim
