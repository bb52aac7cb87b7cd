// The simulated hardware of one server: its network interface, its pauses and its threads. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "tools/sim/end_to_end/network_model.h"

namespace memtide::sim {

class Machine {
 public:
  // `arrival_time` is when the kernel got the bytes.
  using Receiver = std::function<void(TimePoint arrival_time)>;

  // `index` and `pauses` are the machine's in `network`.
  Machine(EventQueue& events, NetworkModel& network, size_t index,
          std::optional<bench::PauseSchedule> pauses);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;

  TimePoint get_time() const { return events_.get_time(); }
  // Runs `action` in the server's process after `delay`, or when that resumes.
  void schedule_after(Duration delay, std::function<void()> action);
  // `receiver` runs in the process of `destination`.
  void send_bytes(Machine& destination, size_t byte_count, Receiver receiver);
  // As SIGSTOP does: the kernel still receives. In a pause it does not.
  void stop_process(Duration duration);

 private:
  void run_action(std::function<void()> action);
  void schedule_pause();

  EventQueue& events_;
  NetworkModel& network_;
  const size_t index_;
  std::optional<bench::PauseSchedule> pauses_;
  int stop_count_ = 0;  // Of the stops and pauses in progress.
  std::vector<std::function<void()>> deferred_actions_;
};

// Threads that take tasks from one queue. A task runs at one instant, and then occupies its thread for the
// CPU time that it returns.
class ThreadModel {
 public:
  using Task = std::function<Duration()>;

  ThreadModel(Machine& machine, size_t thread_count) : machine_(machine), idle_count_(thread_count) {}

  // `task` runs after this call has returned.
  void post_task(Task task);

 private:
  void run_next_task();

  Machine& machine_;
  size_t idle_count_;
  std::deque<Task> tasks_;
};

}  // namespace memtide::sim
