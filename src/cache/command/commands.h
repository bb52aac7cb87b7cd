// The semantics of every single-key command, as a pure function of the operation and the key's current
// item. Tiers, locks and memory are CacheAccess's concern.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "base/statistics/cache_statistics.h"
#include "cache/command/operation.h"

namespace memtide {

// Space for the decimal digits of an arithmetic result.
using NumberBuffer = std::array<char, 20>;

struct Decision {
  enum class Action : uint8_t {
    kKeep,
    kSetExpiry,  // As kWrite, but nothing else changes.
    kWrite,
    kRemove,
  };

  // GCC would clear an aggregate with a slow `rep stos`.
  explicit Decision(OperationResult& operation_result) : result(operation_result) {}

  // With kWrite, `result.item` is the item to store.
  OperationResult& result;
  Action action = Action::kKeep;
  ValueView value_suffix;  // Follows the value of `result.item`.
  ValueView found_value;   // Of the current item, since a result without an item has none.
  bool needs_new_cas = false;
  bool is_in_place = false;  // To clients and in `stats`, the write changes the item and stores no new one.
  uint32_t retained_bytes = 0;  // Of the value, set by a write that has not copied them.
  std::optional<Counter> counter;
};

UnixSeconds resolve_expiry(ClientExpiry expiry, UnixSeconds now);

// False if the outcome is the same whatever the current item is.
inline bool needs_current_item(const Operation& operation) {
  const OperationOptions* options = operation.options;
  if (operation.opcode == Opcode::kSet) return options != nullptr && options->expected_cas;
  if (operation.opcode == Opcode::kDelete) return !operation.is_result_ignored || options != nullptr;
  return operation.opcode != Opcode::kNone;
}

inline RecordUse get_record_use(const Operation& operation) {
  return operation.options != nullptr ? operation.options->record_use : RecordUse::kValue;
}

// True if the operation can be answered with EXISTS.
inline bool compares_cas_token(const Operation& operation) {
  return operation.opcode > Opcode::kTouch && operation.opcode != Opcode::kAdd &&
         operation.options != nullptr && operation.options->expected_cas;
}

// False if the operation needs only an item's existence and expiry, which its RecordDirectory has.
inline bool reads_remote_record(const Operation& operation) {
  const OperationOptions* options = operation.options;
  switch (operation.opcode) {
    case Opcode::kNone:
      return false;
    case Opcode::kSet:
    case Opcode::kAdd:
    case Opcode::kReplace:
      return compares_cas_token(operation);
    case Opcode::kDelete:
      return options != nullptr &&
             (options->expected_cas || (options->invalidates && !options->removes_value_only));
    default:
      return get_record_use(operation) != RecordUse::kNone;
  }
}

inline bool is_concatenation(const Operation& operation) {
  return operation.opcode == Opcode::kAppend || operation.opcode == Opcode::kPrepend;
}

// True for `replace` and `cas`, which need an existing item and none of its value.
inline bool is_conditional_overwrite(const Operation& operation) {
  return operation.opcode == Opcode::kReplace ||
         (operation.opcode == Opcode::kSet && compares_cas_token(operation));
}

// True if the operation reads the bytes of a large value, and not just the item's other fields.
inline bool needs_current_value(const Operation& operation) {
  if (is_concatenation(operation)) return true;
  return (operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch) &&
         get_record_use(operation) == RecordUse::kValue;
}

// True if the operation is no get or touch, and still uses its item: a miss would change its result.
inline bool is_conditional_update(const Operation& operation) {
  return operation.opcode > Opcode::kTouch && needs_current_item(operation);
}

// True if the operation is a use of its item, to the eviction policy and in `stats`.
inline bool counts_as_read(const Operation& operation) {
  return (operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch) &&
         (operation.options == nullptr || !operation.options->skips_access_update);
}

// True if the operation replaces the whole value, and uses the current one only under the key's lock. It may
// overwrite a mutable Record.
inline bool is_overwrite(const Operation& operation) {
  return operation.opcode == Opcode::kSet || operation.opcode == Opcode::kIncrement ||
         operation.opcode == Opcode::kDecrement;
}

// True if the operation can change an existing item.
inline bool is_mutation(const Operation& operation) {
  if (operation.opcode != Opcode::kGet && operation.opcode != Opcode::kTouch) return true;
  return operation.options != nullptr && operation.options->new_expiry;
}

// Fills in a new `decision`. If `is_found`, `decision.result.item` is the key's current item, and is changed
// in place: copying a structure just after narrow stores to it stalls the processor. `is_found` is false if
// the key is absent, expired or unreadable. The decision's views point into the operation, the current item's
// record and `number_buffer`.
void decide_action(const Operation& operation, bool is_found, UnixSeconds now, uint32_t max_value_bytes,
                   NumberBuffer& number_buffer, Decision& decision);

}  // namespace memtide
