#include "tools/sim/scale/tenant_model.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/arithmetic.h"

namespace memtide::sim::scale {
namespace {

// Removes up to `count` elements from the end of `pages`, and returns them.
template <typename Page>
std::vector<Page> take_last(std::vector<Page>& pages, size_t count) {
  const auto first = pages.end() - static_cast<ptrdiff_t>(std::min(count, pages.size()));
  std::vector<Page> taken(first, pages.end());
  pages.erase(first, pages.end());
  return taken;
}

}  // namespace

void TenantModel::advance_to(double seconds) {
  if (seconds == seconds_) return;
  seconds_ = seconds;
  serve_traffic();
}

void TenantModel::add_local_pages(std::span<const PageIndex> pages) {
  local_pages_.insert(local_pages_.end(), pages.begin(), pages.end());
  apply_page_change(std::ssize(pages));
}

std::vector<PageIndex> TenantModel::set_target_page_count(uint32_t page_count) {
  page_count = subtract_saturating<uint32_t>(local_pages_.size(), page_count);
  std::vector<PageIndex> pages = take_last(local_pages_, page_count);
  apply_page_change(-std::ssize(pages));
  return pages;
}

void TenantModel::add_remote_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  std::vector<LeasedPage>& held = remote_pages_[lender];
  held.insert(held.end(), pages.begin(), pages.end());
  replicas_.set_first_page_count(lender, held.size());
  const auto lender_count =
      std::ranges::count_if(remote_pages_, [](const auto& entry) { return !entry.second.empty(); });
  max_lender_count_ = std::max(max_lender_count_, static_cast<uint32_t>(lender_count));
  apply_page_change(std::ssize(pages));
}

std::vector<LeasedPage> TenantModel::release_remote_pages(Incarnation lender, uint32_t page_count) {
  std::vector<LeasedPage> pages = take_last(remote_pages_[lender], page_count);
  replicas_.set_first_page_count(lender, remote_pages_[lender].size());
  apply_page_change(-std::ssize(pages));
  return pages;
}

void TenantModel::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages) {
  const absl::flat_hash_set<PageIndex> dropped(pages.begin(), pages.end());
  const size_t dropped_count = std::erase_if(
      remote_pages_[lender], [&](const LeasedPage& page) { return dropped.contains(page.page); });
  replicas_.remove_pages(lender, pages);
  replicas_.set_first_page_count(lender, remote_pages_[lender].size(), /*is_loss=*/true);
  apply_page_change(-static_cast<ptrdiff_t>(dropped_count));
}

void TenantModel::collect_remote_reads(std::map<Incarnation, RemoteReads>& reads_by_lender) {
  for (const auto& [lender, pages] : remote_pages_) {
    const double share = static_cast<double>(pages.size()) / std::max(1U, get_remote_page_count());
    reads_by_lender[lender].count += share * remote_reads_.count;
    reads_by_lender[lender].bytes += share * remote_reads_.bytes;
  }
  remote_reads_ = {};
}

void TenantModel::settle_lost_items(bool had_idle_offer) {
  if (had_idle_offer) misordered_item_count_ += lost_item_count_;
  lost_item_count_ = 0;
}

void TenantModel::add_to_result(size_t tenant_index, RunResult& result) const {
  TenantOutcome& outcome = result.tenants[tenant_index] = get_outcome();
  outcome.misordered_items = static_cast<double>(misordered_item_count_);
  result.add_tenant(outcome, flow_);
  result.max_lender_count = std::max(result.max_lender_count, max_lender_count_);
}

CacheUsage TenantModel::make_usage(uint32_t free_pages, uint32_t page_limit) const {
  const auto local_pages = static_cast<uint32_t>(local_pages_.size());
  const uint32_t free_remote_pages = std::min(free_pages, get_remote_page_count());
  return {.local_pages = local_pages,
          .remote_pages = get_remote_page_count(),
          .free_local_pages = free_pages - free_remote_pages,
          .free_remote_pages = free_remote_pages,
          .max_remote_pages = subtract_saturating(page_limit, local_pages)};
}

void TenantModel::apply_page_change(ptrdiff_t page_delta) {
  page_count_ = static_cast<uint32_t>(page_count_ + page_delta);
  apply_page_count();
  flow_.record_change(seconds_, static_cast<double>(page_delta));
}

}  // namespace memtide::sim::scale
