#include "cache/access/write/value_copier.h"

#include <mutex>
#include <string>

namespace memtide {
namespace {

// The part of the decision's value that is not the operation's, and so is the item's present value.
ValueView get_source(const Operation& operation, const Decision& decision) {
  if (operation.opcode == Opcode::kPrepend) return decision.value_suffix;
  const ValueView first = decision.result.item.get_value();
  const ValueView operand = operation.get_value();
  const bool is_operand = first.bytes.data() == operand.bytes.data() && first.chain == operand.chain;
  return is_operand ? ValueView{} : first;
}

}  // namespace

bool ValueCopier::needs_copy_lock(const Operation& operation, const Lookup& lookup) const {
  if (!is_concatenation(operation) || context_.write_state.copy_lock.is_held()) return false;
  return context_.write_state.copy_lock.is_waiting() ||
         ((lookup.is_found() || lookup.state == Lookup::State::kNeedsRead) && lookup.slot != nullptr &&
          lookup.entry.is_chain());
}

bool ValueCopier::try_acquire_copy_lock(const Operation& operation) {
  if (context_.write_state.copy_lock.try_acquire(context_.copy_locks, operation.hash)) return true;
  context_.write_state.copy.reset();  // The holder replaces its source.
  return false;
}

bool ValueCopier::has_copy_of(const Operation& operation, const Decision& decision) const {
  if (!context_.write_state.copy) return false;
  const ValueCopy& copy = *context_.write_state.copy;
  const ValueView source = get_source(operation, decision);
  return copy.source_chain == source.chain && copy.source_bytes == source.bytes &&
         copy.partial_value.get_total_bytes() ==
             decision.result.item.get_value_bytes() + decision.value_suffix.size();
}

Lookup::State ValueCopier::examine_operand(const Operation& operation) {
  Chain* partial_value = operation.get_value().chain;
  const uint32_t offset = context_.write_state.count_copied_operand_bytes();
  if (partial_value == nullptr || offset >= partial_value->value_bytes) return Lookup::State::kFound;
  if (partial_value->is_evicted) return Lookup::State::kUnreadable;
  partial_value->read_time = context_.unix_now;
  const Chunk& chunk = *partial_value->find_chunk(offset);
  if (!chain_reader_.find_piece(*partial_value, chunk, offset).empty()) return Lookup::State::kFound;
  return chain_reader_.examine_missing_chunk(*partial_value, chunk).state;
}

Status ValueCopier::copy_value(const Operation& operation, const Decision& decision) {
  const ValueView first = decision.result.item.get_value();
  if (!has_copy_of(operation, decision)) {
    const ValueView source = get_source(operation, decision);
    const auto total_bytes = static_cast<uint32_t>(first.size() + decision.value_suffix.size());
    const auto first_bytes = static_cast<uint32_t>(first.size());
    context_.write_state.copy = {
        PartialValue(total_bytes), source.chain, std::string(source.bytes),
        operation.opcode == Opcode::kPrepend ? first_bytes : 0,
        operation.opcode == Opcode::kAppend && decision.value_suffix.size() > 0 ? first_bytes : 0};
  }
  const Status status = copy_part(operation, first, 0);
  return status == Status::kOk ? copy_part(operation, decision.value_suffix, first.size()) : status;
}

// `part` starts at `part_offset` of the copy.
Status ValueCopier::copy_part(const Operation& operation, const ValueView& part, uint32_t part_offset) {
  PartialValue& partial_value = context_.write_state.copy->partial_value;
  while (partial_value.get_written_bytes() < part_offset + part.size()) {
    const uint32_t offset = partial_value.get_written_bytes() - part_offset;
    std::string_view piece = part.chain == nullptr ? part.bytes.substr(offset) : std::string_view();
    if (part.chain != nullptr) {
      const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
      if (!part.chain->is_evicted)
        piece = chain_reader_.find_piece(*part.chain, *part.chain->find_chunk(offset), offset);
      if (piece.empty()) return Status::kNotFound;
      piece = piece.substr(0, part.size() - offset);  // The chain can have grown.
    }
    context_.remote_items.reset_round_count();
    const std::optional<size_t> byte_count = writer_.append_value(partial_value, operation, piece);
    if (!byte_count) return Status::kOutOfMemory;
    if (*byte_count < piece.size()) return Status::kWouldBlock;
  }
  return Status::kOk;
}

}  // namespace memtide
