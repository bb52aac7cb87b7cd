#include "launcher/local_fleet.h"

#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "base/arithmetic.h"
#include "base/system/file.h"
#include "base/units.h"
#include "http/client.h"

namespace memtide {
namespace {

constexpr size_t kSeedCount = 3;
constexpr size_t kQuotedLogBytes = 2000;
constexpr uint64_t kMaxLogBytes = 64 * kMiB;
constexpr auto kPollInterval = std::chrono::milliseconds(25);
constexpr auto kStopTimeout = std::chrono::seconds(10);

std::string read_log_tail(const std::filesystem::path& path) {
  const std::string log = read_file(path, kMaxLogBytes).value_or("");
  return log.substr(subtract_saturating(log.size(), kQuotedLogBytes));
}

bool accept_any_body(const std::string& /*body*/) { return true; }

}  // namespace

std::filesystem::path find_memtide_program(const std::filesystem::path& executable) {
  return executable.empty() ? std::filesystem::read_symlink("/proc/self/exe").replace_filename("memtide")
                            : executable;
}

Result<std::unique_ptr<LocalFleet>> LocalFleet::start(LocalFleetOptions options) {
  options.executable = find_memtide_program(options.executable);
  std::unique_ptr<LocalFleet> fleet(new LocalFleet(std::move(options)));
  return fleet->prepare_directory().and_then([&] { return fleet->start_all_processes(); }).map([&] {
    return std::move(fleet);
  });
}

LocalFleet::~LocalFleet() {
  for (const ChildProcess& process : processes_) {
    process.send_signal(SIGTERM);
    process.send_signal(SIGCONT);
  }
  const TimePoint deadline = Clock::now() + kStopTimeout;
  for (ChildProcess& process : processes_) process.wait_for_exit(deadline);
  processes_.clear();
  std::error_code ignored;
  if (owns_directory_) std::filesystem::remove_all(options_.directory, ignored);
}

std::filesystem::path LocalFleet::get_config_path(size_t index) const {
  return options_.directory / (get_config(index).node.name + ".toml");
}

std::filesystem::path LocalFleet::get_log_path(size_t index) const {
  return get_config_path(index).replace_extension(".log");
}

Result<> LocalFleet::wait_until_joined(Duration timeout) {
  return poll_servers("/v1/status", timeout, [this](const std::string& body) {
    const auto status = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
    return status.is_object() && status.value("member_count", size_t{0}) >= get_server_count();
  });
}

Result<> LocalFleet::prepare_directory() {
  std::error_code error;
  if (!options_.directory.empty()) {
    std::filesystem::create_directories(options_.directory, error);
    if (error) return make_error("cannot create {}: {}", options_.directory.string(), error.message());
    return {};
  }
  std::string path = std::filesystem::temp_directory_path(error) / "memtide-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) return make_error("cannot create {}: {}", path, describe_errno());
  options_.directory = path;
  owns_directory_ = true;
  return {};
}

Result<> LocalFleet::assign_ports(Config& config) {
  std::vector<HostPort*> addresses = {&config.node.peer_listen, &config.node.admin_listen};
  for (TenantConfig& tenant : config.tenants) addresses.push_back(&tenant.listen);
  for (HostPort* address : addresses) {
    if (address->port != 0) continue;
    const Result<HostPort> reserved = ports_.reserve_port();
    if (!reserved) return tl::unexpected(reserved.error());
    *address = *reserved;
  }
  return {};
}

Result<> LocalFleet::write_config(size_t index) const {
  return write_file(get_config_path(index), format_config(get_config(index)));
}

Result<> LocalFleet::start_process(size_t index) {
  std::vector<std::string> arguments;
  if (!options_.command_prefixes.empty()) arguments = options_.command_prefixes[index];
  arguments.insert(arguments.end(), {options_.executable, "serve", "--config", get_config_path(index)});
  return ChildProcess::start(arguments, get_log_path(index)).map([&](ChildProcess process) {
    processes_[index] = std::move(process);
  });
}

Result<> LocalFleet::start_all_processes() {
  std::vector<HostPort> seeds;
  for (Config& config : options_.servers) {
    if (auto assigned = assign_ports(config); !assigned) return assigned;
    if (seeds.size() < kSeedCount) seeds.push_back(config.node.peer_listen);
  }
  processes_.resize(options_.servers.size());
  for (size_t index = 0; index < get_server_count(); ++index) {
    NodeConfig& node = options_.servers[index].node;
    if (node.seeds.empty()) node.seeds = seeds;
    std::error_code ignored;  // An earlier fleet may have used the directory.
    for (const char* kind : {"state", "usage", "placement", "directory"})
      std::filesystem::remove(get_state_path(get_config(index), get_config_path(index), kind), ignored);
    if (auto started = write_config(index).and_then([&] { return start_process(index); }); !started)
      return started;
  }
  return poll_servers("/healthz", options_.start_timeout, accept_any_body);
}

Result<> LocalFleet::poll_servers(const std::string& target, Duration timeout,
                                  const std::function<bool(const std::string&)>& is_ready) {
  const TimePoint deadline = Clock::now() + timeout;
  std::vector<size_t> indexes(get_server_count());
  std::iota(indexes.begin(), indexes.end(), 0);
  while (true) {
    std::vector<HttpCall> calls;
    calls.reserve(indexes.size());
    for (const size_t index : indexes)
      calls.push_back({get_config(index).node.admin_listen, {.target = target}});
    const auto responses = fetch_all(calls);
    std::vector<size_t> pending;
    for (size_t i = 0; i < indexes.size(); ++i) {
      if (responses[i] && is_ready(*responses[i])) continue;
      const std::string& name = get_config(indexes[i]).node.name;
      if (const std::optional<int> exit_code = processes_[indexes[i]].wait_for_exit(TimePoint())) {
        return make_error("server {} exited with code {}:\n{}", name, *exit_code,
                          read_log_tail(get_log_path(indexes[i])));
      }
      if (Clock::now() >= deadline) {
        return make_error("server {} is not ready after {}: {} returned: {}", name, format_duration(timeout),
                          target,
                          (responses[i] ? *responses[i] : responses[i].error()).substr(0, kQuotedLogBytes));
      }
      pending.push_back(indexes[i]);
    }
    if (pending.empty()) return {};
    indexes = std::move(pending);
    // The delay grows with the fleet, so that polling takes little CPU time from starting servers.
    std::this_thread::sleep_for(kPollInterval + indexes.size() * std::chrono::microseconds(500));
  }
}

}  // namespace memtide
