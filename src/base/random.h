// Unpredictable numbers, for incarnations, secrets and nonces. Thread-safe.
#pragma once

#include <sys/random.h>

#include <cerrno>
#include <cstdint>
#include <system_error>

namespace memtide {

// Never returns 0. Throws std::system_error if the kernel has no getrandom.
inline uint64_t generate_secret() {
  uint64_t value = 0;
  while (value == 0) {
    if (getentropy(&value, sizeof(value)) != 0)
      throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return value;
}

}  // namespace memtide
