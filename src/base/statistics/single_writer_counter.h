// A counter that one thread writes and any thread reads, so that an update needs no locked instruction.
#pragma once

#include <atomic>

namespace memtide {

template <typename T>
class SingleWriterCounter {
 public:
  void add(T amount) { value_.store(get_value() + amount, std::memory_order_relaxed); }
  T get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<T> value_{0};
};

}  // namespace memtide
