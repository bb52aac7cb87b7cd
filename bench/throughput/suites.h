// The cases of the data path benchmark, grouped by the servers that they need.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "bench/throughput/round_session.h"

namespace memtide::bench {

struct Case {
  std::string name;
  LoadShape shape;
  // If positive, the load is open-loop at this share of memcached's closed-loop rate.
  double memcached_rate_share = 0;
  // If set, the load goes to the first lender's own tenant, while the borrower serves this many keys a
  // second.
  std::optional<double> borrower_keys_per_second;
};

// One set of servers, prefilled with one dataset.
struct Setup {
  std::string suite;
  uint64_t memory_bytes = kGiB;  // memtide's tenant size, and memcached's -m.
  Dataset dataset = {2'000'000, 100};
  uint32_t server_threads = 4;
  bool has_roofline = true;  // The canned server runs too.
  // With lenders, the dataset exceeds memtide's tenant, and memcached gets enough memory for all of it.
  uint32_t lender_count = 0;
  Duration injected_latency{};
  std::vector<Case> cases;
};

inline const std::vector<std::string> kSuiteNames = {"core",   "commands", "values", "connections", "threads",
                                                     "memory", "latency",  "remote", "size"};

// Returns the setups of all suites. `server_threads` applies wherever a suite does not vary it.
std::vector<Setup> list_setups(uint32_t server_threads);

}  // namespace memtide::bench
