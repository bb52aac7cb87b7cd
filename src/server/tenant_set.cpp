#include "server/tenant_set.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/units.h"

namespace memtide {
namespace {

// Binds without listening, so no client can connect.
Result<> check_bindable(const TenantConfig& tenant) {
  using Tcp = boost::asio::ip::tcp;
  try {
    boost::asio::io_context context;
    const Tcp::endpoint endpoint =
        *Tcp::resolver(context)
             .resolve(tenant.listen.host, std::to_string(tenant.listen.port), Tcp::resolver::passive)
             .begin();
    Tcp::acceptor acceptor(context, endpoint.protocol());
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    acceptor.bind(endpoint);
    return {};
  } catch (const boost::system::system_error& error) {
    return make_error("tenant {:?} cannot listen on {}: {}", tenant.name, to_string(tenant.listen),
                      error.code().message());
  }
}

// The index's geometry follows the size with which the tenant started.
Result<> check_resizable(const Cache& cache, const TenantConfig& tenant, uint64_t page_bytes) {
  const uint64_t allowed_bytes = std::clamp(tenant.size_bytes, cache.get_min_page_count() * page_bytes,
                                            cache.get_page_limit() * page_bytes);
  if (allowed_bytes == tenant.size_bytes) return {};
  return make_error(
      "tenant {:?} can {} {} while it runs, not to {}: rename it, which empties it, or restart the server",
      tenant.name, tenant.size_bytes > allowed_bytes ? "grow to at most" : "shrink to no less than",
      format_size(allowed_bytes), format_size(tenant.size_bytes));
}

bool uses_port(const Config& config, uint16_t port) {
  return std::ranges::any_of(config.tenants,
                             [&](const TenantConfig& tenant) { return tenant.listen.port == port; });
}

}  // namespace

void TenantSet::start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) {
  tenants_.emplace(start.tenant, std::make_unique<RunningTenant>(resources_, start, std::move(callbacks)));
}

void TenantSet::stop_tenant(TenantId tenant, std::function<void()> on_stopped) {
  pending_stops_.remove_if([](const std::future<void>& stop) {
    return stop.wait_for(Duration::zero()) == std::future_status::ready;
  });
  auto stop = [stopping = std::move(tenants_.at(tenant)), on_stopped = std::move(on_stopped)]() mutable {
    stopping.reset();
    on_stopped();
  };
  tenants_.erase(tenant);
  pending_stops_.push_back(std::async(std::launch::async, std::move(stop)));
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

Result<> TenantSet::check_reload(const Config& current, const Config& next) const {
  for (TenantConfig tenant : next.tenants) {
    if (const RunningTenant* running = find_tenant(tenant.name)) {
      if (Result<> resizable = check_resizable(running->get_cache(), tenant, next.node.page_bytes);
          !resizable)
        return resizable;
    }
    // A port that this server holds will be free in time, so only the host is in question.
    if (uses_port(current, tenant.listen.port)) tenant.listen.port = 0;
    if (Result<> bindable = check_bindable(tenant); !bindable) return bindable;
  }
  return {};
}

Result<> TenantSet::sync_endpoints(const Config& config) const {
  const auto apply_configs = [&] {
    std::vector<std::pair<RunningTenant*, std::string>> failures;
    for (const TenantConfig& tenant : config.tenants) {
      RunningTenant* running = find_tenant(tenant.name);
      if (running == nullptr) continue;
      if (const Result<> applied = running->apply_endpoint_config(tenant); !applied)
        failures.emplace_back(running, applied.error());
    }
    return failures;
  };
  auto failures = apply_configs();
  if (failures.size() > 1) {
    // Tenants that exchange ports must all release theirs first.
    for (const auto& [tenant, error] : failures) tenant->close_endpoint();
    failures = apply_configs();
  }
  if (failures.empty()) return {};
  return tl::unexpected(failures.front().second);
}

}  // namespace memtide
