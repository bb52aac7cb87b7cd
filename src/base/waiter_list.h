// Callbacks that wait for the end of a condition. Thread-safe.
#pragma once

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace memtide {

class WaiterList {
 public:
  // Call before the last check of the condition, so that no notification between that check and add_waiter
  // is lost.
  void begin_wait() {
    const std::scoped_lock lock(mutex_);
    is_waiting_ = true;
  }

  // Calls `callback` once: in the next notify_waiters, or now if one has followed the last begin_wait.
  void add_waiter(std::function<void()> callback) {
    std::unique_lock lock(mutex_);
    if (is_waiting_) {
      callbacks_.push_back(std::move(callback));
      return;
    }
    lock.unlock();
    callback();
  }

  void notify_waiters() {
    std::unique_lock lock(mutex_);
    is_waiting_ = false;
    const std::vector<std::function<void()>> callbacks = std::exchange(callbacks_, {});
    lock.unlock();
    for (const std::function<void()>& callback : callbacks) callback();
  }

 private:
  std::mutex mutex_;
  bool is_waiting_ = false;
  std::vector<std::function<void()>> callbacks_;
};

}  // namespace memtide
