// Configuration of the tracker, and value types that its mechanism and its policy share.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/tenant_id.h"
#include "base/trading_mode.h"
#include "base/types.h"

namespace memtide {

inline constexpr uint32_t kUnlimitedPages = std::numeric_limits<uint32_t>::max();

// A drain without a deadline recalls a lease once its borrower has returned no page for this long.
inline constexpr Duration kDrainStallTimeout = std::chrono::minutes(1);

// Upper bounds of what the tracker sends and accepts.
inline constexpr size_t kMaxControlMessageBytes = 8 * kMiB;
inline constexpr size_t kMaxGossipBytes = 1350;   // 1,500 less IPv6, UDP and 100 bytes of authentication.
inline constexpr size_t kMaxIdentityBytes = 560;  // Name, zone, rack and both addresses of a server together.
inline constexpr size_t kMaxSummaryBytes = 160;   // Of the encoded tenant names in a ServerSummary.
inline constexpr size_t kMaxSummaryHashes = 32;

// One incarnation of a server. Addresses are "host:port".
struct NodeIdentity {
  void visit_state(auto& visit) {
    visit(incarnation, name, peer_address, admin_address, zone, page_bytes, rack);
  }

  Incarnation incarnation = 0;
  std::string name;
  std::string peer_address;
  std::string admin_address;
  std::string zone;
  uint32_t page_bytes = 0;
  std::string rack;  // Servers that fail together. If it is empty, this one fails by itself.
};

// What the fleet knows of a server's configuration, so that it can say what was lost with the server.
struct ServerSummary {
  void visit_state(auto& visit) { visit(pool_pages, tenant_count, tenant_names, omitted_name_hashes); }

  uint32_t pool_pages = 0;
  uint32_t tenant_count = 0;
  std::vector<std::string> tenant_names;  // The largest tenants, as far as kMaxSummaryBytes allows.
  // The hash_tenant_name of up to kMaxSummaryHashes more. Release 0.2.0 neither sends nor relays them.
  std::vector<uint32_t> omitted_name_hashes;

  bool operator==(const ServerSummary&) const = default;
};

struct TenantSettings {
  // A pinned tenant gets no pages beyond its size in mode kFleet, since their owner would take them back
  // after the crash of a lender.
  bool is_pinned() const { return floor_pages >= size_pages && max_remote_pages == 0; }

  void visit_state(auto& visit) {
    visit(name, size_pages, floor_pages, max_remote_pages, weight, idle_age, uses_replicas);
  }

  std::string name;  // Identifies the tenant across reloads.
  uint32_t size_pages = 0;
  uint32_t floor_pages = 0;  // kMinTenantPages is enforced if this is lower.
  uint32_t max_remote_pages = kUnlimitedPages;
  double weight = 1.0;
  Duration idle_age = kDefaultIdleAge;
  bool uses_replicas = true;
  bool is_arriving =
      false;  // If it starts so, its pages are for the copy of a move. The tracker ignores this.
};

// Everything that a reload can change.
struct TrackerSettings {
  TradingMode mode = TradingMode::kFleet;
  std::vector<std::string> seeds;
  std::vector<TenantSettings> tenants;
  uint64_t max_bandwidth = 0;  // Of page transfers, in bytes per second. 0 if there is no limit.
};

// What a server advertises by gossip. Prices are weighted hits per second per page.
struct Supply {
  void visit_state(auto& visit) { visit(idle_pages, lendable_pages, price, refill_misses, replica_pages); }

  uint32_t idle_pages = 0;      // Lendable at almost no loss. Gossip spreads these offers first.
  uint32_t lendable_pages = 0;  // Lendable to a high enough bid, including `idle_pages`.
  float price = 0;              // Of the cheapest lendable page.
  float refill_misses = 0;      // The one-off cost of taking that page, in weighted misses.
  uint32_t replica_pages = 0;   // Those of `idle_pages` that a request for replicas can get.
};

// Why pages move, for operators.
struct TradeReason {
  void visit_state(auto& visit) { visit(text, gain, loss); }

  std::string text;  // A short phrase, such as "eviction pressure".
  double gain = 0;   // The receiver's utility per page, or 0 if unknown.
  double loss = 0;   // The donor's utility per page, or 0 if unknown.
};

// A tenant's utility as the policy sees it, in weighted hits per second per page.
struct TenantPrices {
  double gain = 0;                     // From one more page.
  double loss = 0;                     // From one fewer.
  uint32_t active_pages = UINT32_MAX;  // The pages of the items that were used within idle_age.
  uint32_t idle_pages = 0;             // The local pages that are cold or empty, and for sale.
  uint32_t protected_write_pages = 0;  // The pages of the unread writes that are protected.
};

}  // namespace memtide
