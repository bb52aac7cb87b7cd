// Detects items that wait long for their only read, such as carts, tokens and jobs. LRU would renew those
// that have been read, at the cost of the unread ones, and the solver would need a turnover of misses to
// learn that. Not thread-safe.
#pragma once

#include <algorithm>
#include <utility>

#include "cache/eviction/item_class.h"
#include "cache/eviction/parameters.h"

namespace memtide::eviction {

class SingleReadDetector {
 public:
  // `weight` is the number of items that the sample stands for.
  void record_write(ItemClass item_class, double weight) {
    if (item_class == kWritten) write_weight_ += weight;
  }
  // The class and the age are those before the read, which may have missed.
  void record_read(ItemClass item_class, int age, double weight) {
    if (item_class == kReadLater) second_read_weight_ += weight;
    if (item_class != kWritten || age < min_age_ || age >= kEpochsPerTurnover) return;
    has_read_ = true;
    recent_read_weight_ += weight;
    first_read_weight_ += weight;
    sample_count_ += 1;
  }

  // Returns true if most new items get a late first read, and few a second. See EpochSummary for the share.
  bool finish_epoch(double local_horizon_share) {
    min_age_ = std::max(2, static_cast<int>(kMinSingleReadAge * local_horizon_share));
    // One burst of reads says nothing about the items that are written after it.
    const bool is_steady = std::exchange(had_read_, has_read_) && has_read_;
    has_read_ = false;
    const bool is_detected = is_steady && sample_count_ >= kMinSingleReadSampleCount &&
                             2 * recent_read_weight_ > write_weight_ &&
                             second_read_weight_ < kMaxSecondReadShare * first_read_weight_;
    for (double* value : {&write_weight_, &recent_read_weight_}) *value /= 2;
    for (double* value : {&first_read_weight_, &second_read_weight_, &sample_count_})
      *value *= 1 - (1.0 / kMinSingleReadAge);
    return is_detected;
  }

  void visit_state(auto& visit) {
    visit(has_read_, had_read_, write_weight_, recent_read_weight_, first_read_weight_, second_read_weight_,
          sample_count_);
  }

 private:
  int min_age_ = kMinSingleReadAge;  // Of a late read.
  // A late first read, in this epoch and in the previous one.
  bool has_read_ = false;
  bool had_read_ = false;
  // Of about two epochs, since the first reads begin shortly before the first eviction.
  double write_weight_ = 0;
  double recent_read_weight_ = 0;
  // Of about kMinSingleReadAge epochs.
  double first_read_weight_ = 0;
  double second_read_weight_ = 0;
  double sample_count_ = 0;
};

}  // namespace memtide::eviction
