// Fork-join parallelism over a range of indexes.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <thread>
#include <vector>

namespace memtide {

// Calls task(index) for each index below `task_count`, on up to `thread_count` threads, and waits for all.
template <typename Task>
void run_in_parallel(size_t task_count, size_t thread_count, const Task& task) {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(task_count, thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < task_count; index = next_index++) task(index);
    });
  }
}

}  // namespace memtide
