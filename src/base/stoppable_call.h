// Calls that can block without a bound, such as a name lookup or a read of a stalled disk.
#pragma once

#include <chrono>
#include <future>
#include <optional>
#include <thread>
#include <type_traits>

#include "base/signals.h"

namespace memtide {

// Runs `function` on a new thread, and returns its result or rethrows its exception. If a blocked SIGINT or
// SIGTERM becomes pending first, it abandons the thread and returns nothing, so `function` must own all that
// it uses. Throws std::system_error if the thread cannot start.
template <typename Function>
std::optional<std::invoke_result_t<Function>> call_until_stopped(Function function) {
  constexpr std::chrono::milliseconds kSignalPollInterval(50);
  std::packaged_task<std::invoke_result_t<Function>()> task(std::move(function));
  auto result = task.get_future();
  std::jthread thread(std::move(task));
  while (result.wait_for(kSignalPollInterval) == std::future_status::timeout) {
    if (!is_stop_signal_pending()) continue;
    thread.detach();
    return std::nullopt;
  }
  return result.get();
}

}  // namespace memtide
