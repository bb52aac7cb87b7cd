// Collects the counts, latencies and violations of all clients. Thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "tools/history/workload.h"

namespace memtide::history {

class Report {
 public:
  using Counts = std::map<std::string, uint64_t>;

  // Counts the completed requests of one batch, with latencies from `scheduled_at`.
  void add_batch(std::span<const Request> requests, std::string_view protocol_name, TimePoint scheduled_at);
  void add_count(const std::string& name, uint64_t count);
  // Adds all of `counts` to the same interval.
  void add_counts(const Counts& counts);
  void add_violation(const std::string& description);

  // Returns the counts and the latency histograms since the previous call.
  nlohmann::json take_interval();
  // Returns the counts of all taken intervals, and the first violations.
  nlohmann::json get_summary();

 private:
  // From a bucket's upper bound in microseconds to its count.
  using Histogram = std::map<uint64_t, uint64_t>;

  std::mutex mutex_;
  Counts interval_counts_;
  Counts total_counts_;
  Histogram get_latencies_;
  Histogram update_latencies_;
  std::vector<std::string> violations_;
};

}  // namespace memtide::history
