// Overlaps the cache misses of a batch. Requires a read section.
#pragma once

#include <cstdint>
#include <span>

#include "cache/command/operation.h"
#include "cache/store/item_store.h"

namespace memtide {

// A scan for remote reads executes nothing, and local records would leave the CPU's cache before their use.
enum class PrefetchScope : uint8_t { kAllItems, kRemoteItems };

// See CacheAccess::prepare_operations.
void prefetch_operations(ItemStore& store, std::span<Operation> operations, PrefetchScope scope);

}  // namespace memtide
