#include "tools/sim/scale/run_result.h"

#include <algorithm>

namespace memtide::sim::scale {

void PageFlow::record_change(double seconds, double page_delta) {
  if (seconds < start_seconds_) return;
  gained_pages_ += std::max(0.0, page_delta);
  net_pages_ += page_delta;
  if (seconds < reversal_start_seconds_) return;
  if (const auto minute = static_cast<int64_t>((seconds - reversal_start_seconds_) / 60); minute != minute_) {
    earlier_reversed_pages_ = get_reversed_pages();
    minute_ = minute;
    minute_gained_pages_ = minute_lost_pages_ = 0;
  }
  (page_delta > 0 ? minute_gained_pages_ : minute_lost_pages_) += std::abs(page_delta);
}

double PageFlow::get_reversed_pages() const {
  return earlier_reversed_pages_ + std::min(minute_gained_pages_, minute_lost_pages_);
}

void RunResult::add_tenant(const TenantOutcome& outcome, const PageFlow& flow) {
  misses += outcome.misses;
  moved_pages += flow.get_gained_pages();
  net_pages += std::max(0.0, flow.get_net_pages());
  reversed_pages += flow.get_reversed_pages();
}

}  // namespace memtide::sim::scale
