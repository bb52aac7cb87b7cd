#include "protocol/request.h"

namespace memtide {

RequestBatch::RequestBatch() {
  // Spans of these stay in use while further requests are decoded.
  requests_.reserve(kCapacity);
  operations_.reserve(kCapacity);
}

void RequestBatch::add_slot() {
  requests_.emplace_back();
  operations_.emplace_back();
  ++slot_count_;
}

OperationOptions& RequestBatch::add_options() {
  if (option_count_ == options_.size()) {
    options_.push_back(std::make_unique<OperationOptions>());
  }
  return *options_[option_count_++] = default_options_;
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
  return {.opcode = Opcode::kDelete, .is_result_ignored = true, .is_invalidation = true, .key = store.key};
}

}  // namespace memtide
