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

  explicit TrainingSchedule(const WriteTotals& totals)
      : start_bytes_(totals.plain_bytes), due_bytes_(start_bytes_ + kMinSampleBytes), window_start_(totals) {}

  // Returns the size of the sample if a training is due. `capacity_bytes` covers both tiers.
  std::optional<uint64_t> poll_training(const WriteTotals& totals, uint64_t capacity_bytes);
  void record_start(const WriteTotals& totals, uint64_t capacity_bytes);
  void record_outcome(const WriteTotals& totals, TrainingOutcome outcome);

 private:
  void detect_drift(const WriteTotals& totals, uint64_t max_sample_bytes);

  uint64_t start_bytes_;  // Of this generation of dictionaries.
  uint64_t due_bytes_;
  uint64_t interval_bytes_ = kMinSampleBytes;
  bool is_compressible_ = false;

  WriteTotals window_start_;
  std::optional<double> expected_ratio_;  // Of the first window after the latest training.
  uint32_t window_scale_ = 1;             // Doubles with each drift that led to no new dictionary.
  bool has_drifted_ = false;
};

}  // namespace memtide
