// Finds a tenant's most requested keys in a uniform sample of its requests. It samples only while someone
// asks, and otherwise holds no key and costs one load for each group of requests. Thread-safe.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace memtide {

// The counts are estimates for the time since the sampling started.
struct HotKeyReport {
  struct Entry {
    std::string key;
    uint64_t request_count = 0;
  };

  Duration duration{};
  uint64_t request_count = 0;
  std::vector<Entry> entries;  // The most requested first.
};

class HotKeySampler {
 public:
  static constexpr size_t kMaxSampleCount = 4096;
  static constexpr size_t kMaxReportedKeyCount = 20;
  // The sampling ends this long after the last report.
  static constexpr Duration kTimeout = std::chrono::seconds(10);

  // Starts the sampling, or extends it.
  HotKeyReport make_report(TimePoint now);

  bool is_active() const { return end_time_.load(std::memory_order_relaxed) != TimePoint::min(); }
  void record_request(std::string_view key, TimePoint now);

 private:
  // Requires the mutex.
  void stop_if_due(TimePoint now);

  // These two are written under the mutex.
  std::atomic<TimePoint> end_time_{TimePoint::min()};
  std::atomic<uint64_t> requests_per_sample_{1};  // Doubles, and half of the samples go, at kMaxSampleCount.
  std::mutex mutex_;
  TimePoint start_time_;
  std::vector<std::string> samples_;
};

}  // namespace memtide
