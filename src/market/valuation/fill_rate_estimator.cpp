#include "market/valuation/fill_rate_estimator.h"

#include <algorithm>
#include <cmath>

namespace memtide {
namespace {

// The fill rate is averaged over at least this time, or less if it jumps, and at least this many items.
constexpr double kFillSeconds = 0.25;
constexpr double kJumpFillSeconds = 0.05;
constexpr double kFillItemCount = 5;
constexpr double kPeakFillDecaySeconds = 1;

}  // namespace

double compute_item_bytes(const CacheUsage& usage) {
  return static_cast<double>(usage.live_bytes + 1) / static_cast<double>(usage.item_count + 1);
}

double FillRateEstimator::record_interval(const TenantReport& previous, const TenantReport& report,
                                          double seconds, uint32_t page_bytes) {
  const auto stored_bytes =
      static_cast<double>(report.counters[Counter::kStoredBytes] - previous.counters[Counter::kStoredBytes]);
  // Growth counts from a high-water mark, since cleaning adds up to a page to the live bytes for a moment.
  // The mark rises only by what was stored, or one such peak would hide the next page of a slow fill.
  const auto written_bytes =
      static_cast<double>(report.usage.live_bytes + report.counters[Counter::kEvictedBytes]);
  const double growth_bytes = std::clamp(written_bytes - written_bytes_mark_, 0.0, stored_bytes);
  written_bytes_mark_ =
      std::clamp(written_bytes_mark_ + growth_bytes, written_bytes - page_bytes, written_bytes + page_bytes);
  const double rate = growth_bytes / seconds;
  const double mean_seconds = std::max(
      rate > 2 * bytes_per_second_ ? kJumpFillSeconds : kFillSeconds,
      kFillItemCount * compute_item_bytes(previous.usage) / std::max({rate, bytes_per_second_, 1.0}));
  bytes_per_second_ = std::lerp(rate, bytes_per_second_, std::exp(-seconds / mean_seconds));
  peak_bytes_per_second_ =
      std::max(bytes_per_second_, peak_bytes_per_second_ * std::exp(-seconds / kPeakFillDecaySeconds));
  return growth_bytes;
}

}  // namespace memtide
