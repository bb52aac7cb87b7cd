// The period at the start of a lender's outage in which mutations wait for the lender, instead of failing.
// All tenants share it, so an outage delays a connection once and not once per request. Thread-safe.
#pragma once

#include <algorithm>
#include <chrono>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/waiter_list.h"

namespace memtide {

class OutageWait {
 public:
  // The transport ends the period after this time at the latest.
  static constexpr Duration kMaxDuration = std::chrono::seconds(1);

  void start_period() {
    const std::scoped_lock lock(mutex_);
    is_active_ = true;
  }

  void end_period() {
    std::unique_lock lock(mutex_);
    is_active_ = false;
    const std::vector<std::shared_ptr<WaiterList>> lists = std::exchange(lists_, {});
    lock.unlock();
    for (const std::shared_ptr<WaiterList>& list : lists) list->notify_waiters();
  }

  // Returns false outside the period. Otherwise `waiters` is notified at its end.
  bool try_subscribe(const std::shared_ptr<WaiterList>& waiters) {
    const std::scoped_lock lock(mutex_);
    if (!is_active_) return false;
    waiters->begin_wait();
    if (std::ranges::find(lists_, waiters) == lists_.end()) lists_.push_back(waiters);
    return true;
  }

 private:
  std::mutex mutex_;
  bool is_active_ = false;
  std::vector<std::shared_ptr<WaiterList>> lists_;
};

}  // namespace memtide
