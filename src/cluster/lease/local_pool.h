// The local tenants and the movement of pages among them, including the moves that a reload requires.
//
// A page that changes owner passes through the ledger's escrow owner, where no cache and no borrower
// uses it. It stays there beyond one call only while a request waits for its quarantine to end.
// A tenant's pages that hold replicas count as retained, and a release of them waits until they are back.
// Not thread-safe.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/core/context.h"
#include "memory/ledger.h"

namespace memtide {

// Who gets pages once they are free. With neither field set, the tenants furthest below their size do.
struct PageDestination {
  void visit_state(auto& visit) { visit(tenant, order); }

  TenantId tenant = kNoTenant;
  uint64_t order = 0;  // A remote request that is being filled.

  bool operator==(const PageDestination&) const = default;
};

// Pages in escrow.
struct PageBatch {
  std::vector<PageIndex> pages;
  PageDestination destination;
  bool held_replicas = false;  // They go back to the tenants whose `replica_pages` they are.
  TimePoint holder_expiry;     // Of the lease of their holder, if they are quarantined.
};

struct LocalTenant {
  struct Release {
    void visit_state(auto& visit) { visit(page_count, destination); }

    uint32_t page_count = 0;
    PageDestination destination;
  };
  struct Notice {
    void visit_state(auto& visit) { visit(page_count, destination, release_time); }

    uint32_t page_count = 0;
    PageDestination destination;
    TimePoint release_time;
  };

  void visit_state(auto& visit) {
    visit(settings, published_settings, owner, releases, releasing_pages, notices, pending_recall_pages,
          shrunk_pages, reserved_pages, reservation_end, awaits_lent_pages, has_expected_pages, replica_pages,
          replica_floor, withheld_pages);
  }

  TenantSettings settings;            // Enforced.
  TenantSettings published_settings;  // Follows `settings` once the pages have moved.
  OwnerId owner = kNoOwner;
  std::deque<Release> releases;       // What the cache has been told to vacate, in order.
  uint32_t releasing_pages = 0;       // Their sum.
  std::deque<Notice> notices;         // Pages that it may replace before it vacates them. By release_time.
  uint32_t pending_recall_pages = 0;  // Their sum.
  uint32_t shrunk_pages = 0;          // By how much the latest reload has lowered its size.
  uint32_t reserved_pages = 0;
  TimePoint reservation_end;
  bool awaits_lent_pages = false;   // What the cache has been told.
  bool has_expected_pages = false;  // What the policy has said. Replica pages are awaited too.
  uint32_t replica_pages = 0;       // Its empty pages that are leased for replicas, or on their way back.
  uint32_t replica_floor = kUnlimitedPages;  // See Market::set_replica_floor.
  uint32_t withheld_pages = 0;  // Those of `releasing_pages` that the cache has not been told to vacate yet.
};

class LocalPool {
 public:
  LocalPool(TrackerContext& context, uint32_t max_page_count);

  Result<> validate_settings(const TrackerSettings& settings);
  // The tenants that `settings` no longer has.
  std::vector<TenantId> find_removed_tenants(const TrackerSettings& settings) const;
  // Requires valid `settings`.
  void apply_settings(const TrackerSettings& settings);

  // Tells the cache of `donor` to vacate up to `page_count` pages above its floor. Returns the count.
  uint32_t release_pages(TenantId donor, uint32_t page_count, PageDestination destination);
  // Like release_pages, but the cache is told only after `notice`, or by release_pending_recall_pages.
  uint32_t add_notice(TenantId donor, uint32_t page_count, PageDestination destination, Duration notice);
  // Ends the notice of up to `page_count` pages of `donor`, earliest first. Returns the count.
  // The pages of a reload's notice go to `receiver`, unless that is kNoTenant.
  uint32_t release_pending_recall_pages(TenantId donor, uint32_t page_count, TenantId receiver);
  // See Market::expedite_transfers.
  void expedite_releases(TenantId receiver, uint32_t page_count);
  void set_awaits_lent_pages(TenantId tenant, bool is_enabled);
  void set_replica_floor(TenantId tenant, uint32_t page_count);
  // Changes the tenant's `replica_pages`, which are not in the ledger under its name.
  void set_replica_page_count(TenantId tenant, uint32_t page_count);
  // Gives the first `page_count` of `pages` in escrow to the tenant as some of its `replica_pages`, and
  // consumes them.
  void restore_replica_pages(std::span<const PageIndex>& pages, uint32_t page_count, TenantId tenant);
  // Cancels the notices and the releases that have no destination.
  void cancel_reload_notices();
  void enforce_notices();
  TimePoint get_next_deadline() const;
  // Moves vacated pages to escrow, except those that the tenant's floor now needs.
  std::vector<PageBatch> accept_released_pages(TenantId donor, std::span<const PageIndex> pages);
  void on_tenant_stopped(TenantId tenant);
  // Gives pages in escrow to `receiver` up to its size, to unmet floors, to a shrinking pool, and to
  // `receiver` again.
  void distribute_pages(std::span<const PageIndex> pages, TenantId receiver = kNoTenant);

  // The pages that floors and a shrinking pool need.
  uint32_t get_required_page_count() const;
  // Those of them that are neither being vacated nor under notice at a local tenant.
  uint32_t get_shortfall() const;
  // The pages by which the pool must still shrink.
  uint32_t get_surplus_page_count() const;
  // Publishes each size and floor that the ledger now satisfies.
  void publish_settings();

  Ledger& get_ledger() { return ledger_; }
  const Ledger& get_ledger() const { return ledger_; }
  OwnerId get_escrow() const { return escrow_; }
  TradingMode get_mode() const { return mode_; }
  const std::map<TenantId, LocalTenant>& get_tenants() const { return tenants_; }
  // Removed tenants whose caches still exist.
  const std::map<TenantId, LocalTenant>& get_stopping_tenants() const { return stopping_tenants_; }
  // Null or empty if there is no such tenant.
  const LocalTenant* find_tenant(TenantId tenant) const;
  LocalTenant* find_tenant(std::string_view name);
  std::string get_tenant_name(TenantId tenant) const;
  // Without the pages that it is vacating or that are under notice.
  uint32_t get_retained_page_count(const LocalTenant& tenant) const;
  // The pages that its cache keeps, whatever replicas there are.
  uint32_t get_replica_floor(const LocalTenant& tenant) const;

  void visit_state(auto& visit) {
    visit(ledger_, escrow_, mode_, target_page_count_, last_tenant_, tenants_, stopping_tenants_);
  }

 private:
  void start_tenant(const TenantSettings& settings, uint32_t page_count);
  uint32_t get_spare_page_count(const LocalTenant& tenant) const;
  // Tells the cache how many pages to keep.
  void publish_target(TenantId id, LocalTenant& tenant);
  uint32_t count_withheld_pages(const LocalTenant& tenant) const;
  // Tells the cache what a change of its replica fields or of `has_expected_pages` implies.
  void publish_replica_state(TenantId id, LocalTenant& tenant);
  void apply_floor(const LocalTenant& tenant);
  std::vector<PageIndex> grow_pool(uint32_t page_count, OwnerId owner);
  // These two consume the first `page_count` of `pages`, or all of them if there are fewer.
  void assign_pages(std::span<const PageIndex>& pages, uint32_t page_count, TenantId receiver);
  void discard_pages(std::span<const PageIndex>& pages, uint32_t page_count);

  TrackerContext& context_;
  Ledger ledger_;
  OwnerId escrow_;
  TradingMode mode_ = TradingMode::kOff;
  uint32_t target_page_count_ = 0;  // The sum of the tenants' sizes.
  TenantId last_tenant_ = kNoTenant;
  std::map<TenantId, LocalTenant> tenants_;
  std::map<TenantId, LocalTenant> stopping_tenants_;
};

}  // namespace memtide
