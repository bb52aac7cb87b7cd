// Passes the ids of chains from the workers to the maintenance thread. Thread-safe.
#pragma once

#include <mutex>
#include <utility>
#include <vector>

#include "cache/log/chain.h"

namespace memtide {

class ChainIdQueue {
 public:
  void add_id(ChainId id) {
    const std::scoped_lock lock(mutex_);
    ids_.push_back(id);
  }
  std::vector<ChainId> take_ids() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(ids_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<ChainId> ids_;
};

}  // namespace memtide
