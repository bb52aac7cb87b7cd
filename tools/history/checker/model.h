// The sequential specification of one cache key, written from the memcached protocol and not from the server.
//
// An item may be evicted at any time, so a report of absence is always legal. After a retrieval's miss the
// value may be seen again. After any other command's report of absence it may not, and the item counts as
// lost. Every reply that is legal for an absent item is also legal for a present one, so eviction needs no
// transition of its own. With Operation::forbids_loss, no miss or other absence of an unexpired item is
// legal.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <compare>

#include "tools/history/checker/operation.h"

namespace memtide::history {

// Servers count expiry in whole seconds, on a clock that they may read once a second.
inline constexpr auto kExpiryTolerance = std::chrono::milliseconds(1500);

// A server notices a close within this time of its arrival, if other clients keep writing.
inline constexpr auto kCloseTolerance = std::chrono::milliseconds(20);

struct ItemState {
  Value value;
  uint64_t cas_token = 0;  // 0 until a reply has shown this version's token.
  // An operation that is invoked later must not find the item. The default means absent.
  TimePoint visible_until = TimePoint::min();
  // An operation that completes earlier finds the item, unless it has been lost.
  TimePoint unexpired_until = TimePoint::min();
  bool is_stale = false;
  bool has_recache_winner = false;

  bool operator==(const ItemState&) const = default;
};

// Events that are legal, but that a test may bound. An earlier field outweighs any number of the later ones.
struct AnomalyCounts {
  // Unexpired items that the server has evicted or lost.
  uint32_t lost_items = 0;
  // Refusals of a cas or a large add that report a removed item as present, while a lender is silent.
  uint32_t phantom_items = 0;
  // Like `lost_items`, but found by a command that invalidates the item of a silent lender.
  uint32_t invalidated_items = 0;

  AnomalyCounts operator+(const AnomalyCounts& other) const {
    return {lost_items + other.lost_items, phantom_items + other.phantom_items,
            invalidated_items + other.invalidated_items};
  }
  auto operator<=>(const AnomalyCounts&) const = default;
};

struct Transition {
  ItemState state;
  bool is_write = false;         // It stored a value or removed the key.
  AnomalyCounts anomalies = {};  // Those that it requires.
};

using Transitions = absl::InlinedVector<Transition, 4>;

// Empty if the operation's reply is illegal in `state`.
Transitions apply_operation(const ItemState& state, const Operation& operation);

// True if `abandoned` may not take effect after `write`, which was invoked after its connection had closed.
// A touch or `md I` changes no value, and updates of a value commute with one another and with its creation.
inline bool supersedes(const Operation& write, const Operation& abandoned) {
  const auto is_update = [](Command command) { return is_arithmetic(command) || is_concatenation(command); };
  if (is_retrieval(abandoned.command) || abandoned.command == Command::kTouch ||
      abandoned.command == Command::kInvalidate)
    return false;
  return !is_update(abandoned.command) || !(is_update(write.command) || write.command == Command::kAdd);
}

// False if the operation is legal in every state and leaves the set of legal replies unchanged.
bool constrains_history(const Operation& operation);

}  // namespace memtide::history
