// A small simulated fleet of the production tracker, policy and estimator, whose tenants are LRU caches that
// serve real key sequences. By default a tenant starts full of items that are never read.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "market/curve/tenant_report.h"
#include "tools/sim/faults/fleet.h"

namespace memtide {

inline constexpr uint32_t kTestTenantPages = 64;
inline constexpr uint32_t kTestFloorPages = 16;
inline constexpr uint64_t kItemsPerPage = 64;

// Returns the next key.
using KeySource = std::function<uint64_t()>;

// Sources of another kind or page count have other keys.
KeySource make_uniform_keys(uint64_t page_count);
KeySource make_loop_keys(uint64_t page_count);
KeySource make_scan_keys();

class TestTenant {
 public:
  TestTenant(size_t server_index, bool is_full);

  void set_traffic(uint32_t gets_per_second, KeySource keys);
  // Stores `page_count` pages of new keys, which no miss precedes, within `duration`.
  void start_writes(uint32_t page_count, Duration duration);
  // Evicts `page_count` pages ahead of need, as a cache does when its uploads lag behind a burst.
  void evict_pages(uint32_t page_count) { evict_items(items_.size() - (page_count * kItemsPerPage)); }
  void set_min_local_pages(uint32_t page_count) { usage_.min_local_pages = page_count; }
  // From now on, the reports ask for a replica of each remote page.
  void enable_replicas() { uses_replicas_ = true; }
  // From now on, remote pages take no items, and the reports say so while it has any.
  void block_uploads() { are_uploads_blocked_ = true; }
  // From now on, the writes of start_writes wait up to `timeout` for a page while the policy expects one.
  void set_write_timeout(Duration timeout) { write_timeout_ = timeout; }
  Duration get_total_write_wait() const { return total_write_wait_; }
  // Serves the gets of `duration` with the pages of `tenant`, and reports.
  TenantReport serve_requests(const sim::ServerProcess::Tenant& tenant, Duration duration, Duration idle_age,
                              TimePoint now);
  // Starts a new period for get_miss_ratio and get_evicted_share.
  void reset_statistics() { baseline_ = counters_; }

  size_t get_server_index() const { return server_index_; }
  uint32_t get_local_pages() const { return usage_.local_pages; }
  uint32_t get_remote_pages() const { return usage_.remote_pages; }
  uint32_t get_pages() const { return usage_.local_pages + usage_.remote_pages; }
  // In pages, since reset_statistics.
  double get_evicted_pages() const { return get_increase(Counter::kEvictedBytes) / kMiB; }
  // Fenced by a lender, or lost with it.
  uint64_t get_dropped_page_count() const { return dropped_page_count_; }
  double get_miss_ratio() const;
  double get_evicted_share() const;

 private:
  void add_count(Counter counter, uint64_t amount) {
    counters_.values[static_cast<size_t>(counter)] += amount;
  }
  double get_increase(Counter counter) const {
    return static_cast<double>(counters_[counter] - baseline_[counter]);
  }
  void record_event(uint64_t key, KeyEvent::Kind kind);
  void store_key(uint64_t key);
  void request_key(uint64_t key);
  void evict_items(size_t max_item_count);

  size_t server_index_;
  CurveEstimator estimator_{kTestTenantPages * kMiB};
  std::list<uint64_t> items_;  // Most recently used first.
  absl::flat_hash_map<uint64_t, std::list<uint64_t>::iterator> positions_;
  uint32_t gets_per_second_ = 0;
  KeySource keys_;
  double writes_per_second_ = 0;
  double due_write_count_ = 0;
  uint64_t write_count_ = 0;
  uint64_t max_write_count_ = 0;
  uint64_t dropped_page_count_ = 0;
  bool are_uploads_blocked_ = false;
  bool uses_replicas_ = false;
  Duration write_timeout_{};
  Duration write_wait_{};  // Since its page count last rose.
  Duration total_write_wait_{};
  CacheCounters counters_;
  CacheCounters baseline_;
  CacheUsage usage_;
};

class TestFleet {
 public:
  explicit TestFleet(TradingMode mode = TradingMode::kFleet, Duration idle_age = std::chrono::seconds(4),
                     const sim::CacheTiming& cache_timing = {});

  // A server's tenants are added before the run_for that starts it.
  TestTenant& add_tenant(size_t server_index, double weight = 1, uint32_t max_remote_pages = kUnlimitedPages);
  TestTenant& add_empty_tenant(size_t server_index);
  // Adds a tenant that reads a quarter of its size.
  TestTenant& add_donor(size_t server_index);
  void set_rack(size_t server_index, std::string rack) { racks_[server_index] = std::move(rack); }
  void run_for(Duration duration);
  void reserve_pages(const TestTenant& tenant, uint32_t page_count);
  void reload_tenant(const TestTenant& tenant, const std::function<void(TenantSettings&)>& change);
  void reload_mode(size_t server_index, TradingMode mode) {
    servers_[server_index].mode = mode;
    fleet_.reload_server(server_index, servers_[server_index]);
  }
  void set_max_bandwidth(size_t server_index, uint64_t bytes_per_second) {
    servers_[server_index].max_bandwidth = bytes_per_second;
    fleet_.reload_server(server_index, servers_[server_index]);
  }
  void run_step(size_t server_index, sim::ServerProcess::Step step) {
    fleet_.get_process(server_index)->run_step(std::move(step));
  }
  StatusSnapshot get_status(size_t server_index) const;
  void set_paused(size_t server_index, bool is_paused) {
    fleet_.get_process(server_index)->set_paused(is_paused);
  }
  // As the transport of the server `borrower_index` does.
  void report_lender_event(size_t borrower_index, size_t lender_index, LenderEvent event) {
    run_step(borrower_index,
             [lender = get_status(lender_index).node.incarnation, event](Tracker& tracker, TimePoint now) {
               tracker.on_lender_event(lender, event, now);
             });
  }
  void crash_server(size_t server_index) { fleet_.crash_server(server_index); }
  // Local transfers and grants in the whole fleet.
  uint64_t count_moved_pages();

 private:
  std::string get_name(const TestTenant& tenant) const;

  TradingMode mode_;
  Duration idle_age_;
  sim::Fleet fleet_;
  std::vector<TrackerSettings> servers_;
  std::map<size_t, std::string> racks_;
  std::vector<std::unique_ptr<TestTenant>> tenants_;  // A tenant's name is its index.
};

}  // namespace memtide
