// A fleet of `memtide serve` processes on loopback. Not thread-safe. The servers die with the thread that
// started them.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "config/config.h"
#include "launcher/child_process.h"
#include "launcher/port_reservations.h"

namespace memtide {

// Returns `executable` or, if that is empty, the `memtide` beside the running program.
std::filesystem::path find_memtide_program(const std::filesystem::path& executable);

struct LocalFleetOptions {
  // The `memtide` program. By default, the one beside the running program.
  std::filesystem::path executable;
  // Receives NAME.toml and NAME.log for each server. By default, a temporary directory that the fleet
  // removes.
  std::filesystem::path directory;
  // Each listen address with port 0 gets a free port, and empty seeds become the first three servers.
  std::vector<Config> servers;
  // Empty, or for each server the arguments that precede its command line, such as those of `nsenter`.
  std::vector<std::vector<std::string>> command_prefixes;
  // For all servers to answer /healthz.
  Duration start_timeout = std::chrono::seconds(120);
};

class LocalFleet {
 public:
  // Returns when every server answers /healthz. If one exits instead, the error quotes its log.
  static Result<std::unique_ptr<LocalFleet>> start(LocalFleetOptions options);
  // Stops the servers with SIGTERM, and with SIGKILL after a timeout.
  ~LocalFleet();

  size_t get_server_count() const { return processes_.size(); }
  // With the assigned addresses.
  const Config& get_config(size_t index) const { return options_.servers[index]; }
  ChildProcess& get_process(size_t index) { return processes_[index]; }
  const std::filesystem::path& get_directory() const { return options_.directory; }
  std::filesystem::path get_config_path(size_t index) const;
  std::filesystem::path get_log_path(size_t index) const;

  // Waits until every server counts all others as members.
  Result<> wait_until_joined(Duration timeout);

 private:
  explicit LocalFleet(LocalFleetOptions options) : options_(std::move(options)) {}

  Result<> prepare_directory();
  Result<> assign_ports(Config& config);
  Result<> write_config(size_t index) const;
  Result<> start_process(size_t index);
  Result<> start_all_processes();
  // Polls `target` on all servers until each one's response satisfies `is_ready`.
  Result<> poll_servers(const std::string& target, Duration timeout,
                        const std::function<bool(const std::string&)>& is_ready);

  LocalFleetOptions options_;
  bool owns_directory_ = false;
  PortReservations ports_;
  std::vector<ChildProcess> processes_;
};

}  // namespace memtide
