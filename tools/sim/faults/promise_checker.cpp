#include "tools/sim/faults/promise_checker.h"

#include <set>
#include <tuple>

#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

// Lender, page, generation, borrower, tenant, and whether it is a replica page.
using LeaseSet =
    std::set<std::tuple<Incarnation, PageIndex, LeaseGeneration, Incarnation, std::string, bool>>;

PagesByLender list_cached_pages(const ModelCache& cache, bool is_replica) {
  if (is_replica) return cache.get_replicas().list_all_pages();
  PagesByLender pages;
  for (const auto& [lender, remote] : cache.get_remote_pages()) pages[lender] = remote.pages;
  return pages;
}

// The extents cover the pool once, and the fence table and the caches can access only their own pages.
void check_ledger(const ServerProcess& process, const LedgerSnapshot& ledger) {
  const auto& uses = process.get_page_uses();
  uint32_t page_count = 0;
  PageIndex end_page = 0;
  for (const OwnedExtent& extent : ledger.extents) {
    require_condition(extent.first_page >= end_page, "{}: extents overlap at page {}", ledger.node, end_page);
    end_page = extent.first_page + extent.page_count;
    page_count += extent.page_count;
    for (PageIndex page = extent.first_page; page < end_page; ++page) {
      const ServerProcess::PageUse& use = uses.at(page);
      const bool is_consistent =
          !extent.is_leased
              ? use.borrower == 0 && (use.tenant == kNoTenant ||
                                      process.get_tenants().at(use.tenant).name == extent.owner_tenant)
              : use.borrower == extent.owner_incarnation && use.generation == extent.generation;
      require_condition(use.is_populated && is_consistent,
                        "{}: page {} of {}/{} is accessible to tenant {} and borrower {:x}", ledger.node,
                        page, extent.owner_node, extent.owner_tenant, use.tenant, use.borrower);
    }
  }
  const size_t populated_count = std::ranges::count(uses, true, &ServerProcess::PageUse::is_populated);
  require_condition(page_count == ledger.total_pages && populated_count == page_count,
                    "{}: the ledger lists {} of {} pages, and {} are populated", ledger.node, page_count,
                    ledger.total_pages, populated_count);
}

// The caches use no remote page that the tracker does not record.
void check_caches(const ServerProcess& process, const LedgerSnapshot& ledger) {
  for (const auto& [id, tenant] : process.get_tenants()) {
    for (const bool is_replica : {false, true}) {
      for (const auto& [lender, pages] : list_cached_pages(tenant.cache, is_replica)) {
        if (!process.can_use_lender(lender)) {
          continue;
        }
        for (const LeasedPage& page : pages) {
          const auto covers_page = [&](const BorrowedExtent& extent) {
            return extent.generation == page.generation &&
                   page.page - extent.first_page < extent.page_count && extent.lender_incarnation == lender &&
                   extent.tenant == tenant.name && extent.is_replica == is_replica;
          };
          require_condition(
              std::ranges::any_of(ledger.borrowed, covers_page),
              "{}: tenant '{}' uses page {} with generation {}, which its tracker does not record",
              ledger.node, tenant.name, page.page, page.generation);
        }
      }
    }
  }
}

// Each replica page is some tenant's, which can take it back, and none stays where nothing may be lent.
void check_hosted_replicas(const StatusSnapshot& status, const LedgerSnapshot& ledger) {
  uint32_t listed_pages = 0;
  for (const OwnedExtent& extent : ledger.extents) listed_pages += extent.is_replica ? extent.page_count : 0;
  uint32_t hosted_pages = 0;
  for (const TenantSnapshot& tenant : status.tenants) hosted_pages += tenant.hosted_replica_pages;
  require_condition(listed_pages == status.replica_pages && hosted_pages >= listed_pages &&
                        hosted_pages <= listed_pages + status.quarantined_pages,
                    "{}: the ledger lists {} replica pages, the status {} and the tenants {}", ledger.node,
                    listed_pages, status.replica_pages, hosted_pages);
  require_condition(hosted_pages == 0 || (status.mode == TradingMode::kFleet && !status.is_draining),
                    "{}: {} replica pages remain despite the mode or a drain", ledger.node, hosted_pages);
}

void check_settings(const ServerProcess& process, const TrackerSettings& settings) {
  const StatusSnapshot status = process.get_tracker().get_status(process.get_local_time());
  const std::string& name = status.node.name;
  require_condition(!status.is_reloading && status.tenants.size() == settings.tenants.size(),
                    "{}: the reload is incomplete", name);
  require_condition(status.lent_pages == 0 || (settings.mode == TradingMode::kFleet && !status.is_draining),
                    "{}: {} pages are lent despite the mode or a drain", name, status.lent_pages);
  uint32_t total_pages = 0;
  uint32_t cached_pages = 0;
  for (const TenantSnapshot& tenant : status.tenants) {
    const auto expected = std::ranges::find(settings.tenants, tenant.settings.name, &TenantSettings::name);
    const uint32_t max_remote_pages = settings.mode == TradingMode::kFleet ? expected->max_remote_pages : 0;
    require_condition(tenant.settings.size_pages == expected->size_pages &&
                          tenant.settings.floor_pages == expected->floor_pages &&
                          tenant.remote_pages + tenant.replica_pages <= max_remote_pages &&
                          (expected->uses_replicas || tenant.replica_pages == 0) &&
                          (settings.mode != TradingMode::kOff || tenant.local_pages == expected->size_pages),
                      "{}: the settings of tenant '{}' are not in force", name, expected->name);
    total_pages += expected->size_pages;
    cached_pages += process.get_tenants().at(tenant.id).cache.get_local_page_count();
  }
  require_condition(status.total_pages == total_pages &&
                        cached_pages + status.lent_pages + status.replica_pages == total_pages,
                    "{}: the pool should have {} pages, and has {}, of which {} are in caches and {} lent",
                    name, total_pages, status.total_pages, cached_pages,
                    status.lent_pages + status.replica_pages);
}

void collect_leases(const ServerProcess& process, LeaseSet& lent, LeaseSet& borrowed, LeaseSet& cached) {
  const LedgerSnapshot ledger = process.get_tracker().get_ledger(process.get_local_time());
  for (const OwnedExtent& extent : ledger.extents) {
    for (uint32_t offset = 0; extent.is_leased && offset < extent.page_count; ++offset) {
      lent.emplace(ledger.incarnation, extent.first_page + offset, extent.generation,
                   extent.owner_incarnation, extent.owner_tenant, extent.is_replica);
    }
  }
  for (const BorrowedExtent& extent : ledger.borrowed) {
    for (uint32_t offset = 0; offset < extent.page_count; ++offset) {
      borrowed.emplace(extent.lender_incarnation, extent.first_page + offset, extent.generation,
                       ledger.incarnation, extent.tenant, extent.is_replica);
    }
  }
  for (const auto& [id, tenant] : process.get_tenants()) {
    for (const bool is_replica : {false, true}) {
      for (const auto& [lender, pages] : list_cached_pages(tenant.cache, is_replica)) {
        for (const LeasedPage& page : pages) {
          cached.emplace(lender, page.page, page.generation, ledger.incarnation, tenant.name, is_replica);
        }
      }
    }
  }
}

}  // namespace

void PromiseChecker::check_step(const Fleet& fleet, size_t server) {
  const ServerProcess& process = *fleet.get_process(server);
  records_.resize(fleet.get_server_count());
  Records& records = records_[server];
  if (records.ledger.incarnation != process.get_node().incarnation) {
    records = {};
  }
  records.ledger = process.get_tracker().get_ledger(process.get_local_time());
  check_ledger(process, records.ledger);
  check_caches(process, records.ledger);
  const StatusSnapshot status = process.get_tracker().get_status(process.get_local_time());
  check_floors(process, fleet.get_server_options(server).settings, status, records);
  check_hosted_replicas(status, records.ledger);
  // The step can have changed this server's ledger, and its claims at each of its lenders.
  for (size_t lender = 0; lender < records_.size(); ++lender) {
    const Incarnation incarnation = records_[lender].ledger.incarnation;
    if (lender == server ||
        std::ranges::count(records.ledger.borrowed, incarnation, &BorrowedExtent::lender_incarnation) > 0) {
      check_claims(fleet, lender);
    }
  }
}

void PromiseChecker::check_floors(const ServerProcess& process, const TrackerSettings& settings,
                                  const StatusSnapshot& status, Records& records) {
  for (const TenantSnapshot& tenant : status.tenants) {
    const uint32_t page_count =
        std::ranges::count(process.get_page_uses(), tenant.id, &ServerProcess::PageUse::tenant);
    const uint32_t previous_count = std::exchange(records.local_page_counts[tenant.id], page_count);
    // A raised floor binds at once for pages that leave, and is published when it has been reached.
    const auto configured = std::ranges::find(settings.tenants, tenant.settings.name, &TenantSettings::name);
    const uint32_t floor_pages =
        page_count < previous_count ? configured->floor_pages : tenant.settings.floor_pages;
    require_condition(
        page_count == tenant.local_pages && page_count >= std::max(floor_pages, kMinTenantPages),
        "promise 4: {}/{} has {} local pages ({} in the ledger) and a floor of {}", status.node.name,
        tenant.settings.name, page_count, tenant.local_pages, floor_pages);
  }
}

void PromiseChecker::check_claims(const Fleet& fleet, size_t lender) const {
  const LedgerSnapshot& ledger = records_[lender].ledger;
  struct Claim {
    Incarnation borrower = 0;
    LeaseGeneration generation = 0;
    const std::string* tenant = nullptr;
    bool is_borrower_record = false;
  };
  std::vector<Claim> claims;
  const auto add_claims = [&](PageIndex first_page, uint32_t page_count, const Claim& claim) {
    claims.resize(std::max<size_t>(claims.size(), first_page + page_count));
    for (PageIndex page = first_page; page < first_page + page_count; ++page) {
      const Claim other = std::exchange(claims[page], claim);
      const bool is_same_lease = !other.is_borrower_record && other.borrower == claim.borrower &&
                                 other.generation == claim.generation && *other.tenant == *claim.tenant;
      require_condition(
          other.borrower == 0 || is_same_lease,
          "promise 2: page {} of {} is leased to {:x} with generation {} and to {:x} with generation {}",
          page, ledger.node, other.borrower, other.generation, claim.borrower, claim.generation);
    }
  };
  for (const OwnedExtent& extent : ledger.extents) {
    if (extent.is_leased) {
      add_claims(extent.first_page, extent.page_count,
                 {extent.owner_incarnation, extent.generation, &extent.owner_tenant, false});
    }
  }
  for (size_t borrower = 0; borrower < records_.size(); ++borrower) {
    const ServerProcess* process = fleet.get_process(borrower);
    if (process == nullptr || !process->can_use_lender(ledger.incarnation)) {
      continue;
    }
    for (const BorrowedExtent& extent : records_[borrower].ledger.borrowed) {
      if (extent.lender_incarnation == ledger.incarnation) {
        add_claims(extent.first_page, extent.page_count,
                   {process->get_node().incarnation, extent.generation, &extent.tenant, true});
      }
    }
  }
}

void PromiseChecker::check_exact_ownership(const Fleet& fleet) {
  LeaseSet lent;
  LeaseSet borrowed;
  LeaseSet cached;
  for (size_t server = 0; server < fleet.get_server_count(); ++server) {
    if (const ServerProcess* process = fleet.get_process(server)) {
      check_settings(*process, fleet.get_server_options(server).settings);
      collect_leases(*process, lent, borrowed, cached);
    }
  }
  require_condition(lent == borrowed && borrowed == cached,
                    "promise 3: the records differ: lenders list {} pages, borrowers {} and their caches {}",
                    lent.size(), borrowed.size(), cached.size());
}

}  // namespace memtide::sim
