// How the simulator reports a broken promise or a broken contract of the tracker.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

#include "base/result.h"

namespace memtide::sim {

class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void require_condition(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (!condition) {
    throw Violation(fmt::format(format, std::forward<Args>(args)...));
  }
}

inline void require_success(const Result<>& result) {
  if (!result) throw Violation(result.error());
}

}  // namespace memtide::sim
