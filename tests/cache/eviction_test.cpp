// Compares the cache's misses with those of an ideal LRU cache of the same size, on seeded cache-aside
// workloads, with all memory local and with four fifths of it remote. The ratios are printed.
#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <list>
#include <random>

#include "base/hash.h"
#include "tools/sim/cache/cache_harness.h"

namespace memtide {
namespace {

constexpr uint32_t kPageBytes = 16 * kKiB;
constexpr uint32_t kPageCount = 256;
constexpr uint64_t kCapacity = 18'000;  // In items of the usual size.
constexpr uint64_t kWarmUpCount = 10 * kCapacity;
constexpr uint64_t kRequestCount = 20 * kCapacity;
constexpr uint64_t kFirstScanKey = 1U << 30;
constexpr uint32_t kItemOverheadBytes = 8 + 10 + kIndexBytesPerEntry;  // Key, header and index.

uint64_t draw_zipf(std::mt19937_64& random, double alpha, double key_count) {
  const double uniform = std::uniform_real_distribution()(random);
  return static_cast<uint64_t>(
      std::pow((uniform * (std::pow(key_count, 1 - alpha) - 1)) + 1, 1 / (1 - alpha)));
}

uint32_t get_usual_size(uint64_t /*key*/) { return 200; }

struct Workload {
  std::string name;
  double max_miss_ratio_to_lru = 0;
  std::function<uint64_t(uint64_t step, std::mt19937_64& random)> draw_key;
  std::function<uint32_t(uint64_t key)> get_value_bytes = get_usual_size;
  bool has_writes = false;  // Then the odd steps are sets.

  // Counts the gets for which `is_hit` returns false after the warm-up. Those of a scan are compulsory, and
  // omitted. For a set, `is_hit` returns any value.
  double count_misses(const std::function<bool(uint64_t key, bool is_set)>& is_hit) const {
    std::mt19937_64 random(1);
    uint64_t miss_count = 0;
    for (uint64_t step = 0; step < kRequestCount; ++step) {
      const uint64_t key = draw_key(step, random);
      const bool is_set = has_writes && step % 2 == 1;
      if (!is_hit(key, is_set) && !is_set && step >= kWarmUpCount && key < kFirstScanKey) ++miss_count;
    }
    return static_cast<double>(miss_count);
  }
};

void PrintTo(const Workload& workload, std::ostream* stream) { *stream << workload.name; }

double count_lru_misses(const Workload& workload) {
  std::list<uint64_t> keys;
  absl::flat_hash_map<uint64_t, std::list<uint64_t>::iterator> positions;
  uint64_t bytes = 0;
  return workload.count_misses([&](uint64_t key, bool /*is_set*/) {
    if (const auto found = positions.find(key); found != positions.end()) {
      keys.splice(keys.begin(), keys, found->second);
      return true;
    }
    positions[key] = keys.insert(keys.begin(), key);
    for (bytes += workload.get_value_bytes(key) + kItemOverheadBytes; bytes > kPageCount * kPageBytes;
         keys.pop_back()) {
      bytes -= workload.get_value_bytes(keys.back()) + kItemOverheadBytes;
      positions.erase(keys.back());
    }
    return false;
  });
}

double count_cache_misses(const Workload& workload, uint32_t local_pages) {
  CacheHarness harness(
      {.page_bytes = kPageBytes, .local_pages = local_pages, .remote_pages = kPageCount - local_pages});
  TestClient client(harness);
  return workload.count_misses([&](uint64_t key, bool is_set) {
    const std::string name = fmt::format("{:08x}", key);
    const bool is_hit = !is_set && client.get(name).has_value();
    if (!is_hit) client.set(name, std::string(workload.get_value_bytes(key), 'v'));
    harness.advance_time(std::chrono::milliseconds(1));
    harness.finish_requested_maintenance();
    return is_hit;
  });
}

class EvictionTest : public testing::TestWithParam<Workload> {};

TEST_P(EvictionTest, MissesRelativeToLru) {
  const Workload& workload = GetParam();
  const double lru_misses = count_lru_misses(workload);
  const double local_ratio = count_cache_misses(workload, kPageCount) / lru_misses;
  const double remote_ratio = count_cache_misses(workload, 52) / lru_misses;
  fmt::print("{}: {:.3f} of LRU's misses if local, {:.3f} if mostly remote\n", workload.name, local_ratio,
             remote_ratio);
  EXPECT_LT(std::max(local_ratio, remote_ratio), workload.max_miss_ratio_to_lru);
}

uint64_t draw_stable_key(uint64_t /*step*/, std::mt19937_64& random) {
  return draw_zipf(random, 0.9, 5 * kCapacity);
}

uint64_t draw_drifting_key(uint64_t step, std::mt19937_64& random) {
  return draw_zipf(random, 0.7, 0.7 * kCapacity) + (step / 10);
}

uint64_t draw_sale_key(uint64_t step, std::mt19937_64& random) {
  return step < kWarmUpCount ? draw_zipf(random, 0.8, 3 * kCapacity) + (1U << 30)
                             : draw_zipf(random, 0.5, 0.8 * kCapacity);
}

uint64_t draw_key_during_scan(uint64_t step, std::mt19937_64& random) {
  return step % 3 == 0 ? step + kFirstScanKey : draw_zipf(random, 0.8, 1.4 * kCapacity);
}

uint64_t draw_loop_key(uint64_t step, std::mt19937_64& /*random*/) { return step % (kCapacity * 5 / 4); }

// One request in 10 is for a large item. The others are a scan of small ones.
uint64_t draw_large_key_during_scan(uint64_t step, std::mt19937_64& random) {
  return step % 10 == 0 ? draw_zipf(random, 0.7, 1200) : step + kFirstScanKey;
}

uint64_t draw_mostly_cached_key(uint64_t /*step*/, std::mt19937_64& random) {
  return draw_zipf(random, 0.9, 1.8 * kCapacity);
}

// Sets have keys of their own.
uint64_t draw_key_by_operation(uint64_t step, std::mt19937_64& random) {
  return (2 * draw_mostly_cached_key(step, random)) + (step % 2);
}

uint32_t get_varied_size(uint64_t key) { return 25U << (hash_integer(key, 0) % 6); }
uint32_t get_bimodal_size(uint64_t key) { return hash_integer(key, 0) % 5 == 0 ? 3000 : 10; }
uint32_t get_scan_size(uint64_t key) { return key < kFirstScanKey ? 3000 : 10; }

INSTANTIATE_TEST_SUITE_P(
    Workloads, EvictionTest,
    testing::Values(Workload{"Zipf", 1, draw_stable_key},
                    Workload{"ZipfWithVariedSizes", 0.9, draw_stable_key, get_varied_size},
                    Workload{"ZipfWithBimodalSizes", 0.6, draw_stable_key, get_bimodal_size},
                    Workload{"LargeItemsDuringSmallScan", 1.8, draw_large_key_during_scan, get_scan_size},
                    Workload{"DriftingHotSet", 1.1, draw_drifting_key},
                    Workload{"NewHotSet", 1.2, draw_sale_key},
                    Workload{"ZipfWithScan", 0.7, draw_key_during_scan},
                    // A remote record has a tag, and remote segments keep more garbage to save transfers.
                    Workload{"ZipfWithOverwrites", 1.2, draw_mostly_cached_key, get_usual_size,
                             /*has_writes=*/true},
                    Workload{"ZipfWithUnreadOverwrites", 0.85, draw_key_by_operation, get_usual_size,
                             /*has_writes=*/true},
                    Workload{"Loop", 0.45, draw_loop_key}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace memtide
