// The writes that one tenant's connections have received and that the server has delayed, in the order of
// their registration. A write of the same key on another connection waits for them. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <set>
#include <span>

#include "base/clock.h"
#include "base/types.h"

namespace memtide {

// Detects intervals in which the process has not run. A timer calls record_tick. Thread-safe.
class PauseDetector {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(2);
  static constexpr Duration kMinPause = std::chrono::milliseconds(10);
  static constexpr Duration kMinLongPause = std::chrono::milliseconds(50);

  // Includes a pause that ends with this call.
  uint64_t get_pause_count() {
    if (Clock::now() - tick_time_.load() >= kMinPause) [[unlikely]]
      record_tick();
    return pause_count_;
  }
  // The value of get_pause_count after the latest pause of kMinLongPause or more.
  uint64_t get_last_long_pause() const { return last_long_pause_; }
  void record_tick();

 private:
  std::mutex mutex_;
  std::atomic<TimePoint> tick_time_{Clock::now()};
  std::atomic<uint64_t> pause_count_{0};
  std::atomic<uint64_t> last_long_pause_{0};
};

class PendingWrites {
 public:
  struct Write {
    uint64_t hash = 0;
    uint64_t request_index = 0;  // Counts the requests of its connection.
    bool is_replacement = false;
  };

  // One connection's part of the table.
  class Queue {
   public:
    bool empty() const { return writes_.empty(); }

   private:
    friend class PendingWrites;

    std::deque<std::pair<Write, uint64_t>> writes_;  // With their sequence numbers.
    uint64_t flush_sequence_ = 0;                    // Of a flush that waits, or 0.
  };

  enum class Admission : uint8_t { kExecute, kWait, kInvalidate };

  bool empty() const { return write_count_ == 0; }
  // With `is_unordered`, the writes cannot be ordered against other unordered ones.
  void add_writes(Queue& queue, std::span<const Write> writes, bool is_unordered);
  // Removes those before `end_request_index`.
  void remove_writes(Queue& queue, uint64_t end_request_index);
  Admission admit_write(const Queue& queue, uint64_t hash, uint64_t request_index);
  bool admit_flush(Queue& queue);

 private:
  struct Entry {
    const Queue* queue = nullptr;
    uint64_t request_index = 0;
    bool is_replacement = false;
    bool is_unordered = false;
    bool has_conflict = false;
  };

  alignas(kCacheLineBytes) std::atomic<size_t> write_count_{0};
  alignas(kCacheLineBytes) std::mutex mutex_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Entry, 1>> entries_;
  std::set<const Queue*> queues_;
  uint64_t next_sequence_ = 1;
};

}  // namespace memtide
