#include "market/auction/lease_book.h"

#include <algorithm>

#include "market/auction/bid_codec.h"

namespace memtide {
namespace {

void subtract_supply(const Seller& seller, Supply& supply) {
  const Supply share = count_supply(seller);
  supply.idle_pages -= share.idle_pages;
  supply.lendable_pages -= share.lendable_pages;
}

}  // namespace

Seller LeaseBook::Entry::make_seller() const {
  return {.lease = lease.id,
          .asks = &asks,
          .held_pages = lease.page_count,
          .sellable_pages = lease.is_silent ? 0 : lease.page_count};
}

// A lease's asks have no one-off cost, so their order is the same for every buyer.
LeaseBook::Rank LeaseBook::Entry::get_rank() const {
  const PriceSchedule::Step step = asks.find_step(lease.page_count - 1);
  return {step.price, -int64_t{lease.page_count - step.first_page}, lease.id};
}

void LeaseBook::replace_leases(Incarnation borrower, std::span<const LentLease> leases) {
  auto entry = entries_.lower_bound({.borrower = borrower, .tenant = 0});
  while (entry != entries_.end() && entry->first.borrower == borrower) {
    remove_from_indexes(entry->second);
    const bool has_ended = std::ranges::find(leases, entry->first, &LentLease::id) == leases.end();
    entry = has_ended ? entries_.erase(entry) : std::next(entry);
  }
  for (const LentLease& lease : leases) {
    Entry& current = entries_[lease.id];
    if (current.lease.bid != lease.bid) current.asks = decode_bid(lease.bid).asks;
    current.lease = lease;
    add_to_indexes(current);
  }
}

void LeaseBook::add_to_indexes(const Entry& entry) {
  const Seller seller = entry.make_seller();
  if (seller.sellable_pages > 0) ranks_.insert(entry.get_rank());
  if (entry.lease.pending_recall_pages > 0) noticed_leases_.insert(entry.lease.id);
  silent_count_ += entry.lease.is_silent ? 1 : 0;
  const Supply share = count_supply(seller);
  supply_.idle_pages += share.idle_pages;
  supply_.lendable_pages += share.lendable_pages;
}

void LeaseBook::remove_from_indexes(const Entry& entry) {
  const Seller seller = entry.make_seller();
  if (seller.sellable_pages > 0) ranks_.erase(entry.get_rank());
  noticed_leases_.erase(entry.lease.id);
  silent_count_ -= entry.lease.is_silent ? 1 : 0;
  subtract_supply(seller, supply_);
}

Supply LeaseBook::append_cheapest_sellers(uint64_t page_count, std::optional<LeaseId> excluded,
                                          std::vector<Seller>& sellers) const {
  Supply remaining = supply_;
  if (const auto entry = excluded ? entries_.find(*excluded) : entries_.end(); entry != entries_.end())
    subtract_supply(entry->second.make_seller(), remaining);
  uint64_t listed_pages = 0;
  for (auto rank = ranks_.begin(); rank != ranks_.end() && listed_pages < page_count; ++rank) {
    const auto& [ask, negated_pages, id] = *rank;
    if (id == excluded) continue;
    subtract_supply(sellers.emplace_back(entries_.at(id).make_seller()), remaining);
    listed_pages += -negated_pages;
  }
  return remaining;
}

void LeaseBook::append_all_sellers(std::vector<Seller>& sellers) const {
  for (const auto& [id, entry] : entries_) sellers.push_back(entry.make_seller());
}

std::vector<LentLease> LeaseBook::list_noticed_leases() const {
  std::vector<LentLease> leases;
  for (const LeaseId id : noticed_leases_) {
    const LentLease& lease = entries_.at(id).lease;
    leases.push_back(
        {.id = id, .page_count = lease.page_count, .pending_recall_pages = lease.pending_recall_pages});
  }
  return leases;
}

}  // namespace memtide
