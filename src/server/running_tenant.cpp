#include "server/running_tenant.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/random.h"

namespace memtide {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(50);
constexpr uint32_t kUrgentYieldCount = 16;

}  // namespace

RunningTenant::RunningTenant(const TenantResources& resources, const effect::StartTenant& start,
                             CacheCallbacks callbacks)
    : resources_(resources),
      job_(std::make_shared<MaintenancePool::Job>(
          [this] { return is_maintained() && run_maintenance_step(); },
          [this] { return is_maintained() && get_cache().has_stalled_writer(); },
          [this] { return is_maintained() ? get_cache().get_thread_demand() : 1; })) {
  callbacks.request_maintenance = [this] { resources_.maintenance.request_run(job_); };
  managed_ = std::make_unique<ManagedCache>(
      start,
      CacheOptions{.worker_count = resources.worker_count,
                   .maintenance_thread_count = resources.maintenance.get_max_thread_count(),
                   .secret = generate_secret(),
                   .callbacks = std::move(callbacks),
                   .server_busy_count = resources.maintenance.get_busy_count(),
                   .metadata_budget = resources.metadata_budget,
                   .replication_budget = resources.replication_budget},
      resources.arena, resources.transfer, resources.start_time);
  has_started_ = true;
  managed_->request_maintenance();
}

RunningTenant::~RunningTenant() {
  endpoint_.reset();
  warming_.reset();  // It lets all requests pass, so the connections go first.
  resources_.maintenance.cancel_job(*job_);
}

void RunningTenant::apply_endpoint_config(const TenantConfig& config,
                                          const std::optional<SavedWarmer>& warmer) {
  managed_->apply_config(config);
  if (!endpoint_) {
    endpoint_ = resources_.frontend.open_endpoint(config, managed_->get_cache());
    endpoint_->set_ticket_keys(std::exchange(inherited_ticket_keys_, {}));
  } else if (config != endpoint_config_) {
    endpoint_->update_config(config);
  }
  if (config.warm_from != endpoint_config_.warm_from) {
    replace_warming(config, warmer);
  } else if (warming_ && config != endpoint_config_) {
    warming_->update_config(config);
  }
  endpoint_config_ = config;
}

// WarmingService::prepare_config has recorded the end of the previous source.
void RunningTenant::replace_warming(const TenantConfig& config, const std::optional<SavedWarmer>& warmer) {
  warming_.reset();
  if (!config.warm_from) return endpoint_->set_warming_port(nullptr);
  WorkerExecutor executor = endpoint_->get_executor();
  warming_ = std::make_unique<TenantWarming>(
      resources_.warming, config, resources_.arena.get_page_bytes(),
      CacheUpdater::Environment{get_cache(), executor.worker_index, std::move(executor.post_task)});
  endpoint_->set_warming_port(warming_->get_port());
  warming_->start_warming(warmer);
}

void RunningTenant::release_addresses(const ListeningSockets& next) {
  if (std::erase_if(sockets_, [&](const auto& socket) { return std::ranges::count(next, socket) == 0; }) > 0)
    endpoint_->release_addresses(next);
}

void RunningTenant::set_sockets(const ListeningSockets& sockets) {
  if (std::exchange(sockets_, sockets) != sockets) endpoint_->set_sockets(sockets);
}

std::unique_ptr<TenantEndpoint> RunningTenant::take_endpoint() {
  set_sockets({});
  return std::move(endpoint_);
}

ConnectionCounters RunningTenant::get_connection_counters() const {
  return endpoint_ ? endpoint_->get_counters() : ConnectionCounters();
}

// A cache polls for a worker's read section, which takes microseconds unless the worker has been descheduled.
bool RunningTenant::run_maintenance_step() const {
  const MaintenanceStatus status = get_cache().run_maintenance(Clock::now(), get_cache().get_unix_time());
  thread_local uint32_t poll_count = 0;  // Of consecutive steps.
  poll_count = status == MaintenanceStatus::kPolling ? poll_count + 1 : 0;
  if (poll_count > (get_cache().has_stalled_writer() ? kUrgentYieldCount : 1)) {
    std::this_thread::sleep_for(kPollInterval);
  } else if (poll_count > 0) {
    std::this_thread::yield();
  }
  return status != MaintenanceStatus::kIdle;
}

}  // namespace memtide
