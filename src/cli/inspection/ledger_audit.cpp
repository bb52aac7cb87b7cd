#include "cli/inspection/ledger_audit.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/types.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr size_t kMaxFormattedRanges = 8;

struct ServerIdentity {
  std::string node;
  std::string incarnation;

  auto operator<=>(const ServerIdentity&) const = default;
};

// What both sides must agree on for each leased page.
struct LeaseKey {
  ServerIdentity lender;
  ServerIdentity borrower;
  std::string tenant;
  LeaseGeneration generation = 0;

  auto operator<=>(const LeaseKey&) const = default;
};

using Leases = std::map<LeaseKey, PageSet>;

PageSet::interval_type get_page_range(const json& extent) {
  const uint64_t first_page = extent.at("first_page").get<PageIndex>();
  return PageSet::interval_type::right_open(first_page, first_page + extent.at("page_count").get<uint32_t>());
}

// Adds `range` to `pages`, and returns the part that was already there.
PageSet insert_range(PageSet& pages, const PageSet::interval_type& range) {
  PageSet overlap = pages & range;
  pages += range;
  return overlap;
}

void add_violation(Violations& violations, Violation violation, const PageSet& pages) {
  if (!pages.empty()) violations[std::move(violation)] += pages;
}

PageSet subtract_lease(const PageSet& pages, const Leases& leases, const LeaseKey& key) {
  const auto entry = leases.find(key);
  return entry == leases.end() ? pages : pages - entry->second;
}

class Auditor {
 public:
  void add_ledger(const json& ledger) {
    const ServerIdentity server{ledger.at("node"), ledger.at("incarnation")};
    add_extents(server, ledger);
    for (const json& extent : ledger.at("borrowed")) {
      const LeaseKey key{{extent.at("lender_node"), extent.at("lender_incarnation")},
                         server,
                         extent.at("tenant"),
                         extent.at("epoch")};
      borrowed_[key] += get_page_range(extent);
      add_violation(result_.mismatches, {2, key.lender.node, "claimed by two borrowers at once"},
                    insert_range(claimed_pages_[key.lender], get_page_range(extent)));
    }
  }

  AuditResult compare_leases(const std::set<std::string>& unreachable_nodes) && {
    for (const auto& [key, pages] : lent_) {
      result_.leased_pages += pages.size();
      if (unreachable_nodes.contains(key.borrower.node)) continue;
      add_violation(result_.mismatches,
                    {3, key.lender.node,
                     fmt::format("leaked: leased to {}, which does not hold them", describe_borrower(key))},
                    subtract_lease(pages, borrowed_, key));
    }
    for (const auto& [key, pages] : borrowed_) {
      if (unreachable_nodes.contains(key.lender.node)) continue;
      add_violation(
          result_.mismatches,
          {3, key.lender.node,
           fmt::format("double-counted: held by {}, without a matching lease", describe_borrower(key))},
          subtract_lease(pages, lent_, key));
    }
    return std::move(result_);
  }

 private:
  static std::string describe_borrower(const LeaseKey& key) {
    return fmt::format(R"(tenant "{}" of {} in epoch {})", key.tenant, key.borrower.node, key.generation);
  }

  void add_extents(const ServerIdentity& server, const json& ledger) {
    PageSet covered_pages;
    std::map<std::string, PageSet> local_pages;
    for (const json& extent : ledger.at("extents")) {
      const auto range = get_page_range(extent);
      add_violation(result_.definite, {2, server.node, "have two owners in the ledger"},
                    insert_range(covered_pages, range));
      const ServerIdentity owner{extent.at("owner_node"), extent.at("owner_incarnation")};
      if (owner == server && !extent.value("leased", false)) {
        local_pages[extent.at("owner_tenant")] += range;
      } else {
        lent_[{server, owner, extent.at("owner_tenant"), extent.at("epoch")}] += range;
      }
    }
    const uint64_t total_pages = ledger.at("total_pages");
    result_.total_pages += total_pages;
    if (covered_pages.size() != total_pages) {
      result_.definite[{3, server.node,
                        fmt::format("the ledger covers {} of {} pages", covered_pages.size(), total_pages)}];
    }
    check_tenants(server.node, ledger.at("tenants"), std::move(local_pages));
  }

  // A reload can change the tenants between their snapshot and the ledger's, so these are mismatches.
  void check_tenants(const std::string& node, const json& tenants,
                     std::map<std::string, PageSet> local_pages) {
    for (const json& tenant : tenants) {
      const std::string name = tenant.at("name");
      const uint64_t floor_pages = tenant.at("floor_pages");
      if (local_pages[name].size() < floor_pages) {
        result_.mismatches[{
            4, node,
            fmt::format(R"(tenant "{}" holds fewer local pages than its floor of {})", name, floor_pages)}];
      }
      local_pages.erase(name);
    }
    for (const auto& [name, pages] : local_pages) {
      add_violation(result_.mismatches,
                    {3, node, fmt::format(R"(leaked: owned by the unknown tenant "{}")", name)}, pages);
    }
  }

  AuditResult result_;
  Leases lent_;
  Leases borrowed_;
  std::map<ServerIdentity, PageSet> claimed_pages_;  // By lender.
};

}  // namespace

Result<AuditResult> audit_ledgers(const std::vector<std::string>& ledgers,
                                  const std::set<std::string>& unreachable_nodes) {
  Auditor auditor;
  try {
    for (const std::string& ledger : ledgers) auditor.add_ledger(json::parse(ledger));
  } catch (const json::exception& error) {
    return make_error("a server returned a malformed ledger: {}", error.what());
  }
  return std::move(auditor).compare_leases(unreachable_nodes);
}

Violations intersect_violations(const Violations& earlier, const Violations& later) {
  Violations result;
  for (const auto& [violation, pages] : earlier) {
    const auto entry = later.find(violation);
    if (entry == later.end()) continue;
    PageSet common_pages = pages & entry->second;
    if (pages.empty() || !common_pages.empty()) result.emplace(violation, std::move(common_pages));
  }
  return result;
}

std::string format_pages(const PageSet& pages) {
  std::vector<std::string> ranges;
  for (const auto& range : pages) {
    if (ranges.size() == kMaxFormattedRanges)
      return fmt::format("pages {}, ... ({} in all)", fmt::join(ranges, ", "), pages.size());
    const uint64_t first = boost::icl::first(range);
    const uint64_t last = boost::icl::last(range);
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  return fmt::format("pages {}", fmt::join(ranges, ", "));
}

}  // namespace memtide
