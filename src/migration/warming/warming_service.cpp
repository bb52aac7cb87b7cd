#include "migration/warming/warming_service.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>

#include "config/host_defaults.h"
#include "migration/warming/source_marker.h"
#include "migration/warming/tcp_source_link.h"

namespace memtide {
namespace {

constexpr Duration kMarkTimeout = std::chrono::seconds(1);

struct MarkAttempt {
  std::promise<void> completion;
  boost::asio::steady_timer timer;
  std::unique_ptr<SourceLink> link;
};

}  // namespace

WarmingService::~WarmingService() {
  for (const std::future<void>& attempt : mark_attempts_) attempt.wait();
}

WarmingSettings WarmingService::make_settings(const TenantConfig& tenant) const {
  // A replacement can have another host name. Containers on different hosts can have the same IP address.
  const auto format_address = [](HostPort address) {
    if (address.host == get_host_defaults().host_name) address.host.clear();
    return to_string(address);
  };
  return {.tenant = tenant.name,
          .shard = tenant.shard.empty() ? node_.name : tenant.shard,
          .configured_addresses = format_address(tenant.listen) + " " + format_address(node_.peer_advertise),
          .source = to_string(tenant.warm_from.value()),
          .id = file_.get_id(tenant),
          .timeout = tenant.warm_timeout,
          .bytes_per_second = tenant.warm_bandwidth,
          .max_value_bytes = tenant.max_value_bytes};
}

void WarmingService::mark_end(const TenantConfig& tenant) {
  const auto attempt = std::make_shared<MarkAttempt>(
      MarkAttempt{.timer = boost::asio::steady_timer(get_context(), kMarkTimeout),
                  .link = open_tcp_link(get_context(), tenant.warm_from.value(), tenant.listen)});
  mark_attempts_.push_back(attempt->completion.get_future());
  send_end_markers(*attempt->link, make_settings(tenant),
                   [&timer = attempt->timer](bool) { timer.cancel(); });
  attempt->timer.async_wait([attempt](const boost::system::error_code&) { attempt->completion.set_value(); });
}

Result<> WarmingService::prepare_config(const Config& config) {
  return start_thread(config).and_then([&] { return file_.record_sources(config); });
}

Result<> WarmingService::resume_config(const Config& config) {
  return start_thread(config).and_then([&] { return file_.resume_sources(config); });
}

Result<> WarmingService::start_thread(const Config& config) {
  const auto has_source = [](const TenantConfig& tenant) { return tenant.warm_from.has_value(); };
  try {
    if (!loop_ && std::ranges::any_of(config.tenants, has_source)) loop_.emplace("warming");
  } catch (const std::runtime_error& error) {
    return make_error("cannot start the thread for warm_from (see ulimit -u and -n): {}", error.what());
  }
  return {};
}

}  // namespace memtide
