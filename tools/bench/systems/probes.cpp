#include "tools/bench/systems/probes.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <ctime>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/types.h"
#include "http/client.h"

namespace memtide::bench {
namespace {

constexpr auto kProbeTimeout = std::chrono::seconds(1);

// Returns the lines of /proc/PID/status that are sizes, in bytes.
std::map<std::string, uint64_t> read_memory_sizes(pid_t pid) {
  std::map<std::string, uint64_t> sizes;
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string name, text; std::getline(status, name, ':') && std::getline(status, text);) {
    if (text.ends_with(" kB")) sizes[name] = std::stoull(text) * kKiB;
  }
  return sizes;
}

}  // namespace

ProcessUsage measure_processes(std::span<const pid_t> pids) {
  ProcessUsage usage;
  for (const pid_t pid : pids) {
    auto sizes = read_memory_sizes(pid);
    usage.resident_bytes += sizes["VmRSS"];
    usage.private_bytes += sizes["RssAnon"] + sizes["RssShmem"];
    clockid_t clock_id{};
    if (timespec time{}; clock_getcpuclockid(pid, &clock_id) == 0 && clock_gettime(clock_id, &time) == 0) {
      usage.cpu_seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
    }
  }
  return usage;
}

Footprint measure_footprint(std::span<const pid_t> pids) {
  Footprint footprint;
  std::set<ino_t> memfd_inodes;
  for (const pid_t pid : pids) {
    footprint.anonymous_bytes += read_memory_sizes(pid)["RssAnon"];
    std::error_code error;  // The process may have exited, or closed the descriptor.
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error), end; entry != end;
         entry.increment(error)) {
      ++footprint.descriptor_count;
      struct stat status{};
      if (std::filesystem::read_symlink(*entry, error).string().starts_with("/memfd:") &&
          stat(entry->path().c_str(), &status) == 0 && memfd_inodes.insert(status.st_ino).second) {
        footprint.memfd_bytes += static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
      }
    }
  }
  return footprint;
}

uint64_t measure_peak_resident_bytes(pid_t pid) { return read_memory_sizes(pid)["VmHWM"]; }

Result<ServerStats> fetch_stats(const HostPort& address) {
  boost::asio::ip::tcp::iostream stream;
  stream.expires_after(kProbeTimeout);
  stream.connect(address.host, std::to_string(address.port));
  stream << "stats\r\n" << std::flush;
  ServerStats stats;
  std::string keyword;
  for (std::string name, text;
       stream >> keyword && keyword == "STAT" && std::getline(stream >> name, text);) {
    if (uint64_t value = 0; absl::SimpleAtoi(text, &value)) stats[name] = value;
  }
  if (keyword == "END") return stats;
  return make_error("{} does not answer stats: {}", to_string(address), stream.error().message());
}

std::map<std::string, TenantMemory> fetch_tenant_memory(const std::vector<HostPort>& admin_addresses) {
  std::vector<HttpCall> calls;
  calls.reserve(admin_addresses.size());
  for (const HostPort& address : admin_addresses) calls.push_back({address, {.target = "/v1/status"}});
  std::map<std::string, TenantMemory> memory;
  for (const Result<std::string>& body : fetch_all(calls, {.timeout = kProbeTimeout})) {
    if (!body) continue;
    try {
      const auto status = nlohmann::json::parse(*body);
      const uint64_t page_bytes = status.at("page_bytes");
      for (const auto& tenant : status.at("tenants")) {
        memory[tenant.at("name")] = {tenant.at("local_pages").get<uint64_t>() * page_bytes,
                                     tenant.at("remote_pages").get<uint64_t>() * page_bytes};
      }
    } catch (const nlohmann::json::exception&) {
      continue;  // Like a server that does not answer.
    }
  }
  return memory;
}

}  // namespace memtide::bench
