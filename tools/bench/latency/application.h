// A cache-aside application in front of a modelled database. Gets arrive as a Poisson process, and each
// latency counts from the arrival, so a stalled cache cannot hide behind fewer requests.
#pragma once

#include <cstdint>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

struct ApplicationOptions {
  HostPort address;
  double gets_per_second = 12'000;
  uint32_t connection_count = 32;  // A pool. Each connection has one request in flight.
  uint32_t key_count = 60'000;
  double zipf_alpha = 0.6;
  // Each key is replaced by a new one this often, so the cache's contents turn over.
  Duration key_lifetime = std::chrono::seconds(60);
  uint32_t value_bytes = 4000;
  Database database{std::chrono::milliseconds(2), 16};
};

// Prints one JSON line of counts and latency histograms every 100 ms. Returns only after a failure.
Result<> run_application(const ApplicationOptions& options);

}  // namespace memtide::bench
