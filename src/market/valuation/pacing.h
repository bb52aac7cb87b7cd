// How far ahead, and in what steps, pages are traded. These belong to the lease protocol and to the cache
// rather than to any workload.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/clock.h"

namespace memtide {

// The notice of a recall, and so the longest that pages normally take to arrive. A borrower uses it to move
// its items, or to evict its least valuable ones. It is the market's only unit of time besides idle_age.
inline constexpr Duration kLeadTime = std::chrono::milliseconds(500);
// The share of kLeadTime in which a peer that has idle pages hands over the first ones.
inline constexpr double kRoundTripLeadShare = 0.125;
// A batch is this share of a tenant's size: too little to matter while it is empty, and enough for a request.
inline constexpr double kBatchSizeShare = 1.0 / 128;
// A tenant buys up to a batch ahead, as far as it fills that within this many lead times.
inline constexpr double kMaxLeadTimes = 8;
// A cache's used pages vary by this many, with its open segments.
inline constexpr uint32_t kMarginPages = 2;

}  // namespace memtide
