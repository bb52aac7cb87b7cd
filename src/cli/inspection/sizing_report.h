// Combines the servers' /v1/usage documents into sizing advice for each tenant and for the fleet.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace memtide {

// Sums over the tenant's shards, except for `seconds`.
struct TenantSizing {
  // "shrink", "grow", "keep", or "unknown" without enough history.
  std::string_view get_advice() const;

  std::string name;
  uint32_t shard_count = 0;
  double seconds = 0;              // Of the shortest history.
  bool has_enough_history = true;  // On every shard.
  uint64_t size_bytes = 0;
  uint64_t needed_bytes = 0;  // In each shard's most demanding hour.
  uint64_t suggested_bytes = 0;
  uint64_t gets = 0;
  uint64_t misses = 0;
  double misses_avoided = 0;
  double avoidable_misses = 0;  // By the suggested size.
};

struct SizingReport {
  std::vector<TenantSizing>
      tenants;  // By the difference between the size and the suggested size, largest first.
  TenantSizing total;
  // Servers that trade share their memory, so this is the need of their most demanding hour together.
  uint64_t shared_need_bytes = 0;
};

// Throws nlohmann::json::exception for a malformed document.
SizingReport make_sizing_report(const std::vector<std::string>& usage_documents);

}  // namespace memtide
