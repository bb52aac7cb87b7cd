#include <gtest/gtest.h>

#include <chrono>
#include <vector>

#include "market/auction/herding_limits.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kNow(1h);
constexpr uint32_t kIdlePages = 100;

// The buyers, one on each server, that keep an offer of kIdlePages.
size_t count_requesters(uint32_t member_count, Duration age, uint32_t size_pages, bool was_refused) {
  size_t requester_count = 0;
  for (uint64_t seed = 0; seed < member_count; ++seed) {
    std::vector<Offer> offers{{.lender = 7, .supply = {kIdlePages, kIdlePages}, .time = kNow - age}};
    thin_offers(offers, member_count, {seed, size_pages, was_refused}, kNow);
    requester_count += offers.size();
  }
  return requester_count;
}

TEST(HerdingTest, RequestersOfAScarceOfferDoNotGrowWithTheFleet) {
  for (const uint32_t member_count : {100, 1000}) {
    EXPECT_GT(count_requesters(member_count, 5s, 1000, false), 0);
    EXPECT_LT(count_requesters(member_count, 5s, 1000, false), 10);
  }
}

TEST(HerdingTest, EveryServerSeesAnOfferThatIsNewOrPlentifulOrInASmallFleet) {
  EXPECT_EQ(count_requesters(1000, 300ms, 1000, true), 1000);
  EXPECT_EQ(count_requesters(1000, 5s, 10, false), 1000);
  EXPECT_EQ(count_requesters(20, 5s, 1000, true), 20);
}

TEST(HerdingTest, ManyTenantsOverloadALenderAndOneFastSurgeDoesNot) {
  LenderLoad load;
  for (int request = 0; request < 100; ++request) load.record_request({1, 1}, kNow);
  EXPECT_FALSE(load.is_overloaded(kNow));
  for (Incarnation borrower = 1; borrower < 100; ++borrower) load.record_request({borrower, 1}, kNow);
  EXPECT_TRUE(load.is_overloaded(kNow));
  EXPECT_FALSE(load.is_overloaded(kNow + 2s));
}

}  // namespace
}  // namespace memtide
