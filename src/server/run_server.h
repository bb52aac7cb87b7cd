// The entry point of `memtide serve`.
#pragma once

#include <filesystem>

namespace memtide {

// Runs one server until SIGTERM or SIGINT, and reloads `config_path` on SIGHUP. An upgrade replaces the
// program, which then continues here. Logs to standard error.
// Returns the exit code: 0 after a shutdown, 2 for an invalid configuration, 1 for any other failure to
// start. Call it on the main thread, before any other thread exists.
int run_server(const std::filesystem::path& config_path);

// Under `ulimit -v` or `ulimit -d`, bounds what threads reserve. Call it before any other thread exists.
void conserve_address_space();

}  // namespace memtide
