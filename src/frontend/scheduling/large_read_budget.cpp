#include "frontend/scheduling/large_read_budget.h"

#include <algorithm>

namespace memtide {

void LargeReadBudget::set_max_bytes(size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  max_bytes_ = byte_count;
  wake_first_waiter();
}

bool LargeReadBudget::try_acquire_bytes(const Waiter& waiter, size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(waiters_, &waiter) == 0) waiters_.push_back(&waiter);
  if (waiters_.front() != &waiter ||
      (held_bytes_ > 0 && held_bytes_ + byte_count + get_withheld_bytes_() > max_bytes_))
    return false;
  held_bytes_ += byte_count;
  waiters_.pop_front();
  wake_first_waiter();
  return true;
}

void LargeReadBudget::cancel_wait(const Waiter& waiter) {
  const std::scoped_lock lock(mutex_);
  if (std::erase(waiters_, &waiter) > 0) wake_first_waiter();
}

void LargeReadBudget::release_bytes(size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  held_bytes_ -= byte_count;
  wake_first_waiter();
}

void LargeReadBudget::wake_first_waiter() const {
  if (!waiters_.empty()) (*waiters_.front())();
}

}  // namespace memtide
