// The operator commands that change a server's state.
#pragma once

#include <string>
#include <string_view>

#include "admin/backend.h"
#include "base/result.h"

namespace memtide {

inline constexpr std::string_view kMovePath = "/v1/move";

bool is_command_path(std::string_view path);
bool is_reload_path(std::string_view path);

// Executes the command at `path` with the arguments in the JSON object `body`, and returns a JSON object.
// Requires is_command_path(path), and that the caller has authorized the command.
Result<std::string> execute_command(AdminBackend& backend, std::string_view path, std::string_view body);

}  // namespace memtide
