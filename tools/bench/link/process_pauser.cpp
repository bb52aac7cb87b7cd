#include "tools/bench/link/process_pauser.h"

#include <condition_variable>
#include <csignal>
#include <mutex>

namespace memtide::bench {
namespace {

void pause_process(const std::stop_token& stop_token, pid_t pid, PauseSchedule schedule) {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::unique_lock lock(mutex);
  const auto sleep_until = [&](TimePoint time) {
    condition.wait_until(lock, stop_token, time, [] { return false; });
  };
  while (!stop_token.stop_requested()) {
    const PauseInterval pause = schedule.find_next_pause(Clock::now());
    sleep_until(pause.start);
    kill(pid, SIGSTOP);
    sleep_until(pause.end);
    kill(pid, SIGCONT);
  }
}

}  // namespace

std::jthread start_process_pauser(pid_t pid, const PauseSchedule& schedule) {
  return std::jthread(pause_process, pid, schedule);
}

}  // namespace memtide::bench
