// Cache prefetches. An address need not be valid.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.h"

namespace memtide {

// kWrite also takes the line from other cores, so that a later store or atomic operation does not wait.
enum class PrefetchIntent : uint8_t { kRead, kWrite };

// Prefetches each cache line that overlaps the `byte_count` bytes at `offset` from `base`.
template <PrefetchIntent kIntent>
[[gnu::always_inline]] inline void prefetch_range(const void* base, size_t offset, size_t byte_count) {
  const uintptr_t start = reinterpret_cast<uintptr_t>(base) + offset;
  for (uintptr_t line = start & -kCacheLineBytes; line < start + byte_count; line += kCacheLineBytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(line), static_cast<int>(kIntent));
  }
}

[[gnu::always_inline]] inline void prefetch_for_write(const void* address) { __builtin_prefetch(address, 1); }

}  // namespace memtide
