// Classifies a write for the eviction policy and for the SlotWaitQueue.
#pragma once

#include "cache/access/access_context.h"

namespace memtide {

// The history with which a new item starts. `replaced_entry` is empty for a new key.
inline IndexEntry classify_write(const AccessContext& context, const Operation& operation,
                                 IndexEntry replaced_entry) {
  eviction::WriteHistory history;
  if (replaced_entry.is_empty()) {
    history.was_evicted = context.store.get_index().has_ghost(operation.hash);
    history.follows_miss = context.store.get_recent_misses().has_key(operation.hash);
    context.write_state.has_filled |=
        history.follows_miss && operation.opcode >= Opcode::kSet && operation.opcode <= Opcode::kAdd;
  } else {
    history.replaced_class = static_cast<eviction::ItemClass>(replaced_entry.item_class);
  }
  return IndexEntry{}.with_history(/*referenced=*/false, eviction::classify_write(history),
                                   context.time.get_access_epoch());
}

// `chain_bytes` is the whole size of the chain that `operation` writes.
inline WriterKind classify_writer(const AccessContext& context, const Operation& operation,
                                  uint32_t chain_bytes = 0) {
  if (operation.opcode <= Opcode::kAdd && context.store.get_recent_misses().has_key(operation.hash))
    return WriterKind::kFill;
  const bool is_store = operation.opcode >= Opcode::kSet && operation.opcode <= Opcode::kAdd;
  return context.write_state.write_run.is_load(context.store.get_geometry().segment_bytes,
                                               is_store ? chain_bytes : 0, context.now)
             ? WriterKind::kLoader
             : WriterKind::kOther;
}

}  // namespace memtide
