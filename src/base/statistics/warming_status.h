// A snapshot of a tenant's `warm_from`, for the admin interface.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace memtide {

enum class WarmingState : uint8_t {
  kCopying,
  kPostponed,    // Clients write to the source and none has come here, so a copy would be outdated.
  kCopied,       // Misses still read through, and writes still invalidate the source.
  kFull,         // Likewise, but the tenant has no space for the rest.
  kUnreachable,  // The source does not answer. Misses are answered at once.
  kEnding,       // Writes wait until the end is saved.
  kEnded,
};

// By WarmingState.
inline constexpr auto kWarmingStateNames = std::to_array<std::string_view>(
    {"copying", "postponed", "copied", "full", "unreachable", "ending", "ended"});

struct WarmingStatus {
  std::string source;
  WarmingState state = WarmingState::kCopying;
  std::string last_error;
  uint64_t source_items = 0;  // Its latest `curr_items`.
  uint64_t listed_keys = 0;   // In the current pass of the copy.
  // The rest are cumulative.
  uint64_t copied_items = 0;
  uint64_t read_through_hits = 0;
  uint64_t read_through_misses = 0;
  uint64_t invalidations = 0;
  uint64_t foreign_writes = 0;  // Stores, touches and arithmetic at the source since the first request here.
};

}  // namespace memtide
