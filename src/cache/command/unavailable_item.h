// What a command does when its key's item may exist, at a lender that holds a valid lease and does not
// answer. Each reply is one that a healthy memcached could give, since any other makes clients fail over.
#pragma once

#include "cache/command/commands.h"
#include "cache/command/deferred_update.h"

namespace memtide {

// True if the operation's read is required: see PageRead::is_required.
inline bool waits_for_unavailable_item(const Operation& operation) {
  if (operation.opcode > Opcode::kTouch) return needs_current_item(operation);
  const OperationOptions* options = operation.options;
  return options != nullptr && (options->is_touch_only || options->autovivify_expiry);
}

// True if the operation can be answered with EXISTS.
inline bool compares_cas_token(const Operation& operation) {
  return operation.opcode > Opcode::kTouch && operation.opcode != Opcode::kAdd &&
         operation.options != nullptr && operation.options->expected_cas;
}

// True if the operation can neither be refused nor deferred, and so acts as if the item had been evicted.
inline bool invalidates_unavailable_item(const Operation& operation) {
  if (operation.opcode <= Opcode::kTouch)
    return operation.options != nullptr && operation.options->autovivify_expiry;
  return operation.opcode >= Opcode::kReplace && operation.opcode <= Opcode::kDecrement &&
         !compares_cas_token(operation);
}

// The effect of a touch, `gat`, `mg T`, `md I` or `md x`. The caller replaces a CAS token of 0.
inline std::optional<DeferredUpdate> make_deferred_update(const Operation& operation, UnixSeconds now) {
  const OperationOptions* options = operation.options;
  if (options == nullptr || compares_cas_token(operation)) return std::nullopt;
  DeferredUpdate update{.time = now};
  if (options->new_expiry) update.expiry = resolve_expiry(*options->new_expiry, now);
  if (operation.opcode <= Opcode::kTouch) return update.expiry ? std::optional(update) : std::nullopt;
  if (operation.opcode != Opcode::kDelete || !(options->invalidates || options->removes_value_only))
    return std::nullopt;
  update.cas = options->new_cas.value_or(0);
  update.is_stale = options->invalidates;
  if (options->removes_value_only) {
    update.client_flags = operation.client_flags;
    update.expiry = update.expiry.value_or(0);
  }
  return update;
}

// Takes the place of decide_action for an operation that does not invalidate the item. kRemove stands for all
// of the key's candidate entries, and kKeep must keep them.
inline void decide_without_item(const Operation& operation, Decision& decision) {
  const OperationOptions* options = operation.options;
  if (operation.opcode == Opcode::kAdd) {
    decision.result = {.status = Status::kNotStored};
  } else if (compares_cas_token(operation)) {
    decision.result = {.status = Status::kCasMismatch};
    if (!is_concatenation(operation))
      decision.counter =
          operation.opcode == Opcode::kDelete ? Counter::kDeleteMisses : Counter::kCasMismatches;
  } else if (operation.opcode == Opcode::kDelete) {
    decision.result = {.status = Status::kOk};
    if (options == nullptr || !options->invalidates) decision.counter = Counter::kDeleteHits;
    if (options == nullptr || !(options->invalidates || options->removes_value_only))
      decision.action = Decision::Action::kRemove;
  } else if (options != nullptr && options->is_touch_only) {
    decision.result = {.status = Status::kOk};
    decision.counter = Counter::kTouchHits;
  } else {
    decision.result = {.status = Status::kNotFound};
    decision.counter = operation.opcode == Opcode::kTouch ? Counter::kTouchMisses : Counter::kGetMisses;
  }
  decision.result.was_unavailable = true;
}

}  // namespace memtide
