#include "frontend/scheduling/remote_window.h"

#include <malloc.h>

namespace memtide {
namespace {

// malloc keeps freed memory for the same thread, so each worker would keep the largest value that it has
// read.
constexpr size_t kMinTrimmedBytes = 4 * kMiB;

}  // namespace

bool RemoteWindow::Share::try_acquire_bytes(size_t level, size_t byte_count) {
  if (std::exchange(has_unused_grant_, false)) return true;
  release_bytes();
  level_ = static_cast<uint8_t>(level);
  byte_count_ = byte_count;
  uses_budget_ = byte_count > kWindowBytes;
  Level& state = window_->levels_[level];
  if (state.waiters.empty() && window_->try_hold_bytes(state, *this)) return true;
  state.waiters.push_back(*this);
  return false;
}

void RemoteWindow::Share::shrink_to(size_t byte_count) {
  has_unused_grant_ = false;
  if (byte_count >= byte_count_) return;
  Level& level = window_->levels_[level_];
  const size_t released_bytes = std::exchange(byte_count_, byte_count) - byte_count;
  level.held_bytes -= released_bytes;
  if (released_bytes >= kMinTrimmedBytes) malloc_trim(0);
  if (uses_budget_) window_->budget_.release_bytes(released_bytes);
  window_->grant_shares(level);
}

void RemoteWindow::Share::release_bytes() {
  if (!is_waiting()) return shrink_to(0);
  Level& level = window_->levels_[level_];
  if (uses_budget_ && &level.waiters.front() == this) window_->budget_.cancel_wait(level.budget_waiter);
  unlink();
  byte_count_ = 0;
  window_->grant_shares(level);
}

bool RemoteWindow::try_hold_bytes(Level& level, const Share& share) {
  if (!level.has_space(share.byte_count_) ||
      (share.uses_budget_ && !budget_.try_acquire_bytes(level.budget_waiter, share.byte_count_)))
    return false;
  level.held_bytes += share.byte_count_;
  return true;
}

void RemoteWindow::grant_shares(Level& level) {
  while (!level.waiters.empty() && try_hold_bytes(level, level.waiters.front())) {
    Share& share = level.waiters.front();
    level.waiters.pop_front();
    share.has_unused_grant_ = true;
    share.on_granted_();
  }
}

}  // namespace memtide
