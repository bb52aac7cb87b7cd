#include "tests/market/test_fleet.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/hash.h"
#include "market/auction/market_policy.h"

namespace memtide {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(20);
constexpr uint32_t kItemBytes = kMiB / kItemsPerPage;
constexpr uint32_t kOverheadPages = 3;
constexpr uint32_t kPageLimit = 16 * kTestTenantPages;

// Keys depend on the arguments only, so a test's result is independent of the tests before it.
uint64_t get_first_key(uint64_t pattern, uint64_t page_count) { return (pattern << 56) + (page_count << 32); }

}  // namespace

KeySource make_uniform_keys(uint64_t page_count) {
  return [page_count, random = std::mt19937_64(page_count)]() mutable {
    return get_first_key(1, page_count) + (random() % (page_count * kItemsPerPage));
  };
}

KeySource make_loop_keys(uint64_t page_count) {
  return [page_count, position = uint64_t{0}]() mutable {
    return get_first_key(2, page_count) + (position++ % (page_count * kItemsPerPage));
  };
}

KeySource make_scan_keys() {
  return [key = get_first_key(3, 0)]() mutable { return key++; };
}

TestTenant::TestTenant(size_t server_index, bool is_full) : server_index_(server_index) {
  for (uint64_t key = 0; is_full && key < (kTestTenantPages - kOverheadPages) * kItemsPerPage; ++key)
    request_key(key);
  reset_statistics();
}

void TestTenant::set_traffic(uint32_t gets_per_second, KeySource keys) {
  gets_per_second_ = gets_per_second;
  keys_ = std::move(keys);
}

void TestTenant::start_writes(uint32_t page_count, Duration duration) {
  max_write_count_ = write_count_ + (page_count * kItemsPerPage);
  due_write_count_ = static_cast<double>(write_count_);
  writes_per_second_ = static_cast<double>(page_count * kItemsPerPage) / to_seconds(duration);
}

TenantReport TestTenant::serve_requests(const sim::ServerProcess::Tenant& tenant, Duration duration,
                                        Duration idle_age, TimePoint now) {
  const sim::ModelCache& pages = tenant.cache;
  if (pages.get_local_page_count() + pages.get_remote_page_count() > get_pages()) write_wait_ = {};
  usage_.local_pages = pages.get_local_page_count();
  usage_.remote_pages = pages.get_remote_page_count();
  const uint32_t blocked_pages = are_uploads_blocked_ ? usage_.remote_pages : 0;
  usage_.has_slow_uploads = blocked_pages > 0;
  const size_t max_item_count = (get_pages() - blocked_pages - kOverheadPages) * kItemsPerPage;
  evict_items(max_item_count);
  for (auto remaining = duration * gets_per_second_ / std::chrono::seconds(1); remaining > 0; --remaining) {
    request_key(keys_());
    evict_items(max_item_count);
  }
  due_write_count_ += writes_per_second_ * to_seconds(duration);
  while (write_count_ < std::min(max_write_count_, static_cast<uint64_t>(due_write_count_))) {
    if (items_.size() == max_item_count && tenant.awaits_lent_pages && write_wait_ < write_timeout_) {
      write_wait_ += duration;
      total_write_wait_ += duration;
      due_write_count_ = static_cast<double>(write_count_);
      break;
    }
    store_key(get_first_key(4, 0) + write_count_++);
    evict_items(max_item_count);
  }
  dropped_page_count_ = pages.get_dropped_page_count();
  const auto free_pages =
      static_cast<uint32_t>((max_item_count - items_.size()) / kItemsPerPage) + blocked_pages;
  usage_.free_remote_pages = std::min(free_pages, usage_.remote_pages);
  usage_.free_local_pages = free_pages - usage_.free_remote_pages;
  usage_.max_remote_pages = kPageLimit - usage_.local_pages;
  usage_.local_overhead_pages = usage_.remote_overhead_pages = kOverheadPages;
  usage_.item_count = items_.size();
  usage_.live_bytes = items_.size() * kItemBytes;
  TenantReport report = make_tenant_report(estimator_, counters_, usage_, kPageLimit, idle_age, now);
  if (uses_replicas_) pages.get_replicas().add_to_report(report);
  return report;
}

double TestTenant::get_miss_ratio() const {
  return get_increase(Counter::kGetMisses) /
         (get_increase(Counter::kGetMisses) + get_increase(Counter::kGetHits));
}

double TestTenant::get_evicted_share() const {
  return get_increase(Counter::kEvictedBytes) / get_increase(Counter::kStoredBytes);
}

void TestTenant::record_event(uint64_t key, KeyEvent::Kind kind) {
  const KeyEvent event{hash_integer(key, server_index_), kind == KeyEvent::Kind::kMiss ? 0 : kItemBytes, 0,
                       kind};
  if (estimator_.is_sampled(event.hash)) estimator_.record_events({&event, 1}, 1);
}

void TestTenant::store_key(uint64_t key) {
  positions_[key] = items_.insert(items_.begin(), key);
  add_count(Counter::kStoredBytes, kItemBytes);
  record_event(key, KeyEvent::Kind::kStore);
}

void TestTenant::request_key(uint64_t key) {
  if (const auto found = positions_.find(key); found != positions_.end()) {
    items_.splice(items_.begin(), items_, found->second);
    add_count(Counter::kGetHits, 1);
    record_event(key, KeyEvent::Kind::kHit);
    return;
  }
  add_count(Counter::kGetMisses, 1);
  record_event(key, KeyEvent::Kind::kMiss);
  store_key(key);
}

void TestTenant::evict_items(size_t max_item_count) {
  for (; items_.size() > max_item_count; items_.pop_back()) {
    positions_.erase(items_.back());
    add_count(Counter::kEvictedBytes, kItemBytes);
  }
}

TestFleet::TestFleet(TradingMode mode, Duration idle_age, const sim::CacheTiming& cache_timing)
    : mode_(mode),
      idle_age_(idle_age),
      fleet_({.seed = 1,
              .make_policy = [](size_t, uint64_t seed) { return make_market_policy(seed); },
              .cache_timing = cache_timing}) {}

TestTenant& TestFleet::add_tenant(size_t server_index, double weight, uint32_t max_remote_pages) {
  servers_.resize(std::max(servers_.size(), server_index + 1), {mode_, {sim::get_server_address(0)}});
  servers_[server_index].tenants.push_back({std::to_string(tenants_.size()), kTestTenantPages,
                                            kTestFloorPages, max_remote_pages, weight, idle_age_});
  return *tenants_.emplace_back(std::make_unique<TestTenant>(server_index, true));
}

TestTenant& TestFleet::add_empty_tenant(size_t server_index) {
  add_tenant(server_index);
  tenants_.back() = std::make_unique<TestTenant>(server_index, false);
  return *tenants_.back();
}

TestTenant& TestFleet::add_donor(size_t server_index) {
  TestTenant& donor = add_tenant(server_index);
  donor.set_traffic(2000, make_uniform_keys(kTestTenantPages / 4));
  return donor;
}

void TestFleet::run_for(Duration duration) {
  while (fleet_.get_server_count() < servers_.size()) {
    const size_t server = fleet_.get_server_count();
    fleet_.start_server(fleet_.add_server({.settings = servers_[server], .rack = racks_[server]}));
  }
  for (Duration elapsed{}; elapsed < duration; elapsed += kReportInterval) {
    fleet_.get_events().run_for(kReportInterval);
    for (size_t server = 0; server < servers_.size(); ++server) {
      sim::ServerProcess* process = fleet_.get_process(server);
      if (process == nullptr) continue;
      // A paused process runs the step after this call has returned.
      process->run_step([this, process](Tracker& tracker, TimePoint now) {
        for (const auto& [id, tenant] : process->get_tenants()) {
          tracker.on_tenant_report(id,
                                   tenants_[std::stoul(tenant.name)]->serve_requests(
                                       tenant, kReportInterval, tracker.get_idle_age(id), now),
                                   now);
        }
      });
    }
  }
}

void TestFleet::reserve_pages(const TestTenant& tenant, uint32_t page_count) {
  fleet_.get_process(tenant.get_server_index())->run_step([&](Tracker& tracker, TimePoint now) {
    EXPECT_TRUE(tracker.reserve_pages(get_name(tenant), page_count, std::chrono::hours(1), now));
  });
}

void TestFleet::reload_tenant(const TestTenant& tenant, const std::function<void(TenantSettings&)>& change) {
  TrackerSettings& settings = servers_[tenant.get_server_index()];
  change(*std::ranges::find(settings.tenants, get_name(tenant), &TenantSettings::name));
  if (tenant.get_server_index() < fleet_.get_server_count())
    fleet_.reload_server(tenant.get_server_index(), settings);
}

StatusSnapshot TestFleet::get_status(size_t server_index) const {
  const sim::ServerProcess& process = *fleet_.get_process(server_index);
  return process.get_tracker().get_status(process.get_local_time());
}

std::string TestFleet::get_name(const TestTenant& tenant) const {
  return std::to_string(std::ranges::find(tenants_, &tenant, &std::unique_ptr<TestTenant>::get) -
                        tenants_.begin());
}

uint64_t TestFleet::count_moved_pages() {
  uint64_t page_count = 0;
  for (size_t server = 0; server < servers_.size(); ++server) {
    const TrackerCounters counters = get_status(server).counters;
    page_count += counters.transferred_pages + counters.granted_pages;
  }
  return page_count;
}

}  // namespace memtide
