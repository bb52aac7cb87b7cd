// The result type for expected failures, such as bad input or a port in use.
#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <system_error>
#include <tl/expected.hpp>
#include <utility>

namespace memtide {

// Holds a value, or an error message that is complete enough to show to the user.
template <typename T = void>
using Result = tl::expected<T, std::string>;

template <typename... Args>
tl::unexpected<std::string> make_error(fmt::format_string<Args...> format, Args&&... args) {
  return tl::unexpected<std::string>(fmt::format(format, std::forward<Args>(args)...));
}

// The message for the calling thread's errno.
inline std::string describe_errno() { return std::generic_category().message(errno); }

}  // namespace memtide
