// Cache prefetches. An address need not be valid.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace memtide {

// Into the second-level cache, which tracks several times as many misses as the first. A batch's prefetches
// into the first level took twice as long. See journal/data-path-tuning.md.
[[gnu::always_inline]] inline void prefetch_line(const void* address) { __builtin_prefetch(address, 0, 2); }

// Takes the line from another core, so that a later store or atomic operation does not wait.
[[gnu::always_inline]] inline void prefetch_for_write(const void* address) { __builtin_prefetch(address, 1); }

enum class PrefetchIntent : uint8_t { kRead, kWrite };

// Prefetches each cache line that overlaps the `byte_count` bytes at `offset` from `base`.
template <PrefetchIntent kIntent = PrefetchIntent::kRead>
[[gnu::always_inline]] inline void prefetch_range(const void* base, size_t offset, size_t byte_count) {
  const uintptr_t start = reinterpret_cast<uintptr_t>(base) + offset;
  for (uintptr_t line = start & -kCacheLineBytes; line < start + byte_count; line += kCacheLineBytes)
    prefetch_line(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace memtide
