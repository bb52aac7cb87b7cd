// `memtide audit`.
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/reports.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/ledger_audit.h"
#include "cli/output.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kFirstRereadDelay = std::chrono::milliseconds(20);
constexpr auto kMaxRereadDelay = std::chrono::seconds(1);

struct FleetAudit {
  size_t server_count = 0;
  std::vector<UnreachableMember> unreachable;
  AuditResult result;
};

Result<FleetAudit> audit_fleet_once(const ClientOptions& client) {
  return fetch_fleet_documents(client.admin_address, "/v1/ledger", client.http)
      .and_then([](const FleetDocuments& fleet) {
        std::set<std::string> unreachable_nodes;
        for (const UnreachableMember& unreachable : fleet.unreachable)
          unreachable_nodes.insert(unreachable.member.node);
        return audit_ledgers(fleet.documents, unreachable_nodes).map([&](AuditResult result) {
          return FleetAudit{fleet.documents.size(), fleet.unreachable, std::move(result)};
        });
      });
}

// Keeps the mismatches that every read shows. There is at least one reread of a mismatch.
Result<FleetAudit> audit_until_settled(const ClientOptions& client, Duration settle_timeout) {
  Result<FleetAudit> audit = audit_fleet_once(client);
  const TimePoint deadline = Clock::now() + settle_timeout;
  Duration delay = kFirstRereadDelay;
  for (bool is_final_read = false; audit && !audit->result.mismatches.empty() && !is_final_read;) {
    std::this_thread::sleep_for(std::exchange(delay, std::min<Duration>(2 * delay, kMaxRereadDelay)));
    is_final_read = Clock::now() >= deadline;
    AuditResult previous = std::move(audit->result);
    audit = audit_fleet_once(client);
    if (!audit) break;
    audit->result.mismatches = intersect_violations(previous.mismatches, audit->result.mismatches);
    audit->result.definite.merge(previous.definite);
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
  return serialize_json({{"exact", violations.empty() && audit.unreachable.empty()},
                         {"server_count", audit.server_count},
                         {"total_pages", audit.result.total_pages},
                         {"leased_pages", audit.result.leased_pages},
                         {"violations", array},
                         {"unreachable", json::parse(format_unreachable_members(audit.unreachable))}}) +
         '\n';
}

std::string format_audit_text(const FleetAudit& audit, const Violations& violations) {
  std::string text = describe_unreachable_members(audit.unreachable);
  for (const auto& [violation, pages] : violations) {
    text += escape_control_characters(
                fmt::format("violation of promise {} on {}: {}{}", violation.promise, violation.node,
                            pages.empty() ? "" : format_pages(pages) + " ", violation.description)) +
            '\n';
  }
  const char* outcome = !violations.empty() ? "violated" : audit.unreachable.empty() ? "exact" : "incomplete";
  return text + fmt::format("{}: {} servers, {} pages, {} of them leased between servers\n", outcome,
                            audit.server_count, audit.result.total_pages, audit.result.leased_pages);
}

}  // namespace

int run_audit(const ClientOptions& client, Duration settle_timeout) {
  Result<FleetAudit> audit = audit_until_settled(client, settle_timeout);
  if (!audit) return report_error(kExitNoResult, audit.error());
  Violations violations = audit->result.definite;
  violations.merge(audit->result.mismatches);
  print_text(client.prints_json ? format_audit_json(*audit, violations)
                                : format_audit_text(*audit, violations));
  if (!violations.empty()) return kExitFailure;
  return audit->unreachable.empty() ? kExitSuccess : kExitNoResult;
}

}  // namespace memtide
