// Writes a Config as TOML.
#include <toml++/toml.h>

#include <sstream>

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
                    {"log_level", node.log_level}};
  if (!node.zone.empty()) table.insert("zone", node.zone);
  if (node.peer_advertise.port != 0) table.insert("peer_advertise", to_string(node.peer_advertise));
  if (node.admin_advertise.port != 0) table.insert("admin_advertise", to_string(node.admin_advertise));
  insert_path(table, "cluster_key_file", node.cluster_key_file);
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
                    {"max_connections", tenant.max_connections},
                    {"max_buffered", format_exact_size(tenant.max_buffered_bytes)}};
  if (tenant.max_remote_bytes) table.insert("max_remote", format_exact_size(*tenant.max_remote_bytes));
  if (!tenant.allow.empty()) table.insert("allow", to_string_array(tenant.allow));
  insert_path(table, "password_file", tenant.password_file);
  return table;
}

}  // namespace

std::string format_config(const Config& config) {
  std::ostringstream text;
  const auto write_table = [&](std::string_view header, const toml::table& table) {
    text << header << '\n'
         << toml::toml_formatter(table, toml::format_flags::allow_unicode_strings) << "\n\n";
  };
  write_table("[node]", to_table(config.node));
  write_table("[trading]", to_table(config.trading));
  for (const TenantConfig& tenant : config.tenants) write_table("[[tenant]]", to_table(tenant));
  return text.str();
}

}  // namespace memtide
