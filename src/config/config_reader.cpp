// Reads and validates a configuration file.
#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <climits>
#include <map>

#include "base/system/file.h"
#include "base/units.h"
#include "config/config.h"
#include "config/host_defaults.h"
#include "config/resource_limits.h"
#include "config/secrets.h"
#include "config/table_reader.h"
#include "config/tls_reader.h"
#include "config/value_parsers.h"

namespace memtide {
namespace {

constexpr uint64_t kMaxConfigBytes = 16 * kMiB;
constexpr uint64_t kMaxPoolPages = uint64_t{1} << 24;
constexpr uint32_t kMaxDefaultWorkerThreads = 8;
constexpr uint16_t kDefaultPeerPort = 7400;
// The default with TLS, whose state counts in max_buffered.
constexpr uint64_t kTlsBufferedBytes = 256 * kMiB;

Result<std::string> parse_name(const std::string& text) {
  if (text.empty() || text.size() > kMaxNameBytes) {
    return make_error("a name has 1 to {} bytes, but this one has {}", kMaxNameBytes, text.size());
  }
  return text;
}

Result<std::string> parse_log_level(const std::string& text) {
  std::string level = absl::AsciiStrToLower(text);
  if (level == "debug" || level == "info" || level == "warning" || level == "error") return level;
  return make_error(R"(invalid level "{}": expected "debug", "info", "warning" or "error")", text);
}

Result<uint32_t> parse_file_mode(const std::string& text) {
  uint32_t mode = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), mode, 8);
  // The server's own user always has access, which also tells "660" from TOML's 0o660.
  if (error != std::errc() || end != text.data() + text.size() || mode < 0600 || mode > 0777)
    return make_error(R"(expected octal digits in quotes, from "0600" to "0777", but found "{}")", text);
  return mode;
}

Result<HostPort> parse_connect_address(const std::string& text) {
  Result<HostPort> address = parse_host_port(text);
  if (address && is_wildcard(address->host))
    return make_error("no server can connect to the wildcard address {}", text);
  return address;
}

std::string read_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return absl::AsciiStrToLower(name.data());
}

bool do_hosts_overlap(const std::string& left, const std::string& right) {
  const auto normalize_host = [](const std::string& host) {
    return host == "localhost" ? "127.0.0.1" : host;
  };
  return normalize_host(left) == normalize_host(right) || is_wildcard(left) || is_wildcard(right);
}

Result<bool> parse_auto_or_off(std::string_view key, const std::string& text) {
  const std::string name = absl::AsciiStrToLower(text);
  if (name == "auto" || name == "off") return name == "auto";
  return make_error(R"(invalid {} "{}": expected "auto" or "off")", key, text);
}

class ConfigReader {
 public:
  ConfigReader(std::string_view text, const std::filesystem::path& path, ConfigFiles files = {})
      : file_(text, path.string()), directory_(path.parent_path()), config_{.files = std::move(files)} {}

  Result<Config> read_config(bool is_node_only = false) {
    TableReader root(file_, file_.get_root(), "the top level", {"node", "trading", "tenant"});
    read_node(root.get_table("node"));
    if (is_node_only && !file_.get_error()) return std::move(config_);
    read_trading(root.get_table("trading"));
    for (const toml::table* table : root.get_tables("tenant")) read_tenant(*table);
    if (config_.tenants.empty() && !root.has_key("node"))
      root.report_error("tenant", "a [node] table or at least one [[tenant]] table is required");
    if (const auto& error = file_.get_error()) return tl::unexpected(*error);
    return std::move(config_);
  }

  Result<TenantConfig> read_only_tenant(uint32_t page_bytes) {
    config_.node.page_bytes = page_bytes;
    TableReader root(file_, file_.get_root(), "the top level", {"tenant"});
    for (const toml::table* table : root.get_tables("tenant")) read_tenant(*table);
    if (config_.tenants.size() != 1) root.report_error("tenant", "expected one [[tenant]] table");
    if (const auto& error = file_.get_error()) return tl::unexpected(*error);
    return std::move(config_.tenants.front());
  }

 private:
  struct Listener {
    std::string host;
    uint32_t line = 0;
    std::string description;
  };

  void read_node(const toml::table& table) {
    TableReader reader(
        file_, table, "[node]",
        {"name", "peer_listen", "admin_listen", "seeds", "peer_advertise", "admin_advertise",
         "cluster_key_file", "secondary_cluster_key_file", "worker_threads", "page_size", "zone", "rack",
         "log_level", "state_directory", "shutdown_timeout", "operator_key_file"});
    NodeConfig& node = config_.node;
    node.name = get_host_defaults().host_name;
    node.peer_listen = {"127.0.0.1", kDefaultPeerPort};
    node.admin_listen = {"127.0.0.1", kDefaultAdminPort};
    node.worker_threads = get_host_defaults().worker_count;
    reader.read_value("name", node.name, parse_name);
    reader.read_value("zone", node.zone, parse_name);
    reader.read_value("rack", node.rack, parse_name);
    reader.read_value("worker_threads", node.worker_threads,
                      restrict_range(parse_number<uint32_t>, "1", "256"));
    reader.read_value("page_size", node.page_bytes, parse_page_size);
    reader.read_value("shutdown_timeout", node.shutdown_timeout, restrict_range(parse_duration, "0s", "1h"));
    reader.read_value("log_level", node.log_level, parse_log_level);
    reader.read_value("state_directory", node.state_directory,
                      [&](const std::string& text) -> Result<std::filesystem::path> {
                        if (text.empty()) return make_error("the path is empty");
                        return std::filesystem::absolute(directory_ / text);
                      });
    reader.read_list("seeds", node.seeds, parse_connect_address);
    read_listen_address(reader, "peer_listen", node.peer_listen, "peer_listen");
    read_listen_address(reader, "admin_listen", node.admin_listen, "admin_listen");

    node.peer_advertise = node.peer_listen;
    if (is_wildcard(node.peer_listen.host)) node.peer_advertise.host = get_host_defaults().host_name;
    reader.read_value("peer_advertise", node.peer_advertise, parse_connect_address);
    node.admin_advertise = node.admin_listen;
    if (is_wildcard(node.admin_listen.host)) node.admin_advertise.host = node.peer_advertise.host;
    reader.read_value("admin_advertise", node.admin_advertise, parse_connect_address);

    read_cluster_key(reader, "cluster_key_file", node.cluster_key_file);
    read_cluster_key(reader, "secondary_cluster_key_file", node.secondary_cluster_key_file);
    reader.read_value("operator_key_file", node.operator_key, [&](const std::string& text) {
      node.operator_key_file = directory_ / text;
      return read_cluster_key_file(node.operator_key_file, config_.files);
    });
    if (std::ranges::count(node.cluster_keys, node.operator_key) > 0)
      reader.report_error("operator_key_file",
                          "the operator key equals a cluster key, which every server has");
    if (reader.has_key("cluster_key_file")) return;
    if (reader.has_key("secondary_cluster_key_file")) {
      reader.report_error("secondary_cluster_key_file",
                          "secondary_cluster_key_file requires cluster_key_file");
    } else if (!is_loopback(node.peer_listen.host)) {
      reader.report_error("peer_listen",
                          "peer_listen {} is not a loopback address, so cluster_key_file is required",
                          to_string(node.peer_listen));
    }
  }

  void read_trading(const toml::table& table) {
    TableReader reader(file_, table, "[trading]",
                       {"mode", "injected_latency", "injected_jitter", "max_bandwidth", "idle_age",
                        "lease_term", "read_timeout"});
    TradingConfig& trading = config_.trading;
    reader.read_value("mode", trading.mode, parse_trading_mode);
    reader.read_value("injected_latency", trading.injected_latency,
                      restrict_range(parse_duration, "0", "10s"));
    reader.read_value("injected_jitter", trading.injected_jitter, restrict_range(parse_duration, "0", "10s"));
    reader.read_value("max_bandwidth", trading.max_bandwidth, restrict_range(parse_rate, "1KiB/s", "1TiB/s"));
    reader.read_value("idle_age", trading.idle_age, restrict_range(parse_duration, "100ms", "30d"));
    reader.read_value("lease_term", trading.lease_term, restrict_range(parse_duration, "100ms", "20s"));
    reader.read_value("read_timeout", trading.read_timeout, restrict_range(parse_duration, "1ms", "10s"));
  }

  void read_tenant(const toml::table& table) {
    TableReader reader(file_, table, "[[tenant]]",
                       {"name",
                        "shard",
                        "listen",
                        "size",
                        "floor",
                        "weight",
                        "max_remote",
                        "allow",
                        "password_file",
                        "max_connections",
                        "max_buffered",
                        "max_value_size",
                        "idle_timeout",
                        "miss_wait",
                        "compression",
                        "replicas",
                        "idle_age",
                        "max_client_bandwidth",
                        "tls_certificate_file",
                        "tls_key_file",
                        "tls_client_ca_file",
                        "unix_socket",
                        "unix_socket_mode",
                        "read_only_users",
                        "warm_from",
                        "warm_timeout",
                        "warm_bandwidth",
                        "allow_flush"});
    reader.require_keys({"name", "listen", "size"});
    TenantConfig& tenant = config_.tenants.emplace_back();
    reader.read_value("name", tenant.name, parse_name);
    reader.read_value("shard", tenant.shard, parse_name);
    if (const auto [first, is_new] = tenant_lines_.emplace(tenant.name, reader.get_line("name")); !is_new) {
      reader.report_error("name", R"(duplicate tenant name "{}": line {} already has it)", tenant.name,
                          first->second);
    }
    read_listen_address(reader, "listen", tenant.listen, fmt::format(R"(tenant "{}")", tenant.name));
    read_tenant_memory(reader, tenant);
    reader.read_value("weight", tenant.weight, restrict_range(parse_number<double>, "0.000001", "1000000"));
    reader.read_value("max_connections", tenant.max_connections,
                      restrict_range(parse_number<uint32_t>, "1", "1000000"));
    tenant.tls = read_tls_config(reader, directory_, config_.files);
    if (tenant.tls) tenant.max_buffered_bytes = kTlsBufferedBytes;
    reader.read_value("max_buffered", tenant.max_buffered_bytes, restrict_range(parse_size, "4MiB", "1TiB"));
    reader.read_value("miss_wait", tenant.miss_wait, restrict_range(parse_duration, "0", "10s"));
    reader.read_value("idle_timeout", tenant.idle_timeout, restrict_range(parse_duration, "1s", "30d"));
    reader.read_value("idle_age", tenant.idle_age, restrict_range(parse_duration, "100ms", "365d"));
    reader.read_value("max_client_bandwidth", tenant.max_client_bandwidth,
                      restrict_range(parse_rate, "16KiB/s", "1TiB/s"));
    reader.read_value("compression", tenant.compresses_values, parse_compression);
    reader.read_value("replicas", tenant.uses_replicas, parse_replicas);
    read_warming(reader, tenant);
    read_unix_socket(reader, tenant);
    read_tenant_access(reader, tenant);
  }

  static void read_warming(TableReader& reader, TenantConfig& tenant) {
    reader.read_value("warm_from", tenant.warm_from, [&](const std::string& text) {
      return parse_host_port(text).and_then([&](HostPort source) -> Result<HostPort> {
        const bool may_be_local = !is_wildcard(tenant.listen.host) || is_loopback(source.host);
        if (is_wildcard(source.host)) return make_error("{} is no server's address", source.host);
        if (source.port == tenant.listen.port && may_be_local &&
            do_hosts_overlap(source.host, tenant.listen.host))
          return make_error("a tenant cannot warm from its own `listen` address");
        return source;
      });
    });
    reader.read_value("warm_timeout", tenant.warm_timeout, restrict_range(parse_duration, "100ms", "10m"));
    reader.read_value("warm_bandwidth", tenant.warm_bandwidth,
                      restrict_range(parse_rate, "16KiB/s", "1TiB/s"));
  }

  void read_unix_socket(TableReader& reader, TenantConfig& tenant) {
    reader.read_value(
        "unix_socket", tenant.unix_socket, [&](const std::string& text) -> Result<std::filesystem::path> {
          if (text.empty()) return make_error("the path is empty");
          const std::filesystem::path path = std::filesystem::absolute(directory_ / text).lexically_normal();
          const size_t path_bytes = path.native().size();
          if (path_bytes >= sizeof(sockaddr_un::sun_path))
            return make_error("the absolute path has {} bytes, above the limit of {}", path_bytes,
                              sizeof(sockaddr_un::sun_path) - 1);
          const auto [first, is_new] = unix_socket_lines_.emplace(path, reader.get_line("unix_socket"));
          if (!is_new) return make_error("line {} already has {}", first->second, first->first.string());
          return first->first;
        });
    reader.read_value("unix_socket_mode", tenant.unix_socket_mode, parse_file_mode);
    if (reader.has_key("unix_socket_mode")) reader.require_keys({"unix_socket"});
  }

  void read_tenant_access(TableReader& reader, TenantConfig& tenant) {
    reader.read_list("allow", tenant.allow, parse_network);
    if (reader.has_key("allow") && tenant.allow.empty())
      reader.report_error("allow", "allow is empty: list at least one network");
    reader.read_value("password_file", tenant.credentials, [&](const std::string& text) {
      tenant.password_file = directory_ / text;
      return read_password_file(tenant.password_file, config_.files);
    });
    reader.read_boolean("allow_flush", tenant.allows_flush);
    // A misspelled name would leave its user free to write.
    reader.read_list("read_only_users", tenant.read_only_users,
                     [&](const std::string& user) -> Result<std::string> {
                       if (std::ranges::count(tenant.credentials, user, &Credential::username) > 0)
                         return user;
                       return make_error(R"(user "{}" is not in the tenant's password_file)", user);
                     });
    if (!is_loopback(tenant.listen.host) && tenant.allow.empty() && tenant.credentials.empty() &&
        !reader.has_key("tls_client_ca_file")) {
      reader.report_error(
          "listen",
          R"(tenant "{}" listens on {}, which is not a loopback address, so allow or password_file is required, or tls_client_ca_file)",
          tenant.name, to_string(tenant.listen));
    }
  }

  // Rounds the size down and the floor up to whole pages.
  void read_tenant_memory(TableReader& reader, TenantConfig& tenant) {
    const uint64_t page_bytes = config_.node.page_bytes;
    uint64_t size_bytes = 0;
    reader.read_value("size", size_bytes, parse_size);
    const uint64_t size_pages = size_bytes / page_bytes;
    uint64_t floor_bytes = size_pages / 2 * page_bytes;
    reader.read_value("floor", floor_bytes, parse_size);
    reader.read_value("max_remote", tenant.max_remote_bytes, parse_size);
    if (size_pages < kMinTenantPages) {
      reader.report_error("size", R"(size {} of tenant "{}" is below the minimum of {} pages of {})",
                          format_size(size_bytes), tenant.name, kMinTenantPages, format_size(page_bytes));
    }
    if (floor_bytes > size_bytes) {
      reader.report_error("floor", R"(floor {} of tenant "{}" is above its size {})",
                          format_size(floor_bytes), tenant.name, format_size(size_bytes));
    }
    pool_pages_ += size_pages;
    if (pool_pages_ > kMaxPoolPages) {
      reader.report_error("size",
                          "the tenants' sizes add up to {} pages, above the limit of {}; raise page_size",
                          pool_pages_, kMaxPoolPages);
    }
    if (size_pages > get_max_tenant_pages(page_bytes)) {
      reader.report_error(
          "size", R"(size {} of tenant "{}" is above the maximum of {} with a page_size of {})",
          format_size(size_bytes), tenant.name,
          format_size(uint64_t{get_max_tenant_pages(page_bytes)} * page_bytes), format_size(page_bytes));
    }
    tenant.size_bytes = size_pages * page_bytes;
    tenant.max_value_bytes = std::min(tenant.max_value_bytes, tenant.size_bytes / 2);
    reader.read_value("max_value_size", tenant.max_value_bytes, restrict_range(parse_size, "1KiB", "64MiB"));
    if (tenant.max_value_bytes > tenant.size_bytes / 2) {
      reader.report_error("max_value_size",
                          R"(max_value_size {} of tenant "{}" is above half of its size {})",
                          format_size(tenant.max_value_bytes), tenant.name, format_size(size_bytes));
    }
    tenant.floor_bytes = std::min((floor_bytes + page_bytes - 1) / page_bytes, size_pages) * page_bytes;
  }

  void read_listen_address(TableReader& reader, std::string_view key, HostPort& address,
                           std::string description) {
    reader.read_value(key, address, parse_host_port);
    if (file_.get_error()) return;
    std::vector<Listener>& listeners = listeners_by_port_[address.port];
    for (const Listener& other : listeners) {
      if (!do_hosts_overlap(other.host, address.host)) continue;
      reader.report_error(key, "duplicate port {}: {} (line {}) already listens on it", address.port,
                          other.description, other.line);
    }
    listeners.push_back({address.host, reader.get_line(key), std::move(description)});
  }

  void read_cluster_key(TableReader& reader, std::string_view key, std::filesystem::path& path) {
    reader.read_value(key, path, [&](const std::string& text) {
      return read_cluster_key_file(directory_ / text, config_.files).map([&](std::string secret) {
        config_.node.cluster_keys.push_back(std::move(secret));
        return directory_ / text;
      });
    });
  }

  TomlFile file_;
  std::filesystem::path directory_;
  Config config_;
  uint64_t pool_pages_ = 0;
  std::map<std::string, uint32_t> tenant_lines_;
  std::map<std::filesystem::path, uint32_t> unix_socket_lines_;
  std::map<uint16_t, std::vector<Listener>> listeners_by_port_;
};

}  // namespace

HostDefaults& get_host_defaults() {
  // Never destroyed, since a thread that reads a configuration can outlast main.
  static auto* const defaults =
      new HostDefaults{read_host_name(), std::min(count_available_cpus(), kMaxDefaultWorkerThreads)};
  return *defaults;
}

Result<TradingMode> parse_trading_mode(const std::string& text) {
  for (const TradingMode mode : {TradingMode::kFleet, TradingMode::kLocal, TradingMode::kOff}) {
    if (absl::AsciiStrToLower(text) == to_string(mode)) return mode;
  }
  return make_error(R"(invalid mode "{}": expected "fleet", "local" or "off")", text);
}

Result<bool> parse_compression(const std::string& text) { return parse_auto_or_off("compression", text); }

Result<bool> parse_replicas(const std::string& text) { return parse_auto_or_off("replicas", text); }

Result<Config> parse_config(std::string_view text, const std::filesystem::path& path) {
  return ConfigReader(text, path).read_config();
}

Result<TenantConfig> parse_tenant(const TenantTexts& texts, uint32_t page_bytes) {
  return ConfigReader(texts.table, "the moved settings", {.texts = texts.files, .reads_disk = false})
      .read_only_tenant(page_bytes);
}

bool do_addresses_overlap(const HostPort& left, const HostPort& right) {
  return left.port == right.port && do_hosts_overlap(left.host, right.host);
}

Result<Config> load_node_config(const std::filesystem::path& path) {
  return read_file(path, kMaxConfigBytes).and_then([&](const std::string& text) {
    return ConfigReader(text, path).read_config(/*is_node_only=*/true);
  });
}

Result<Config> load_config(const std::filesystem::path& path, ConfigFiles files) {
  return files.read_text(path, kMaxConfigBytes).and_then([&](const std::string& text) {
    return ConfigReader(text, path, std::move(files)).read_config();
  });
}

}  // namespace memtide
