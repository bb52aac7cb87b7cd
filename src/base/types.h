// Identifiers and byte units that all components share.
#pragma once

#include <algorithm>
#include <bit>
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

// The fewest local pages for a tenant that starts with a size of `size_pages`. They hold at least 16
// segments. Its empty index takes up to 1/1024 of that size, and an index may fill only half of the local
// pages.
constexpr uint32_t get_min_tenant_pages(uint32_t size_pages) {
  return std::max(std::clamp(std::bit_floor(size_pages) / 16, kMinTenantPages, 16U), size_pages / 512);
}

// The most pages that a tenant can be configured with: half of its segment ids, for segments of up to 1 MiB.
constexpr uint32_t get_max_tenant_pages(uint32_t page_bytes) {
  return (uint32_t{1} << 21) / std::max<uint32_t>(1, page_bytes / kMiB);
}

// Position of a page in one server's arena.
using PageIndex = uint32_t;

// Increases on every change of a page's owner. Never repeats for a page within an incarnation.
// The ledger in the admin API calls it `epoch`.
using LeaseGeneration = uint64_t;

// Random nonzero identity of one run of a server process.
using Incarnation = uint64_t;

}  // namespace memtide
