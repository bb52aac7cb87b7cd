#include "tools/sim/end_to_end/machine.h"

#include <utility>

namespace memtide::sim {

Machine::Machine(EventQueue& events, NetworkModel& network, size_t index,
                 std::optional<bench::PauseSchedule> pauses)
    : events_(events), network_(network), index_(index), pauses_(pauses) {
  schedule_pause();
}

void Machine::schedule_after(Duration delay, std::function<void()> action) {
  events_.schedule_after(delay,
                         [this, deferred = std::move(action)]() mutable { run_action(std::move(deferred)); });
}

void Machine::send_bytes(Machine& destination, size_t byte_count, Receiver receiver) {
  network_.send_bytes(index_, destination.index_, byte_count,
                      [&destination, deferred = std::move(receiver)]() mutable {
                        destination.run_action(std::bind_front(std::move(deferred), destination.get_time()));
                      });
}

void Machine::stop_process(Duration duration) {
  ++stop_count_;
  events_.schedule_after(duration, [this] {
    if (--stop_count_ > 0) return;
    for (const std::function<void()>& action : std::exchange(deferred_actions_, {})) action();
  });
}

void Machine::run_action(std::function<void()> action) {
  if (stop_count_ == 0) return action();
  deferred_actions_.push_back(std::move(action));
}

void Machine::schedule_pause() {
  if (!pauses_) return;
  const bench::PauseInterval pause = pauses_->find_next_pause(get_time());
  events_.schedule_after(pause.start - get_time(), [this, pause] { stop_process(pause.end - get_time()); });
  events_.schedule_after(pause.end - get_time(), [this] { schedule_pause(); });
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
