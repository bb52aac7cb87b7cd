// Passes an upgrade command from the admin interface to the main thread, which must make the execve: on any
// other, that would lose a signal which the main thread has just taken. Thread-safe.
#pragma once

#include <unistd.h>

#include <csignal>
#include <functional>
#include <future>
#include <mutex>
#include <optional>

#include "migration/handover/envelope.h"

namespace memtide {

class UpgradeQueue {
 public:
  // The main thread blocks this signal, and calls run_command after it.
  static constexpr int kSignal = SIGUSR2;

  // Returns why the upgrade is refused. Calls must not overlap.
  std::string submit_command(const UpgradeCommand& command) {
    std::unique_lock lock(mutex_);
    if (is_closed_) return kClosedError;
    std::future<std::string> error = request_.emplace(Request{.command = command}).error.get_future();
    lock.unlock();
    kill(getpid(), kSignal);
    return error.get();
  }

  // Does nothing without a command. `upgrade` returns the result of submit_command.
  void run_command(const std::function<std::string(const UpgradeCommand&)>& upgrade) {
    std::unique_lock lock(mutex_);
    std::optional<Request> request = std::exchange(request_, std::nullopt);
    lock.unlock();
    if (request) request->error.set_value(upgrade(request->command));
  }

  // Refuses the present command and all later ones.
  void close() {
    const std::scoped_lock lock(mutex_);
    is_closed_ = true;
    if (auto request = std::exchange(request_, std::nullopt)) request->error.set_value(kClosedError);
  }

 private:
  static constexpr const char* kClosedError = "the server is stopping";

  struct Request {
    UpgradeCommand command;
    std::promise<std::string> error;
  };

  std::mutex mutex_;
  std::optional<Request> request_;
  bool is_closed_ = false;
};

}  // namespace memtide
