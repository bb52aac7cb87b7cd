// How the restoration of a state fails.
#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace memtide {

// A state is malformed or inconsistent.
class StateError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void require_state(bool condition, fmt::format_string<Args...> format, Args&&... args) {
  if (!condition) [[unlikely]] {
    throw StateError(fmt::format(format, std::forward<Args>(args)...));
  }
}

}  // namespace memtide
