// Drives a workload's tenants against memcached-protocol endpoints, on several threads.
#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "tools/bench/report/results.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

struct LoadOptions {
  unsigned thread_count = 1;
  Duration timeout = std::chrono::seconds(2);  // For a reply, a connection attempt or a delayed request.
  // The generator drives the tenants whose index modulo share_count is share_index.
  uint32_t share_index = 0;
  uint32_t share_count = 1;

  std::vector<size_t> list_tenant_indexes(const Workload& workload) const;
};

class LoadGenerator {
 public:
  // Connects and prefills. `addresses` has one element for each tenant of `workload`, which outlives the
  // generator. Keys get a random prefix, so existing items are never read or overwritten.
  static Result<std::unique_ptr<LoadGenerator>> start(const Workload& workload,
                                                      const std::vector<HostPort>& addresses,
                                                      const LoadOptions& options);
  ~LoadGenerator();

  // Returns when all requests are answered or have failed. Tenants are in workload order. Call it once.
  SystemResult run_phases(TimePoint start);
  // The total so far. Thread-safe.
  uint64_t get_database_reads() const;

 private:
  class Worker;

  LoadGenerator();

  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace memtide::bench
