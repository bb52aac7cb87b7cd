// How a connection waits: until any thread wakes it, or until a deadline. The waiters of one tenant on one
// worker share a timer, and one posted task for all wakeups that are pending.
//
// Only Waiter::wake and its callbacks are thread-safe. Everything else runs on the worker's thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <functional>
#include <memory>
#include <mutex>

#include "base/clock.h"

namespace memtide {

class WaitQueue;
class Worker;

class Waiter : public boost::intrusive::list_base_hook<>, public boost::intrusive::set_base_hook<> {
 public:
  // `on_ready` may destroy the waiter. It can be late for a wait that has ended otherwise.
  Waiter(WaitQueue& queue, std::function<void()> on_ready);
  // Cancels a pending wakeup and the deadline. Requires that no thread can still call `wake`.
  ~Waiter() { leave_queue(); }
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Cancels and requires what the destructor does.
  void set_queue(WaitQueue& queue);

  // Leads to `on_ready`, which also cancels the deadline.
  void wake();
  // Calls `wake`. It lives as long as the waiter.
  const std::function<void()>& get_callback() const { return callback_; }
  // Returns one for a resource that cannot cancel it. It does nothing after the destructor or set_queue.
  std::function<void()> make_weak_callback();

  // Replaces the previous deadline. TimePoint::max() is none.
  void set_deadline(TimePoint deadline);
  void cancel_deadline() {
    if (deadline_ != TimePoint::max()) set_deadline(TimePoint::max());
  }

  friend bool operator<(const Waiter& left, const Waiter& right) { return left.deadline_ < right.deadline_; }

 private:
  friend class WaitQueue;

  struct Link {
    std::mutex mutex;
    Waiter* waiter = nullptr;
  };

  void leave_queue();

  WaitQueue* queue_;
  const std::function<void()> on_ready_;
  const std::function<void()> callback_{[this] { wake(); }};
  std::shared_ptr<Link> link_;  // For weak callbacks.
  TimePoint deadline_ = TimePoint::max();
};

// Outlives its waiters. Must be owned by a shared_ptr.
class WaitQueue : public std::enable_shared_from_this<WaitQueue> {
 public:
  explicit WaitQueue(Worker& worker);

 private:
  friend class Waiter;

  void run_woken_waiters();
  void run_expired_waiters();
  void arm_timer();

  Worker& worker_;
  boost::intrusive::multiset<Waiter> timed_waiters_;
  boost::asio::steady_timer timer_;
  TimePoint timer_expiry_ = TimePoint::max();  // It stays armed for a cancelled deadline, which is cheaper.
  std::mutex mutex_;
  boost::intrusive::list<Waiter> woken_waiters_;
  bool is_task_posted_ = false;
};

}  // namespace memtide
