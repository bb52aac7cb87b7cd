// The server processes of one system under test. Not thread-safe. The processes die with the
// thread that started them.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "launcher/local_fleet.h"

namespace memtide::bench {

struct MemcachedOptions {
  uint64_t memory_mib = 64;
  uint32_t thread_count = 1;
  uint32_t connection_count = 1;
  uint32_t max_value_bytes = 0;  // Raises the item size limit, and `memory_mib` to twice that, if necessary.
};

// Runs `arguments` to completion. Fails, quoting its output, unless the exit code is 0.
Result<> run_program(const std::vector<std::string>& arguments, const std::filesystem::path& log_path,
                     Duration timeout);

// Runs `memtide COMMAND --admin ADDRESS`. An empty `executable` selects the one beside this program.
Result<> run_admin_command(const std::filesystem::path& executable, const std::string& command,
                           const HostPort& admin_address, const std::filesystem::path& log_path);

// Runs `memtide audit`. Returns kExactAudit, or the cause of the failure.
std::string audit_fleet(const std::filesystem::path& executable, const HostPort& admin_address,
                        const std::filesystem::path& log_path);

class ServerGroup {
 public:
  // Configurations and logs go to `directory`.
  explicit ServerGroup(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Returns `configs` with their ports, once all servers that trade have joined. Call it at most once.
  // `command_prefixes` is that of LocalFleetOptions.
  Result<std::vector<Config>> start_memtide(const std::filesystem::path& executable,
                                            std::vector<Config> configs,
                                            std::vector<std::vector<std::string>> command_prefixes = {});
  // Returns the addresses once all servers answer.
  Result<std::vector<HostPort>> start_memcached(const std::vector<MemcachedOptions>& servers);
  // Like start_memcached, for any programs that take `-p PORT` and answer `stats`.
  Result<std::vector<HostPort>> start_programs(std::vector<std::vector<std::string>> command_lines);

  std::vector<pid_t> list_pids() const;
  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
  std::unique_ptr<LocalFleet> fleet_;
  PortReservations ports_;
  std::vector<ChildProcess> processes_;
};

}  // namespace memtide::bench
