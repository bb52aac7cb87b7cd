// Runs writes that can block without a bound, such as to a pipe or a disk, in order on a thread of its own.
// Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "base/clock.h"

namespace memtide {

class BackgroundWriter {
 public:
  // Throws std::system_error if the system refuses a thread.
  explicit BackgroundWriter(const std::string& thread_name, bool is_pausable = true);
  // Does not wait for unfinished writes. They go on, so each must own what it uses.
  ~BackgroundWriter();
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;

  void submit_write(std::function<void()> write);
  // Waits for the writes that have been submitted. Returns false once one of them is older than `timeout`, so
  // all callers share one wait for a stalled device.
  bool wait_for_writes(Duration timeout);
  bool is_idle() { return wait_for_writes(Duration::zero()); }

  // Waits until no pausable writer of this process has a write left. None then starts one until the result is
  // destroyed. Returns null after `timeout`.
  static std::shared_ptr<void> pause_writers(Duration timeout);

 private:
  struct Queue;

  const std::shared_ptr<Queue> queue_;  // Shared with the thread.
  std::thread thread_;
};

}  // namespace memtide
