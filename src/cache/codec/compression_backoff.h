// After a run of values that do not compress, skips more and more of them between two attempts. It counts
// each power of two of the size separately. Not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "cache/codec/value_frame.h"

namespace memtide {

class CompressionBackoff {
 public:
  // A size class in which one value in ten compresses rarely gets this far.
  static constexpr int kFailuresBeforeBackoff = 32;
  static constexpr int kMaxSkipCount = 500;

  // Returns false if the value should be skipped.
  bool try_start_attempt(size_t value_bytes) {
    uint16_t& skip_count = states_[get_size_class(value_bytes)].skip_count;
    if (skip_count == 0) return true;
    --skip_count;
    return false;
  }

  void record_attempt(size_t value_bytes, bool has_succeeded) {
    State& state = states_[get_size_class(value_bytes)];
    state.failure_count =
        has_succeeded ? 0 : std::min(state.failure_count + 1, kFailuresBeforeBackoff + kMaxSkipCount);
    state.skip_count = std::max(0, state.failure_count - kFailuresBeforeBackoff);
  }

  void visit_state(auto& visit) { visit(states_); }

 private:
  struct State {
    void visit_state(auto& visit) { visit(failure_count, skip_count); }

    uint16_t failure_count = 0;
    uint16_t skip_count = 0;
  };

  std::array<State, kSizeClassCount> states_{};
};

}  // namespace memtide
