// Why an item left the cache, or why a lookup missed.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace memtide {

enum class Cause : uint8_t {
  kUnknown,      // Misses only: the key was never stored, or its removal is no longer recorded.
  kUnavailable,  // Misses only: the remote read was shed or missed its deadline, or the lender is suspect.
  kExpired,
  kEvicted,
  kRecalled,
  kLenderLost,
  kFlushed,
  kCorrupted,
  kDeleted,   // Also by a failed store, which invalidates its key.
  kReplaced,  // Removals only.
};

inline constexpr std::array kCauses = {
    Cause::kUnknown,    Cause::kUnavailable, Cause::kExpired,   Cause::kEvicted, Cause::kRecalled,
    Cause::kLenderLost, Cause::kFlushed,     Cause::kCorrupted, Cause::kDeleted, Cause::kReplaced};
inline constexpr auto kMissCauses = std::span(kCauses).first<static_cast<size_t>(Cause::kReplaced)>();
inline constexpr auto kRemovalCauses = std::span(kCauses).subspan<static_cast<size_t>(Cause::kExpired)>();

// As in metric labels, `stats` and JSON.
constexpr std::string_view to_string(Cause cause) {
  constexpr std::array<std::string_view, kCauses.size()> kNames = {
      "unknown",     "unavailable", "expired",   "evicted", "recalled",
      "lender_lost", "flushed",     "corrupted", "deleted", "replaced"};
  return kNames[static_cast<size_t>(cause)];
}

}  // namespace memtide
