// What one thread counts and buffers for one tenant, so that a hit writes no shared cache line. Only its
// thread writes it; any thread may read the counts.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/types.h"
#include "cache/cache_statistics.h"
#include "mrc/key_event.h"

namespace memtide {

// A sum with a single writer, which therefore needs no read-modify-write instruction.
class ThreadCounter {
 public:
  void add(int64_t amount) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  int64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<int64_t> value_{0};
};

struct alignas(kCacheLineBytes) ThreadState {
  void count(Counter counter, int64_t amount = 1) { counters[static_cast<size_t>(counter)].add(amount); }

  std::array<ThreadCounter, static_cast<size_t>(Counter::kCount)> counters;
  ThreadCounter entry_count;  // This thread's net change; only the sum over threads is meaningful.
  ThreadCounter live_bytes;   // Likewise.

  uint32_t promotion_candidate_count = 0;
  std::vector<KeyEvent> key_events;
};

}  // namespace memtide
