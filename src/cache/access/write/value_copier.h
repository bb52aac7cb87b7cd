// Makes the chain of a write whose value is not one yet: a long operand, a concatenation or a promoted item.
// The copy is the connection's ValueCopy, and so can wait for space and for remote reads. Not thread-safe.
#pragma once

#include "cache/access/read/chain_reader.h"
#include "cache/access/write/partial_value_writer.h"

namespace memtide {

class ValueCopier {
 public:
  ValueCopier(const AccessContext& context, ChainReader& chain_reader, PartialValueWriter& writer)
      : context_(context), store_(context.store), chain_reader_(chain_reader), writer_(writer) {}

  bool needs_copy_lock(const Operation& operation, const Lookup& lookup) const;
  bool try_acquire_copy_lock(const Operation& operation);

  // False if the item has changed since the copy was started.
  bool has_copy_of(const Operation& operation, const Decision& decision) const;
  // Requires the key's lock. Returns kFound if the operand's part that the copy needs next is at hand, and
  // otherwise as ChainReader::examine_missing_chunk.
  Lookup::State examine_operand(const Operation& operation);
  // Continues the copy of the decision's value, and takes the key's lock. Returns kOk, kWouldBlock,
  // kOutOfMemory, or kNotFound if the next part is not at hand.
  Status copy_value(const Operation& operation, const Decision& decision);

 private:
  Status copy_part(const Operation& operation, const ValueView& part, uint32_t part_offset);

  const AccessContext& context_;
  ItemStore& store_;
  ChainReader& chain_reader_;
  PartialValueWriter& writer_;
};

}  // namespace memtide
