#include "cluster/lease/holding.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Pages without a replacement are vacated this long before a notice ends, plus the time of their transfer.
constexpr Duration kMinEvacuationTime = 1s;
// Of a notice, and as a factor of the measured transfer time, for a transfer that needs more than half of it.
constexpr double kMaxEvacuationShare = 7.0 / 8;
constexpr double kMinRateMargin = 1.25;
constexpr Duration kPostponement = 50ms;
constexpr Duration kMaxPostponement = 3s;  // The timeout of a request.

}  // namespace

std::vector<LeasedPage> Holding::list_pages() const {
  std::vector<LeasedPage> listed;
  listed.reserve(pages.size());
  for (const auto& [page, generation] : pages) {
    listed.push_back({.page = page, .generation = generation});
  }
  return listed;
}

std::vector<LeasedPage> Holding::remove_pages(std::span<const LeasedPage> candidates) {
  std::vector<LeasedPage> removed;
  for (const LeasedPage& page : candidates) {
    if (const auto held = pages.find(page.page); held != pages.end() && held->second == page.generation) {
      pages.erase(held);
      removed.push_back(page);
    }
  }
  // As in the cache, a dropped page counts towards a pending release.
  releasing_pages = subtract_saturating<uint32_t>(releasing_pages, removed.size());
  unreplaced_pages = std::min(unreplaced_pages, releasing_pages);
  replaced_pages = std::min<uint32_t>(replaced_pages, pages.size() - releasing_pages);
  return removed;
}

uint32_t Holding::get_due_page_count() const {
  const uint32_t keep_pages = notice_steps.empty() ? kUnlimitedPages : notice_steps.back().keep_pages;
  return subtract_saturating(get_retained_page_count(), std::min(keep_pages, limit_step.keep_pages));
}

uint32_t Holding::get_limited_page_count() const {
  if (is_leaving) {
    return 0;
  }
  return notice_steps.empty() && unreplaced_pages == 0
             ? pages.size()
             : std::min(get_retained_page_count(), final_keep_pages);
}

uint32_t Holding::get_cancelable_page_count() const {
  return std::min(unreplaced_pages, subtract_saturating(final_keep_pages, get_retained_page_count()));
}

void Holding::apply_notice(const wire::Notice& notice, TimePoint now) {
  notice_steps.clear();
  is_notice_for_owner = notice.needs_acknowledgement();
  for (const wire::Notice::Step& step : notice.steps()) {
    notice_steps.push_back({.keep_pages = step.keep_pages(),
                            .start_time = now,
                            .end_time = now + std::chrono::milliseconds(step.remaining_ms())});
  }
  final_keep_pages = notice_steps.empty() ? kUnlimitedPages : notice_steps.back().keep_pages;
}

void Holding::schedule_evacuation(double safe_pages_per_second, double measured_pages_per_second) {
  const double min_seconds = to_seconds(kMinEvacuationTime);
  TimePoint next_release_time = TimePoint::max();
  for (NoticeStep& step : std::views::reverse(notice_steps)) {
    const double notice_seconds = to_seconds(step.end_time - step.start_time);
    const double page_count = subtract_saturating<uint32_t>(pages.size(), step.keep_pages);
    // Replacements get half of the notice, unless the transfer itself needs more.
    const double seconds =
        std::max(std::min(notice_seconds / 2, min_seconds + (page_count / safe_pages_per_second)),
                 std::min(notice_seconds * kMaxEvacuationShare,
                          kMinRateMargin * page_count / measured_pages_per_second));
    next_release_time = step.release_time = std::min(next_release_time, step.end_time - to_duration(seconds));
  }
}

void Holding::postpone_evacuation(TimePoint now) {
  for (NoticeStep& step : notice_steps) {
    if (is_notice_for_owner && now >= step.release_time && now < step.end_time + kMaxPostponement)
      step.release_time = now + kPostponement;
  }
}

uint32_t Holding::expire_notice_steps(TimePoint now) {
  uint32_t keep_pages = get_retained_page_count();
  while (!notice_steps.empty() && now >= notice_steps.front().release_time) {
    keep_pages = std::min(keep_pages, notice_steps.front().keep_pages);
    notice_steps.erase(notice_steps.begin());
  }
  if (now >= limit_step.release_time) {
    keep_pages = std::min(keep_pages, std::exchange(limit_step, {}).keep_pages);
  }
  return get_retained_page_count() - keep_pages;
}

TimePoint Holding::get_next_deadline() const {
  return std::min(notice_steps.empty() ? TimePoint::max() : notice_steps.front().release_time,
                  limit_step.release_time);
}

}  // namespace memtide
