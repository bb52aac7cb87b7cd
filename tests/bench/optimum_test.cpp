#include "tools/bench/optimum/optimum.h"

#include <gmock/gmock.h>

#include <list>
#include <numeric>
#include <span>

#include "tests/bench/sample_workloads.h"
#include "tools/bench/optimum/allocation.h"
#include "tools/workload/lru_stack.h"

namespace memtide::bench {
namespace {

// The reference LRU stack: a list, most recent first.
struct ListStack {
  std::list<std::pair<KeyId, uint32_t>> items;

  std::optional<uint64_t> get_distance(KeyId key) const {
    uint64_t distance = 0;
    for (const auto& [item_key, item_bytes] : items) {
      distance += item_bytes;
      if (item_key == key) return distance;
    }
    return std::nullopt;
  }

  void erase_key(KeyId key) {
    items.remove_if([key](const auto& item) { return item.first == key; });
  }

  void push_key(KeyId key, uint32_t item_bytes) {
    erase_key(key);
    items.emplace_front(key, item_bytes);
  }

  void evict_to_capacity(uint64_t capacity_bytes) {
    while (!items.empty() && get_distance(items.back().first) > capacity_bytes) items.pop_back();
  }
};

double get_utility(const UtilityCurve& curve, size_t pages) {
  return curve[std::min(pages, curve.size() - 1)];
}

double search_best_utility(std::span<const UtilityCurve> curves, size_t budget_pages) {
  double best = 0;
  for (size_t pages = 0; !curves.empty() && pages <= budget_pages; ++pages) {
    best = std::max(
        best, get_utility(curves[0], pages) + search_best_utility(curves.subspan(1), budget_pages - pages));
  }
  return best;
}

double sum_utility(const std::vector<UtilityCurve>& curves, const std::vector<uint32_t>& pages) {
  return std::transform_reduce(curves.begin(), curves.end(), pages.begin(), 0.0, std::plus{}, get_utility);
}

// Has flat stretches and cliffs.
UtilityCurve make_random_curve(RandomEngine& engine, size_t max_pages) {
  UtilityCurve curve(1 + engine() % max_pages);
  for (size_t pages = 1; pages < curve.size(); ++pages) {
    curve[pages] = curve[pages - 1] + static_cast<double>(engine() % 3 == 0 ? engine() % 100 : 0);
  }
  return curve;
}

uint64_t count_sale_misses(const SystemResult& result, size_t tenant_index) {
  return result.tenants[tenant_index].phases[1].misses;
}

// Each item takes 1 KiB, so that a page holds 16.
std::string make_tenant_table(const std::string& name, const std::string& settings) {
  return fmt::format("[[tenant]]\nname = '{}'\nsize = '128KiB'\nvalue_size = '970B'\nprefill = 0\n{}\n", name,
                     settings);
}

TEST(LruStackTest, AgreesWithAList) {
  RandomEngine engine(1);
  LruStack stack;
  ListStack expected;
  for (int step = 0; step < 30'000; ++step) {
    const auto key = static_cast<KeyId>(engine() % 300);
    ASSERT_EQ(stack.get_distance(key), expected.get_distance(key)) << "step " << step;
    if (const uint64_t choice = engine() % 1000; choice < 900) {
      stack.push_key(key, 1 + choice);
      expected.push_key(key, 1 + choice);
    } else if (choice < 998) {
      stack.erase_key(key);
      expected.erase_key(key);
    } else {
      stack.evict_to_capacity(key * 100);
      expected.evict_to_capacity(key * 100);
    }
  }
}

TEST(AllocationTest, EqualsAnExhaustiveSearch) {
  RandomEngine engine(2);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<UtilityCurve> curves(1 + engine() % 4);
    for (UtilityCurve& curve : curves) curve = make_random_curve(engine, 10);
    const uint64_t budget_pages = engine() % 16;
    const std::vector<uint32_t> pages = allocate_pages(curves, budget_pages, 16);
    EXPECT_LE(std::reduce(pages.begin(), pages.end()), budget_pages);
    EXPECT_EQ(sum_utility(curves, pages), search_best_utility(curves, budget_pages)) << "trial " << trial;
  }
}

TEST(AllocationTest, HullsComeCloseToTheExactAllocation) {
  RandomEngine engine(3);
  std::vector<UtilityCurve> curves(200);
  for (UtilityCurve& curve : curves) curve = make_random_curve(engine, 40);
  const std::vector<uint32_t> pages = allocate_pages(curves, 1500, 64);
  EXPECT_LE(std::reduce(pages.begin(), pages.end()), 1500);
  EXPECT_GE(sum_utility(curves, pages), 0.999 * sum_utility(curves, allocate_pages(curves, 1500, 1500)));
}

TEST(OptimumTest, EqualsTheBestOfAllDivisionsOfMemory) {
  const Workload workload = make_workload(
      make_tenant_table("a", "floor = '16KiB'\nrate = 0\nkeys = 300\nphase.sale.rate = 300") +
      make_tenant_table("b", "floor = '16KiB'\nrate = 0\nkeys = 200\nalpha = 0.4\nphase.sale.rate = 200"));
  const auto count_misses = [&](size_t tenant_index, uint64_t pages) {
    ListStack stack;
    uint64_t misses = 0;
    for (const Request& request : list_requests(workload, workload.tenants[tenant_index], 1)) {
      if (!stack.get_distance(request.key)) ++misses;
      stack.push_key(request.key, kKiB);
      stack.evict_to_capacity(pages * workload.page_bytes);
    }
    return misses;
  };
  uint64_t expected = UINT64_MAX;
  for (uint64_t pages = 1; pages < 16; ++pages) {
    expected = std::min(expected, count_misses(0, pages) + count_misses(1, 16 - pages));
  }
  const SystemResult result = compute_optimum(workload, 2);
  EXPECT_EQ(count_sale_misses(result, 0) + count_sale_misses(result, 1), expected);
}

TEST(OptimumTest, CrossesACliffOnlyIfFloorsAllowIt) {
  const std::string loop =
      make_tenant_table("loop", "rate = 0\nkeys = 200\npattern = 'loop'\nphase.sale.rate = 500");
  const auto compute_result = [&](const std::string& floor) {
    return compute_optimum(
        make_workload(loop + make_tenant_table("idle", "rate = 0\nkeys = 1\nfloor = " + floor)), 1);
  };
  EXPECT_EQ(count_sale_misses(compute_result("'48KiB'"), 0), 200);
  const SystemResult blocked = compute_result("'64KiB'");
  EXPECT_EQ(count_sale_misses(blocked, 0), blocked.tenants[0].phases[1].gets);
}

TEST(OptimumTest, AddedMemoryStartsEmpty) {
  // Only one loop fits, and the busier one changes. An unbounded cache would never miss in the second phase.
  const std::string loop = "floor = '0'\nkeys = 200\npattern = 'loop'\n";
  const SystemResult result =
      compute_optimum(make_workload(make_tenant_table("first", loop + "rate = 900\nphase.sale.rate = 100") +
                                    make_tenant_table("second", loop + "rate = 100\nphase.sale.rate = 900")),
                      1);
  EXPECT_EQ(count_sale_misses(result, 0), result.tenants[0].phases[1].gets);
  EXPECT_EQ(count_sale_misses(result, 1), 200);
}

TEST(OptimumTest, WeightDecidesBetweenTenants) {
  const std::string loop = "floor = '0'\nkeys = 200\npattern = 'loop'\n";
  const SystemResult result =
      compute_optimum(make_workload(make_tenant_table("busy", loop + "rate = 900") +
                                    make_tenant_table("costly", loop + "rate = 300\nweight = 10")),
                      1);
  EXPECT_EQ(count_sale_misses(result, 1), 0);
}

TEST(OptimumTest, ExpiredAndDeletedKeysMiss) {
  const SystemResult result =
      compute_optimum(make_workload(make_tenant_table("expiring", "rate = 1000\nkeys = 3\nttl = '2s'") +
                                    make_tenant_table("deleting", "rate = 1000\nkeys = 1\ndeletes = 0.25")),
                      1);
  EXPECT_EQ(count_sale_misses(result, 0), 3 * 5);
  EXPECT_NEAR(count_sale_misses(result, 1) / static_cast<double>(result.tenants[1].phases[1].gets), 0.25,
              0.02);
}

}  // namespace
}  // namespace memtide::bench
