#include "protocol/request.h"

namespace memtide {

RequestBatch::RequestBatch() {
  // Operations point into options_ and keys_, which therefore must never reallocate.
  requests_.reserve(kCapacity);
  operations_.reserve(kCapacity);
  options_.reserve(kCapacity);
  keys_.reserve(kCapacity);
}

void RequestBatch::add_slot() {
  requests_.emplace_back();
  operations_.emplace_back();
  ++slot_count_;
}

std::string& RequestBatch::add_key_storage() {
  if (key_count_ == keys_.size()) {
    keys_.emplace_back();
  }
  return keys_[key_count_++];
}

Operation make_oversized_store_operation(const Operation& store) {
  if (store.opcode != Opcode::kSet && store.opcode != Opcode::kReplace) {
    return {};
  }
  return {.opcode = Opcode::kDelete, .is_result_ignored = true, .key = store.key};
}

}  // namespace memtide
