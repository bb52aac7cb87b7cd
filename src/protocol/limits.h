// Bounds on one request. docs/protocol.md states them.
#pragma once

#include <cstddef>

#include "base/types.h"

namespace memtide {

inline constexpr size_t kMaxLineBytes = 8 * kKiB;
inline constexpr size_t kMaxRetrievalLineBytes = 8 * kMiB;  // get, gets, gat and gats
inline constexpr size_t kMaxKeysPerRequest = 100'000;
inline constexpr size_t kMaxCredentialBytes = kKiB;
inline constexpr size_t kMaxOpaqueTokenBytes = 33;  // The flag O and 32 bytes.

}  // namespace memtide
