// `memtide audit`.
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/fleet/fleet_summary.h"
#include "admin/reports.h"
#include "base/text.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/inspection/ledger_audit.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kFirstRereadDelay = std::chrono::milliseconds(20);
constexpr auto kMaxRereadDelay = std::chrono::seconds(1);

struct FleetAudit {
  bool has_duplicate() const { return std::ranges::any_of(problems, &FleetProblem::is_duplicate); }
  bool is_complete() const { return fleet.unreachable.empty() && problems.empty(); }
  // Gossip takes a moment to agree after a start, so a problem may pass as a mismatch may.
  bool may_change() const {
    return !result.mismatches.empty() || has_duplicate() || (fleet.unreachable.empty() && !problems.empty());
  }

  FleetStatus fleet;
  std::vector<FleetProblem> problems;
  AuditResult result;
};

// The servers that may have a ledger which was not read.
std::set<std::string> list_unread_servers(const FleetAudit& audit) {
  std::set<std::string> names;
  if (!audit.problems.empty()) {  // The member list may lack the other side of a lease.
    for (const RunningServer& server : audit.fleet.servers) {
      for (const char* key : {"lent", "borrowed"}) {
        for (const json& lease : server.status.value(key, json::array())) names.insert(lease.at("node"));
      }
    }
    for (const RunningServer& server : audit.fleet.servers) names.erase(server.node.name);
  }
  for (const AbsentServer& server : audit.fleet.unreachable) names.insert(server.member.node.name);
  return names;
}

Result<FleetAudit> audit_fleet_once(const ClientOptions& client) {
  return fetch_fleet_placement(client.admin_address, client.http).and_then([&](FleetStatus fleet) {
    const std::vector<std::string> ledgers = fetch_documents(fleet, "/v1/ledger", client.http);
    FleetAudit audit{.fleet = std::move(fleet)};
    audit.problems = find_problems(audit.fleet);
    return audit_ledgers(ledgers, list_unread_servers(audit)).map([&](AuditResult result) {
      audit.result = std::move(result);
      return std::move(audit);
    });
  });
}

// Reads again until nothing may change, or for `settle_timeout`. Keeps the mismatches that every read shows.
Result<FleetAudit> audit_until_settled(const ClientOptions& client, Duration settle_timeout) {
  Result<FleetAudit> audit = audit_fleet_once(client);
  TimePoint deadline = Clock::now() + settle_timeout;
  Duration delay = kFirstRereadDelay;
  bool was_complete = audit && audit->is_complete();
  for (bool is_final_read = false; audit && audit->may_change() && !is_final_read;) {
    std::this_thread::sleep_for(std::exchange(delay, std::min<Duration>(2 * delay, kMaxRereadDelay)));
    is_final_read = Clock::now() >= deadline;
    FleetAudit previous = std::move(*audit);
    audit = audit_fleet_once(client);
    if (!audit) break;
    audit->result.definite.merge(previous.result.definite);
    if (audit->is_complete() &&
        !std::exchange(was_complete, true)) {  // This read is the first of all ledgers.
      deadline = Clock::now() + settle_timeout;
      is_final_read = false;
    } else {
      audit->result.mismatches = intersect_violations(previous.result.mismatches, audit->result.mismatches);
    }
  }
  return audit;
}

std::string format_audit_json(const FleetAudit& audit, const Violations& violations) {
  json array = json::array();
  for (const auto& [violation, pages] : violations) {
    json extents = json::array();
    for (const auto& range : pages)
      extents.push_back({{"first_page", boost::icl::first(range)}, {"page_count", boost::icl::size(range)}});
    array.push_back({{"promise", violation.promise},
                     {"node", violation.node},
                     {"description", violation.description},
                     {"extents", extents}});
  }
  json document = describe_membership(audit.fleet);
  document.update({{"exact", violations.empty() && audit.is_complete()},
                   {"server_count", audit.fleet.servers.size()},
                   {"total_pages", audit.result.total_pages},
                   {"leased_pages", audit.result.leased_pages},
                   {"violations", array}});
  return serialize_json(document) + '\n';
}

std::string format_audit_text(const FleetAudit& audit, const Violations& violations, int exit_code) {
  std::string text = describe_fleet_faults(audit.fleet);
  for (const auto& [violation, pages] : violations) {
    text += escape_control_characters(
                fmt::format("violation of promise {} on {}: {}{}", violation.promise, violation.node,
                            pages.empty() ? "" : format_pages(pages) + " ", violation.description)) +
            '\n';
  }
  const char* outcome = exit_code == kExitSuccess   ? "exact"
                        : exit_code == kExitFailure ? "violated"
                                                    : "incomplete";
  return text + fmt::format("{}: {} servers, {} pages, {} of them leased between servers\n", outcome,
                            audit.fleet.servers.size(), audit.result.total_pages, audit.result.leased_pages);
}

}  // namespace

int run_audit(const ClientOptions& client, Duration settle_timeout) {
  Result<FleetAudit> audit = audit_until_settled(client, settle_timeout);
  if (!audit) return report_error(kExitNoResult, audit.error());
  Violations violations = audit->result.definite;
  violations.merge(audit->result.mismatches);
  const int exit_code = !violations.empty() || audit->has_duplicate() ? kExitFailure
                        : audit->is_complete()                        ? kExitSuccess
                                                                      : kExitNoResult;
  print_text(client.prints_json ? format_audit_json(*audit, violations)
                                : format_audit_text(*audit, violations, exit_code));
  return exit_code;
}

}  // namespace memtide
