// What the owner of a Cache supplies to it.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <functional>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "memory/page_io.h"

namespace memtide {

// Called on any thread, possibly under the cache's mutexes: a callback only posts its work to another thread.
struct CacheCallbacks {
  // The cache has work for run_maintenance.
  std::function<void()> request_maintenance = [] {};
  // The cache is being written to, and is close to evicting. At most one call for each page written.
  std::function<void()> report_memory_pressure = [] {};
  // Pages given up after release_local_pages. No thread accesses them any more.
  std::function<void(std::vector<PageIndex>)> return_local_pages = [](const auto&) {};
  // Pages given up after release_remote_pages.
  std::function<void(std::vector<RemotePage>)> return_remote_pages = [](const auto&) {};
};

// Experiment: if not 0, values are stored plain, and the cleaner compresses the client segments beyond this
// share of the capacity. Items that have been read in the last two epochs stay plain.
inline double get_plain_share() {
  static const char* const text = std::getenv("MEMTIDE_PLAIN_SHARE");  // NOLINT(concurrency-mt-unsafe)
  static const double share = text != nullptr ? std::strtod(text, nullptr) : 0;
  return share;
}

struct CacheOptions {
  uint32_t size_pages = 0;    // The tenant's configured size. It fixes the Geometry.
  uint32_t worker_count = 1;  // Upper bound of CacheAccess's worker_index.
  uint64_t secret = 0;        // Random. Seeds key hashes and CAS tokens.
  // While a writer waits and no transfer ends for this long, items are evicted instead of demoted.
  Duration max_upload_wait = std::chrono::milliseconds(50);
  // Dictionaries are then trained within a maintenance step, and compression ignores the machine's load.
  bool runs_in_virtual_time = false;
  CacheCallbacks callbacks;
};

enum class MaintenanceStatus : uint8_t {
  kIdle,     // Until the next request.
  kPolling,  // It waits for a worker or a timeout, of which no request will tell.
  kWorking,
};

}  // namespace memtide
