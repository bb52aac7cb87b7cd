#include "server/control/managed_cache.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "config/resource_limits.h"
#include "market/valuation/protected_items.h"

namespace memtide {
namespace {

constexpr Duration kMinReportInterval = std::chrono::milliseconds(5);
constexpr Duration kActiveReportInterval = std::chrono::milliseconds(100);
constexpr Duration kIdleReportInterval = std::chrono::seconds(1);
// Listing the coldest pages visits all of a tenant's leased ones.
constexpr Duration kMinColdPageInterval = std::chrono::milliseconds(500);

}  // namespace

ManagedCache::ManagedCache(const effect::StartTenant& start, CacheOptions options, const PageArena& arena,
                           PageTransfer& transfer, TimePoint start_time)
    : name_(start.settings.name),
      page_bytes_(arena.get_page_bytes()),
      start_time_(start_time),
      estimator_(uint64_t{start.settings.size_pages} * page_bytes_),
      on_maintenance_request_(std::move(options.callbacks.request_maintenance)),
      on_pressure_(std::move(options.callbacks.report_memory_pressure)),
      transfer_(transfer, [this] { request_maintenance(); }),
      is_paused_(start.settings.is_arriving) {
  if (start.settings.is_arriving) arrival_ = Arrival{.pages = start.pages};
  const std::span<const PageIndex> pages = arrival_ ? std::span<const PageIndex>() : start.pages;
  options.size_pages = start.settings.size_pages;
  if (pages.empty()) options.secret = start.restored_secret;
  options.callbacks.request_maintenance = [this] {
    request_maintenance();
    if (burst_detector_.record_request()) report_pressure();
  };
  options.callbacks.report_memory_pressure = [this] { report_pressure(); };
  cache_ = std::make_shared<Cache>(options, pages, arena, transfer_, estimator_);
}

void ManagedCache::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) request_maintenance();
}

void ManagedCache::add_local_pages(std::span<const PageIndex> pages) {
  if (arrival_) {
    arrival_->pages.insert(arrival_->pages.end(), pages.begin(), pages.end());
    return;
  }
  expedite_report();
  cache_->add_local_pages(pages);
}

Result<std::future<void>> ManagedCache::restore_arrival(const TenantManifest& manifest,
                                                        const TenantManifest::Relocation& relocation) {
  return manifest.restore_tenant(*cache_, estimator_, &relocation).map([&] {
    return arrival_.value().completion.get_future();
  });
}

void ManagedCache::finish_arrival(std::span<const AdoptedPage> remote_pages) {
  Arrival arrival = std::exchange(arrival_, std::nullopt).value();
  cache_->finish_arrival(arrival.pages, remote_pages);
  expedite_report();
  set_paused(false);
  arrival.completion.set_value();
}

void ManagedCache::apply_config(const TenantConfig& config) {
  estimator_.set_tenant_bytes(config.size_bytes);
  cache_->set_max_value_bytes(config.max_value_bytes);
  cache_->set_compression_enabled(config.compresses_values);
  cache_->set_floor_page_count(config.floor_bytes / page_bytes_);
  cache_->set_max_training_bytes(get_training_bytes(config));
  cache_->set_metadata_allowance_bytes((config.size_bytes / 100) + (config.max_buffered_bytes / 4));
}

void ManagedCache::report_pressure() {
  if (!has_reported_pressure_.exchange(true)) on_pressure_();
}

void ManagedCache::expedite_report() {
  next_report_time_ = std::min(next_report_time_, last_report_time_ + kMinReportInterval);
}

void ManagedCache::request_cold_pages() {
  has_cold_page_request_ = true;
  expedite_report();
}

bool ManagedCache::take_cold_page_request(TimePoint now) {
  if (now < next_cold_page_time_ || !std::exchange(has_cold_page_request_, false)) return false;
  next_cold_page_time_ = now + kMinColdPageInterval;
  return true;
}

TenantReport ManagedCache::make_report(Duration idle_age, TimePoint now) {
  has_reported_pressure_ = false;
  TenantReport report = make_tenant_report(estimator_, cache_->get_counters(), cache_->get_usage(now),
                                           cache_->get_page_limit(), idle_age, now);
  ReplicaReport replicas = cache_->get_replica_report(now);
  report.missing_replicas = std::move(replicas.missing_counts);
  report.orphan_pages = replicas.orphan_count;
  if (report.usage.remote_pages > 0 && report.usage.remote_pages >= cache_->get_metadata_page_limit() &&
      !std::exchange(has_logged_metadata_limit_, true)) {
    log_event(LogLevel::kWarning, "borrowing_limited", "tenant={:?} remote_pages={} action={:?}", name_,
              report.usage.remote_pages,
              "raise the memory limit, which has no room for the metadata of more");
  }
  const uint64_t held_bytes = uint64_t{report.usage.local_pages + report.usage.remote_pages} * page_bytes_;
  // One large write that has been deleted or evicted must not end the protection of the others.
  MissCurve uniform_curve = *report.curve;
  uniform_curve.unread_write_bytes = uniform_curve.uniform_unread_write_bytes;
  const bool keeps_protected_items = can_keep_protected_items(
      uniform_curve.unread_write_bytes > 0 ? uniform_curve : *report.curve, idle_age, held_bytes);
  cache_->set_keeps_unread_writes(keeps_protected_items);
  // The market buys no pages for a tenant with cold items, so those must go first.
  cache_->set_lru_order(keeps_protected_items && has_cold_items(*report.curve, held_bytes));
  burst_detector_.start_interval();
  const bool is_active = report.counters.values != reported_counters_.values;
  // Due times are aligned, so that all tenants of a server report in one wake-up.
  const Duration interval = is_active ? kActiveReportInterval : kIdleReportInterval;
  next_report_time_ = now + interval - ((now - start_time_) % interval);
  last_report_time_ = now;
  reported_counters_ = report.counters;
  curve_ = report.curve;
  return report;
}

}  // namespace memtide
