#include "tools/sim/faults/cache/model_cache.h"

#include <algorithm>
#include <numeric>

#include "base/arithmetic.h"
#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

template <typename Page>
std::vector<Page> vacate_pages(std::vector<Page>& pages, uint32_t& pending_release, uint32_t max_page_count,
                               Random& random) {
  std::vector<Page> vacated;
  for (; pending_release > 0 && vacated.size() < max_page_count; --pending_release) {
    std::swap(random.draw_element(pages), pages.back());
    vacated.push_back(pages.back());
    pages.pop_back();
  }
  return vacated;
}

}  // namespace

void ModelCache::add_local_pages(std::span<const PageIndex> pages) {
  local_pages_.insert(local_pages_.end(), pages.begin(), pages.end());
}

void ModelCache::set_target_page_count(uint32_t page_count) {
  require_condition(page_count >= kMinTenantPages,
                    "a cache is told to keep {} pages, below the minimum of {}", page_count, kMinTenantPages);
  pending_release_ = subtract_saturating(get_local_page_count(), page_count);
}

void ModelCache::add_remote_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  std::ranges::copy(pages, std::back_inserter(remote_pages_[lender].pages));
  replicas_.set_first_page_count(lender, remote_pages_[lender].pages.size());
}

void ModelCache::promote_replica_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  if (const auto promoted = replicas_.promote_pages(lender, pages); !promoted.empty())
    add_remote_pages(lender, promoted);
}

void ModelCache::release_remote_pages(Incarnation lender, uint32_t page_count) {
  if (const auto entry = remote_pages_.find(lender); entry != remote_pages_.end()) {
    RemotePages& remote = entry->second;
    remote.pending_release = std::min<size_t>(remote.pending_release + page_count, remote.pages.size());
  }
}

void ModelCache::cancel_remote_release(Incarnation lender, uint32_t page_count) {
  if (const auto entry = remote_pages_.find(lender); entry != remote_pages_.end()) {
    entry->second.pending_release = subtract_saturating(entry->second.pending_release, page_count);
  }
}

void ModelCache::drop_remote_pages(Incarnation lender, std::vector<PageIndex> pages) {
  std::ranges::sort(pages);
  RemotePages& remote = remote_pages_[lender];
  const uint32_t page_count = std::erase_if(
      remote.pages, [&](const LeasedPage& page) { return std::ranges::binary_search(pages, page.page); });
  remote.pending_release = subtract_saturating(remote.pending_release, page_count);
  dropped_page_count_ += page_count;
  replicas_.remove_pages(lender, pages);
  replicas_.set_first_page_count(lender, remote.pages.size(), /*is_loss=*/true);
  if (remote.pages.empty()) {
    remote_pages_.erase(lender);
  }
}

PagesByLender ModelCache::take_remote_pages() {
  PagesByLender pages = std::exchange(replicas_, {}).list_all_pages();
  for (const auto& [lender, remote] : std::exchange(remote_pages_, {}))
    std::ranges::copy(remote.pages, std::back_inserter(pages[lender]));
  return pages;
}

std::vector<PageIndex> ModelCache::vacate_local_pages(uint32_t max_page_count, Random& random) {
  return vacate_pages(local_pages_, pending_release_, max_page_count, random);
}

std::vector<LeasedPage> ModelCache::vacate_remote_pages(Incarnation lender, uint32_t max_page_count,
                                                        Random& random) {
  RemotePages& remote = remote_pages_[lender];
  std::vector<LeasedPage> vacated =
      vacate_pages(remote.pages, remote.pending_release, max_page_count, random);
  replicas_.set_first_page_count(lender, remote.pages.size());
  if (remote.pages.empty()) {
    remote_pages_.erase(lender);
  }
  return vacated;
}

uint32_t ModelCache::get_remote_page_count() const {
  return std::accumulate(remote_pages_.begin(), remote_pages_.end(), 0U,
                         [](uint32_t sum, const auto& entry) { return sum + entry.second.pages.size(); });
}

}  // namespace memtide::sim
