// Allocators that run no tracker, for comparison. They know each tenant's exact utility and move pages
// without delay, but like the market only as fast as the receiver fills them.
#pragma once

#include <cstdint>

#include "tools/sim/scale/run_result.h"
#include "tools/sim/scale/scenario.h"

namespace memtide::sim::scale {

enum class ReferenceAllocator : uint8_t {
  kStatic,
  // Once a second, moves pages from the lowest to the highest utilities of the whole fleet.
  kCentral,
  // A model of MemExchange's rules, not its code: local trades first, then one broadcast round for each
  // remote page, at most 1,000 rounds a second for each server, and no recall of a remote page.
  kMemExchangeModel,
};

RunResult run_reference_allocator(const Scenario& scenario, ReferenceAllocator allocator);

}  // namespace memtide::sim::scale
