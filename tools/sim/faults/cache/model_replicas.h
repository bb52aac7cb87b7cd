// The replica pages of one simulated tenant. It follows the contract of Cache, but records only the lender
// whose pages each one mirrors. Not thread-safe.
#pragma once

#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/core/effects.h"
#include "market/curve/tenant_report.h"

namespace memtide::sim {

class ModelReplicas {
 public:
  void set_rack(Incarnation lender, std::string rack) { racks_[lender] = std::move(rack); }
  // Replicas beyond `page_count` become orphans if `is_loss`, and unused otherwise.
  void set_first_page_count(Incarnation lender, uint32_t page_count, bool is_loss = false);
  // Those that can mirror no page are unused.
  void add_pages(Incarnation lender, std::span<const LeasedPage> pages);
  // Removes those of `pages` that it holds, and returns them.
  std::vector<LeasedPage> remove_pages(Incarnation lender, std::span<const PageIndex> pages);
  std::vector<LeasedPage> remove_pages(Incarnation lender, std::span<const LeasedPage> pages);
  // Like remove_pages. The pages that they mirror become empty, and so need no further replica.
  std::vector<LeasedPage> promote_pages(Incarnation lender, std::span<const LeasedPage> pages);
  // The pages beyond `max_page_count` become unused.
  void limit_pages(uint32_t max_page_count);
  // The caller returns these to their lenders.
  PagesByLender take_unused_pages() { return std::exchange(pages_[kUnused], {}); }

  PagesByLender list_pages(Incarnation first_lender, uint32_t max_page_count) const;
  PagesByLender list_all_pages() const;
  uint32_t get_page_count() const;
  void add_to_report(TenantReport& report) const;

 private:
  static constexpr Incarnation kOrphans = 0;
  static constexpr Incarnation kUnused = UINT64_MAX;

  uint32_t count_pages(Incarnation first_lender) const;
  bool share_rack(Incarnation left, Incarnation right) const;
  // Returns how many of `page_count` it could not move.
  uint32_t move_pages(Incarnation from, Incarnation to, uint32_t page_count);

  std::map<Incarnation, std::string> racks_;
  std::map<Incarnation, uint32_t> first_page_counts_;
  std::map<Incarnation, PagesByLender> pages_;  // By the lender that they mirror, kOrphans or kUnused.
};

}  // namespace memtide::sim
