// What the tracker asks its caller to do. Effects must be carried out in order, each one completely
// before the next: a page is fenced before a tenant gets it, and dropped before that is acknowledged.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <variant>
#include <vector>

#include "base/statistics/cause.h"
#include "cluster/core/tracker_types.h"

namespace memtide {

struct LeasedPage {
  void visit_state(auto& visit) { visit(page, generation); }

  PageIndex page = 0;
  LeaseGeneration generation = 0;
};

using PagesByLender = std::map<Incarnation, std::vector<LeasedPage>>;

// A page that a tenant has kept through a move to this server.
struct TransferredPage {
  PageIndex page = 0;
  LeaseGeneration old_generation = 0;  // This and `is_replica` are as the tenant's former home knew them.
  LeaseGeneration generation = 0;
  bool is_replica = false;
};

// Cache::list_replica_pages. The only query that the tracker makes: a recall must not wait for a report.
using ReplicaLister =
    std::function<PagesByLender(TenantId tenant, Incarnation first_lender, uint32_t max_page_count)>;

namespace effect {

// Best effort: a message may be lost, repeated or reordered. Replies are separate messages.
struct SendControl {
  std::string address;
  std::string bytes;
};
struct SendGossip {
  std::string address;  // May be a seed as configured, and so a host name or this server.
  std::string bytes;
};

// PageArena::populate_pages (which may run in the background) and PageArena::discard_pages.
struct PopulatePages {
  PageIndex first_page = 0;
  uint32_t page_count = 0;
};
struct DiscardPages {
  PageIndex first_page = 0;
  uint32_t page_count = 0;
};

// Construct the tenant's Cache with `pages`, at least get_min_tenant_pages of them.
struct StartTenant {
  TenantId tenant = kNoTenant;
  TenantSettings settings;
  std::vector<PageIndex> pages;
  uint64_t restored_secret = 0;  // Without `pages`: that of the TenantManifest that is restored next.
};
// Destroy the tenant's Cache, then call Tracker::on_tenant_stopped. No later effect names the tenant.
struct StopTenant {
  TenantId tenant = kNoTenant;
};

// The Cache methods of the same names.
struct AddLocalPages {
  TenantId tenant = kNoTenant;
  std::vector<PageIndex> pages;
};
struct SetTargetPageCount {
  TenantId tenant = kNoTenant;
  uint32_t page_count = 0;
};
// The next `page_count` pages of the tenant's pending release are for an owner that is about to evict.
struct ExpediteLocalPages {
  TenantId tenant = kNoTenant;
  uint32_t page_count = 0;
};
struct SetAwaitsLentPages {
  TenantId tenant = kNoTenant;
  bool is_enabled = false;
};
struct AddRemotePages {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  std::vector<LeasedPage> pages;
  uint32_t replacement_count = 0;  // The tenant vacates this many other remote pages for them.
};
struct ReleaseRemotePages {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  uint32_t page_count = 0;
};
struct CancelRemoteRelease {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  uint32_t page_count = 0;
};
struct AddReplicaPages {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  std::vector<LeasedPage> pages;
};
struct PromoteReplicaPages {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  std::vector<LeasedPage> pages;
};
// Cache::release_replica_pages for those beyond `max_page_count`. It may be repeated.
struct LimitReplicaPages {
  TenantId tenant = kNoTenant;
  uint32_t max_page_count = 0;
};
// Of either kind.
struct DropRemotePages {
  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  std::vector<PageIndex> pages;
  Cause cause = Cause::kLenderLost;
};

// The result of Tracker::claim_leases. The tenant's other remote pages are lost, and none is being released.
struct AdoptRemotePages {
  TenantId tenant = kNoTenant;
  std::map<Incarnation, std::vector<TransferredPage>> pages;
};

// Lender::set_lease_deadline. Creates the Lender if there is none. Precedes its first pages.
struct SetLeaseDeadline {
  Incarnation lender = 0;
  std::string address;
  TimePoint deadline;
  std::string rack;
};
// All pages at `lender` have been dropped. Set its deadline to TimePoint::min() and destroy the Lender.
struct RemoveLender {
  Incarnation lender = 0;
};

// Lender::set_upgrade_end_time, if there is such a Lender.
struct ExpectLenderUpgrade {
  Incarnation lender = 0;
};

// Time a read-back of `byte_count` from `page`, and call Tracker::on_transfer_rate. Best effort.
struct MeasureTransferRate {
  Incarnation lender = 0;
  LeasedPage page;
  uint32_t byte_count = 0;
};

// Call Tracker::set_cold_remote_pages soon, since a lender may have to fence pages that hold items.
struct ListColdPages {
  TenantId tenant = kNoTenant;
};

// The page server accepts operations on `pages` from `borrower` with `generation`. They count as unwritten.
struct ExposePages {
  Incarnation borrower = 0;
  LeaseGeneration generation = 0;
  std::vector<PageIndex> pages;
};
// Likewise for lent pages, which keep their bytes. Their former borrower is refused as after FencePages.
struct TransferPages {
  Incarnation borrower = 0;
  LeaseGeneration generation = 0;
  std::vector<PageIndex> pages;
};
// The page server refuses all operations on `pages`. Complete when no copy to or from them is running.
struct FencePages {
  std::vector<PageIndex> pages;
};

struct Log {
  bool is_warning = false;
  std::string text;
};

}  // namespace effect

using Effect =
    std::variant<effect::SendControl, effect::SendGossip, effect::PopulatePages, effect::DiscardPages,
                 effect::StartTenant, effect::StopTenant, effect::AddLocalPages, effect::SetTargetPageCount,
                 effect::ExpediteLocalPages, effect::SetAwaitsLentPages, effect::AddRemotePages,
                 effect::ReleaseRemotePages, effect::CancelRemoteRelease, effect::DropRemotePages,
                 effect::AddReplicaPages, effect::PromoteReplicaPages, effect::LimitReplicaPages,
                 effect::SetLeaseDeadline, effect::RemoveLender, effect::ExpectLenderUpgrade,
                 effect::MeasureTransferRate, effect::ListColdPages, effect::ExposePages, effect::FencePages,
                 effect::AdoptRemotePages, effect::TransferPages, effect::Log>;

}  // namespace memtide
