// The cases of the data path benchmark, grouped by the servers that they need.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "tools/bench/throughput/round_session.h"

namespace memtide::bench {

struct Case {
  std::string name;
  LoadShape shape;
  // If positive, the load is open-loop at this share of memcached's closed-loop rate.
  double memcached_rate_share = 0;
  // If positive, the load uses only this many keys. They are stored again first, which makes them local.
  uint32_t local_key_count = 0;
  bool targets_lender = false;  // The load goes to the first lender's own tenant.
  // Runs on the main tenant meanwhile. Its latency is not measured.
  std::optional<LoadShape> background;
  bool has_recall = false;  // The first lender recalls its pages during the measurement.
};

// One set of servers, prefilled with one dataset.
struct Setup {
  std::string suite;
  uint64_t memory_bytes = kGiB;  // memtide's tenant size, and memcached's -m.
  Dataset dataset = {2'000'000, 100};
  uint32_t server_threads = 4;
  bool has_roofline = true;       // The canned server runs too.
  bool restarts_servers = false;  // For each repeat, since a measurement uses up the state that it needs.
  // With lenders, the dataset exceeds memtide's tenant, and memcached gets enough memory for all of it.
  uint32_t lender_count = 0;
  uint32_t lender_memory_factor = 2;  // The lenders' total size over memory_bytes. Three quarters are idle.
  Duration injected_latency{};
  std::vector<Case> cases;
};

inline const std::vector<std::string> kSuiteNames = {"core",   "commands", "values", "connections", "threads",
                                                     "memory", "latency",  "remote", "size"};

// Returns the setups of all suites. `server_threads` applies wherever a suite does not vary it.
std::vector<Setup> list_setups(uint32_t server_threads);

}  // namespace memtide::bench
