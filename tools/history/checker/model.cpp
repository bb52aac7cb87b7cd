#include "tools/history/checker/model.h"

#include <algorithm>
#include <optional>

#include "base/arithmetic.h"

namespace memtide::history {
namespace {

bool is_visible(const ItemState& state, const Operation& operation) {
  return operation.invoked_at <= state.visible_until;
}

ItemState apply_ttl(ItemState state, const Operation& operation) {
  if (operation.ttl_seconds < 0) return {};
  const std::chrono::seconds ttl(operation.ttl_seconds);
  const bool expires = operation.ttl_seconds > 0;
  state.visible_until = expires && !is_unanswered(operation.reply)
                            ? operation.completed_at + ttl + kExpiryTolerance
                            : TimePoint::max();
  state.unexpired_until = expires ? operation.invoked_at + ttl - kExpiryTolerance : TimePoint::max();
  return state;
}

// A new version with the same expiry.
ItemState replace_value(ItemState state, const Value& value) {
  state.value = value;
  state.cas_token = 0;
  return state;
}

// A cas is invoked after the gets that supplied its token has completed. A version whose token no reply has
// shown is therefore another version.
bool matches_cas_token(const ItemState& state, const Operation& operation) {
  return state.cas_token == operation.cas_token && state.value == operation.observed;
}

// The first `mg` of a stale item wins, and the later ones see that.
bool are_recache_flags_legal(const ItemState& state, const RecacheFlags& flags, bool forbids_loss) {
  if (flags.is_stale != state.is_stale) return false;
  if (!state.is_stale || state.has_recache_winner)
    return !flags.has_won && flags.has_other_winner == state.has_recache_winner;
  // The winner can be an `mg` whose reply was lost, which is not recorded.
  return flags.has_won ? !flags.has_other_winner : flags.has_other_winner && !forbids_loss;
}

// Of a retrieval or a touch.
std::optional<ItemState> apply_retrieval(ItemState state, const Operation& operation) {
  if (const std::optional<RecacheFlags>& flags = operation.recache_flags) {
    if (!are_recache_flags_legal(state, *flags, operation.forbids_loss)) return std::nullopt;
    state.has_recache_winner = flags->has_won || flags->has_other_winner;
  }
  if (operation.reply == Reply::kOk && operation.command != Command::kTouch) {
    if (operation.observed != state.value) return std::nullopt;
    if (returns_cas_token(operation.command)) {
      if (state.cas_token != 0 && state.cas_token != operation.cas_token) return std::nullopt;
      state.cas_token = operation.cas_token;
    }
  }
  return applies_new_ttl(operation.command) ? apply_ttl(state, operation) : state;
}

std::optional<ItemState> apply_arithmetic(const ItemState& state, const Operation& operation) {
  Value value = state.value;
  const uint64_t delta = operation.argument.digest;
  value.digest = operation.command == Command::kIncrement ? value.digest + delta
                                                          : subtract_saturating(value.digest, delta);
  if (operation.reply == Reply::kOk && operation.observed.digest != value.digest) return std::nullopt;
  return replace_value(state, value);
}

ItemState apply_concatenation(ItemState state, const Operation& operation) {
  Value value = operation.command == Command::kAppend ? concatenate_values(state.value, operation.argument)
                                                      : concatenate_values(operation.argument, state.value);
  value.flags = state.value.flags;
  state.is_stale = state.has_recache_winner = false;
  return replace_value(state, value);
}

ItemState replace_with_stale_value(ItemState state, const Value& value) {
  state.is_stale = true;
  return replace_value(state, value);
}

// The item that a command with the meta flag N creates, if its reply permits that.
std::optional<ItemState> apply_vivification(const Operation& operation) {
  const bool has_value = operation.reply == Reply::kOk;
  ItemState state{.value = operation.argument};
  if (operation.command == Command::kVivifyingGet) {
    state = {.cas_token = operation.cas_token, .has_recache_winner = true};
    const RecacheFlags flags = operation.recache_flags.value_or(RecacheFlags{});
    if (has_value &&
        (operation.observed != Value{} || !flags.has_won || flags.is_stale || flags.has_other_winner))
      return std::nullopt;
  } else if (!operation.vivifies) {
    return std::nullopt;
  } else if (is_arithmetic(operation.command)) {
    state.value = {.digest = operation.initial_number};
    if (has_value && operation.observed.digest != operation.initial_number) return std::nullopt;
  }
  return apply_ttl(state, operation);
}

// The state after the operation has succeeded, if it can.
std::optional<ItemState> apply_success(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  const ItemState stored = apply_ttl({.value = operation.argument}, operation);
  if (command == Command::kSet || command == Command::kAdd) return stored;
  if (command == Command::kFlushAll) return ItemState{};
  if (!is_visible(state, operation)) return std::nullopt;
  if (is_retrieval(command) || command == Command::kTouch) return apply_retrieval(state, operation);
  if (is_arithmetic(command)) return apply_arithmetic(state, operation);
  if (is_concatenation(command)) return apply_concatenation(state, operation);
  switch (command) {
    case Command::kReplace:
      return stored;
    case Command::kCas:
      if (matches_cas_token(state, operation)) return stored;
      // Every token that a client has seen is older than the item's.
      if (!operation.invalidates || operation.cas_token == kUnissuedCasToken) return std::nullopt;
      return replace_with_stale_value(state, operation.argument);
    case Command::kInvalidate: {
      ItemState next = replace_with_stale_value(state, state.value);
      next.has_recache_winner = false;
      return next;
    }
    default:
      return ItemState{};
  }
}

bool can_report_existence(const ItemState& state, const Operation& operation) {
  if (!is_visible(state, operation)) return false;
  return operation.command == Command::kAdd ||
         (operation.command == Command::kCas && !matches_cas_token(state, operation) &&
          (!operation.invalidates || operation.cas_token == kUnissuedCasToken));
}

// True if the operation removes an item whose lender is silent, and then acts as after an eviction.
bool may_invalidate_item(const Operation& operation) {
  const Command command = operation.command;
  return operation.allows_outage &&
         (is_concatenation(command) || is_arithmetic(command) || command == Command::kVivifyingGet);
}

// The transition of a command that acts as if the item were absent.
Transition apply_absence(const ItemState& state, const Operation& operation, const ItemState& next = {}) {
  const Command command = operation.command;
  Transition transition{
      next, command == Command::kDelete || command == Command::kInvalidate || command == Command::kAdd};
  if (operation.completed_at < state.unexpired_until)
    ++(may_invalidate_item(operation) ? transition.anomalies.invalidated_items
                                      : transition.anomalies.lost_items);
  return transition;
}

// The miss of a `gat` or `mg T` whose item could not be read applies the TTL all the same. The item may
// also have been absent.
ItemState apply_miss(ItemState state, const Operation& operation) {
  if (is_plain_read(operation.command) || !is_visible(state, operation)) return state;
  const ItemState touched = apply_ttl(state, operation);
  state.visible_until = touched.visible_until;
  state.unexpired_until = std::min(state.unexpired_until, touched.unexpired_until);
  return state;
}

// Without the record of a suspect lender, cas is refused. So is an add whose own first chunks are there.
bool can_have_no_effect(const Operation& operation) {
  const bool is_large_add = operation.command == Command::kAdd && operation.is_large;
  return operation.allows_outage && (is_large_add || operation.command == Command::kCas) &&
         (operation.reply == Reply::kExists ||
          (operation.reply == Reply::kSuppressed && operation.hides_errors));
}

// True for a write that fails without an item.
bool requires_item(const Operation& operation) {
  const Command command = operation.command;
  return command == Command::kReplace || command == Command::kCas ||
         ((is_concatenation(command) || is_arithmetic(command)) && !operation.vivifies);
}

Transitions apply_reply(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  const Reply reply = operation.reply;
  if (reply == Reply::kMiss && command == Command::kVivifyingGet) return {};
  // An append fails if the copy of its item is evicted.
  if (reply == Reply::kAbsent && operation.vivifies &&
      !(is_concatenation(command) && is_visible(state, operation)))
    return {};
  if (reply == Reply::kMiss) return {{apply_miss(state, operation)}};
  if (reply == Reply::kAbsent) return {apply_absence(state, operation)};
  if (reply == Reply::kServerError) return {{command == Command::kSet ? ItemState{} : state}};
  Transitions transitions;
  if (can_have_no_effect(operation)) {
    const bool is_phantom = state.visible_until == TimePoint::min() && reply != Reply::kSuppressed;
    transitions.push_back({.state = state, .anomalies = {.phantom_items = is_phantom ? 1U : 0U}});
  }
  const size_t outage_count = transitions.size();
  if (const std::optional<ItemState> next =
          reply != Reply::kExists ? apply_success(state, operation) : std::nullopt) {
    const bool is_write = !is_retrieval(command) && command != Command::kTouch;
    transitions.push_back(command == Command::kAdd ? apply_absence(state, operation, *next)
                                                   : Transition{*next, is_write});
  }
  if (const std::optional<ItemState> next = apply_vivification(operation)) {
    transitions.push_back(apply_absence(state, operation, *next));
    transitions.back().is_write = operation.vivifies;
  }
  if (reply != Reply::kOk && can_report_existence(state, operation)) transitions.push_back({state});
  if (reply == Reply::kSuppressed && transitions.size() == outage_count) {
    transitions.push_back(apply_absence(state, operation));
  } else if (reply == Reply::kSuppressed && requires_item(operation)) {
    // The item may have been lost or invalidated. A command that then fails supersedes nothing, but a
    // replace.
    transitions.push_back(apply_absence(state, operation));
    transitions.back().is_write = command == Command::kReplace;
  }
  return transitions;
}

// True if the server may take the write for one that has timed out: it has waited for 50 ms, or is a set on
// a connection that has been idle for so long. The bound allows for the kernel's coarse clock.
bool may_seem_abandoned(const Operation& operation) {
  const TimePoint start_time =
      operation.command == Command::kSet ? operation.previous_batch_at : operation.invoked_at;
  return operation.is_half_closed && operation.completed_at - start_time >= std::chrono::milliseconds(40);
}

std::optional<Transition> apply_refusal(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  // A borrower that cannot demote may evict the first part of a large value before the last has arrived.
  const bool may_lose_value = command == Command::kSet && operation.is_large && operation.allows_outage;
  if (!may_seem_abandoned(operation) && !may_lose_value) return std::nullopt;
  const Reply refusal = command == Command::kAdd ? Reply::kExists : Reply::kAbsent;
  if (operation.reply != refusal && operation.reply != Reply::kSuppressed) return std::nullopt;
  if (command == Command::kAdd) return Transition{state};
  const bool invalidates = (is_storage(command) && command != Command::kCas) || is_arithmetic(command);
  return invalidates ? std::optional(Transition{}) : std::nullopt;
}

}  // namespace

Transitions apply_operation(const ItemState& state, const Operation& operation) {
  const bool is_refused_set = operation.command == Command::kSet && operation.reply == Reply::kAbsent;
  Transitions transitions = is_refused_set ? Transitions() : apply_reply(state, operation);
  if (operation.forbids_loss) {
    if (operation.reply == Reply::kMiss && operation.completed_at < state.unexpired_until) return {};
    const auto losses = std::ranges::remove_if(
        transitions, [](const Transition& transition) { return transition.anomalies.lost_items > 0; });
    transitions.erase(losses.begin(), losses.end());
  }
  if (const std::optional<Transition> refusal = apply_refusal(state, operation))
    transitions.push_back(*refusal);
  return transitions;
}

bool constrains_history(const Operation& operation) {
  if (operation.forbids_loss && !is_unanswered(operation.reply)) return true;
  if (is_plain_read(operation.command)) return operation.reply == Reply::kOk;
  return !is_unanswered(operation.reply) ||
         (operation.command != Command::kDelete && operation.command != Command::kFlushAll);
}

}  // namespace memtide::history
