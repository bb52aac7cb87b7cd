// Divides a budget of pages among tenants so that the sum of their utilities is greatest.
#pragma once

#include <cstdint>
#include <vector>

namespace memtide::bench {

// utility[n] is the utility of n pages. It is not empty, never decreases, and is constant past its end.
using UtilityCurve = std::vector<double>;

// Returns the pages of each tenant. Pages that add no utility stay unallocated.
//
// Dynamic programming, which is exact for any shape of curve, allocates the last `exact_pages`. Any pages
// before those follow the steepest segments of the curves' concave hulls.
std::vector<uint32_t> allocate_pages(const std::vector<UtilityCurve>& curves, uint64_t budget_pages,
                                     uint32_t exact_pages);

}  // namespace memtide::bench
