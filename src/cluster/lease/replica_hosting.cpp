#include "cluster/lease/replica_hosting.h"

namespace memtide {
namespace {

// Replicas get up to this share of a tenant's empty pages. The rest serves sales and bursts of writes.
constexpr double kGrantedShare = 3.0 / 4;
// Above this share they are revoked down to the former, so that a steady fill revokes them in batches.
constexpr double kMaxShare = 7.0 / 8;
// Demand that has displaced replicas is likely to displace new ones too, before their upload has paid off.
constexpr Duration kGrantDelay = std::chrono::seconds(5);

}  // namespace

uint32_t ReplicaHosting::count_empty_pages(const LocalTenant& tenant) const {
  return subtract_saturating(pool_.get_retained_page_count(tenant), pool_.get_replica_floor(tenant));
}

uint32_t ReplicaHosting::count_allowed_pages(const LocalTenant& tenant) const {
  const uint32_t empty_pages = count_empty_pages(tenant);
  return tenant.replica_pages > kMaxShare * empty_pages ? static_cast<uint32_t>(kGrantedShare * empty_pages)
                                                        : tenant.replica_pages;
}

uint32_t ReplicaHosting::count_urgent_pages(const LocalTenant& tenant) const {
  uint64_t needed_pages = pool_.get_replica_floor(tenant);
  for (const LocalTenant::Release& release : tenant.releases) {
    needed_pages += release.destination.order == 0 ? release.page_count : 0;
  }
  return std::min<uint64_t>(
      tenant.replica_pages,
      subtract_saturating<uint64_t>(needed_pages, pool_.get_ledger().get_page_count(tenant.owner)));
}

RequestAnswer::Donation ReplicaHosting::find_donor() const {
  RequestAnswer::Donation best;
  if (context_.now < grant_time_) return best;
  for (const auto& [id, tenant] : pool_.get_tenants()) {
    // The pages that it is vacating may be for replicas too.
    const uint32_t page_count =
        subtract_saturating(static_cast<uint32_t>(kGrantedShare * count_empty_pages(tenant)),
                            tenant.replica_pages + tenant.releasing_pages);
    if (page_count > best.page_count) best = {.donor = id, .page_count = page_count};
  }
  return best;
}

void ReplicaHosting::record_grant(TenantId donor, uint32_t page_count) {
  pool_.set_replica_page_count(donor, pool_.get_tenants().at(donor).replica_pages + page_count);
}

uint32_t ReplicaHosting::sell_pages(TenantId seller, uint32_t page_count) {
  uint32_t sold_pages = 0;
  for (const bool is_seller : {true, false}) {
    for (const auto& [id, tenant] : pool_.get_tenants()) {
      if ((id == seller) != is_seller) continue;
      // Those that it has sold already, or that its floor needs, stay its own.
      const uint32_t count =
          std::min({page_count - sold_pages, tenant.replica_pages, count_empty_pages(tenant)});
      sold_pages += count;
      pool_.set_replica_page_count(id, tenant.replica_pages - count);
    }
  }
  return sold_pages;
}

void ReplicaHosting::accept_pages(std::vector<PageIndex> pages, TimePoint holder_expiry) {
  if (!pages.empty())
    revoked_.push_back({.pages = std::move(pages),
                        .overdue_time = context_.now + kAcknowledgementTimeout,
                        .holder_expiry = holder_expiry});
}

ReplicaHosting::Excess ReplicaHosting::count_excess_pages(bool can_host) {
  uint32_t excess_pages = 0;
  for (const auto& [id, tenant] : pool_.get_tenants()) {
    excess_pages += tenant.replica_pages - (can_host ? count_allowed_pages(tenant) : 0);
  }
  uint32_t prompt_pages = 0;
  uint32_t overdue_pages = 0;
  for (const RevokedPages& revoked : revoked_) {
    (context_.now < revoked.overdue_time ? prompt_pages : overdue_pages) += revoked.pages.size();
  }
  const uint32_t missing_pages = subtract_saturating(excess_pages, prompt_pages);
  const uint32_t substitute_pages = std::min(missing_pages, overdue_pages);
  if (missing_pages > substitute_pages) grant_time_ = context_.now + kGrantDelay;
  return {.page_count = missing_pages - substitute_pages, .substitute_pages = substitute_pages};
}

void ReplicaHosting::restore_pages(bool can_host) {
  for (const bool is_quarantined : {false, true}) {
    for (RevokedPages& revoked : revoked_) {
      if (pool_.get_ledger().is_quarantined(revoked.pages.front()) != is_quarantined) continue;
      std::span<const PageIndex> pages = revoked.pages;
      for (const auto& [id, tenant] : pool_.get_tenants()) {
        pool_.restore_replica_pages(pages, count_urgent_pages(tenant), id);
      }
      if (!is_quarantined || !can_host || context_.now >= revoked.holder_expiry) {
        for (const auto& [id, tenant] : pool_.get_tenants()) {
          pool_.restore_replica_pages(pages, tenant.replica_pages - count_allowed_pages(tenant), id);
        }
        for (const auto& [id, tenant] : pool_.get_tenants())
          pool_.restore_replica_pages(pages, kUnlimitedPages, id);
      }
      revoked.pages.erase(revoked.pages.begin(), revoked.pages.end() - std::ssize(pages));
    }
    std::erase_if(revoked_, [](const RevokedPages& revoked) { return revoked.pages.empty(); });
  }
}

uint32_t ReplicaHosting::get_page_count() const {
  uint32_t page_count = 0;
  for (const auto& [id, tenant] : pool_.get_tenants()) page_count += tenant.replica_pages;
  return page_count;
}

TimePoint ReplicaHosting::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const RevokedPages& revoked : revoked_) {
    deadline = std::min(deadline, revoked.holder_expiry);
    if (context_.now < revoked.overdue_time) deadline = std::min(deadline, revoked.overdue_time);
  }
  return deadline;
}

}  // namespace memtide
