#include "tests/faults/history/model.h"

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
  state.visible_until =
      operation.ttl_seconds == 0 || operation.reply == Reply::kLost
          ? TimePoint::max()
          : operation.completed_at + std::chrono::seconds(operation.ttl_seconds) + kExpiryTolerance;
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
  return ItemState{.value = value, .visible_until = state.visible_until};
}

// The state after the operation has succeeded, if it can.
std::optional<ItemState> apply_success(const ItemState& state, const Operation& operation) {
  const Command command = operation.command;
  const ItemState stored = apply_ttl({.value = operation.argument}, operation);
  if (command == Command::kSet || command == Command::kAdd) return stored;
  if (command == Command::kFlushAll) return ItemState{};
  if (!is_visible(state, operation)) return std::nullopt;
  if (is_retrieval(command)) return apply_retrieval(state, operation);
  if (is_arithmetic(command)) return apply_arithmetic(state, operation);
  switch (command) {
    case Command::kReplace:
      return stored;
    case Command::kCas:
      return matches_cas_token(state, operation) ? std::optional(stored) : std::nullopt;
    case Command::kAppend:
      return ItemState{.value = concatenate_values(state.value, operation.argument),
                       .visible_until = state.visible_until};
    case Command::kPrepend: {
      Value value = concatenate_values(operation.argument, state.value);
      value.flags = state.value.flags;
      return ItemState{.value = value, .visible_until = state.visible_until};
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

}  // namespace

ItemStates apply_operation(const ItemState& state, const Operation& operation) {
  if (operation.reply == Reply::kAbsent) return {is_plain_read(operation.command) ? state : ItemState{}};
  if (operation.reply == Reply::kServerError)
    return {operation.command == Command::kSet ? ItemState{} : state};
  ItemStates states;
  if (operation.reply != Reply::kExists) {
    if (const std::optional<ItemState> next = apply_success(state, operation)) states.push_back(*next);
  }
  if (operation.reply != Reply::kOk && can_report_existence(state, operation)) states.push_back(state);
  if (states.empty() && operation.reply == Reply::kSuppressed) states.emplace_back();
  return states;
}

bool constrains_history(const Operation& operation) {
  if (is_plain_read(operation.command)) return operation.reply == Reply::kOk;
  return operation.reply != Reply::kLost ||
         (operation.command != Command::kDelete && operation.command != Command::kFlushAll);
}

}  // namespace memtide::history
