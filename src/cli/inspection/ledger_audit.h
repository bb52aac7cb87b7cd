// Checks promises 2, 3 and 4 from the lenders' and the borrowers' records.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <compare>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"

namespace memtide {

struct Violation {
  int promise = 0;
  std::string node;  // The server whose pages it concerns.
  std::string description;

  auto operator<=>(const Violation&) const = default;
};

using PageSet = boost::icl::interval_set<uint64_t>;

// The pages of each violation. The set is empty for a violation that concerns no particular pages.
using Violations = std::map<Violation, PageSet>;

struct AuditResult {
  uint64_t total_pages = 0;
  uint64_t leased_pages = 0;
  // Found within one consistent snapshot.
  Violations definite;
  // Found between snapshots of different moments, so a trade in progress can cause them.
  Violations mismatches;
};

// `ledgers` are /v1/ledger documents. Leases with a server in `unreachable_nodes` are not compared. Fails
// for a malformed document.
Result<AuditResult> audit_ledgers(const std::vector<std::string>& ledgers,
                                  const std::set<std::string>& unreachable_nodes);

// The violations in both, each with the pages that both have.
Violations intersect_violations(const Violations& earlier, const Violations& later);

// Such as "pages 0-15, 32". Abbreviates a long list.
std::string format_pages(const PageSet& pages);

}  // namespace memtide
