#include "cli/common/server_requests.h"

#include "admin/control/authorization.h"
#include "admin/json_parser.h"
#include "admin/reports.h"
#include "base/text.h"
#include "cli/common/output.h"

namespace memtide {
namespace {

using nlohmann::json;

Result<json> fetch_json(const ClientOptions& client, const NodeIdentity& server, const HttpCall& call) {
  return fetch_one(call, client.http).and_then(parse_json).map_error([&](const std::string& error) {
    return escape_control_characters(fmt::format("{} at {}: {}", server.name, server.admin_address, error));
  });
}

}  // namespace

Result<> check_config_node(const ClientOptions& client, const NodeIdentity& server) {
  if (client.config_node.empty() || client.config_node == server.name) return {};
  return make_error(
      R"({} configures server "{}", but the server at {} is "{}"; select one with --node or --admin)",
      client.config_path.string(), client.config_node, server.admin_address,
      escape_control_characters(server.name));
}

Result<NodeIdentity> find_selected_server(const ClientOptions& client) {
  Result<std::vector<MemberSnapshot>> members = fetch_members(client.admin_address, client.http);
  if (!members) return tl::unexpected(members.error());
  if (client.node.empty())
    return check_config_node(client, members->front().node).map([&] { return members->front().node; });
  std::erase_if(*members, [&](const MemberSnapshot& member) { return member.node.name != client.node; });
  if (members->empty()) return make_error(R"(the fleet has no server "{}")", client.node);
  if (members->size() > 1)
    return make_error(R"(several servers are named "{}"; select one with --admin instead of --node)",
                      client.node);
  return members->front().node;
}

Result<json> fetch_status(const ClientOptions& client, const NodeIdentity& server) {
  return fetch_json(client, server, make_member_call(server, "/v1/status"));
}

Result<json> send_signed_command(const ClientOptions& client, const NodeIdentity& server,
                                 const std::string& path, const json& arguments) {
  const auto send_signed_request = [&](const std::string& key) {
    return fetch_json(client, server, make_member_call(server, "/v1/nonce"))
        .and_then([&](const json& challenge) {
          HttpCall call = make_member_call(server, path);
          call.request.method = "POST";
          call.request.headers["content-type"] = "application/json";
          call.request.body = serialize_json(arguments);
          sign_command(call.request, challenge.at("nonce"), key);
          return fetch_json(client, server, call);
        });
  };
  Result<json> result = send_signed_request(client.key);
  if (!result && !client.fallback_key.empty() && result.error().ends_with("different cluster key (HTTP 403)"))
    result = send_signed_request(client.fallback_key);
  if (!result && result.error().ends_with("(HTTP 405)")) {
    return make_error("{}; the running release lacks this command, so restart the server with this one{}",
                      result.error(), path == "/v1/reload" ? ", or reload it with SIGHUP" : "");
  }
  return result;
}

Result<json> send_command(const ClientOptions& client, const NodeIdentity& server, const std::string& path,
                          const json& arguments) {
  Result<json> result = send_signed_command(client, server, path, arguments);
  if (result && result->contains("warning")) {
    report_error(kExitSuccess,
                 escape_control_characters(
                     fmt::format("warning: {}: {}", server.name, result->at("warning").get<std::string>())));
  }
  return result;
}

void print_progress(const NodeIdentity& server, std::string_view text) {
  print_text(escape_control_characters(fmt::format("{}: {}", server.name, text)) + '\n');
}

}  // namespace memtide
