// What a move would cost its tenant, and what moves have cost any tenant.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/common/commands.h"
#include "cli/control/borrower_losses.h"

namespace memtide {

// Fails if the items of `tenant` certainly exceed what it can hold at `destination`. It leaves the pages of
// its neighbors behind, and gets them again only as a borrower, if `are_neighbors_lenders`.
Result<> check_move_capacity(const FleetStatus& fleet, const RunningServer& source, const std::string& tenant,
                             const std::string& destination, bool are_neighbors_lenders);

// Counts the items that the tenants and the borrowers of a source and its destinations lose from its
// construction on.
class MoveLosses {
 public:
  // `fleet` is current, and has `source`. The references outlive the object.
  MoveLosses(const ClientOptions& client, const FleetStatus& fleet, const RunningServer& source);

  BorrowerLosses& get_borrower_losses() { return borrowers_; }
  // As record_lost_items, after `moves` from the source. It first waits for up to `timeout` until the pools
  // of those servers have their new sizes.
  std::string record_losses(const nlohmann::json& moves, Duration timeout, nlohmann::json& result);

 private:
  const ClientOptions& client_;
  const FleetStatus& fleet_;
  const RunningServer& source_;
  BorrowerLosses borrowers_;  // Of the source.
};

}  // namespace memtide
