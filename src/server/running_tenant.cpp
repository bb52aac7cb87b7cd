#include "server/running_tenant.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/log.h"
#include "base/random.h"
#include "config/resource_limits.h"
#include "market/valuation/protected_items.h"

namespace memtide {
namespace {

constexpr Duration kMinReportInterval = std::chrono::milliseconds(5);
constexpr Duration kActiveReportInterval = std::chrono::milliseconds(100);
constexpr Duration kIdleReportInterval = std::chrono::seconds(1);

constexpr Duration kPollInterval = std::chrono::microseconds(50);
constexpr uint32_t kUrgentYieldCount = 16;

}  // namespace

RunningTenant::RunningTenant(const TenantResources& resources, const effect::StartTenant& start,
                             CacheCallbacks callbacks)
    : resources_(resources),
      name_(start.settings.name),
      estimator_(uint64_t{start.settings.size_pages} * resources.arena.get_page_bytes()),
      on_pressure_(std::move(callbacks.report_memory_pressure)),
      transfer_(resources.transfer,
                [this] {
                  needs_transfer_retry_ = true;
                  report_pressure();
                }),
      job_(std::make_shared<MaintenancePool::Job>(
          [this] { return has_started_ && run_maintenance_step(); },
          [this] { return has_started_ && cache_->has_stalled_writer(); })) {
  callbacks.request_maintenance = [this] {
    request_maintenance();
    if (burst_detector_.record_request()) report_pressure();
  };
  callbacks.report_memory_pressure = [this] { report_pressure(); };
  const CacheOptions options{.size_pages = start.settings.size_pages,
                             .worker_count = resources.worker_count,
                             .secret = generate_secret(),
                             .callbacks = std::move(callbacks),
                             .metadata_budget = resources.metadata_budget};
  cache_ = std::make_shared<Cache>(options, start.pages, resources.arena, transfer_, estimator_);
  has_started_ = true;
  request_maintenance();
}

RunningTenant::~RunningTenant() {
  endpoint_.reset();
  resources_.maintenance.cancel_job(*job_);
}

void RunningTenant::apply_endpoint_config(const TenantConfig& config) {
  estimator_.set_tenant_bytes(config.size_bytes);
  cache_->set_max_value_bytes(config.max_value_bytes);
  cache_->set_compression_enabled(config.compresses_values);
  cache_->set_max_training_bytes(get_training_bytes(config));
  cache_->set_metadata_allowance_bytes((config.size_bytes / 100) + (config.max_buffered_bytes / 4));
  if (!endpoint_) {
    endpoint_ = resources_.frontend.open_endpoint(config, cache_);
  } else if (config != endpoint_config_) {
    endpoint_->update_config(config);
  }
  endpoint_config_ = config;
}

void RunningTenant::release_addresses(const ListeningSockets& next) {
  if (sockets_ == next) return;
  endpoint_->release_addresses(next);
  std::erase_if(sockets_, [&](const auto& socket) { return std::ranges::count(next, socket) == 0; });
}

void RunningTenant::set_sockets(const ListeningSockets& sockets) {
  if (std::exchange(sockets_, sockets) != sockets) endpoint_->set_sockets(sockets);
}

ConnectionCounters RunningTenant::get_connection_counters() const {
  return endpoint_ ? endpoint_->get_counters() : ConnectionCounters();
}

// A cache polls for a worker's read section, which takes microseconds unless the worker has been descheduled.
bool RunningTenant::run_maintenance_step() {
  const MaintenanceStatus status = cache_->run_maintenance(Clock::now(), get_unix_time());
  poll_count_ = status == MaintenanceStatus::kPolling ? poll_count_ + 1 : 0;
  if (poll_count_ > (cache_->has_stalled_writer() ? kUrgentYieldCount : 1)) {
    std::this_thread::sleep_for(kPollInterval);
  } else if (poll_count_ > 0) {
    std::this_thread::yield();
  }
  return status != MaintenanceStatus::kIdle;
}

void RunningTenant::report_pressure() {
  if (!has_reported_pressure_.exchange(true)) on_pressure_();
}

void RunningTenant::expedite_report() {
  next_report_time_ = std::min(next_report_time_, last_report_time_ + kMinReportInterval);
}

TenantReport RunningTenant::make_report(Duration idle_age, TimePoint now) {
  has_reported_pressure_ = false;
  if (needs_transfer_retry_.exchange(false)) request_maintenance();
  TenantReport report = make_tenant_report(estimator_, cache_->get_counters(), cache_->get_usage(now),
                                           cache_->get_page_limit(), idle_age, now);
  if (report.usage.remote_pages > 0 && report.usage.remote_pages >= cache_->get_metadata_page_limit() &&
      !std::exchange(has_logged_metadata_limit_, true)) {
    log_event(LogLevel::kWarning, "borrowing_limited", "tenant={:?} remote_pages={} action={:?}", name_,
              report.usage.remote_pages,
              "raise the memory limit, which has no room for the metadata of more");
  }
  const uint64_t held_bytes =
      uint64_t{report.usage.local_pages + report.usage.remote_pages} * resources_.arena.get_page_bytes();
  // One large write that has been deleted or evicted must not end the protection of the others.
  MissCurve uniform_curve = *report.curve;
  uniform_curve.unread_write_bytes = uniform_curve.uniform_unread_write_bytes;
  const bool keeps_protected_items = can_keep_protected_items(
      uniform_curve.unread_write_bytes > 0 ? uniform_curve : *report.curve, idle_age, held_bytes);
  cache_->set_keeps_unread_writes(keeps_protected_items);
  // The market buys no pages for a tenant with cold items, so those must go first.
  cache_->set_lru_order(keeps_protected_items &&
                        report.curve->active_bytes <= static_cast<double>(held_bytes));
  burst_detector_.start_interval();
  const bool is_active = report.counters.values != reported_counters_.values;
  // Due times are aligned, so that all tenants of a server report in one wake-up.
  const Duration interval = is_active ? kActiveReportInterval : kIdleReportInterval;
  next_report_time_ = now + interval - ((now - resources_.start_time) % interval);
  last_report_time_ = now;
  reported_counters_ = report.counters;
  curve_ = report.curve;
  return report;
}

}  // namespace memtide
