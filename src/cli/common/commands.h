// The subcommands of `memtide` that run outside a server. Each returns the process's exit code.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/system/address.h"
#include "base/trading_mode.h"
#include "base/types.h"
#include "config/config.h"
#include "http/client.h"

namespace memtide {

// How a command reaches the fleet and prints its result.
struct ClientOptions {
  HostPort admin_address{"127.0.0.1", kDefaultAdminPort};
  HttpClientOptions http;
  std::string key;           // Signs commands. Empty for a server without one.
  std::string fallback_key;  // For a server that refuses `key`.
  std::string node;          // The server to act on. Empty for the one at admin_address.
  // The file of --config and its server's name, if that file alone selects the server. Otherwise empty.
  std::filesystem::path config_path;
  std::string config_node;
  bool prints_json = false;
};

struct ClusterOptions {
  uint32_t server_count = 0;
  uint32_t tenants_per_server = 1;
  std::optional<uint64_t> size_bytes;  // Of each tenant.
  uint32_t page_bytes = kMiB;
  uint32_t worker_threads = 1;
  TradingMode mode = TradingMode::kFleet;
  Duration injected_latency{};
  Duration idle_age = kDefaultIdleAge;
  std::string directory;
  bool prints_json = false;
};

struct ViewOptions {
  std::string sort_order = "misses";  // A key of get_sort_orders.
  std::string filter;                 // A substring of a tenant's or a server's name.
  bool lists_shards = false;
};

struct TopOptions {
  Duration interval = std::chrono::seconds(2);
  uint32_t iteration_count = 0;  // 0 runs until interrupted.
};

struct DrainOptions {
  std::optional<Duration> notice;  // Without it, the drain lasts while pages keep returning.
  bool is_undo = false;
  bool skips_wait = false;
  bool is_forced = false;
};

struct ReserveOptions {
  std::string tenant;
  uint64_t size_bytes = 0;
  std::optional<Duration> duration;
  bool waits = false;
};

struct MoveOptions {
  std::string tenant;
  std::string shard;  // Empty selects any.
  std::string destination;
  std::optional<HostPort> listen;
  Duration timeout{};  // Of the move itself.
  bool is_forced = false;
};

struct EvacuateOptions {
  std::string node;
  bool is_dry_run = false;
  Duration move_timeout{};
  bool is_forced = false;
};

struct EndpointsOptions {
  std::string tenant;  // Empty selects all.
  std::string format;  // "twemproxy", "mcrouter" or empty.
};

struct ReportOptions {
  Duration since = std::chrono::days(7);
  bool prints_csv = false;
};

struct TlsClientOptions {
  std::string ca_file;  // Empty for no TLS.
  std::string certificate_file;
  std::string key_file;
  std::string server_name;  // Empty expects the host of the address.
};

struct HotKeysOptions {
  TlsClientOptions tls;
  std::string tenant;
  std::vector<Credential> credentials;  // The first one is used.
};

int run_check_config(const std::filesystem::path& path, bool prints_json);
int run_cluster(const ClusterOptions& options);
int run_status(const ClientOptions& client, const ViewOptions& view);
int run_top(const ClientOptions& client, const ViewOptions& view, const TopOptions& options);
// Reads mismatches again until they disappear or `settle_timeout` has passed.
int run_audit(const ClientOptions& client, Duration settle_timeout);
int run_report(const ClientOptions& client, const ReportOptions& options);
int run_hotkeys(const ClientOptions& client, const HotKeysOptions& options);
int run_endpoints(const ClientOptions& client, const EndpointsOptions& options);
int run_recall(const ClientOptions& client);
int run_drain(const ClientOptions& client, const DrainOptions& options);
int run_reserve(const ClientOptions& client, const ReserveOptions& options);
int run_forget(const ClientOptions& client, const std::string& node);
int run_move(const ClientOptions& client, const MoveOptions& options);
int run_evacuate(const ClientOptions& client, const EvacuateOptions& options);
// An empty `tenant` selects all.
int run_stop_forwarding(const ClientOptions& client, const std::string& tenant);
int run_upgrade(const ClientOptions& client, bool is_fleet_wide);
int run_reload(const ClientOptions& client, bool is_dry_run, bool is_forced);

}  // namespace memtide
