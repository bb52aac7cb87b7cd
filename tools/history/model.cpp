#include "tools/history/model.h"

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

std::optional<ItemState> apply_retrieval(ItemState state, const Operation& operation) {
  if (operation.reply == Reply::kOk) {
    if (operation.observed != state.value) return std::nullopt;
    if (returns_cas_token(operation.command)) {
      if (state.cas_token != 0 && state.cas_token != operation.cas_token) return std::nullopt;
      state.cas_token = operation.cas_token;
    }
  }
  return is_plain_read(operation.command) ? state : apply_ttl(state, operation);
}

std::optional<ItemState> apply_arithmetic(const ItemState& state, const Operation& operation) {
  Value value = state.value;
  const uint64_t delta = operation.argument.digest;
  value.digest = operation.command == Command::kIncrement ? value.digest + delta
                                                          : subtract_saturating(value.digest, delta);
  if (operation.reply == Reply::kOk && operation.observed.digest != value.digest) return std::nullopt;
  return replace_value(state, value);
}

// The state after the operation has succeeded, if it can.
std::optional<ItemState> apply_success(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  const ItemState stored = apply_ttl({.value = operation.argument}, operation);
  if (command == Command::kSet || command == Command::kAdd) return stored;
  // A delete does not read the item of a suspect lender, and reports success.
  if (command == Command::kFlushAll || (command == Command::kDelete && operation.allows_outage))
    return ItemState{};
  if (!is_visible(state, operation)) return std::nullopt;
  if (is_retrieval(command)) return apply_retrieval(state, operation);
  if (is_arithmetic(command)) return apply_arithmetic(state, operation);
  switch (command) {
    case Command::kReplace:
      return stored;
    case Command::kCas:
      return matches_cas_token(state, operation) ? std::optional(stored) : std::nullopt;
    case Command::kAppend:
      return replace_value(state, concatenate_values(state.value, operation.argument));
    case Command::kPrepend: {
      Value value = concatenate_values(operation.argument, state.value);
      value.flags = state.value.flags;
      return replace_value(state, value);
    }
    case Command::kTouch:
      return apply_ttl(state, operation);
    default:
      return ItemState{};
  }
}

bool can_report_existence(const ItemState& state, const Operation& operation) {
  if (!is_visible(state, operation)) return false;
  return operation.command == Command::kAdd ||
         (operation.command == Command::kCas && !matches_cas_token(state, operation));
}

// The transition of a command that acts as if the item were absent.
Transition apply_absence(const ItemState& state, const Operation& operation, const ItemState& next = {}) {
  return {next, operation.command == Command::kDelete || operation.command == Command::kAdd,
          operation.completed_at < state.unexpired_until};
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

// Without the record of a suspect lender, add and cas are refused, and touch succeeds even if it has expired.
bool can_have_no_effect(const ItemState& state, const Operation& operation) {
  if (!operation.allows_outage) return false;
  if (operation.command == Command::kTouch)
    return operation.reply == Reply::kOk && !is_visible(state, operation);
  return (operation.command == Command::kAdd || operation.command == Command::kCas) &&
         (operation.reply == Reply::kExists ||
          (operation.reply == Reply::kSuppressed && operation.hides_errors));
}

Transitions apply_reply(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  const Reply reply = operation.reply;
  if (reply == Reply::kMiss) return {{apply_miss(state, operation)}};
  if (reply == Reply::kAbsent) return {apply_absence(state, operation)};
  if (reply == Reply::kServerError) return {{command == Command::kSet ? ItemState{} : state}};
  Transitions transitions;
  if (can_have_no_effect(state, operation)) transitions.push_back({state});
  const size_t outage_count = transitions.size();
  if (const std::optional<ItemState> next =
          reply != Reply::kExists ? apply_success(state, operation) : std::nullopt) {
    const bool is_write = !is_retrieval(command) && command != Command::kTouch;
    transitions.push_back(command == Command::kAdd ? apply_absence(state, operation, *next)
                                                   : Transition{*next, is_write});
  }
  if (reply != Reply::kOk && can_report_existence(state, operation)) transitions.push_back({state});
  if (reply == Reply::kSuppressed && transitions.size() == outage_count)
    transitions.push_back(apply_absence(state, operation));
  return transitions;
}

// The server may refuse a half-closed connection's write as overtaken.
std::optional<Transition> apply_refusal(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  // A borrower that cannot demote may evict the first part of a large value before the last has arrived.
  const bool may_lose_value = command == Command::kSet && operation.is_large && operation.allows_outage;
  if (!operation.is_half_closed && !may_lose_value) return std::nullopt;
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
    const auto losses = std::ranges::remove_if(transitions, &Transition::loses_item);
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
