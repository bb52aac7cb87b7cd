#include "tools/sim/search/simulated_cache.h"

#include <algorithm>

namespace memtide::sim {

SimulatedCache::SimulatedCache(uint32_t page_bytes, uint64_t local_bytes, uint64_t remote_bytes,
                               uint64_t seed, bool compresses_values, SurvivorPolicy survivor_policy)
    : harness_({.page_bytes = page_bytes,
                .local_pages = static_cast<uint32_t>(local_bytes / page_bytes),
                .seed = seed,
                .compresses_values = compresses_values,
                .survivor_policy = survivor_policy}) {
  // As the market does, lease no more than the cache can address.
  auto page_count = static_cast<uint32_t>(
      std::min<uint64_t>(remote_bytes / page_bytes, harness_.get_usage().max_remote_pages));
  for (Incarnation lender = CacheHarness::kLenderCount; lender > 0; --lender) {
    const auto lender_page_count = static_cast<uint32_t>(page_count / lender);
    harness_.lease_pages(lender, lender_page_count);
    page_count -= lender_page_count;
  }
  harness_.finish_maintenance();
}

void SimulatedCache::advance_time(double seconds) {
  // The server runs maintenance once a second, also without a request for it.
  for (const auto target = static_cast<int64_t>(seconds * 1000); milliseconds_ < target;) {
    const int64_t step = std::min(target - milliseconds_, 1000 - (milliseconds_ % 1000));
    harness_.advance_time(std::chrono::milliseconds(step));
    milliseconds_ += step;
    if (milliseconds_ % 1000 == 0) harness_.finish_maintenance();
  }
}

std::optional<std::string> SimulatedCache::get_value(std::string_view key) {
  std::optional<std::string> value = client_.get(key);
  harness_.finish_requested_maintenance();
  return value;
}

bool SimulatedCache::set_value(std::string_view key, std::string_view value, uint32_t ttl_seconds) {
  return client_.set(key, value, ttl_seconds) == Status::kOk;
}

void SimulatedCache::delete_key(std::string_view key) {
  client_.execute_operation({.opcode = Opcode::kDelete, .key = key});
  harness_.finish_requested_maintenance();
}

CacheWork SimulatedCache::get_work() {
  return {.written_bytes = harness_.get_counter(Counter::kStoredBytes),
          .copied_bytes =
              harness_.get_counter(Counter::kRelocatedBytes) + harness_.get_counter(Counter::kDemotedBytes),
          .transferred_bytes = harness_.get_network().get_transferred_bytes(),
          .remote_read_bytes = client_.get_remote_read_bytes()};
}

}  // namespace memtide::sim
