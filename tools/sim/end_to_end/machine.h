// The simulated hardware of one server: its network interface, its pauses and its threads. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "tools/sim/faults/event_queue.h"
#include "tools/sim/faults/random.h"

namespace memtide::sim {

// Between any two machines. No packet is lost or reordered, and queues have no limit.
struct LinkModel {
  Duration round_trip = std::chrono::microseconds(200);
  Duration jitter{};                          // The mean of an exponential extra round-trip time.
  uint64_t bytes_per_second = 1'250'000'000;  // Of each machine, in each direction.
};

// Defers actions while it is closed, and keeps their order.
class ActionGate {
 public:
  explicit ActionGate(EventQueue& events) : events_(events) {}

  void close_for(Duration duration);
  void run_action(std::function<void()> action);

 private:
  EventQueue& events_;
  int closure_count_ = 0;
  std::vector<std::function<void()>> deferred_actions_;
};

class Machine {
 public:
  // `arrival_time` is when the kernel got the bytes.
  using Receiver = std::function<void(TimePoint arrival_time)>;

  Machine(EventQueue& events, const LinkModel& link, uint64_t seed)
      : events_(events), link_(link), random_(seed), kernel_(events), process_(events) {}

  TimePoint get_time() const { return events_.get_time(); }
  // Runs `action` in the server's process after `delay`, or when that resumes.
  void schedule_after(Duration delay, std::function<void()> action);
  // `receiver` runs in the process of `destination`.
  void send_bytes(Machine& destination, size_t byte_count, Receiver receiver);

  // As SIGSTOP does: the kernel still receives.
  void stop_process(Duration duration) { process_.close_for(duration); }
  // From now on, the whole machine does not run for `share` of the time, as under a busy hypervisor.
  // Pauses and the times between them are exponential. `share` is between 0 and 1, exclusively.
  void start_pauses(double share, Duration mean_duration);

 private:
  // One direction between two machines.
  struct Path {
    Duration jitter{};
    TimePoint jitter_end_time;
    TimePoint last_arrival_time;
  };

  Duration draw_exponential(Duration mean);
  void receive_bytes(Duration serialization_time, Receiver receiver);

  EventQueue& events_;
  const LinkModel link_;
  Random random_;
  ActionGate kernel_;
  ActionGate process_;
  TimePoint send_end_time_;
  TimePoint receive_end_time_;
  std::map<const Machine*, Path> paths_;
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
