// Calls that can block without a bound, such as a name lookup or a read of a stalled disk.
#pragma once

#include <chrono>
#include <future>
#include <optional>
#include <thread>
#include <type_traits>

#include "base/system/signals.h"

namespace memtide {

// Waits for `result`. Returns false if a blocked SIGINT or SIGTERM becomes pending first.
template <typename Value>
bool wait_until_stopped(const std::future<Value>& result) {
  constexpr std::chrono::milliseconds kSignalPollInterval(50);
  while (result.wait_for(kSignalPollInterval) == std::future_status::timeout) {
    if (is_stop_signal_pending()) return false;
  }
  return true;
}

// Runs `function` on a new thread, and returns its result or rethrows its exception. If a blocked SIGINT or
// SIGTERM becomes pending first, it abandons the thread and returns nothing, so `function` must own all that
// it uses. Throws std::system_error if the thread cannot start.
template <typename Function>
std::optional<std::invoke_result_t<Function>> call_until_stopped(Function function) {
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  std::jthread thread(std::move(task));
  if (wait_until_stopped(result)) return result.get();
  thread.detach();
  return std::nullopt;
}

}  // namespace memtide
