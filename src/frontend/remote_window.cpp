#include "frontend/remote_window.h"

namespace memtide {

bool RemoteWindow::Share::try_acquire_bytes(size_t level, size_t byte_count) {
  if (std::exchange(has_unused_grant_, false)) return true;
  release_bytes();
  level_ = static_cast<uint8_t>(level);
  byte_count_ = byte_count;
  Level& state = window_.levels_[level];
  if (!state.waiters.empty() || !state.has_space(byte_count)) {
    state.waiters.push_back(*this);
    return false;
  }
  state.held_bytes += byte_count;
  return true;
}

void RemoteWindow::Share::shrink_to(size_t byte_count) {
  has_unused_grant_ = false;
  if (byte_count >= byte_count_) return;
  Level& level = window_.levels_[level_];
  level.held_bytes -= std::exchange(byte_count_, byte_count) - byte_count;
  grant_shares(level);
}

void RemoteWindow::Share::release_bytes() {
  if (!is_waiting()) return shrink_to(0);
  unlink();
  byte_count_ = 0;
  grant_shares(window_.levels_[level_]);
}

void RemoteWindow::grant_shares(Level& level) {
  while (!level.waiters.empty() && level.has_space(level.waiters.front().byte_count_)) {
    Share& share = level.waiters.front();
    level.waiters.pop_front();
    level.held_bytes += share.byte_count_;
    share.has_unused_grant_ = true;
    share.on_granted_();
  }
}

}  // namespace memtide
