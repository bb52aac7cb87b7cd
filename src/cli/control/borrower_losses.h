// What taking back a server's lent pages would cost its borrowers, and what it has cost them.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "admin/fleet/fleet_client.h"

namespace memtide {

struct DrainForecast {
  uint64_t needed_bytes = 0;  // Of the lent memory, beyond one borrower's empty pages.
  uint64_t idle_bytes = 0;    // Within their reach. A member that does not answer counts as empty.
};

// `lender` is the /v1/status of the server to drain. If one borrower alone lacks pages, the result is its
// own.
DrainForecast forecast_drain(const FleetStatus& fleet, const nlohmann::json& lender);

// Lost items by their cause.
struct LostItems {
  uint64_t get_total() const { return recalled_count + evicted_count + lender_lost_count; }
  LostItems& operator+=(const LostItems& other);
  // Such as "120 items (100 were in pages taken back before they could move, 20 were ...)".
  std::string describe_causes() const;

  uint64_t recalled_count = 0;     // In pages that the lender or a replacement has fenced.
  uint64_t evicted_count = 0;      // For lack of a replacement, or beside free pages.
  uint64_t lender_lost_count = 0;  // With a lease that has ended, at any lender.
};

// The entry of a tenant in a server's /v1/status, or null.
const nlohmann::json* find_tenant_status(const nlohmann::json& status, const nlohmann::json& name);

// True if any evictions between two such entries began after the first, and not because the tenant is full.
bool has_started_evicting_early(const nlohmann::json& before, const nlohmann::json& after);

// The items that `tenant_name` has lost between two /v1/status of its server, with a recall by the server
// that has `lender_incarnation`. Another lender's recalls count only if its lease is new or has grown, since
// it then holds replacements.
LostItems count_tenant_losses(const nlohmann::json& before, const nlohmann::json& after,
                              const nlohmann::json& tenant_name, const nlohmann::json& lender_incarnation);

// Counts the items that the borrowers of one server lose from its construction on.
class BorrowerLosses {
 public:
  // `status` is that of `lender`. `timeout` applies to each request.
  BorrowerLosses(const std::vector<MemberSnapshot>& members, NodeIdentity lender,
                 const nlohmann::json& status, Duration timeout);

  // First waits briefly for the borrowers to confirm that they have dropped the recalled pages.
  LostItems count_lost_items();
  // False if a borrower has not answered or confirmed.
  bool is_complete() const { return is_complete_; }

 private:
  // A server that does not answer has no object.
  std::vector<nlohmann::json> fetch_statuses(const std::vector<NodeIdentity>& servers);

  NodeIdentity lender_;
  nlohmann::json lender_incarnation_;
  nlohmann::json leases_;
  Duration timeout_;
  std::vector<NodeIdentity> borrowers_;
  std::vector<nlohmann::json> initial_statuses_;
  bool is_complete_ = true;
};

}  // namespace memtide
