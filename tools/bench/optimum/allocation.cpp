#include "tools/bench/optimum/allocation.h"

#include <algorithm>
#include <tuple>

namespace memtide::bench {
namespace {

struct HullSegment {
  double slope = 0;
  size_t tenant_index = 0;
  uint32_t first_page = 0;
  uint32_t page_count = 0;
};

// Appends the rising segments of the curve's concave hull, steepest first.
void append_hull(const UtilityCurve& curve, size_t tenant_index, std::vector<HullSegment>& segments) {
  const size_t first_segment = segments.size();
  for (uint32_t end = 1; end < curve.size(); ++end) {
    HullSegment segment{curve[end] - curve[end - 1], tenant_index, end - 1, 1};
    while (segments.size() > first_segment && segments.back().slope < segment.slope) {
      segment.first_page = segments.back().first_page;
      segment.page_count = end - segment.first_page;
      segment.slope = (curve[end] - curve[segment.first_page]) / segment.page_count;
      segments.pop_back();
    }
    segments.push_back(segment);
  }
  while (segments.size() > first_segment && segments.back().slope <= 0) segments.pop_back();
}

// Allocates whole segments until at most `exact_pages` remain. Returns the remaining budget.
uint64_t allocate_along_hulls(const std::vector<UtilityCurve>& curves, uint64_t budget_pages,
                              uint32_t exact_pages, std::vector<uint32_t>& pages) {
  std::vector<HullSegment> segments;
  for (size_t index = 0; index < curves.size(); ++index) append_hull(curves[index], index, segments);
  std::ranges::sort(segments, {}, [](const HullSegment& segment) {
    return std::tuple(-segment.slope, segment.tenant_index, segment.first_page);
  });
  for (const HullSegment& segment : segments) {
    if (budget_pages <= exact_pages) break;
    if (segment.first_page != pages[segment.tenant_index] || segment.page_count > budget_pages) continue;
    pages[segment.tenant_index] += segment.page_count;
    budget_pages -= segment.page_count;
  }
  return budget_pages;
}

// Adds the best division of `budget_pages` to `pages`.
void allocate_exactly(const std::vector<UtilityCurve>& curves, uint32_t budget_pages,
                      std::vector<uint32_t>& pages) {
  // best_gain[n] is the greatest gain of the tenants so far from at most n pages.
  std::vector<double> best_gain(budget_pages + 1);
  std::vector<std::vector<uint32_t>> choices(curves.size(), std::vector<uint32_t>(budget_pages + 1));
  for (size_t index = 0; index < curves.size(); ++index) {
    const UtilityCurve& curve = curves[index];
    const std::vector<double> previous_gain = best_gain;
    const uint32_t base = pages[index];
    for (uint32_t added = 1; added <= budget_pages && base + added < curve.size(); ++added) {
      if (curve[base + added] == curve[base + added - 1]) continue;
      for (uint32_t total = added; total <= budget_pages; ++total) {
        const double gain = previous_gain[total - added] + (curve[base + added] - curve[base]);
        if (gain <= best_gain[total]) continue;
        best_gain[total] = gain;
        choices[index][total] = added;
      }
    }
  }
  for (size_t index = curves.size(); index-- > 0;) {
    pages[index] += choices[index][budget_pages];
    budget_pages -= choices[index][budget_pages];
  }
}

}  // namespace

std::vector<uint32_t> allocate_pages(const std::vector<UtilityCurve>& curves, uint64_t budget_pages,
                                     uint32_t exact_pages) {
  std::vector<uint32_t> pages(curves.size());
  budget_pages = allocate_along_hulls(curves, budget_pages, exact_pages, pages);
  allocate_exactly(curves, static_cast<uint32_t>(std::min<uint64_t>(budget_pages, exact_pages)), pages);
  return pages;
}

}  // namespace memtide::bench
