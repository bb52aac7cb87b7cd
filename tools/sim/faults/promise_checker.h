// Checks a simulated fleet against promises 2, 3 and 4, from four independent records: the lender's ledger,
// its fence table, the borrower's tracker and the borrower's caches. Throws Violation. Not thread-safe.
#pragma once

#include <map>
#include <vector>

#include "tools/sim/faults/fleet.h"

namespace memtide::sim {

class PromiseChecker {
 public:
  // Promises 2 and 4. Call it after every step of `server`.
  void check_step(const Fleet& fleet, size_t server);
  // Promise 3: each page has exactly one owner, on which all records agree, and all settings are in force.
  static void check_exact_ownership(const Fleet& fleet);

 private:
  // A server's state after its latest step.
  struct Records {
    LedgerSnapshot ledger;
    std::map<TenantId, uint32_t> local_page_counts;
  };

  static void check_floors(const ServerProcess& process, const TrackerSettings& settings,
                           const StatusSnapshot& status, Records& records);
  void check_claims(const Fleet& fleet, size_t lender) const;

  std::vector<Records> records_;
};

}  // namespace memtide::sim
