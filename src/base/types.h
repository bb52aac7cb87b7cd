// Identifiers and byte units that all components share.
#pragma once

#include <cstddef>
#include <cstdint>

namespace memtide {

inline constexpr uint64_t kKiB = uint64_t{1} << 10;
inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;
inline constexpr size_t kCacheLineBytes = 64;

// The page size is a power of two in this range.
inline constexpr uint32_t kMinPageBytes = 16 * kKiB;
inline constexpr uint32_t kMaxPageBytes = 16 * kMiB;

// The fewest local pages with which a tenant's cache works.
inline constexpr uint32_t kMinTenantPages = 4;

// Position of a page in one server's arena.
using PageIndex = uint32_t;

// Increases on every change of a page's owner. Never repeats for a page within an incarnation.
using Epoch = uint64_t;

// Random nonzero identity of one run of a server process.
using Incarnation = uint64_t;

}  // namespace memtide
