// Writes a Config as TOML, and the differences between two.
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <toml++/toml.h>

#include <map>
#include <sstream>

#include "base/units.h"
#include "config/config.h"

namespace memtide {
namespace {

// Unlike format_size, these lose no precision.
std::string format_exact_size(uint64_t bytes) {
  if (bytes % kMiB == 0) return fmt::format("{}MiB", bytes / kMiB);
  return bytes % kKiB == 0 ? fmt::format("{}KiB", bytes / kKiB) : fmt::format("{}B", bytes);
}

std::string format_exact_duration(Duration duration) {
  const int64_t nanoseconds = std::chrono::nanoseconds(duration).count();
  return nanoseconds % 1'000'000 == 0 ? fmt::format("{}ms", nanoseconds / 1'000'000)
                                      : fmt::format("{}ns", nanoseconds);
}

std::string to_string(const std::string& text) { return text; }

template <typename T>
toml::array to_string_array(const std::vector<T>& values) {
  toml::array array;
  for (const T& value : values) array.push_back(to_string(value));
  return array;
}

void insert_path(toml::table& table, std::string_view key, const std::filesystem::path& path) {
  if (!path.empty()) table.insert(key, std::filesystem::absolute(path).string());
}

toml::table to_table(const NodeConfig& node) {
  toml::table table{{"name", node.name},
                    {"peer_listen", to_string(node.peer_listen)},
                    {"admin_listen", to_string(node.admin_listen)},
                    {"seeds", to_string_array(node.seeds)},
                    {"worker_threads", node.worker_threads},
                    {"page_size", format_exact_size(node.page_bytes)},
                    {"shutdown_timeout", format_exact_duration(node.shutdown_timeout)},
                    {"log_level", node.log_level}};
  if (!node.zone.empty()) table.insert("zone", node.zone);
  if (!node.rack.empty()) table.insert("rack", node.rack);
  if (node.peer_advertise.port != 0) table.insert("peer_advertise", to_string(node.peer_advertise));
  if (node.admin_advertise.port != 0) table.insert("admin_advertise", to_string(node.admin_advertise));
  insert_path(table, "state_directory", node.state_directory);
  insert_path(table, "cluster_key_file", node.cluster_key_file);
  insert_path(table, "operator_key_file", node.operator_key_file);
  insert_path(table, "secondary_cluster_key_file", node.secondary_cluster_key_file);
  return table;
}

toml::table to_table(const TradingConfig& trading) {
  toml::table table{{"mode", to_string(trading.mode)},
                    {"injected_latency", format_exact_duration(trading.injected_latency)},
                    {"injected_jitter", format_exact_duration(trading.injected_jitter)},
                    {"idle_age", format_exact_duration(trading.idle_age)},
                    {"lease_term", format_exact_duration(trading.lease_term)},
                    {"read_timeout", format_exact_duration(trading.read_timeout)}};
  if (trading.max_bandwidth) table.insert("max_bandwidth", format_exact_size(*trading.max_bandwidth) + "/s");
  return table;
}

toml::table to_table(const TenantConfig& tenant) {
  toml::table table{{"name", tenant.name},
                    {"listen", to_string(tenant.listen)},
                    {"size", format_exact_size(tenant.size_bytes)},
                    {"floor", format_exact_size(tenant.floor_bytes)},
                    {"weight", tenant.weight},
                    {"max_value_size", format_exact_size(tenant.max_value_bytes)},
                    {"miss_wait", format_exact_duration(tenant.miss_wait)},
                    {"compression", tenant.compresses_values ? "auto" : "off"},
                    {"replicas", tenant.uses_replicas ? "auto" : "off"},
                    {"max_connections", tenant.max_connections},
                    {"max_buffered", format_exact_size(tenant.max_buffered_bytes)}};
  if (!tenant.shard.empty()) table.insert("shard", tenant.shard);
  if (tenant.max_remote_bytes) table.insert("max_remote", format_exact_size(*tenant.max_remote_bytes));
  if (tenant.idle_timeout) table.insert("idle_timeout", format_exact_duration(*tenant.idle_timeout));
  if (tenant.idle_age) table.insert("idle_age", format_exact_duration(*tenant.idle_age));
  if (tenant.max_client_bandwidth)
    table.insert("max_client_bandwidth", format_exact_size(*tenant.max_client_bandwidth) + "/s");
  if (tenant.warm_from) table.insert("warm_from", to_string(*tenant.warm_from));
  if (tenant.warm_timeout != TenantConfig().warm_timeout)
    table.insert("warm_timeout", format_exact_duration(tenant.warm_timeout));
  if (tenant.warm_bandwidth != TenantConfig().warm_bandwidth)
    table.insert("warm_bandwidth", format_exact_size(tenant.warm_bandwidth) + "/s");
  if (!tenant.allow.empty()) table.insert("allow", to_string_array(tenant.allow));
  insert_path(table, "password_file", tenant.password_file);
  if (!tenant.allows_flush) table.insert("allow_flush", false);
  if (!tenant.read_only_users.empty())
    table.insert("read_only_users", to_string_array(tenant.read_only_users));
  insert_path(table, "unix_socket", tenant.unix_socket);
  if (!tenant.unix_socket.empty())
    table.insert("unix_socket_mode", fmt::format("{:04o}", tenant.unix_socket_mode));
  if (tenant.tls) {
    insert_path(table, "tls_certificate_file", tenant.tls->certificate_file);
    insert_path(table, "tls_key_file", tenant.tls->key_file);
    insert_path(table, "tls_client_ca_file", tenant.tls->client_ca_file);
  }
  return table;
}

// The benchmarks also start earlier releases, which refuse the keys that they do not know.
template <typename Section>
toml::table to_table_without_defaults(const Section& section) {
  toml::table table = to_table(section);
  for (const auto& [key, default_value] : to_table(Section{})) {
    // The default floor depends on the size, and the default max_buffered on TLS.
    if (key != "floor" && (key != "max_buffered" || !table.contains("tls_key_file")) &&
        table[key] == toml::node_view(default_value))
      table.erase(key);
  }
  return table;
}

// Escapes what the reader would take for an environment variable.
std::string format_table(std::string_view header, const toml::table& table) {
  std::ostringstream text;
  text << header << '\n' << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << '\n';
  return absl::StrReplaceAll(text.str(), {{"${", "$${"}});
}

void describe_table_changes(const std::string& subject, const toml::table& current, const toml::table& next,
                            std::vector<std::string>& changes) {
  const auto format_value = [](const toml::node& value) {
    std::ostringstream text;
    text << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
    std::string line = text.str();
    absl::RemoveExtraAsciiWhitespace(&line);
    return line;
  };
  std::map<std::string_view, std::pair<std::string, std::string>> values;
  for (const auto& [key, value] : current) values[key.str()].first = format_value(value);
  for (const auto& [key, value] : next) values[key.str()].second = format_value(value);
  for (const auto& [key, pair] : values) {
    const auto& [old_value, new_value] = pair;
    if (old_value == new_value) continue;
    changes.push_back(fmt::format("{}: {} changes from {} to {}", subject, key,
                                  old_value.empty() ? "unset" : old_value,
                                  new_value.empty() ? "unset" : new_value));
  }
}

}  // namespace

std::vector<std::string> describe_changes(const Config& current, const Config& next) {
  std::vector<std::string> changes;
  describe_table_changes("[node]", to_table(current.node), to_table(next.node), changes);
  if (current.node.cluster_keys != next.node.cluster_keys)
    changes.emplace_back("[node]: the cluster keys change");
  if (current.node.operator_key != next.node.operator_key)
    changes.emplace_back("[node]: the operator key changes");
  describe_table_changes("[trading]", to_table(current.trading), to_table(next.trading), changes);
  std::map<std::string, std::pair<const TenantConfig*, const TenantConfig*>> tenants;
  for (const TenantConfig& tenant : current.tenants) tenants[tenant.name].first = &tenant;
  for (const TenantConfig& tenant : next.tenants) tenants[tenant.name].second = &tenant;
  for (const auto& [name, pair] : tenants) {
    const auto [old_tenant, new_tenant] = pair;
    const std::string subject = fmt::format(R"(tenant "{}")", name);
    if (old_tenant == nullptr) {
      changes.push_back(fmt::format("{}: added with {} on {}", subject, format_size(new_tenant->size_bytes),
                                    to_string(new_tenant->listen)));
    } else if (new_tenant == nullptr) {
      changes.push_back(subject + ": removed");
    } else {
      describe_table_changes(subject, to_table(*old_tenant), to_table(*new_tenant), changes);
      if (old_tenant->credentials != new_tenant->credentials)
        changes.push_back(subject + ": the passwords change");
      if (old_tenant->tls && new_tenant->tls && old_tenant->tls != new_tenant->tls)
        changes.push_back(subject + ": the certificates change");
    }
  }
  return changes;
}

TenantTexts format_tenant(TenantConfig tenant) {
  TenantTexts texts;
  const auto add_file = [&](std::filesystem::path& path, const std::string& name, const std::string& text) {
    if (text.empty()) return;
    path = "/(moved)/" + name;
    texts.files[path] = text;
  };
  std::string passwords;
  for (const auto& [username, password] : tenant.credentials)
    passwords += fmt::format("{}:{}\n", username, password);
  add_file(tenant.password_file, "passwords", passwords);
  if (std::optional<TlsConfig>& tls = tenant.tls) {
    add_file(tls->certificate_file, "certificate", tls->certificate_chain);
    add_file(tls->key_file, "key", tls->private_key);
    add_file(tls->client_ca_file, "authorities", tls->client_authorities);
  }
  tenant.unix_socket.clear();
  tenant.warm_from.reset();
  texts.table = format_table("[[tenant]]", to_table(tenant));
  return texts;
}

std::string format_config(const Config& config) {
  std::string text = format_table("[node]", to_table(config.node)) + '\n' +
                     format_table("[trading]", to_table_without_defaults(config.trading)) + '\n';
  for (const TenantConfig& tenant : config.tenants)
    text += format_table("[[tenant]]", to_table_without_defaults(tenant)) + '\n';
  return text;
}

}  // namespace memtide
