#include "migration/warming/warming_service.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>

#include "migration/warming/source_protocol.h"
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

void WarmingService::mark_end(const TenantConfig& tenant) {
  const auto attempt = std::make_shared<MarkAttempt>(
      MarkAttempt{.timer = boost::asio::steady_timer(get_context(), kMarkTimeout),
                  .link = open_tcp_link(get_context(), tenant.warm_from.value(), tenant.listen)});
  mark_attempts_.push_back(attempt->completion.get_future());
  attempt->link->write_bytes(format_marker_store("set", tenant.name, kEndedMarkerValue));
  attempt->link->read_bytes([&timer = attempt->timer](const Result<std::string_view>&) { timer.cancel(); });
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
