// Which remote items move home.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

constexpr uint32_t kItemCount = 24'000;
constexpr uint32_t kLocalItemCount = 7000;  // About.
constexpr size_t kValueBytes = 400;

enum class Order : uint8_t { kCyclic, kShuffled, kRandom };

class PromotionTest : public testing::TestWithParam<std::tuple<Order, uint32_t>> {
 protected:
  PromotionTest() { store_range(client_, 0, kItemCount, kValueBytes); }

  // Makes `count` reads of the first `count` items. Returns by how much `counter` has risen for each.
  double read_items(Order order, uint32_t count, Counter counter) {
    std::vector<uint32_t> indexes(count);
    std::iota(indexes.begin(), indexes.end(), 0);
    if (order == Order::kShuffled) std::ranges::shuffle(indexes, random_);
    if (order == Order::kRandom) std::ranges::generate(indexes, [&] { return random_() % count; });
    const uint64_t initial_count = harness_.get_counter(counter);
    for (const uint32_t index : indexes) {
      EXPECT_EQ(count_hits(client_, index, 1, kValueBytes), 1);
      harness_.finish_requested_maintenance();
    }
    return static_cast<double>(harness_.get_counter(counter) - initial_count) / count;
  }

  CacheHarness harness_{{.page_bytes = 64 * kKiB, .local_pages = 64, .remote_pages = 400}};
  TestClient client_{harness_};
  std::mt19937 random_{1};
};

INSTANTIATE_TEST_SUITE_P(, PromotionTest,
                         testing::Combine(testing::Values(Order::kCyclic, Order::kShuffled, Order::kRandom),
                                          testing::Values(kLocalItemCount / 16, kLocalItemCount / 2)));

TEST_P(PromotionTest, ADemotedHotSetComesHome) {
  const auto [order, hot_count] = GetParam();
  ASSERT_GT(read_items(order, hot_count, Counter::kRemoteHits), 0.8);
  for (int pass = 0; pass < 10; ++pass) read_items(order, hot_count, Counter::kRemoteHits);
  EXPECT_LT(read_items(order, hot_count, Counter::kRemoteHits), 0.1);
}

TEST_F(PromotionTest, UniformReadsOfMoreThanTheLocalSizePromoteAlmostNothing) {
  for (const Order order : {Order::kCyclic, Order::kRandom}) {
    for (int pass = 0; pass < 3; ++pass)
      EXPECT_LT(read_items(order, kItemCount, Counter::kPromotedItems), 0.005);
  }
}

TEST_F(PromotionTest, PromotionsEndOnceALargerHotSetFillsTheLocalPages) {
  constexpr uint32_t kHotCount = 3 * kLocalItemCount / 2;
  for (int pass = 0; pass < 15; ++pass) read_items(Order::kRandom, kHotCount, Counter::kPromotedItems);
  EXPECT_LT(read_items(Order::kRandom, kHotCount, Counter::kPromotedItems), 0.02);
  EXPECT_LT(read_items(Order::kRandom, kHotCount, Counter::kRemoteHits), 0.6);
}

}  // namespace
}  // namespace memtide
