// `memtide recall`, `drain`, `forget` and `reload`.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/reports.h"
#include "base/file.h"
#include "base/text.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/server_requests.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kDrainPollInterval = std::chrono::milliseconds(250);
constexpr uint64_t kMaxComparedBytes = 16 * kMiB;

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
  const Result<json> report = send_command(client, server, "/v1/check-reload", {{"force", true}});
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

std::string format_page_field(const json& document, const char* key) {
  return format_size(document.at(key).get<uint64_t>() * document.at("page_bytes").get<uint64_t>());
}

// Prints `result` as JSON, or else as the text that `describe` returns for it.
template <typename Describer>
int print_result(const ClientOptions& client, const NodeIdentity& server, const Result<json>& result,
                 Describer describe) {
  if (!result) return report_error(kExitFailure, result.error());
  client.prints_json ? print_text(serialize_json(*result) + '\n') : print_progress(server, describe(*result));
  return kExitSuccess;
}

Result<json> wait_until_drained(const ClientOptions& client, const NodeIdentity& server) {
  for (uint64_t previous_percent = UINT64_MAX;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const Result<json> status = fetch_status(client, server);
    if (!status) return make_error("cannot follow the drain: {}", status.error());
    if (status->at("draining") != true) return make_error("the drain was undone");
    const uint64_t lent_pages = status->at("lent_pages");
    if (lent_pages == 0) return json{{"node", server.name}, {"draining", true}, {"lent_pages", 0}};
    const uint64_t percent =
        100 - 100 * lent_pages / std::max(lent_pages, status->at("drain_initial_pages").get<uint64_t>());
    if (std::exchange(previous_percent, percent) == percent || client.prints_json) continue;
    print_progress(server, fmt::format("draining: {}% returned, {} still lent", percent,
                                       format_page_field(*status, "lent_pages")));
  }
}

}  // namespace

int run_recall(const ClientOptions& client) {
  const Result<NodeIdentity> server = find_selected_server(client);
  if (!server) return report_error(kExitNoResult, server.error());
  return print_result(client, *server, send_command(client, *server, "/v1/recall"), [](const json& result) {
    return fmt::format("recalled {}; it may lend again unless it is drained",
                       format_page_field(result, "recalled_pages"));
  });
}

int run_drain(const ClientOptions& client, const DrainOptions& options) {
  const Result<NodeIdentity> server = find_selected_server(client);
  if (!server) return report_error(kExitNoResult, server.error());
  if (options.is_undo) {
    return print_result(client, *server, send_command(client, *server, "/v1/undrain"),
                        [](const json&) { return "may lend again"; });
  }
  Result<json> result = send_command(client, *server, "/v1/drain",
                                     {{"notice", fmt::format("{:f}s", to_seconds(options.notice))}});
  if (result && !options.skips_wait) result = wait_until_drained(client, *server);
  return print_result(client, *server, result, [&](const json&) {
    return options.skips_wait
               ? "draining"
               : "drained; it lends nothing until `memtide drain --undo`, also after a restart";
  });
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
  const Result<NodeIdentity> server = find_selected_server(selection);
  if (!server) return report_error(kExitNoResult, server.error());
  if (const Result<> checked = check_reloaded_file(client, *server); !checked)
    return report_error(kExitNoResult, checked.error());
  const Result<json> result =
      send_command(client, *server, is_dry_run ? "/v1/check-reload" : "/v1/reload", {{"force", is_forced}});
  return print_result(client, *server, result, [&](const json& report) {
    for (const std::string change : report.at("changes")) print_progress(*server, change);
    for (const json& tenant : report.at("removed_tenants")) {
      print_progress(
          *server,
          fmt::format(R"({} tenant "{}", which has {} items)", is_dry_run ? "would empty" : "emptied",
                      tenant.at("name").get<std::string>(), tenant.at("item_count").get<uint64_t>()));
    }
    return fmt::format("{} {}, with {} changes", report.at("path").get<std::string>(),
                       is_dry_run ? "would apply" : "is in force", report.at("changes").size());
  });
}

}  // namespace memtide
