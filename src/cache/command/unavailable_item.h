// What a command does when its key's item may exist, at a lender that holds a valid lease and does not
// answer. Only a lost lease makes an item absent, so no command may act as if the key were free.
#pragma once

#include "cache/command/commands.h"

namespace memtide {

// True if the operation waits for the lender during its OutageWait.
inline bool waits_for_unavailable_item(const Operation& operation) {
  const OperationOptions* options = operation.options;
  if (operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch) {
    return options != nullptr && options->is_touch_only;
  }
  if (operation.opcode == Opcode::kSet || operation.opcode == Opcode::kDelete) {
    return options != nullptr && options->expected_cas;
  }
  return true;
}

// Takes the place of decide_action for an operation that needs the current item and does not wait, or no
// longer. kRemove stands for all of the key's candidate entries, and kKeep must keep them.
inline void decide_without_item(const Operation& operation, Decision& decision) {
  const Opcode opcode = operation.opcode;
  if (waits_for_unavailable_item(operation)) {
    decision.result = {.status = Status::kUnavailable};
    decision.counter = Counter::kStoreFailures;
    // As after a failed set, the outdated value must not survive.
    if (opcode == Opcode::kReplace || opcode == Opcode::kAppend || opcode == Opcode::kPrepend) {
      decision.action = Decision::Action::kRemove;
    }
  } else if (opcode == Opcode::kDelete) {
    decision.result = {.status = Status::kOk};
    decision.counter = Counter::kDeleteHits;
    decision.action = Decision::Action::kRemove;
  } else {
    decision.result = {.status = Status::kNotFound};
    decision.counter = opcode == Opcode::kTouch ? Counter::kTouchMisses : Counter::kGetMisses;
  }
}

}  // namespace memtide
