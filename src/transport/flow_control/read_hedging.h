// When a read that has an alternative page leaves its lender. It is sent to the other lender, and its first
// reply is discarded, so two replies never share a destination. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>

#include "memory/page_io.h"

namespace memtide {

// A lender that reads avoid for its latency gets an empty read this often, which shows when it recovers.
inline constexpr Duration kLatencyProbeInterval = std::chrono::milliseconds(50);

// For a read that would fail, or wait for an outage. It can return once, since the other lender may fail too.
inline bool can_fail_over(const PageRead& read) {
  return read.switch_count < 2 && !read.alternative.lender->is_suspect();
}

// The latency of one lender's item reads.
class LatencyEstimator {
 public:
  // It rises faster than it falls, so that a lender that pauses often stays slow between its pauses.
  void record_latency(Duration latency) {
    if (mean_ == Duration::zero()) mean_ = tail_ = latency;
    mean_ += (latency - mean_) / (latency > mean_ ? 4 : 8);
    // The steps balance when 1 sample in 100 is above the estimate.
    tail_ += latency > tail_ ? tail_ * 99 / 1000 : -tail_ / 1000;
  }
  void record_silence(Duration silence) { mean_ = std::max(mean_, silence); }

  Duration get_mean() const { return mean_; }
  Duration get_p99() const { return tail_; }

 private:
  Duration mean_{};
  Duration tail_{};
};

// Hedges add at most 5% to the reads that have an alternative. Failovers are not counted.
class HedgeBudget {
 public:
  void record_read() { credit_ = std::min(credit_ + 1, kMaxBurst * kReadsPerHedge); }

  // For a read whose lender has been silent for `silence`, which exceeds its p99.
  bool try_hedge(const PageRead& read, Duration silence) {
    if (credit_ < kReadsPerHedge || read.switch_count > 0 ||
        read.alternative.lender->get_expected_latency() >= silence) {
      return false;
    }
    credit_ -= kReadsPerHedge;
    return true;
  }

 private:
  static constexpr uint32_t kReadsPerHedge = 20;
  static constexpr uint32_t kMaxBurst = 256;

  uint32_t credit_ = 0;  // In reads.
};

}  // namespace memtide
