// `memtide hotkeys`. It sends `stats hotkeys` to each shard's own port, so the tenant's allow list and
// passwords decide who sees its keys.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/fleet/fleet_client.h"
#include "admin/reports.h"
#include "base/system/listening_socket.h"
#include "base/system/parallel.h"
#include "base/text_table.h"
#include "base/units.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/inspection/tenant_connection.h"

namespace memtide {
namespace {

using nlohmann::json;
using Statistics = std::map<std::string, std::string>;

constexpr Duration kSamplingDuration = std::chrono::seconds(2);
constexpr size_t kMaxKeyCount = 20;
constexpr size_t kMaxStatisticCount = 1000;
constexpr size_t kMaxThreadCount = 256;

struct Shard {
  std::string node;
  HostPort address;
  Result<Statistics> statistics;
};

std::vector<Shard> find_shards(const FleetStatus& fleet, const std::string& tenant) {
  std::vector<Shard> shards;
  for (const auto& [node, status] : fleet.servers) {
    for (const json& shard : status.at("tenants")) {
      if (shard.at("name") != tenant) continue;
      HostPort address = parse_host_port(shard.value("listen", "")).value_or(HostPort());
      const std::string server_host = parse_host_port(node.admin_address).value_or(address).host;
      if (is_wildcard(address.host)) address.host = server_host;
      shards.push_back({.node = node.name, .address = address});
      // Only an address of this machine can be bound. Here, another tenant may have that loopback port.
      if (is_loopback(address.host) && !bind_sockets({server_host, 0}))
        shards.back().statistics = make_error("it listens on loopback; run this command on that server");
    }
  }
  return shards;
}

Result<Statistics> fetch_statistics(const HostPort& address, const HotKeysOptions& options,
                                    Duration timeout) {
  TenantConnection connection;
  if (const Result<> connected = connection.connect_to(address, options.tls, timeout); !connected)
    return tl::unexpected(connected.error());
  std::string line = connection.send_request("stats hotkeys\r\n");
  if (line.ends_with("requires TLS")) return make_error("the tenant requires TLS; pass --tls-ca-file");
  // Only on demand, since a tenant without passwords would store the credential as an item.
  if (line == "CLIENT_ERROR unauthenticated") {
    if (options.credentials.empty())
      return make_error("the tenant requires a password; pass --password-file");
    const std::string value =
        options.credentials.front().username + " " + options.credentials.front().password;
    line = connection.send_request(fmt::format("set auth 0 0 {}\r\n{}\r\n", value.size(), value));
    if (line == "STORED") line = connection.send_request("stats hotkeys\r\n");
  }
  Statistics statistics;
  for (size_t count = 0; line.starts_with("STAT ") && count < kMaxStatisticCount; ++count) {
    statistics.insert(std::pair<std::string, std::string>(absl::StrSplit(line.substr(5), ' ')));
    line = connection.send_request("");
  }
  if (line == "END") return statistics;
  return tl::unexpected(line.empty() ? connection.describe_error() : line);
}

// Adds the keys of `shard` to `keys`.
void describe_keys(const Shard& shard, std::vector<json>& keys) {
  Statistics statistics = *shard.statistics;
  const auto get_number = [&](const std::string& name) {
    double number = 0;
    return absl::SimpleAtod(statistics[name], &number) ? number : 0;
  };
  for (int rank = 1; statistics.contains(fmt::format("{}:key", rank)); ++rank) {
    const double request_count = get_number(fmt::format("{}:requests", rank));
    keys.push_back({{"key", statistics[fmt::format("{}:key", rank)]},
                    {"node", shard.node},
                    {"requests_per_second",
                     request_count / std::max(get_number("seconds"), to_seconds(kSamplingDuration))},
                    {"share_of_shard", request_count / std::max(get_number("requests"), 1.0)}});
  }
}

std::string format_keys(const std::vector<json>& keys) {
  if (keys.empty()) return "No key stands out.\n";
  std::vector<TextRow> rows = {{"KEY", "SERVER", "REQUESTS/S", "OF SHARD"}};
  for (const json& key : keys) {
    rows.push_back({key.at("key"), key.at("node"), format_count(key.at("requests_per_second")),
                    fmt::format("{:.1f}%", 100 * key.at("share_of_shard").get<double>())});
  }
  return format_text_table(rows, 2);
}

}  // namespace

int run_hotkeys(const ClientOptions& client, const HotKeysOptions& options) {
  const Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, client.http);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  int exit_code = kExitSuccess;
  for (const AbsentServer& server : fleet->unreachable) {
    exit_code =
        report_error(kExitNoResult, escape_control_characters(fmt::format(
                                        "{} is unreachable, and may have a shard", server.member.node.name)));
  }
  std::vector<Shard> shards = find_shards(*fleet, options.tenant);
  if (shards.empty())
    return report_error(kExitNoResult, fmt::format("no running server has the tenant {:?}", options.tenant));
  run_in_parallel(shards.size(), std::min(shards.size(), kMaxThreadCount), [&](size_t index) {
    if (!shards[index].statistics) return;
    const HostPort& address = shards[index].address;
    shards[index].statistics =
        fetch_statistics(address, options, client.http.timeout).and_then([&](const Statistics&) {
          std::this_thread::sleep_for(kSamplingDuration);  // The first request has started the sampling.
          return fetch_statistics(address, options, client.http.timeout);
        });
  });
  std::vector<json> keys;
  for (const Shard& shard : shards) {
    if (shard.statistics) {
      describe_keys(shard, keys);
    } else {
      exit_code =
          report_error(kExitNoResult,
                       escape_control_characters(fmt::format(
                           "{} at {}: {}", shard.node, to_string(shard.address), shard.statistics.error())));
    }
  }
  if (keys.empty() && exit_code != kExitSuccess) return exit_code;
  std::ranges::stable_sort(keys, std::greater(),
                           [](const json& key) { return key.at("requests_per_second").get<double>(); });
  keys.resize(std::min(keys.size(), kMaxKeyCount));
  print_text(client.prints_json ? serialize_json({{"tenant", options.tenant}, {"keys", keys}}) + '\n'
                                : format_keys(keys));
  return exit_code;
}

}  // namespace memtide
