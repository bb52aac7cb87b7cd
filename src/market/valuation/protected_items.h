// Finds the items that are not for sale within a tenant's size: unread ones younger than idle_age, whose loss
// has not been measured. Carts and sessions are such items, and no database refills them.
#pragma once

#include "base/clock.h"
#include "market/curve/miss_curve.h"

namespace memtide {

// The distance within which all protected items lie, or 0 if there are none. It may be infinite.
double find_protected_bytes(const MissCurve& curve, Duration idle_age);
// The same without fills.
double find_protected_write_bytes(const MissCurve& curve, Duration idle_age);

// True if there are protected items, and LRU would keep all of them in `held_bytes`. The cache must then not
// evict them early.
bool can_keep_protected_items(const MissCurve& curve, Duration idle_age, uint64_t held_bytes);
// True if some of the `held_bytes` have been unused for idle_age, and earn no hits.
bool has_cold_items(const MissCurve& curve, uint64_t held_bytes);

}  // namespace memtide
