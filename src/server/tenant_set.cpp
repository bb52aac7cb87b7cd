#include "server/tenant_set.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/system/mapped_region.h"
#include "base/units.h"
#include "config/resource_limits.h"

namespace memtide {
namespace {

// The index's geometry follows the size with which the tenant started.
Result<> check_resizable(const Cache& cache, const TenantConfig& tenant, uint64_t page_bytes) {
  const uint64_t allowed_bytes = std::clamp(tenant.size_bytes, cache.get_min_page_count() * page_bytes,
                                            cache.get_page_limit() * page_bytes);
  if (allowed_bytes == tenant.size_bytes) return {};
  return make_error(
      "tenant {:?} can {} {} while it runs, not to {}: rename it with --force, which empties it, or restart "
      "the server",
      tenant.name, tenant.size_bytes > allowed_bytes ? "grow to at most" : "shrink to no less than",
      format_size(allowed_bytes), format_size(tenant.size_bytes));
}

}  // namespace

TenantSet::~TenantSet() {
  if (stop_thread_) stop_thread_->join();
}

RunningTenant& TenantSet::start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) {
  auto tenant = std::make_unique<RunningTenant>(resources_, start, std::move(callbacks));
  return *tenants_.emplace(start.tenant, std::move(tenant)).first->second;
}

void TenantSet::stop_tenant(TenantId tenant, std::function<void()> on_stopped) {
  auto stop = [stopping = std::move(tenants_.at(tenant)), on_stopped = std::move(on_stopped)]() mutable {
    stopping.reset();
    on_stopped();
  };
  tenants_.erase(tenant);
  boost::asio::post(stop_thread_.value(), std::move(stop));
}

RunningTenant* TenantSet::find_tenant(TenantId tenant) const {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? nullptr : entry->second.get();
}

RunningTenant* TenantSet::find_tenant(const std::string& name) const {
  const auto entry = std::ranges::find_if(
      tenants_, [&](const auto& candidate) { return candidate.second->get_name() == name; });
  return entry == tenants_.end() ? nullptr : entry->second.get();
}

Result<> TenantSet::check_sizes(const Config& next) const {
  for (const TenantConfig& tenant : next.tenants) {
    const RunningTenant* running = find_tenant(tenant.name);
    if (running == nullptr || !running->has_endpoint() || tenant.is_moving) continue;
    if (Result<> resizable = check_resizable(running->get_cache(), tenant, next.node.page_bytes); !resizable)
      return resizable;
  }
  return {};
}

Result<> TenantSet::prepare_change(const Config& next) {
  const size_t added_count = std::ranges::count_if(
      next.tenants, [&](const TenantConfig& tenant) { return find_tenant(tenant.name) == nullptr; });
  try {
    if (!stop_thread_ && next.tenants.size() - added_count < tenants_.size()) stop_thread_.emplace(1);
  } catch (const boost::system::system_error& error) {
    return make_error("cannot start the thread that stops removed tenants (see ulimit -u): {}",
                      error.code().message());
  }
  try {
    // Removed tenants still hold their address space while the added ones start.
    if (added_count > 0) const MappedRegion trial((added_count + 1) * kAddressSpaceBytesPerTenant);
  } catch (const std::system_error& error) {
    return make_error("no address space to start {} tenants (see ulimit -v): {}", added_count, error.what());
  }
  return {};
}

void TenantSet::release_sockets(const TenantSockets& next) const {
  for (const auto& [id, tenant] : tenants_) {
    const auto entry = next.find(tenant->get_name());
    tenant->release_addresses(entry == next.end() ? ListeningSockets() : entry->second);
  }
}

void TenantSet::configure_endpoints(const Config& config, const TenantSockets& sockets) const {
  for (const TenantConfig& tenant : config.tenants) {
    if (tenant.is_moving) continue;
    RunningTenant& running = *find_tenant(tenant.name);
    running.apply_endpoint_config(tenant);
    running.set_sockets(sockets.at(tenant.name));
  }
  set_unix_socket_modes(config);
}

void TenantSet::visit_endpoints(const std::function<void(TenantEndpoint&)>& visit) const {
  for (const auto& [id, tenant] : tenants_) visit(tenant->get_endpoint());
}

std::map<std::string, SavedEndpoint> TenantSet::save_endpoints(const TenantSockets& sockets) const {
  std::map<std::string, SavedEndpoint> saved;
  for (const auto& [id, tenant] : tenants_) {
    SavedEndpoint& endpoint = saved[tenant->get_name()] = tenant->get_endpoint().save_connections();
    endpoint.listeners = save_listeners(sockets.at(tenant->get_name()));
    endpoint.warmer = tenant->save_warmer();
    endpoint.has_passed_cutover =
        endpoint.warmer && !endpoint.warmer->copy_write_counts && !endpoint.warmer->has_invalid_items;
  }
  return saved;
}

Result<> TenantSet::restore_endpoints(const Config& config,
                                      const std::map<std::string, SavedEndpoint>& saved) const {
  if (tenants_.size() != config.tenants.size())
    return make_error("the state has {} tenants, and the configuration {}", tenants_.size(),
                      config.tenants.size());
  for (const TenantConfig& tenant : config.tenants) {
    RunningTenant* running = find_tenant(tenant.name);
    if (running == nullptr || !saved.contains(tenant.name))
      return make_error("the state lacks tenant {:?}", tenant.name);
    const SavedEndpoint& endpoint = saved.at(tenant.name);
    SavedWarmer earlier_warmer;  // From release 0.4.0.
    if (!endpoint.has_passed_cutover) earlier_warmer.copy_write_counts = SourceWriteCounts();
    running->apply_endpoint_config(tenant, endpoint.warmer.value_or(earlier_warmer));
  }
  const std::unique_ptr<ThreadPause> pause = resources_.frontend.pause_threads();
  for (const auto& [id, tenant] : tenants_) {
    tenant->get_endpoint().restore_connections(saved.at(tenant->get_name()));
    tenant->get_cache().release_restored_chains();
  }
  return {};
}

}  // namespace memtide
