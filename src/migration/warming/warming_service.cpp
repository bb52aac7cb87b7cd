#include "migration/warming/warming_service.h"

#include <algorithm>

namespace memtide {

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
