// Bounds the remote items that one tenant's connections on one worker have requested and not yet sent. That
// bounds their memory, and the queue that any other read finds on the link to a lender. Each level (see
// turn_queue.h) has a window of its own, so small reads never wait for large ones.
//
// Not thread-safe.
#pragma once

#include <array>
#include <cstddef>
#include <functional>
#include <utility>

#include "frontend/scheduling/large_read_budget.h"
#include "frontend/scheduling/turn_queue.h"

namespace memtide {

class RemoteWindow {
 public:
  // Of each level. A larger share is granted when it is the only one, and the tenant's budget allows it.
  static constexpr size_t kWindowBytes = kMiB;

  // `on_budget_free` is called on any thread, and must lead to a call of grant_waiting_shares.
  RemoteWindow(LargeReadBudget& budget, const LargeReadBudget::Waiter& on_budget_free) : budget_(budget) {
    for (Level& level : levels_) level.budget_waiter = on_budget_free;
  }

  void grant_waiting_shares() {
    for (Level& level : levels_) grant_shares(level);
  }

  // One connection's part of the window.
  class Share : public QueueHook {
   public:
    // `on_granted` ends a wait. It must not use the window.
    Share(RemoteWindow& window, std::function<void()> on_granted)
        : window_(&window), on_granted_(std::move(on_granted)) {}
    ~Share() { release_bytes(); }
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;

    // Replaces the share with one of `byte_count` bytes. Returns false if it has to wait. The first call
    // after `on_granted` returns true.
    bool try_acquire_bytes(size_t level, size_t byte_count);
    void shrink_to(size_t byte_count);
    // Also ends a wait.
    void release_bytes();
    void set_window(RemoteWindow& window) {
      release_bytes();
      window_ = &window;
    }

    bool is_waiting() const { return is_linked(); }
    bool is_held() const { return byte_count_ > 0 && !is_waiting(); }

   private:
    friend class RemoteWindow;

    RemoteWindow* window_;
    std::function<void()> on_granted_;
    size_t byte_count_ = 0;
    uint8_t level_ = 0;
    bool has_unused_grant_ = false;
    bool uses_budget_ = false;
  };

 private:
  struct Level {
    bool has_space(size_t byte_count) const {
      return held_bytes == 0 || held_bytes + byte_count <= kWindowBytes;
    }

    size_t held_bytes = 0;
    IntrusiveQueue<Share> waiters;
    LargeReadBudget::Waiter budget_waiter;  // Queued only for the first of `waiters`.
  };

  bool try_hold_bytes(Level& level, const Share& share);
  void grant_shares(Level& level);

  LargeReadBudget& budget_;
  std::array<Level, kLevelCount> levels_;
};

}  // namespace memtide
