// What a command does when it needs the record or the value of an item that exists, at a lender that holds a
// valid lease and does not answer. Each reply is one that a healthy memcached could give, since any other
// makes clients fail over.
#pragma once

#include "cache/command/commands.h"

namespace memtide {

// True if the operation's read is required: see PageRead::is_required.
inline bool waits_for_unavailable_item(const Operation& operation) {
  if (operation.opcode > Opcode::kTouch) return reads_remote_record(operation);
  return operation.options != nullptr && operation.options->autovivify_expiry;
}

// True if the operation cannot be refused, and so acts as if the item had been evicted.
inline bool invalidates_unavailable_item(const Operation& operation) {
  return waits_for_unavailable_item(operation) && !compares_cas_token(operation) &&
         operation.opcode != Opcode::kDelete;
}

// Takes the place of decide_action for an operation that does not invalidate the item.
inline void decide_without_item(const Operation& operation, UnixSeconds now, Decision& decision) {
  if (compares_cas_token(operation)) {
    decision.result = {.status = Status::kCasMismatch};
    if (!is_concatenation(operation))
      decision.counter =
          operation.opcode == Opcode::kDelete ? Counter::kDeleteMisses : Counter::kCasMismatches;
  } else if (operation.opcode == Opcode::kDelete) {  // `md I`, if the directory cannot take its mark.
    decision.result = {.status = Status::kOk};
    decision.action = Decision::Action::kRemove;
  } else {
    decision.result = {.status = Status::kNotFound};
    decision.counter = operation.opcode == Opcode::kTouch ? Counter::kTouchMisses : Counter::kGetMisses;
    if (is_mutation(operation)) {
      decision.result.item.expiry = resolve_expiry(*operation.options->new_expiry, now);
      decision.action = Decision::Action::kSetExpiry;
    }
  }
  decision.result.was_unavailable = true;
}

}  // namespace memtide
