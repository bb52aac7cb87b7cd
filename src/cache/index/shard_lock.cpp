#include "cache/index/shard_lock.h"

#include <thread>

namespace memtide {

void ShardLock::wait_and_lock() {
  constexpr int kSpinsBeforeYield = 2000;
  for (int spin_count = 0; (get_version() & 1) != 0 || !try_lock(); ++spin_count) {
    if (spin_count >= kSpinsBeforeYield) std::this_thread::yield();
  }
}

}  // namespace memtide
