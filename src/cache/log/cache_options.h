// What the owner of a Cache supplies to it.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "cache/log/replication_budget.h"
#include "memory/page_io.h"

namespace memtide {

// Called on any thread, possibly under the cache's mutexes: a callback only posts its work to another thread.
struct CacheCallbacks {
  // The cache has work for run_maintenance.
  std::function<void()> request_maintenance = [] {};
  // The cache is being written to, and is close to evicting. At most one call for each page written.
  std::function<void()> report_memory_pressure = [] {};
  // Pages given up after set_target_page_count. No thread accesses them any more.
  std::function<void(std::vector<PageIndex>)> return_local_pages = [](const auto&) {};
  // Pages given up after release_remote_pages, and replica pages that are not needed.
  std::function<void(std::vector<RemotePage>)> return_remote_pages = [](const auto&) {};
  // While a manifest is restored. Returns null if the session with that lender has ended.
  std::function<std::shared_ptr<Lender>(Incarnation)> find_lender = [](Incarnation) { return nullptr; };
};

// The heap memory that a server's tenants share for the metadata of borrowed memory. See BorrowedMetadata.
struct MetadataBudget {
  std::atomic<uint64_t> max_bytes{INT64_MAX};
  std::atomic<uint64_t> used_bytes{0};
};

// What becomes of the items of an evicted remote segment that are not due. The extremes are for the
// simulator: see journal/space-planner-and-jobs.md.
enum class SurvivorPolicy : uint8_t {
  kAdaptive,
  kFetch,  // The hit ratio of an idle server at any load, for up to three times the transfers.
  kDrop,   // The fewest transfers at any load, for more misses.
};

struct CacheOptions {
  uint32_t size_pages = 0;                // The tenant's configured size. It fixes the Geometry.
  uint32_t worker_count = 1;              // Upper bound of CacheAccess's worker_index.
  uint32_t maintenance_thread_count = 1;  // The most threads that call run_maintenance at once.
  uint32_t slots_per_job_thread = 256;    // Bounds how many of those run jobs, since each needs spare slots.
  uint64_t secret = 0;                    // Random. Seeds key hashes and CAS tokens.
  // Dictionaries are then trained within a maintenance step.
  bool runs_in_virtual_time = false;
  SurvivorPolicy survivor_policy = SurvivorPolicy::kAdaptive;
  CacheCallbacks callbacks;
  // The recent mean number of threads that run jobs, or wait for a CPU to do so, over all of a server's
  // tenants.
  std::shared_ptr<std::atomic<double>> server_busy_count = std::make_shared<std::atomic<double>>(0);
  std::shared_ptr<MetadataBudget> metadata_budget = std::make_shared<MetadataBudget>();
  std::shared_ptr<ReplicationBudget> replication_budget = std::make_shared<ReplicationBudget>();
};

// A page whose lease has passed from the tenant's previous server to this one.
struct AdoptedPage {
  RemotePage page;
  LeaseGeneration old_generation = 0;
  bool is_replica = false;
};

struct ReplicaReport {
  uint32_t page_count = 0;
  uint32_t orphan_count = 0;  // Of those, the mirrors of lost pages. They hold the only copies.
  // By the lender of first copies: how many more replica pages outside its rack the tenant would fill soon.
  // Empty while it has no spare CPU or link.
  std::map<Incarnation, uint32_t> missing_counts;
  // The shares of the remote hits that would survive the loss of any one lender, and of any one rack.
  double lender_survival_share = 1;
  double rack_survival_share = 1;
  uint64_t written_bytes = 0;  // Cumulative, to replica pages.
};

enum class MaintenanceStatus : uint8_t {
  kIdle,     // Until the next request.
  kPolling,  // It waits for a worker or a timeout, of which no request will tell.
  kWorking,
};

}  // namespace memtide
