// Integer arithmetic that C++20's standard library lacks.
#pragma once

#include <algorithm>
#include <concepts>

namespace memtide {

// left - right, or 0 if that would be negative.
template <std::unsigned_integral T>
constexpr T subtract_saturating(T left, T right) {
  return left - std::min(left, right);
}

}  // namespace memtide
