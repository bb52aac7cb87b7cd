// The leases at one server, ordered by the ask for their cheapest page. An auction for N pages reads at most
// N of them, so its cost does not depend on how many there are. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "market/auction/auction.h"

namespace memtide {

class LeaseBook {
 public:
  // As MarketPolicy::on_leases_changed.
  void replace_leases(Incarnation borrower, std::span<const LentLease> leases);

  // These two append sellers that point into this object, until their lease ends.
  // Appends the leases that hold the cheapest `page_count` pages for sale, other than `excluded`. Returns the
  // page counts that the remaining leases have for sale.
  Supply append_cheapest_sellers(uint64_t page_count, std::optional<LeaseId> excluded,
                                 std::vector<Seller>& sellers) const;
  void append_all_sellers(std::vector<Seller>& sellers) const;

  // The leases that have pages under notice, without their bids.
  std::vector<LentLease> list_noticed_leases() const;
  bool has_silent_lease() const { return silent_count_ > 0; }

  void visit_state(auto& visit) { visit(entries_); }
  void finish_restore() {
    for (const auto& [id, entry] : entries_) add_to_indexes(entry);
  }

 private:
  // The ask for the cheapest page, and the negated count of the pages at that ask.
  using Rank = std::tuple<Price, int64_t, LeaseId>;
  struct Entry {
    Seller make_seller() const;
    Rank get_rank() const;

    void visit_state(auto& visit) { visit(lease, asks); }

    LentLease lease;
    PriceSchedule asks;
  };

  void add_to_indexes(const Entry& entry);
  void remove_from_indexes(const Entry& entry);

  std::map<LeaseId, Entry> entries_;
  std::set<Rank> ranks_;  // Of the leases that have a page for sale.
  std::set<LeaseId> noticed_leases_;
  uint32_t silent_count_ = 0;
  Supply supply_;  // Only its page counts.
};

}  // namespace memtide
