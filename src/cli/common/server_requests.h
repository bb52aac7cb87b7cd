// Requests to one server of the fleet, for the commands that change it.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/common/commands.h"
#include "cluster/core/tracker_types.h"

namespace memtide {

// Fails if `client.config_node` names another server.
Result<> check_config_node(const ClientOptions& client, const NodeIdentity& server);

// The server that `client.node` names, or else the one at `client.admin_address`. Fails if several have that
// name, or as check_config_node does.
Result<NodeIdentity> find_selected_server(const ClientOptions& client);

Result<nlohmann::json> fetch_status(const ClientOptions& client, const NodeIdentity& server);

// Signs and sends the command at `path`.
Result<nlohmann::json> send_signed_command(const ClientOptions& client, const NodeIdentity& server,
                                           const std::string& path, const nlohmann::json& arguments);
// Likewise, and writes a warning in the response to standard error.
Result<nlohmann::json> send_command(const ClientOptions& client, const NodeIdentity& server,
                                    const std::string& path,
                                    const nlohmann::json& arguments = nlohmann::json::object());

// Prints "SERVER: `text`" on one line.
void print_progress(const NodeIdentity& server, std::string_view text);

}  // namespace memtide
