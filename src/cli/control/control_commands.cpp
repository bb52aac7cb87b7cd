// `memtide recall`, `drain`, `forget` and `reload`.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/reports.h"
#include "base/system/file.h"
#include "base/text.h"
#include "base/units.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/common/server_requests.h"
#include "cli/control/drain_steps.h"

namespace memtide {
namespace {

using nlohmann::json;

// A recall does not wait longer for the counters of a borrower that is paused.
constexpr Duration kImmediateStatusTimeout = std::chrono::seconds(1);
// Above the longest lease_term, which is a reload's notice, and below systemd's timeout.
constexpr Duration kMaxReloadWait = std::chrono::seconds(60);
constexpr uint64_t kMaxComparedBytes = 16 * kMiB;
// A drain ends with its last page, so this only bounds the wait for a borrower that returns none.
constexpr Duration kFallbackDrainNotice = std::chrono::minutes(10);

// The releases before 0.4.0 have no drain without a notice, and are drained by this program for their
// upgrade.
bool needs_drain_notice(const json& status) {
  const std::string version = status.value("version", "");
  return version.starts_with("0.1.") || version.starts_with("0.2.") || version.starts_with("0.3.");
}

// A running server that neither gossips with `entry` nor knows it belongs to another fleet.
bool is_running_in_fleet(const ClientOptions& client, const MemberSnapshot& member,
                         const NodeIdentity& entry) {
  if (!fetch_status(client, member.node)) return false;
  if (member.is_member()) return true;
  const auto its_members = parse_host_port(member.node.admin_address).and_then([&](const HostPort& address) {
    return fetch_members(address, client.http);
  });
  return !its_members || std::ranges::any_of(*its_members, [&](const MemberSnapshot& known) {
    return known.node.peer_address == entry.peer_address;
  });
}

// Fails if `server` would reload another configuration than the one at `client.config_path`.
Result<> check_reloaded_file(const ClientOptions& client, const NodeIdentity& server) {
  if (client.config_path.empty()) return {};
  const Result<json> report = send_signed_command(client, server, "/v1/check-reload", {{"force", true}});
  if (!report) return {};  // The reload will fail too, and the server must record that.
  return check_config_node(client, server).and_then([&]() -> Result<> {
    const std::filesystem::path path = report->at("path").get<std::string>();
    const Result<std::string> own_text = read_file(path, kMaxComparedBytes);
    const Result<std::string> given_text = read_file(client.config_path, kMaxComparedBytes);
    if (path.is_relative() || !own_text || !given_text || *own_text == *given_text) return {};
    return make_error(R"(server "{}" reloads {}, which differs from {}; pass --node to reload it regardless)",
                      client.config_node, escape_control_characters(path.string()),
                      client.config_path.string());
  });
}

// Prints `result` as JSON, or else as the text that `describe` returns for it.
template <typename Describer>
int print_result(const ClientOptions& client, const NodeIdentity& server, const Result<json>& result,
                 Describer describe) {
  if (!result) return report_error(kExitFailure, result.error());
  client.prints_json ? print_text(serialize_json(*result) + '\n') : print_progress(server, describe(*result));
  return kExitSuccess;
}

// The server that a command acts on, which has just answered.
struct Target {
  NodeIdentity server;
  json status;
};

Result<Target> reach_selected_server(const ClientOptions& client) {
  return find_selected_server(client).and_then([&](const NodeIdentity& server) {
    return fetch_status(client, server).map([&](json status) { return Target{server, std::move(status)}; });
  });
}

// A service manager's restart returns before the server listens.
Result<Target> wait_for_selected_server(const ClientOptions& client) {
  const TimePoint deadline = Clock::now() + client.http.timeout;
  for (;; std::this_thread::sleep_for(kDrainPollInterval)) {
    Result<Target> target = reach_selected_server(client);
    if (target || Clock::now() >= deadline) return target;
  }
}

BorrowerLosses watch_borrowers(const ClientOptions& client, const Target& target, bool is_immediate) {
  return {fetch_members(client.admin_address, client.http).value_or(std::vector<MemberSnapshot>()),
          target.server, target.status,
          is_immediate ? std::min(client.http.timeout, kImmediateStatusTimeout) : client.http.timeout};
}

// Adds the items of the server's own tenants to `result`, if there are any. Returns a clause about them.
std::string record_own_items(const json& status, json& result) {
  uint64_t item_count = 0;
  for (const json& tenant : status.at("tenants")) item_count += tenant.value("item_count", uint64_t{0});
  if (item_count == 0) return "";
  result["own_items"] = item_count;
  return fmt::format(
      ". A restart will lose the {} items of its own tenants, which `memtide upgrade` keeps and `memtide "
      "evacuate` moves",
      item_count);
}

// Returns the exit code of a drain that must not start, or kExitSuccess.
int check_drain(const ClientOptions& client, const Target& target) {
  if (target.status.at("lent").empty()) return kExitSuccess;
  const Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, client.http);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  const DrainForecast forecast = forecast_drain(*fleet, target.status);
  if (forecast.needed_bytes <= forecast.idle_bytes) return kExitSuccess;
  return report_error(
      kExitFailure,
      fmt::format(
          "the drain would lose items: the borrowers need {} elsewhere, and {} is idle within their reach. "
          "Nothing has changed; add memory, or pass --force",
          format_size(forecast.needed_bytes), format_size(forecast.idle_bytes)));
}

// Waits for the lent pages that a reload takes back. Returns true if it has taken any.
bool wait_for_reload_recalls(const ClientOptions& client, const Target& target) {
  const uint64_t initial_pages = target.status.at("lent_pages");
  if (initial_pages == 0) return false;
  const TimePoint deadline = Clock::now() + kMaxReloadWait;
  for (;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const Result<json> status = fetch_status(client, target.server);
    if (!status) return false;
    const uint64_t lent_pages = status->at("lent_pages");
    const bool is_recalling =
        lent_pages > 0 && (status->at("reloading") == true || status->at("mode") != "fleet");
    if (!is_recalling || Clock::now() >= deadline) return lent_pages < initial_pages;
  }
}

}  // namespace

int run_recall(const ClientOptions& client) {
  const Result<Target> target = reach_selected_server(client);
  if (!target) return report_error(kExitNoResult, target.error());
  BorrowerLosses losses = watch_borrowers(client, *target, /*is_immediate=*/true);
  Result<json> result = send_command(client, target->server, "/v1/recall");
  const std::string loss_clause = result ? record_losses(losses, *result) : "";
  return print_result(client, target->server, result, [&](const json& report) {
    return fmt::format("recalled {}{}; it may lend again unless it is drained",
                       format_page_field(report, "recalled_pages"), loss_clause);
  });
}

int run_drain(const ClientOptions& client, const DrainOptions& options) {
  const Result<Target> target =
      options.is_undo ? wait_for_selected_server(client) : reach_selected_server(client);
  if (!target) return report_error(kExitNoResult, target.error());
  const NodeIdentity& server = target->server;
  if (options.is_undo) {
    return print_result(client, server, send_command(client, server, "/v1/undrain"),
                        [](const json&) { return "may lend again"; });
  }
  const bool accepts_losses = options.is_forced || options.notice == Duration::zero();
  if (const int exit_code = accepts_losses ? kExitSuccess : check_drain(client, *target);
      exit_code != kExitSuccess)
    return exit_code;
  BorrowerLosses losses =
      watch_borrowers(client, *target, options.skips_wait || options.notice == Duration::zero());
  json arguments = json::object();
  if (options.notice || needs_drain_notice(target->status))
    arguments["notice"] = fmt::format("{:f}s", to_seconds(options.notice.value_or(kFallbackDrainNotice)));
  Result<json> response = send_command(client, server, "/v1/drain", arguments);
  if (!response || options.skips_wait) {
    const std::string restart_clause = response ? record_own_items(target->status, *response) : "";
    return print_result(client, server, response, [&](const json&) { return "draining" + restart_clause; });
  }
  if (const int exit_code = wait_until_drained(client, server, losses); exit_code != kExitSuccess)
    return exit_code;
  json result{{"node", server.name}, {"draining", true}, {"lent_pages", 0}};
  const std::string loss_clause = record_losses(losses, result);
  const std::string restart_clause =
      record_own_items(fetch_status(client, server).value_or(target->status), result);
  print_result(client, server, result, [&](const json&) {
    return fmt::format("drained{}; it lends nothing until `memtide drain --undo`, also after a restart{}",
                       loss_clause, restart_clause);
  });
  if (accepts_losses || result.at("lost_items") == 0) return kExitSuccess;
  return report_error(kExitFailure, "the drain is complete" + loss_clause);
}

int run_forget(const ClientOptions& client, const std::string& node) {
  const Result<std::vector<MemberSnapshot>> members = fetch_members(client.admin_address, client.http);
  if (!members) return report_error(kExitNoResult, members.error());
  for (const MemberSnapshot& member : *members) {
    if (member.node.name == node && is_running_in_fleet(client, member, members->front().node))
      return report_error(kExitFailure, fmt::format(R"(server "{}" is running; stop it first)", node));
  }
  const NodeIdentity& entry = members->front().node;
  return print_result(client, entry, send_command(client, entry, "/v1/forget", {{"node", node}}),
                      [&](const json&) { return fmt::format(R"(the fleet forgets server "{}")", node); });
}

int run_reload(const ClientOptions& client, bool is_dry_run, bool is_forced) {
  ClientOptions selection = client;
  selection.config_node.clear();  // A new name in the server's own file is for the server to reject.
  const Result<Target> target = reach_selected_server(selection);
  if (!target) return report_error(kExitNoResult, target.error());
  const NodeIdentity& server = target->server;
  if (const Result<> checked = check_reloaded_file(client, server); !checked)
    return report_error(kExitNoResult, checked.error());
  BorrowerLosses losses = watch_borrowers(client, *target, /*is_immediate=*/true);
  Result<json> result =
      send_command(client, server, is_dry_run ? "/v1/check-reload" : "/v1/reload", {{"force", is_forced}});
  const bool has_recalled = result && !is_dry_run && wait_for_reload_recalls(client, *target);
  const std::string loss_clause = has_recalled ? record_losses(losses, *result) : "";
  return print_result(client, server, result, [&](const json& report) {
    for (const std::string change : report.at("changes")) print_progress(server, change);
    for (const json& tenant : report.at("removed_tenants")) {
      print_progress(
          server, fmt::format(R"({} tenant "{}", which has {} items)", is_dry_run ? "would empty" : "emptied",
                              tenant.at("name").get<std::string>(), tenant.at("item_count").get<uint64_t>()));
    }
    return fmt::format("{} {}, with {} changes{}", report.at("path").get<std::string>(),
                       is_dry_run ? "would apply" : "is in force", report.at("changes").size(), loss_clause);
  });
}

}  // namespace memtide
