#include "tools/bench/systems/server_group.h"

#include <absl/strings/ascii.h>

#include "base/system/file.h"
#include "base/units.h"
#include "tools/bench/report/results.h"
#include "tools/bench/systems/probes.h"

namespace memtide::bench {
namespace {

constexpr auto kStartTimeout = std::chrono::seconds(120);
constexpr auto kAdminCommandTimeout = std::chrono::seconds(120);
constexpr auto kPollInterval = std::chrono::milliseconds(10);
constexpr size_t kQuotedLogBytes = 2000;
constexpr uint32_t kSpareMemcachedConnections = 256;
constexpr uint64_t kMaxMemcachedItemOverheadBytes = 512;  // With the key.

// Truncates the log first.
Result<ChildProcess> start_logged_process(const std::vector<std::string>& arguments,
                                          const std::filesystem::path& log_path) {
  return write_file(log_path, "").and_then([&] { return ChildProcess::start(arguments, log_path); });
}

std::string describe_exit(const std::string& program, int exit_code, const std::filesystem::path& log_path) {
  std::string log = read_file(log_path, 64 * kMiB).value_or("").substr(0, kQuotedLogBytes);
  absl::StripAsciiWhitespace(&log);
  return fmt::format("{} exited with code {}: {}", program, exit_code, log);
}

}  // namespace

Result<> run_program(const std::vector<std::string>& arguments, const std::filesystem::path& log_path,
                     Duration timeout) {
  return start_logged_process(arguments, log_path).and_then([&](ChildProcess process) -> Result<> {
    const std::optional<int> exit_code = process.wait_for_exit(Clock::now() + timeout);
    if (!exit_code)
      return make_error("{} did not exit within {}", arguments.front(), format_duration(timeout));
    if (*exit_code != 0) return tl::unexpected(describe_exit(arguments.front(), *exit_code, log_path));
    return {};
  });
}

Result<> run_admin_command(const std::filesystem::path& executable, const std::string& command,
                           const HostPort& admin_address, const std::filesystem::path& log_path) {
  const std::filesystem::path program = find_memtide_program(executable);
  return run_program({program, command, "--admin", to_string(admin_address)}, log_path, kAdminCommandTimeout);
}

std::string audit_fleet(const std::filesystem::path& executable, const HostPort& admin_address,
                        const std::filesystem::path& log_path) {
  const Result<> audit = run_admin_command(executable, "audit", admin_address, log_path);
  return audit ? std::string(kExactAudit) : audit.error();
}

Result<std::vector<Config>> ServerGroup::start_memtide(
    const std::filesystem::path& executable, std::vector<Config> configs,
    std::vector<std::vector<std::string>> command_prefixes) {
  for (const Config& config : configs) {
    if (auto truncated = write_file(directory_ / (config.node.name + ".log"), ""); !truncated) {
      return tl::unexpected(truncated.error());
    }
  }
  auto fleet = LocalFleet::start({.executable = executable,
                                  .directory = directory_,
                                  .servers = configs,
                                  .command_prefixes = std::move(command_prefixes)});
  if (!fleet) return tl::unexpected(fleet.error());
  fleet_ = std::move(*fleet);
  for (size_t index = 0; index < configs.size(); ++index) configs[index] = fleet_->get_config(index);
  if (configs.front().trading.mode != TradingMode::kFleet) return configs;
  return fleet_->wait_until_joined(kStartTimeout).map([&] { return configs; });
}

Result<std::vector<HostPort>> ServerGroup::start_memcached(const std::vector<MemcachedOptions>& servers) {
  std::vector<std::vector<std::string>> command_lines;
  command_lines.reserve(servers.size());
  for (const MemcachedOptions& server : servers) {
    const uint64_t max_item_mib = (server.max_value_bytes + kMaxMemcachedItemOverheadBytes) / kMiB + 1;
    // memcached ignores -u unless it runs as root, where it requires it.
    command_lines.push_back({"memcached", "-u", "root", "-l", "127.0.0.1", "-U", "0", "-m",
                             std::to_string(std::max(server.memory_mib, 2 * max_item_mib)), "-I",
                             fmt::format("{}m", max_item_mib), "-t", std::to_string(server.thread_count),
                             "-c", std::to_string(server.connection_count + kSpareMemcachedConnections)});
  }
  return start_programs(std::move(command_lines));
}

Result<std::vector<HostPort>> ServerGroup::start_programs(
    std::vector<std::vector<std::string>> command_lines) {
  const size_t first_index = processes_.size();
  const auto get_log_path = [&](size_t index) {
    return directory_ / fmt::format("process-{}.log", first_index + index);
  };
  std::vector<HostPort> addresses;
  for (std::vector<std::string>& arguments : command_lines) {
    const Result<HostPort> address = ports_.reserve_port();
    if (!address) return tl::unexpected(address.error());
    arguments.insert(arguments.end(), {"-p", std::to_string(address->port)});
    Result<ChildProcess> process = start_logged_process(arguments, get_log_path(addresses.size()));
    if (!process) return tl::unexpected(process.error());
    processes_.push_back(std::move(*process));
    addresses.push_back(*address);
  }
  const TimePoint deadline = Clock::now() + kStartTimeout;
  for (size_t index = 0; index < addresses.size(); ++index) {
    for (auto stats = fetch_stats(addresses[index]); !stats; stats = fetch_stats(addresses[index])) {
      if (const auto exit_code =
              processes_[first_index + index].wait_for_exit(Clock::now() + kPollInterval)) {
        return tl::unexpected(describe_exit(command_lines[index].front(), *exit_code, get_log_path(index)));
      }
      if (Clock::now() > deadline) return tl::unexpected(stats.error());
    }
  }
  return addresses;
}

std::vector<pid_t> ServerGroup::list_pids() const {
  std::vector<pid_t> pids;
  for (size_t index = 0; fleet_ && index < fleet_->get_server_count(); ++index) {
    pids.push_back(fleet_->get_process(index).get_pid());
  }
  for (const ChildProcess& process : processes_) pids.push_back(process.get_pid());
  return pids;
}

}  // namespace memtide::bench
