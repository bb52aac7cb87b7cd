// `memtide recall`, `memtide drain` and `memtide reserve`.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/authorization.h"
#include "admin/reports.h"
#include "base/text.h"
#include "base/units.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kDrainPollInterval = std::chrono::milliseconds(250);

Result<FleetMember> find_member(const ClientOptions& client, const std::string& node) {
  const Result<std::vector<FleetMember>> members = fetch_members(client.admin_address, client.http);
  if (!members) return tl::unexpected(members.error());
  if (node.empty()) return members->front();
  const auto member = std::ranges::find(*members, node, &FleetMember::node);
  if (member == members->end()) return make_error(R"(the fleet has no server "{}")", node);
  return *member;
}

Result<json> fetch_json(const ClientOptions& client, const FleetMember& member, const HttpCall& call) {
  const Result<std::string> body = fetch_one(call, client.http);
  if (!body)
    return make_error("{}", escape_control_characters(fmt::format(
                                "{} at {}: {}", member.node, to_string(member.admin_address), body.error())));
  return json::parse(*body);
}

Result<json> fetch_status(const ClientOptions& client, const FleetMember& member) {
  return fetch_json(client, member, make_member_call(member, "/v1/status"));
}

Result<json> send_command(const ClientOptions& client, const FleetMember& member, const std::string& path,
                          const json& arguments = json::object()) {
  return fetch_json(client, member, make_member_call(member, "/v1/nonce"))
      .and_then([&](const json& challenge) {
        HttpCall call = make_member_call(member, path);
        call.request.method = "POST";
        call.request.headers["content-type"] = "application/json";
        call.request.body = serialize_json(arguments);
        sign_command(call.request, challenge.at("nonce"), client.cluster_key);
        return fetch_json(client, member, call);
      });
}

std::string format_page_field(const json& document, const char* key) {
  return format_size(document.at(key).get<uint64_t>() * document.at("page_bytes").get<uint64_t>());
}

void print_progress(const FleetMember& member, std::string_view text) {
  print_text(escape_control_characters(fmt::format("{}: {}", member.node, text)) + '\n');
}

// Prints `result` as JSON, or else as the text that `describe` returns for it.
template <typename Describer>
int print_result(const ClientOptions& client, const FleetMember& member, const Result<json>& result,
                 Describer describe) {
  if (!result) return report_error(kExitFailure, result.error());
  client.prints_json ? print_text(serialize_json(*result) + '\n') : print_progress(member, describe(*result));
  return kExitSuccess;
}

Result<json> wait_until_drained(const ClientOptions& client, const FleetMember& member) {
  for (uint64_t previous_percent = UINT64_MAX;; std::this_thread::sleep_for(kDrainPollInterval)) {
    const Result<json> status = fetch_status(client, member);
    if (!status) return make_error("cannot follow the drain: {}", status.error());
    if (status->at("draining") != true) return make_error("the drain was undone, or the server restarted");
    const uint64_t lent_pages = status->at("lent_pages");
    if (lent_pages == 0) return json{{"node", member.node}, {"draining", true}, {"lent_pages", 0}};
    const uint64_t percent =
        100 - 100 * lent_pages / std::max(lent_pages, status->at("drain_initial_pages").get<uint64_t>());
    if (std::exchange(previous_percent, percent) == percent || client.prints_json) continue;
    print_progress(member, fmt::format("draining: {}% returned, {} still lent", percent,
                                       format_page_field(*status, "lent_pages")));
  }
}

bool has_tenant(const json& status, const std::string& tenant) {
  return std::ranges::any_of(status.at("tenants"),
                             [&](const json& candidate) { return candidate.at("name") == tenant; });
}

// Shards of a tenant may share its name, and then only --node can select one.
Result<FleetMember> find_tenant_server(const ClientOptions& client, const std::string& tenant) {
  if (!client.node.empty()) return find_member(client, client.node);
  const Result<FleetDocuments> fleet = fetch_fleet_documents(client.admin_address, "/v1/status", client.http);
  if (!fleet) return tl::unexpected(fleet.error());
  std::vector<std::string> nodes;
  for (const std::string& document : fleet->documents) {
    if (const json status = json::parse(document); has_tenant(status, tenant))
      nodes.push_back(status.at("node"));
  }
  if (nodes.empty())
    return make_error(R"(no server has a tenant "{}" ({} are unreachable))", tenant,
                      fleet->unreachable.size());
  if (nodes.size() == 1) return find_member(client, nodes.front());
  Result<FleetMember> entry = find_member(client, "");
  if (!entry || std::ranges::find(nodes, entry->node) != nodes.end()) return entry;
  return make_error(R"(tenant "{}" is on several servers; select one with --node: {})", tenant,
                    escape_control_characters(fmt::format("{}", fmt::join(nodes, ", "))));
}

}  // namespace

int run_recall(const ClientOptions& client) {
  const Result<FleetMember> member = find_member(client, client.node);
  if (!member) return report_error(kExitNoResult, member.error());
  return print_result(client, *member, send_command(client, *member, "/v1/recall"), [](const json& result) {
    return fmt::format("recalled {}; it may lend again unless it is drained",
                       format_page_field(result, "recalled_pages"));
  });
}

int run_drain(const ClientOptions& client, const DrainOptions& options) {
  const Result<FleetMember> member = find_member(client, client.node);
  if (!member) return report_error(kExitNoResult, member.error());
  if (options.is_undo) {
    return print_result(client, *member, send_command(client, *member, "/v1/undrain"),
                        [](const json&) { return "may lend again"; });
  }
  Result<json> result = send_command(client, *member, "/v1/drain",
                                     {{"notice", fmt::format("{:f}s", to_seconds(options.notice))}});
  if (result && !options.skips_wait) result = wait_until_drained(client, *member);
  return print_result(client, *member, result, [&](const json&) {
    return options.skips_wait ? "draining"
                              : "drained; it lends nothing until `memtide drain --undo` or a restart";
  });
}

int run_reserve(const ClientOptions& client, const ReserveOptions& options) {
  if (options.size_bytes > 0 && !options.duration)
    return report_error(kExitNoResult, "--for DURATION is required unless SIZE is 0");
  const Result<FleetMember> member = find_tenant_server(client, options.tenant);
  if (!member) return report_error(kExitNoResult, member.error());
  const Duration duration = options.duration.value_or(Duration());
  const json arguments = {{"tenant", options.tenant},
                          {"size", fmt::format("{}B", options.size_bytes)},
                          {"duration", fmt::format("{:f}s", to_seconds(duration))}};
  return print_result(
      client, *member, send_command(client, *member, "/v1/reserve", arguments), [&](const json& result) {
        if (options.size_bytes == 0)
          return fmt::format(R"(tenant "{}" has no reservation now)", options.tenant);
        return fmt::format(R"(tenant "{}" holds up to {} in all for {}, as far as idle memory allows)",
                           options.tenant, format_page_field(result, "reserved_pages"),
                           format_duration(duration));
      });
}

}  // namespace memtide
