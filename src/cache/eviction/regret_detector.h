// Detects that the cache has begun to miss more than LRU would: a one-sided CUSUM test over the sampled gets
// on which the two disagree. Earlier gains give no credit. Not thread-safe.
#pragma once

#include "cache/eviction/parameters.h"

namespace memtide::eviction {

class RegretDetector {
 public:
  // `weight` is the number of gets that the sample stands for.
  void record_get(bool is_hit, bool is_lru_hit, double weight) {
    if (is_hit == is_lru_hit) return;
    regret_ += is_lru_hit ? weight : -weight;
    variance_ += weight * weight;
    if (regret_ <= 0) *this = {};
  }

  // Returns true, and restarts the test, if the regret is significant.
  bool finish_epoch() {
    const bool is_significant = regret_ * regret_ > kRegretConfidence * kRegretConfidence * variance_;
    const double share = is_significant ? 0 : 1 - (1 / kEvidenceEpochs);
    regret_ *= share;
    variance_ *= share;
    return is_significant;
  }

  void visit_state(auto& visit) { visit(regret_, variance_); }

 private:
  double regret_ = 0;  // In misses.
  double variance_ = 0;
};

}  // namespace memtide::eviction
