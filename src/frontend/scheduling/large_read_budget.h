// Bounds the large borrowed values that all workers hold at once for one tenant. Requests are granted in
// their order, and one that exceeds the limit is granted when it is the only one. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <utility>

namespace memtide {

class LargeReadBudget {
 public:
  // Called on any thread when try_acquire_bytes may succeed. It must not use the budget.
  using Waiter = std::function<void()>;

  // `get_withheld_bytes` returns by how much the limit is lowered at present. Any thread calls it.
  explicit LargeReadBudget(std::function<size_t()> get_withheld_bytes = [] { return size_t{0}; })
      : get_withheld_bytes_(std::move(get_withheld_bytes)) {}

  void set_max_bytes(size_t byte_count);

  // After false, `waiter` is queued until a call succeeds or until cancel_wait.
  bool try_acquire_bytes(const Waiter& waiter, size_t byte_count);
  void cancel_wait(const Waiter& waiter);
  void release_bytes(size_t byte_count);

 private:
  // Requires the mutex.
  void wake_first_waiter() const;

  const std::function<size_t()> get_withheld_bytes_;
  std::mutex mutex_;
  size_t max_bytes_ = SIZE_MAX;
  size_t held_bytes_ = 0;
  std::deque<const Waiter*> waiters_;
};

}  // namespace memtide
