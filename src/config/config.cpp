#include "config/config.h"

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/system/file.h"

namespace memtide {

Result<std::string> ConfigFiles::read_text(const std::filesystem::path& path, uint64_t max_bytes) {
  if (const auto entry = texts.find(path); entry != texts.end()) return entry->second;
  if (!reads_disk) return make_error("{} is missing", path.string());
  return read_file(path, max_bytes).map([&](std::string text) { return texts[path] = std::move(text); });
}

const TenantConfig* Config::find_tenant(std::string_view name) const {
  const auto tenant = std::ranges::find(tenants, name, &TenantConfig::name);
  return tenant == tenants.end() ? nullptr : &*tenant;
}

uint32_t Config::to_pages(uint64_t bytes) const {
  return static_cast<uint32_t>(std::min<uint64_t>(bytes / node.page_bytes, UINT32_MAX));
}

uint64_t Config::get_pool_bytes() const {
  uint64_t pool_bytes = 0;
  for (const TenantConfig& tenant : tenants) pool_bytes += tenant.size_bytes;
  return pool_bytes;
}

std::filesystem::path get_state_path(const Config& config, const std::filesystem::path& config_path,
                                     std::string_view kind) {
  std::filesystem::path directory = config.node.state_directory;
  if (directory.empty()) {
    const char* service_directory = secure_getenv("STATE_DIRECTORY");
    directory = service_directory == nullptr ? config_path.parent_path() : service_directory;
  }
  return directory / fmt::format("{}.{}.json", config_path.stem().string(), kind);
}

Result<> check_reloadable(const Config& current, const Config& next) {
  const auto changes = std::to_array<std::pair<std::string_view, bool>>({
      {"name", current.node.name != next.node.name},
      {"zone", current.node.zone != next.node.zone},
      {"rack", current.node.rack != next.node.rack},
      {"peer_listen", current.node.peer_listen != next.node.peer_listen},
      {"admin_listen", current.node.admin_listen != next.node.admin_listen},
      {"peer_advertise", current.node.peer_advertise != next.node.peer_advertise},
      {"admin_advertise", current.node.admin_advertise != next.node.admin_advertise},
      {"state_directory", current.node.state_directory != next.node.state_directory},
      {"worker_threads", current.node.worker_threads != next.node.worker_threads},
      {"page_size", current.node.page_bytes != next.node.page_bytes},
      {"lease_term", current.trading.lease_term != next.trading.lease_term},
  });
  for (const auto& [key, is_changed] : changes) {
    if (is_changed) return make_error("changing {} requires a restart", key);
  }
  return {};
}

}  // namespace memtide
