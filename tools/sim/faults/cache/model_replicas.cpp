#include "tools/sim/faults/cache/model_replicas.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/arithmetic.h"

namespace memtide::sim {

void ModelReplicas::set_first_page_count(Incarnation lender, uint32_t page_count, bool is_loss) {
  first_page_counts_[lender] = page_count;
  if (page_count == 0) first_page_counts_.erase(lender);
  move_pages(lender, is_loss ? kOrphans : kUnused, subtract_saturating(count_pages(lender), page_count));
}

void ModelReplicas::add_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  const auto assign_pages = [&](Incarnation first_lender, size_t page_count) {
    const std::span assigned = pages.first(std::min(page_count, pages.size()));
    if (!assigned.empty()) std::ranges::copy(assigned, std::back_inserter(pages_[first_lender][lender]));
    pages = pages.subspan(assigned.size());
  };
  for (const auto& [first_lender, page_count] : first_page_counts_) {
    if (!share_rack(first_lender, lender)) assign_pages(first_lender, page_count - count_pages(first_lender));
  }
  assign_pages(kUnused, pages.size());
}

std::vector<LeasedPage> ModelReplicas::remove_pages(Incarnation lender, std::span<const PageIndex> pages) {
  const absl::flat_hash_set<PageIndex> indexes(pages.begin(), pages.end());
  std::vector<LeasedPage> removed;
  for (auto& [first_lender, by_lender] : pages_) {
    const auto held = by_lender.find(lender);
    if (held == by_lender.end()) continue;
    std::erase_if(held->second, [&](const LeasedPage& page) {
      if (indexes.contains(page.page)) removed.push_back(page);
      return indexes.contains(page.page);
    });
    if (held->second.empty()) by_lender.erase(held);
  }
  return removed;
}

std::vector<LeasedPage> ModelReplicas::remove_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  std::vector<PageIndex> indexes;
  std::ranges::transform(pages, std::back_inserter(indexes), &LeasedPage::page);
  return remove_pages(lender, indexes);
}

std::vector<LeasedPage> ModelReplicas::promote_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  for (auto& [first_lender, page_count] : first_page_counts_) page_count -= count_pages(first_lender);
  std::vector<LeasedPage> promoted = remove_pages(lender, pages);
  for (auto& [first_lender, page_count] : first_page_counts_) page_count += count_pages(first_lender);
  return promoted;
}

void ModelReplicas::limit_pages(uint32_t max_page_count) {
  uint32_t excess_pages = subtract_saturating(get_page_count() - count_pages(kUnused), max_page_count);
  for (const auto& [first_lender, page_count] : first_page_counts_)
    excess_pages = move_pages(first_lender, kUnused, excess_pages);
  move_pages(kOrphans, kUnused, excess_pages);
}

uint32_t ModelReplicas::move_pages(Incarnation from, Incarnation to, uint32_t page_count) {
  if (page_count == 0) return 0;
  PagesByLender& source = pages_[from];
  for (; page_count > 0 && !source.empty(); --page_count) {
    auto& [lender, pages] = *source.rbegin();
    pages_[to][lender].push_back(pages.back());
    pages.pop_back();
    if (pages.empty()) source.erase(std::prev(source.end()));
  }
  if (source.empty()) pages_.erase(from);
  return page_count;
}

PagesByLender ModelReplicas::list_pages(Incarnation first_lender, uint32_t max_page_count) const {
  PagesByLender listed;
  const auto found = pages_.find(first_lender);
  if (found == pages_.end()) return listed;
  for (const auto& [lender, pages] : found->second) {
    const uint32_t page_count = std::min<size_t>(max_page_count, pages.size());
    if (page_count > 0) listed[lender].assign(pages.begin(), pages.begin() + page_count);
    max_page_count -= page_count;
  }
  return listed;
}

PagesByLender ModelReplicas::list_all_pages() const {
  PagesByLender listed;
  for (const auto& [first_lender, by_lender] : pages_) {
    for (const auto& [lender, pages] : by_lender)
      std::ranges::copy(pages, std::back_inserter(listed[lender]));
  }
  return listed;
}

uint32_t ModelReplicas::get_page_count() const {
  uint32_t page_count = 0;
  for (const auto& [first_lender, by_lender] : pages_) page_count += count_pages(first_lender);
  return page_count;
}

void ModelReplicas::add_to_report(TenantReport& report) const {
  report.orphan_pages = count_pages(kOrphans);
  report.missing_replicas.clear();
  for (const auto& [lender, page_count] : first_page_counts_) {
    if (page_count > count_pages(lender)) report.missing_replicas[lender] = page_count - count_pages(lender);
  }
}

uint32_t ModelReplicas::count_pages(Incarnation first_lender) const {
  uint32_t page_count = 0;
  if (const auto found = pages_.find(first_lender); found != pages_.end()) {
    for (const auto& [lender, pages] : found->second) page_count += pages.size();
  }
  return page_count;
}

bool ModelReplicas::share_rack(Incarnation left, Incarnation right) const {
  const auto left_rack = racks_.find(left);
  const auto right_rack = racks_.find(right);
  return left == right || (left_rack != racks_.end() && right_rack != racks_.end() &&
                           !left_rack->second.empty() && left_rack->second == right_rack->second);
}

}  // namespace memtide::sim
