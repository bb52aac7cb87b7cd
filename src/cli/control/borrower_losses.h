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

// Counts the items that the borrowers of one server lose from its construction on.
class BorrowerLosses {
 public:
  // `lender` is that server's /v1/status. `timeout` applies to each request.
  BorrowerLosses(const std::vector<MemberSnapshot>& members, const nlohmann::json& lender, Duration timeout);

  // Waits briefly for the borrowers to drop the recalled pages.
  uint64_t count_lost_items();
  // False if a borrower has not answered, or does not report its losses.
  bool is_complete() const { return is_complete_; }

 private:
  // One for each of borrowers_. A borrower that does not answer has no object.
  std::vector<nlohmann::json> fetch_statuses();

  nlohmann::json leases_;
  Duration timeout_;
  std::vector<NodeIdentity> borrowers_;
  std::vector<nlohmann::json> initial_statuses_;
  bool is_complete_ = true;
};

}  // namespace memtide
