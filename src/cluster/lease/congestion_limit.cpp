#include "cluster/lease/congestion_limit.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// The limit grows with the cube of the time, so it is cautious at first, and a brief congestion costs little.
constexpr Duration kDoublingDuration = std::chrono::seconds(10);
constexpr Duration kLimitDuration = std::chrono::seconds(15);
constexpr Duration kRecallInterval = std::chrono::milliseconds(500);
constexpr uint32_t kPagesPerRecalledPage = 32;
// A delay that outlasts the recall of one page in this many probably has another cause.
constexpr uint32_t kPagesPerRecallablePage = 4;

}  // namespace

uint32_t CongestionLimit::record_congestion(LinkLoad load, uint32_t lent_pages, TimePoint now) {
  peak_pages_ = get_page_limit(now) ? std::max(peak_pages_, lent_pages) : lent_pages;
  congestion_time_ = now;
  uint32_t recall_pages = 0;
  if (load == LinkLoad::kOverloaded && now >= next_recall_time_) {
    next_recall_time_ = now + kRecallInterval;
    const uint32_t min_pages = peak_pages_ - (peak_pages_ / kPagesPerRecallablePage);
    recall_pages = std::min(std::max(lent_pages / kPagesPerRecalledPage, 1U),
                            subtract_saturating(lent_pages, min_pages));
  }
  base_pages_ = lent_pages - recall_pages;
  return recall_pages;
}

std::optional<uint32_t> CongestionLimit::get_page_limit(TimePoint now) const {
  if (!congestion_time_ || now - *congestion_time_ >= kLimitDuration) return std::nullopt;
  const double growth = std::pow(to_seconds(now - *congestion_time_) / to_seconds(kDoublingDuration), 3);
  return static_cast<uint32_t>(base_pages_ * (1 + growth));
}

}  // namespace memtide
