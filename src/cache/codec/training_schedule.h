// Decides when a tenant trains a dictionary, and on how many bytes. Time is counted in written bytes.
//
// The first training comes early, on a small sample. Each further one comes after four times the bytes, up to
// a limit that keeps training below the cost of compressing. A change of the compression ratio brings the
// next one forward. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>

#include "cache/codec/value_compressor.h"

namespace memtide {

struct TrainingOutcome {
  bool is_compressible = false;  // With the active dictionary, the new one or none.
  bool has_new_dictionary = false;
};

class TrainingSchedule {
 public:
  static constexpr uint64_t kMinSampleBytes = 256 * kKiB;
  static constexpr uint64_t kMaxSampleBytes = 32 * kMiB;

  // A sample has at most half of the tenant's `size_bytes`.
  TrainingSchedule(const WriteTotals& totals, uint64_t size_bytes);

  // Returns the size of the sample if a training is due.
  std::optional<uint64_t> poll_training(const WriteTotals& totals);
  void record_start(const WriteTotals& totals);
  void record_outcome(const WriteTotals& totals, TrainingOutcome outcome);
  uint64_t get_max_sample_bytes() const { return max_sample_bytes_; }

  void visit_state(auto& visit) {
    visit(max_sample_bytes_, start_bytes_, due_bytes_, last_due_bytes_, interval_bytes_, is_compressible_,
          window_start_, expected_ratio_, window_scale_, has_drifted_);
  }

 private:
  void detect_drift(const WriteTotals& totals);

  uint64_t max_sample_bytes_;
  uint64_t start_bytes_;  // Of this generation of dictionaries.
  uint64_t due_bytes_;
  uint64_t last_due_bytes_ = 0;  // Of the latest training.
  uint64_t interval_bytes_ = kMinSampleBytes;
  bool is_compressible_ = false;

  WriteTotals window_start_;
  std::optional<double> expected_ratio_;  // Of the first window after the latest training.
  uint32_t window_scale_ = 1;             // Doubles with each drift that led to no new dictionary.
  bool has_drifted_ = false;
};

}  // namespace memtide
