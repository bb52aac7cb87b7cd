#include "cluster/lease/holding.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// If no replacement comes, 1/16 of the noticed pages is vacated, then 1/8 of the rest, and so on. A small
// share suffices for a tenant at its page limit to borrow again, and a drain need not wait for the notice.
constexpr Duration kReplacementTimeout = 2s;
constexpr Duration kReplacementRetryInterval = 500ms;
constexpr uint32_t kInitialReleaseShift = 4;

}  // namespace

std::vector<LeasedPage> Holding::list_pages() const {
  std::vector<LeasedPage> listed;
  listed.reserve(pages.size());
  for (const auto& [page, epoch] : pages) {
    listed.push_back({.page = page, .epoch = epoch});
  }
  return listed;
}

std::vector<LeasedPage> Holding::remove_pages(std::span<const LeasedPage> candidates) {
  std::vector<LeasedPage> removed;
  for (const LeasedPage& page : candidates) {
    if (const auto held = pages.find(page.page); held != pages.end() && held->second == page.epoch) {
      pages.erase(held);
      removed.push_back(page);
    }
  }
  // As in the cache, a dropped page counts towards a pending release.
  releasing_pages = subtract_saturating<uint32_t>(releasing_pages, removed.size());
  replaced_pages = std::min<uint32_t>(replaced_pages, pages.size() - releasing_pages);
  return removed;
}

uint32_t Holding::get_due_page_count() const {
  if (is_all_due) {
    return get_retained_page_count();
  }
  return notice_steps.empty()
             ? 0
             : subtract_saturating(get_retained_page_count(), notice_steps.back().keep_pages);
}

void Holding::restart_replacement_timeout(TimePoint now) {
  replacement_deadline = now + kReplacementTimeout;
  replacement_timeout_count = 0;
}

void Holding::apply_notice(const wire::Notice& notice, TimePoint now) {
  if (get_due_page_count() == 0) {
    restart_replacement_timeout(now);
  }
  notice_steps.clear();
  for (const wire::Notice::Step& step : notice.steps()) {
    // The first half of the notice is for finding other pages, and the second for moving the items.
    const Duration remaining = std::chrono::milliseconds(step.remaining_ms());
    notice_steps.push_back({.keep_pages = step.keep_pages(), .release_time = now + (remaining / 2)});
  }
}

uint32_t Holding::expire_notice_steps(TimePoint now) {
  uint32_t keep_pages = get_retained_page_count();
  while (!notice_steps.empty() && now >= notice_steps.front().release_time) {
    keep_pages = std::min(keep_pages, notice_steps.front().keep_pages);
    notice_steps.erase(notice_steps.begin());
  }
  return get_retained_page_count() - keep_pages;
}

uint32_t Holding::expire_replacement_timeout(TimePoint now) {
  if (get_due_page_count() == 0 || now < replacement_deadline) {
    return 0;
  }
  replacement_deadline = now + kReplacementRetryInterval;
  const uint32_t shift = subtract_saturating(kInitialReleaseShift, replacement_timeout_count++);
  return std::max(get_due_page_count() >> shift, 1U);
}

TimePoint Holding::get_next_deadline() const {
  return std::min(notice_steps.empty() ? TimePoint::max() : notice_steps.front().release_time,
                  get_due_page_count() > 0 ? replacement_deadline : TimePoint::max());
}

}  // namespace memtide
