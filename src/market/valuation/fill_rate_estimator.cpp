#include "market/valuation/fill_rate_estimator.h"

#include <algorithm>
#include <cmath>

#include "market/curve/change_test.h"

namespace memtide {

double compute_item_bytes(const CacheUsage& usage) {
  return static_cast<double>(usage.live_bytes + 1) / static_cast<double>(usage.item_count + 1);
}

void FillRateEstimator::record_interval(const TenantReport& previous, const TenantReport& report,
                                        double seconds, uint32_t page_bytes, uint32_t used_pages) {
  const auto stored_bytes =
      static_cast<double>(report.counters[Counter::kStoredBytes] - previous.counters[Counter::kStoredBytes]);
  // Growth counts from a high-water mark, since cleaning adds up to a page to the live bytes for a moment.
  // The mark rises only by what was stored, or one such peak would hide the next page of a slow fill.
  const auto get_written_bytes = [](const TenantReport& source) {
    return static_cast<double>(source.usage.live_bytes + source.counters[Counter::kEvictedBytes]);
  };
  const double written_bytes = get_written_bytes(report);
  // A rise beyond that page is a large value that is still arriving, and so not counted as stored.
  const double arriving_bytes =
      written_bytes - std::max(written_bytes_mark_ + page_bytes, get_written_bytes(previous));
  const double live_growth_bytes =
      std::clamp(written_bytes - written_bytes_mark_, 0.0, std::max(stored_bytes, arriving_bytes));
  written_bytes_mark_ = std::clamp(written_bytes_mark_ + live_growth_bytes, written_bytes - page_bytes,
                                   written_bytes + page_bytes);

  // Overwrites and promotions take space although the live bytes stay the same.
  const CacheUsage& usage = report.usage;
  const double item_bytes = compute_item_bytes(usage);
  const auto promoted_count = static_cast<double>(report.counters[Counter::kPromotedItems] -
                                                  previous.counters[Counter::kPromotedItems]);
  const double rewritten_bytes =
      std::max(0.0, stored_bytes - live_growth_bytes) + (promoted_count * item_bytes);
  const double garbage_bytes = (static_cast<double>(used_pages) * page_bytes) -
                               static_cast<double>(usage.live_bytes + usage.index_bytes);
  const double growth_bytes =
      live_growth_bytes + std::clamp(garbage_bytes - garbage_bytes_mark_, 0.0, rewritten_bytes);
  garbage_bytes_mark_ =
      std::clamp(garbage_bytes_mark_, garbage_bytes, garbage_bytes + (kMarginPages * page_bytes));
  total_growth_bytes_ += growth_bytes;
  // A writer that waits for space stores nothing meanwhile.
  const bool is_full = usage.free_local_pages + usage.free_remote_pages == 0;
  is_growing_ = growth_bytes > 0 || (is_full && (rewritten_bytes > 0 || usage.has_waiting_writer));

  // The mean is over half of the lead time, or over enough items that a gap between them is significant. A
  // significant rise by at least a page replaces it at once.
  const double lead_seconds = to_seconds(kLeadTime);
  const bool has_risen = score_change({get_lead_bytes() / item_bytes, lead_seconds},
                                      {growth_bytes / item_bytes, seconds}) > kChangeLogLikelihood;
  const double item_count = std::max(bytes_per_second_ * seconds, growth_bytes) / item_bytes;
  const double decay = std::min(2 * seconds / lead_seconds, item_count / kChangeLogLikelihood);
  const double old_share = has_risen && growth_bytes >= page_bytes ? 0 : std::exp(-decay);
  bytes_per_second_ = std::lerp(growth_bytes / seconds, bytes_per_second_, old_share);
}

}  // namespace memtide
