// One server's configuration as plain values. docs/configuration.md describes each key.
//
// A Config from load_config is valid: names and ports are unique, sizes and floors are whole pages, no
// floor exceeds its size, and the files that it names have been read.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "base/trading_mode.h"
#include "base/types.h"

namespace memtide {

// The longest node, tenant, zone or rack name.
inline constexpr size_t kMaxNameBytes = 128;

inline constexpr uint16_t kDefaultAdminPort = 7401;

// The lowest max_buffered.
inline constexpr uint64_t kMinBufferedBytes = 4 * kMiB;

struct NodeConfig {
  std::string name;
  std::string zone;
  std::string rack;  // Servers that fail together. If it is empty, this one fails by itself.
  HostPort peer_listen;
  HostPort admin_listen;
  // Where others connect. load_config derives them from the listen addresses unless they are set.
  HostPort peer_advertise;
  HostPort admin_advertise;
  std::vector<HostPort> seeds;
  std::filesystem::path cluster_key_file;
  std::filesystem::path secondary_cluster_key_file;
  // The secrets in those files: none, one or two. The first one signs, and each one is accepted.
  std::vector<std::string> cluster_keys;
  std::filesystem::path operator_key_file;
  std::string operator_key;  // Unless it is empty, it authorizes commands and the cluster keys do not.
  std::filesystem::path state_directory;  // Empty selects the default of get_state_path.
  uint32_t worker_threads = 1;            // load_config's default depends on the available CPUs.
  uint32_t page_bytes = kMiB;
  Duration shutdown_timeout = std::chrono::seconds(8);  // The longest drain after SIGTERM.
  std::string log_level = "info";  // "debug", "info", "warning" or "error", as spdlog names them.

  bool operator==(const NodeConfig&) const = default;
};

struct TradingConfig {
  TradingMode mode = TradingMode::kFleet;
  Duration injected_latency{};
  Duration injected_jitter{};
  std::optional<uint64_t> max_bandwidth;  // Bytes per second, above zero.
  Duration idle_age = kDefaultIdleAge;
  Duration lease_term = std::chrono::seconds(5);
  Duration read_timeout = std::chrono::milliseconds(50);

  bool operator==(const TradingConfig&) const = default;
};

struct Credential {
  std::string username;
  std::string password;

  bool operator==(const Credential&) const = default;
};

// The texts are the files' contents, in PEM.
struct TlsConfig {
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
  std::filesystem::path client_ca_file;
  std::string certificate_chain;
  std::string private_key;
  std::string client_authorities;   // Empty requires no client certificate.
  int64_t expiry_unix_seconds = 0;  // The next among the chain and the client authorities.

  bool operator==(const TlsConfig&) const = default;
};

struct TenantConfig {
  std::string name;
  std::string shard;       // Stays the same across moves. If it is empty, it is the server's name.
  bool is_moving = false;  // No key: the tenant has its pages for a move, and serves no client.
  HostPort listen;
  std::optional<TlsConfig> tls;  // For `listen`.
  std::filesystem::path unix_socket;
  uint32_t unix_socket_mode = 0660;
  uint64_t size_bytes = 0;   // At least kMinTenantPages pages.
  uint64_t floor_bytes = 0;  // May be less than kMinTenantPages pages, which the tenant keeps regardless.
  double weight = 1;
  std::optional<uint64_t> max_remote_bytes;
  std::vector<Network> allow;  // Empty admits every address.
  std::filesystem::path password_file;
  std::vector<Credential> credentials;  // From password_file. Empty requires no authentication.
  std::vector<std::string> read_only_users;
  bool allows_flush = true;
  uint64_t max_value_bytes = kMiB;  // At most half of size_bytes.
  Duration miss_wait{};
  bool compresses_values = true;
  bool uses_replicas = true;
  uint64_t max_training_bytes = 64 * kMiB;  // No key: fit_to_memory lowers it.
  std::optional<Duration> idle_timeout;
  std::optional<Duration> idle_age;              // Overrides TradingConfig::idle_age.
  std::optional<uint64_t> max_client_bandwidth;  // Of replies, in bytes per second.
  std::optional<HostPort> warm_from;
  Duration warm_timeout = std::chrono::milliseconds(500);
  uint64_t warm_bandwidth = 32 * kMiB;  // In bytes per second.
  uint32_t max_connections = 16384;
  uint64_t max_buffered_bytes = 64 * kMiB;  // Over all of the tenant's connections.

  bool operator==(const TenantConfig&) const = default;
};

// The texts of the files from which a Config was read.
struct ConfigFiles {
  // Returns the text that is here, or else reads the file and adds it. Fails as ::read_file does.
  Result<std::string> read_text(const std::filesystem::path& path, uint64_t max_bytes);
  // Different texts can have the same settings.
  bool operator==(const ConfigFiles& /*other*/) const { return true; }

  std::map<std::string, std::string> texts;  // By path.
  bool reads_disk = true;
};

struct Config {
  NodeConfig node;
  TradingConfig trading;
  std::vector<TenantConfig> tenants;
  // For the metadata of borrowed memory, beyond the tenants' allowances. No key: fit_to_memory lowers it.
  uint64_t max_metadata_bytes = INT64_MAX / 2;
  ConfigFiles files;

  const std::string& get_shard(const TenantConfig& tenant) const {
    return tenant.shard.empty() ? node.name : tenant.shard;
  }
  // Null if there is none.
  const TenantConfig* find_tenant(std::string_view name) const;
  // Rounds down, and saturates.
  uint32_t to_pages(uint64_t bytes) const;
  // The sum of the tenants' sizes.
  uint64_t get_pool_bytes() const;

  bool operator==(const Config&) const = default;
};

// Reads and validates a TOML file. An error has the form "FILE:LINE: cause". The texts in `files` replace
// those on the disk.
Result<Config> load_config(const std::filesystem::path& path, ConfigFiles files = {});

// Like load_config, but reads and validates only [node]. The result has no tenants.
Result<Config> load_node_config(const std::filesystem::path& path);

// Like load_config, on `text`. `path` appears in errors, and relative paths start from its directory.
Result<Config> parse_config(std::string_view text, const std::filesystem::path& path);

// One tenant's configuration, as it moves between servers.
struct TenantTexts {
  void visit_state(auto& visit) { visit(table, files); }
  bool operator==(const TenantTexts&) const = default;

  std::string table;                         // A [[tenant]] table.
  std::map<std::string, std::string> files;  // Its passwords and certificates, by the names in `table`.
};

// Omits `unix_socket` and `warm_from`, which belong to one server.
TenantTexts format_tenant(TenantConfig tenant);
// Validates the tenant by itself, as load_config would. Reads no file.
Result<TenantConfig> parse_tenant(const TenantTexts& texts, uint32_t page_bytes);

// True if one connection could reach either address, as far as that shows without resolving names.
bool do_addresses_overlap(const HostPort& left, const HostPort& right);

// Returns TOML for `config`. Secrets appear only as the paths of their files.
std::string format_config(const Config& config);

// Fails, naming the key, if `next` changes a setting that only a restart can change: a [node] key other
// than seeds, the keys and log_level, or lease_term.
Result<> check_reloadable(const Config& current, const Config& next);

// One line for each difference, such as `tenant "carts": size changes from "8MiB" to "16MiB"`. Shows no
// secret.
std::vector<std::string> describe_changes(const Config& current, const Config& next);

// The file in which the server of `config_path` keeps `kind` of data across restarts: NAME.`kind`.json for
// NAME.toml, in state_directory, or else in systemd's $STATE_DIRECTORY, or else beside the configuration.
std::filesystem::path get_state_path(const Config& config, const std::filesystem::path& config_path,
                                     std::string_view kind);

// Accepts "fleet", "local" and "off" in any letter case.
Result<TradingMode> parse_trading_mode(const std::string& text);
// True for "auto", false for "off".
Result<bool> parse_compression(const std::string& text);
Result<bool> parse_replicas(const std::string& text);

}  // namespace memtide
