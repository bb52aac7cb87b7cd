// The production cache as one client sees it, in virtual time on one thread. Maintenance and page transfers
// finish between requests. It holds all of the search's calls into the cache. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tools/sim/cache/cache_harness.h"

namespace memtide::sim {

// Cumulative bytes.
struct CacheWork {
  uint64_t written_bytes = 0;      // By the client.
  uint64_t copied_bytes = 0;       // By the cleaner, within or between the tiers.
  uint64_t transferred_bytes = 0;  // Uploads and read-backs of pages.
  uint64_t remote_read_bytes = 0;  // Reads of single items.
};

class SimulatedCache {
 public:
  SimulatedCache(uint32_t page_bytes, uint64_t local_bytes, uint64_t remote_bytes, uint64_t seed,
                 bool compresses_values, SurvivorPolicy survivor_policy);

  // `seconds` counts from construction, and never decreases.
  void advance_time(double seconds);
  std::optional<std::string> get_value(std::string_view key);
  // Returns false if the cache refuses the value.
  bool set_value(std::string_view key, std::string_view value, uint32_t ttl_seconds);
  void delete_key(std::string_view key);
  CacheWork get_work();

 private:
  CacheHarness harness_;
  TestClient client_{harness_};
  int64_t milliseconds_ = 0;
};

}  // namespace memtide::sim
