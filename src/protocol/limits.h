// Bounds on one request. docs/protocol.md states them.
#pragma once

#include <cstddef>

#include "base/types.h"

namespace memtide {

// A longer get, gets, gat or gats is executed as it arrives.
inline constexpr size_t kMaxLineBytes = 8 * kKiB;
inline constexpr size_t kMaxCredentialBytes = kKiB;
inline constexpr size_t kMaxOpaqueTokenBytes = 33;  // The flag O and 32 bytes.

}  // namespace memtide
