// A lender's outage, for the replies that have begun and so wait for its end. All tenants share it.
// Thread-safe.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/waiter_list.h"

namespace memtide {

class OutageWait {
 public:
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
