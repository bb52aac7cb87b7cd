// The results of the data path benchmark, and their table and JSON forms.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "tools/bench/throughput/round_client.h"
#include "tools/bench/throughput/suites.h"

namespace memtide::bench {

inline constexpr const char* kMemtideServer = "memtide";
inline constexpr const char* kBaselineServer = "baseline";  // Another build of memtide.
inline constexpr const char* kMemcachedServer = "memcached";
inline constexpr const char* kCannedServer = "canned";

// One timed run of one case against one system.
struct Measurement {
  RoundResult load;
  double cpu_seconds = 0;  // Of all of the system's processes, lenders included.
  // The rest describes the first server, which is the borrower.
  uint64_t resident_bytes = 0;
  uint64_t peak_resident_bytes = 0;  // Since the server started.
  uint64_t index_bytes = 0;
  uint64_t item_count = 0;
  uint64_t evicted_items = 0;
  uint64_t remote_hits = 0;
  uint64_t demoted_bytes = 0;
};

struct CaseResult {
  Setup setup;  // Without its cases.
  Case definition;
  std::map<std::string, std::vector<Measurement>> measurements;  // By system, for each repeat.
};

uint64_t count_wrong_values(const CaseResult& result);

// All of `results` belong to one suite.
std::string format_case_table(const std::vector<CaseResult>& results);
std::string format_case_json(const std::vector<CaseResult>& results);

}  // namespace memtide::bench
