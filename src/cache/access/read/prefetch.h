// Overlaps the cache misses of a batch. Requires a read section.
#pragma once

#include <span>

#include "cache/command/operation.h"
#include "cache/store/item_store.h"

namespace memtide {

// See CacheAccess::prepare_operations.
void prefetch_operations(ItemStore& store, std::span<Operation> operations);

}  // namespace memtide
