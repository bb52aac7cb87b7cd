// memtide's market policy: pages flow to the tenant that gains the most weighted hits from them, just ahead
// of its fill rate, from this server if that costs no more than a remote lender. docs/trading.md explains it.
#pragma once

#include <cstdint>
#include <memory>

#include "cluster/core/policy.h"
#include "market/valuation/market_options.h"

namespace memtide {

// `random_seed` drives the choice of lenders and the jitter of retries.
std::unique_ptr<MarketPolicy> make_market_policy(uint64_t random_seed, const MarketOptions& options = {});

}  // namespace memtide
