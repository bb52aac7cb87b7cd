// Consistent copies of the tracker's state, for the admin interface and the simulator.
#pragma once

#include <string>
#include <vector>

#include "cluster/core/tracker_types.h"

namespace memtide {

struct TenantSnapshot {
  TenantId id = kNoTenant;
  // After a reload, the size and the floor change once the pages that they need have been recalled.
  TenantSettings settings;
  uint32_t local_pages = 0;
  uint32_t remote_pages = 0;
  uint32_t reserved_pages = 0;  // Of an active reservation.
  Duration reservation_remaining{};
  TenantPrices prices;
  uint64_t unreplaced_pages = 0;      // Cumulative, as in TrackerCounters.
  uint32_t replica_pages = 0;         // At other servers, besides `remote_pages`.
  uint32_t hosted_replica_pages = 0;  // Its empty pages that hold replicas, besides `local_pages`.
};

// The pages that one tenant leases at one server.
struct LeaseSnapshot {
  std::string peer_node;  // The other server.
  Incarnation peer_incarnation = 0;
  std::string tenant;  // The borrowing tenant.
  uint32_t page_count = 0;
};

// What one local tenant has lost at one lender. The counts are cumulative.
struct LossRecord {
  void visit_state(auto& visit) {
    visit(tenant, lender, recalled_items, lender_lost_items, unreplaced_pages);
  }

  TenantId tenant = kNoTenant;
  Incarnation lender = 0;
  uint64_t recalled_items = 0;     // In pages that the lender has fenced.
  uint64_t lender_lost_items = 0;  // In the pages of a lease that has ended.
  uint64_t unreplaced_pages = 0;   // As in TrackerCounters.
};

// Cumulative counts.
struct TrackerCounters {
  void visit_state(auto& visit) {
    visit(transferred_pages, granted_pages, recalled_pages, expired_pages, borrowed_pages, returned_pages,
          lost_pages, unreplaced_pages, requests_sent, requests_received, requests_refused, reconciliations,
          control_messages_sent, control_bytes_sent, gossip_messages_sent, gossip_bytes_sent,
          invalid_messages, replica_requests_received, revoked_replica_pages, promoted_pages, moved_pages);
  }

  uint64_t transferred_pages = 0;  // Between local tenants.
  uint64_t granted_pages = 0;
  uint64_t recalled_pages = 0;  // Fenced by this lender before the borrower returned them.
  uint64_t expired_pages = 0;   // Reclaimed by this lender after a lease term.
  uint64_t borrowed_pages = 0;
  uint64_t returned_pages = 0;
  uint64_t lost_pages = 0;        // Dropped by this borrower after a recall or a lease term.
  uint64_t unreplaced_pages = 0;  // Vacated by this borrower without a replacement, as a notice ended.
  uint64_t requests_sent = 0;
  uint64_t requests_received = 0;
  uint64_t requests_refused = 0;  // Received, and answered with no page.
  uint64_t reconciliations = 0;
  uint64_t control_messages_sent = 0;
  uint64_t control_bytes_sent = 0;
  uint64_t gossip_messages_sent = 0;
  uint64_t gossip_bytes_sent = 0;
  uint64_t invalid_messages = 0;
  // These three are a lender's. The counts of requests and pages above exclude replicas.
  uint64_t replica_requests_received = 0;
  uint64_t revoked_replica_pages = 0;
  uint64_t promoted_pages = 0;  // Included in `granted_pages`.
  uint64_t moved_pages = 0;     // Of either kind, leased to the new home of their tenant.
};

// What a server knows to be missing from its fleet, or wrong with it.
struct MembershipStatus {
  uint32_t dead_count = 0;
  uint32_t stopped_count = 0;
  std::vector<std::string> unreachable_seeds;  // Empty if any seed is reachable.
  std::vector<std::string> duplicate_names;    // Of several live members.
  uint32_t digest = 0;                         // Changes with any record of a member or a former member.
};

// Costs time in proportion to tenants, leases and members, not pages.
struct StatusSnapshot {
  NodeIdentity node;
  TradingMode mode = TradingMode::kFleet;
  uint32_t member_count = 0;  // Includes this server.
  MembershipStatus membership;
  uint32_t total_pages = 0;
  uint32_t lent_pages = 0;
  uint32_t replica_pages = 0;      // Leased for replicas, besides `lent_pages`.
  uint32_t quarantined_pages = 0;  // Fenced, and their borrower has not confirmed that it has dropped them.
  bool is_reloading = false;       // Pages are still moving to satisfy the latest settings.
  bool is_draining = false;        // The drain is complete when `lent_pages` is 0.
  uint32_t drain_initial_pages = 0;
  Supply supply;
  std::vector<TenantSnapshot> tenants;
  std::vector<LeaseSnapshot> lent;
  std::vector<LeaseSnapshot> borrowed;
  std::vector<LossRecord> losses;  // The few hundred that have changed last.
  TrackerCounters counters;
};

struct OwnedExtent {
  PageIndex first_page = 0;
  uint32_t page_count = 0;
  LeaseGeneration generation = 0;  // For a local owner, the highest generation in the extent.
  std::string owner_node;
  Incarnation owner_incarnation = 0;
  std::string owner_tenant;
  bool is_replica = false;
  bool is_leased = false;  // Its owner can be this server, after a tenant has moved to one of its lenders.
};

struct BorrowedExtent {
  std::string tenant;
  std::string lender_node;
  Incarnation lender_incarnation = 0;
  PageIndex first_page = 0;
  uint32_t page_count = 0;
  LeaseGeneration generation = 0;
  bool is_replica = false;
};

struct LedgerSnapshot {
  std::string node;
  Incarnation incarnation = 0;
  uint32_t total_pages = 0;
  // Sorted and disjoint, with `total_pages` pages in all. After the pool has shrunk, indexes have gaps.
  std::vector<OwnedExtent> extents;
  std::vector<BorrowedExtent> borrowed;  // Without leases whose term has run out.
  std::vector<TenantSettings> tenants;   // As in TenantSnapshot.
};

enum class MemberState : uint8_t {
  kAlive,
  kSuspect,  // Reported unreachable, and about to be dead unless it answers.
  kDead,     // Crashed, or partitioned from this server.
  kStopped,  // Shut down in order.
};

struct MemberSnapshot {
  bool is_member() const { return state == MemberState::kAlive || state == MemberState::kSuspect; }

  NodeIdentity node;
  MemberState state = MemberState::kAlive;
  TimePoint departure_time;  // When it was reported unreachable or stopped.
  ServerSummary summary;
};

enum class TradeKind : uint8_t {
  kTransfer,  // Between local tenants.
  kLend,
  kRecall,
  kBorrow,
  kReturn,
  kLoss,  // The borrower's side of a recall or an expiry.
};

struct Trade {
  void visit_state(auto& visit) {
    visit(sequence, time, kind, page_count, from_node, from_tenant, to_node, to_tenant, reason);
  }

  uint64_t sequence = 0;  // Increases by 1 with each trade.
  TimePoint time;
  TradeKind kind = TradeKind::kTransfer;
  uint32_t page_count = 0;
  // A tenant is empty where it is unknown or there are several.
  std::string from_node;
  std::string from_tenant;
  std::string to_node;
  std::string to_tenant;
  TradeReason reason;
};

}  // namespace memtide
