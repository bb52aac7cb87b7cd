// One tenant's cache with its estimator, and the schedule of its reports to the tracker. It has no threads
// and reads no clock. Used on the control thread.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "cache/manifest/tenant_manifest.h"
#include "cluster/core/effects.h"
#include "config/config.h"
#include "market/curve/tenant_report.h"
#include "server/control/burst_detector.h"
#include "server/control/observed_page_transfer.h"

namespace memtide {

class ManagedCache {
 public:
  // Supplies `options.size_pages` itself. Calls `options.callbacks.report_memory_pressure` at most once
  // between two reports. Reports are aligned to the server's `start_time`. The references outlive the cache.
  ManagedCache(const effect::StartTenant& start, CacheOptions options, const PageArena& arena,
               PageTransfer& transfer, TimePoint start_time);
  ManagedCache(const ManagedCache&) = delete;
  ManagedCache& operator=(const ManagedCache&) = delete;

  const std::string& get_name() const { return name_; }
  const std::shared_ptr<Cache>& get_cache() const { return cache_; }
  const ObservedPageTransfer& get_transfer() const { return transfer_; }

  // See TenantManifest. Any thread can call them.
  std::vector<std::string> save_manifest() const { return TenantManifest::save_tenant(*cache_, estimator_); }
  Result<> restore_manifest(const TenantManifest& manifest) {
    return manifest.restore_tenant(*cache_, estimator_);
  }

  // While a move holds it, the cache gets no maintenance and makes no report. Any thread can call is_paused.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  void add_local_pages(std::span<const PageIndex> pages);

  // A tenant that starts with is_arriving is paused, and its pages are not the cache's, until finish_arrival.
  bool is_arriving() const { return arrival_.has_value(); }
  // Later pages are appended.
  const std::vector<PageIndex>& get_arrival_pages() const { return arrival_.value().pages; }
  // `relocation` maps to some of those. The result is ready after finish_arrival.
  Result<std::future<void>> restore_arrival(const TenantManifest& manifest,
                                            const TenantManifest::Relocation& relocation);
  void finish_arrival(std::span<const AdoptedPage> remote_pages);

  void apply_config(const TenantConfig& config);
  void request_maintenance() const { on_maintenance_request_(); }

  TimePoint get_next_report_time() const { return is_paused_ ? TimePoint::max() : next_report_time_; }
  // Makes the next report due as soon as the minimum interval allows.
  void expedite_report();
  TenantReport make_report(Duration idle_age, TimePoint now);
  // Expedites the next report, at which take_cold_page_request is true unless it has been so just before.
  void request_cold_pages();
  bool take_cold_page_request(TimePoint now);
  // As of the last report. Null before the first one.
  const MissCurve* get_curve() const { return curve_.get(); }

 private:
  struct Arrival {
    std::vector<PageIndex> pages;
    std::promise<void> completion;
  };

  // Thread-safe.
  void report_pressure();

  const std::string name_;
  const uint32_t page_bytes_;
  const TimePoint start_time_;
  CurveEstimator estimator_;
  const std::function<void()> on_maintenance_request_;
  const std::function<void()> on_pressure_;
  std::atomic<bool> has_reported_pressure_{false};
  BurstDetector burst_detector_;
  ObservedPageTransfer transfer_;
  std::shared_ptr<Cache> cache_;
  std::optional<Arrival> arrival_;
  std::atomic<bool> is_paused_;

  bool has_logged_metadata_limit_ = false;
  bool has_cold_page_request_ = false;
  TimePoint next_cold_page_time_;
  TimePoint last_report_time_;
  TimePoint next_report_time_;
  CacheCounters reported_counters_;
  std::shared_ptr<const MissCurve> curve_;
};

}  // namespace memtide
