// Detects that a tenant's writes accelerate, so that the market sees a surge as it starts. The cache requests
// maintenance for each segment that it fills, and the detector compares the requests of successive report
// intervals.
//
// Any thread may call record_request. One thread at a time calls start_interval.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace memtide {

class BurstDetector {
 public:
  // Returns true for at most one request of an interval, and never before the first interval.
  bool record_request() { return request_count_.fetch_add(1, std::memory_order_relaxed) + 1 == threshold_; }

  void start_interval() {
    const uint32_t request_count = request_count_.exchange(0, std::memory_order_relaxed);
    // The threshold decays, since an interval may be short.
    threshold_ = std::max(kMinExcessCount + (kBurstFactor * request_count), threshold_ * 3 / 4);
  }

 private:
  // A burst exceeds kBurstFactor times the previous interval's requests by kMinExcessCount.
  static constexpr uint32_t kBurstFactor = 2;
  static constexpr uint32_t kMinExcessCount = 3;

  std::atomic<uint32_t> request_count_{0};
  std::atomic<uint32_t> threshold_{0};
};

}  // namespace memtide
