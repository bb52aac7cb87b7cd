// One tenant's cache: a log of items in local and leased pages, under one index. This is the control
// plane's interface. Workers execute operations through CacheAccess.
//
// Thread-safe. No method waits for eviction or for the network, except the destructor.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/cache_statistics.h"
#include "base/clock.h"
#include "base/types.h"
#include "memory/page_arena.h"
#include "memory/page_io.h"

namespace memtide {

class CurveEstimator;

// Called on any thread, possibly under the cache's locks: a callback only posts its work to another thread.
struct CacheCallbacks {
  // The cache has work for run_maintenance.
  std::function<void()> request_maintenance = [] {};
  // The cache has started a segment and is close to evicting. At most one call for each page written.
  std::function<void()> report_memory_pressure = [] {};
  // Pages given up after release_local_pages. No thread accesses them any more.
  std::function<void(std::vector<PageIndex>)> return_local_pages = [](const auto&) {};
  // Pages given up after release_remote_pages.
  std::function<void(std::vector<RemotePage>)> return_remote_pages = [](const auto&) {};
};

struct CacheOptions {
  uint32_t size_pages = 0;    // The tenant's configured size. It fixes the index geometry.
  uint32_t worker_count = 1;  // Upper bound of CacheAccess's worker_index.
  uint64_t secret = 0;        // Random. Seeds key hashes and CAS tokens.
  // How long a writer without free space waits for the network before items are evicted instead.
  Duration max_upload_wait = std::chrono::milliseconds(10);
  // How long it waits in all before its write fails. Reached only if another worker is descheduled in a read
  // section for this long.
  Duration max_page_wait = std::chrono::seconds(2);
  CacheCallbacks callbacks;
};

class Cache {
 public:
  // Starts with `local_pages`, at least get_min_tenant_pages of them. The references outlive the cache.
  Cache(const CacheOptions& options, std::span<const PageIndex> local_pages, const PageArena& arena,
        PageTransfer& transfer, CurveEstimator& estimator);
  // Requires that no CacheAccess exists and that run_maintenance is not running. Transfers may be pending.
  ~Cache();
  Cache(const Cache&) = delete;
  Cache& operator=(const Cache&) = delete;

  void add_local_pages(std::span<const PageIndex> pages);
  // Vacates `page_count` more pages, empty and cold ones first. get_min_page_count must remain.
  void release_local_pages(uint32_t page_count);

  void add_remote_pages(std::span<const RemotePage> pages);
  // Vacates up to `page_count` more pages at `lender`, empty and old ones first. Their items move to the
  // tenant's other pages, where they compete with the items already there.
  void release_remote_pages(Incarnation lender, uint32_t page_count);
  // Stops using `pages` of `lender` before it returns, without reading them. Ignores unknown pages. Each
  // dropped page also counts towards a pending release at that lender.
  void drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages);

  // Does one bounded step of eviction, demotion, page release or index maintenance. Returns true if more work
  // is ready. Call it after request_maintenance, and at least once a second.
  bool run_maintenance(TimePoint now, UnixSeconds unix_now);
  // Call after Status::kWouldBlock. `callback` is called once, on any thread and possibly at once, when a
  // retry may succeed or must fail.
  void add_waiter(std::function<void()> callback);
  // True while a write waits for run_maintenance to free space.
  bool has_stalled_writer() const;

  // The most pages, local and remote, that the index can address: at least 4 times size_pages.
  uint32_t get_page_limit() const;
  // The fewest local pages with which the index works.
  uint32_t get_min_page_count() const;
  // The largest value that can be stored under any key.
  uint32_t get_max_value_bytes() const;
  CacheUsage get_usage(TimePoint now) const;
  CacheCounters get_counters() const;

 private:
  friend class CacheAccess;
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace memtide
