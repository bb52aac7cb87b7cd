#include "cluster/tracker/snapshots.h"

namespace memtide {
namespace {

std::vector<OwnedExtent> list_owned_extents(const Mechanism& mechanism) {
  const LocalPool& pool = mechanism.pool;
  const NodeIdentity& node = mechanism.context.node;
  absl::flat_hash_map<OwnerId, OwnedExtent> owners;
  absl::flat_hash_map<OwnerId, const LenderSession::PageSet*> replica_pages;
  for (const auto* tenants : {&pool.get_stopping_tenants(), &pool.get_tenants()}) {
    for (const auto& [id, tenant] : *tenants) {
      owners[tenant.owner] = {.owner_node = node.name,
                              .owner_incarnation = node.incarnation,
                              .owner_tenant = tenant.settings.name};
    }
  }
  // Pages that wait in escrow for a quarantine to end are listed under the first tenant, if any.
  owners[pool.get_escrow()] = {
      .owner_node = node.name,
      .owner_incarnation = node.incarnation,
      .owner_tenant = pool.get_tenants().empty() ? "" : pool.get_tenants().begin()->second.settings.name};
  for (const auto& [borrower, session] : mechanism.lending.get_sessions()) {
    for (const auto& [tenant, lease] : session.get_leases()) {
      owners[lease.owner] = {.owner_node = session.get_borrower_name(),
                             .owner_incarnation = borrower,
                             .owner_tenant = lease.tenant_name,
                             .is_leased = true};
      if (!lease.replica_pages.empty()) replica_pages[lease.owner] = &lease.replica_pages;
    }
  }
  std::vector<OwnedExtent> extents;
  for (const Ledger::Extent& extent : pool.get_ledger().get_extents()) {
    // A promotion keeps the generation, and so may split an extent.
    const auto replicas = replica_pages.find(extent.owner);
    const auto is_replica = [&](PageIndex page) {
      return replicas != replica_pages.end() && replicas->second->contains({extent.generation, page});
    };
    const PageIndex end_page = extent.first_page + extent.page_count;
    for (PageIndex page = extent.first_page; page < end_page;) {
      OwnedExtent& owned = extents.emplace_back(owners.at(extent.owner));
      owned.first_page = page;
      owned.generation = extent.generation;
      owned.is_replica = is_replica(page);
      while (page < end_page && is_replica(page) == owned.is_replica) ++page;
      owned.page_count = page - owned.first_page;
    }
  }
  return extents;
}

void append_borrowed_extents(const NodeIdentity& lender, const std::string& tenant_name,
                             const Holding& holding, bool is_replica, std::vector<BorrowedExtent>& extents) {
  BorrowedExtent* extent = nullptr;
  for (const auto& [page, generation] : holding.pages) {
    if (extent == nullptr || extent->first_page + extent->page_count != page ||
        extent->generation != generation) {
      extent = &extents.emplace_back(BorrowedExtent{.tenant = tenant_name,
                                                    .lender_node = lender.name,
                                                    .lender_incarnation = lender.incarnation,
                                                    .first_page = page,
                                                    .generation = generation,
                                                    .is_replica = is_replica});
    }
    ++extent->page_count;
  }
}

}  // namespace

StatusSnapshot make_status_snapshot(const Mechanism& mechanism, TimePoint now) {
  const TrackerContext& context = mechanism.context;
  const LocalPool& pool = mechanism.pool;
  const Lending& lending = mechanism.lending;
  StatusSnapshot status{
      .node = context.node,
      .mode = pool.get_mode(),
      .member_count = mechanism.get_member_count(),
      .membership = mechanism.gossip.get_status(),
      .total_pages = pool.get_ledger().get_total_page_count(),
      .lent_pages = lending.get_lent_page_count(),
      .is_reloading = pool.get_required_page_count() > 0 || !pool.get_stopping_tenants().empty(),
      .is_draining = lending.is_draining(),
      .drain_initial_pages = lending.is_draining() ? lending.get_drain_initial_page_count() : 0,
      .supply = context.supply,
      .losses = context.losses,
      .counters = context.counters};
  for (const auto& [borrower, session] : lending.get_sessions()) {
    status.replica_pages += session.get_replica_page_count();
    status.quarantined_pages += session.get_quarantined_page_count();
    for (const auto& [tenant, lease] : session.get_leases()) {
      if (!lease.pages.empty()) {
        status.lent.push_back({.peer_node = session.get_borrower_name(),
                               .peer_incarnation = borrower,
                               .tenant = lease.tenant_name,
                               .page_count = static_cast<uint32_t>(lease.pages.size())});
      }
    }
  }
  std::map<TenantId, uint32_t> remote_pages;
  for (const auto& [lender, session] : mechanism.borrowing.get_sessions()) {
    for (const auto& [tenant, holding] : session.get_holdings()) {
      if (!session.is_expired(now)) {
        remote_pages[tenant] += holding.pages.size();
        status.borrowed.push_back({.peer_node = session.get_lender().name,
                                   .peer_incarnation = lender,
                                   .tenant = pool.get_tenant_name(tenant),
                                   .page_count = static_cast<uint32_t>(holding.pages.size())});
      }
    }
  }
  std::map<TenantId, uint32_t> replica_pages;
  for (const auto& [lender, session] : mechanism.borrowing.get_sessions()) {
    for (const auto& [tenant, replicas] : session.get_replicas()) {
      replica_pages[tenant] += session.is_expired(now) ? 0 : replicas.pages.size();
    }
  }
  for (const auto& [id, tenant] : pool.get_tenants()) {
    const auto unreplaced = context.unreplaced_pages.find(id);
    const bool is_reserved = now < tenant.reservation_end;
    status.tenants.push_back(
        {.id = id,
         .settings = tenant.published_settings,
         .local_pages = pool.get_ledger().get_page_count(tenant.owner),
         .remote_pages = remote_pages[id],
         .reserved_pages = is_reserved ? tenant.reserved_pages : 0,
         .reservation_remaining = is_reserved ? tenant.reservation_end - now : Duration{},
         .prices = mechanism.policy->get_prices(id),
         .unreplaced_pages = unreplaced == context.unreplaced_pages.end() ? 0 : unreplaced->second,
         .replica_pages = replica_pages[id],
         .hosted_replica_pages = tenant.replica_pages});
  }
  return status;
}

LedgerSnapshot make_ledger_snapshot(const Mechanism& mechanism, TimePoint now) {
  const LocalPool& pool = mechanism.pool;
  LedgerSnapshot snapshot{.node = mechanism.context.node.name,
                          .incarnation = mechanism.context.node.incarnation,
                          .total_pages = pool.get_ledger().get_total_page_count(),
                          .extents = list_owned_extents(mechanism)};
  for (const auto& [id, tenant] : pool.get_tenants()) {
    snapshot.tenants.push_back(tenant.published_settings);
  }
  for (const auto& [lender, session] : mechanism.borrowing.get_sessions()) {
    if (session.is_expired(now)) continue;
    for (const bool is_replica : {false, true}) {
      for (const auto& [tenant, holding] : is_replica ? session.get_replicas() : session.get_holdings()) {
        append_borrowed_extents(session.get_lender(), pool.get_tenant_name(tenant), holding, is_replica,
                                snapshot.borrowed);
      }
    }
  }
  return snapshot;
}

}  // namespace memtide
