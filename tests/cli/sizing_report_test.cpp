// From a tenant's intervals to the advice, in simulated time.
#include "cli/inspection/sizing_report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/usage/usage_history.h"

namespace memtide {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr UnixSeconds kStartTime = 1'800'000'000;  // The start of an hour.
constexpr uint32_t kSizePages = 1000;

// A server with the tenant "shop" of kSizePages.
struct ServerHistory {
  // The tenant reads a working set in a loop, and holds all of it if `can_borrow`.
  void record_minutes(int minute_count, uint32_t working_set_pages, uint64_t gets_per_minute = 60'000) {
    const uint32_t held_pages = can_borrow ? std::max(working_set_pages, kSizePages) : kSizePages;
    const auto edge_pages = static_cast<double>(working_set_pages);
    for (; minute_count > 0; --minute_count, now += 60) {
      history.record_intervals(
          {{.tenant = "shop",
            .page_bytes = kMiB,
            .size_pages = kSizePages,
            .held_pages = held_pages,
            .active_pages = active_pages,
            .seconds = 60,
            .gets = gets_per_minute,
            .misses = working_set_pages > held_pages ? gets_per_minute : 0,
            .misses_avoided = held_pages > kSizePages ? static_cast<double>(gets_per_minute) : 0,
            .curve = {{edge_pages - 1, 1}, {edge_pages, 0.01}}}},
          now);
    }
  }
  std::string format_document(UnixSeconds since = 0) const { return format_usage(history, config, since); }

  Config config{.tenants = {{.name = "shop", .size_bytes = kSizePages * kMiB}}};
  bool can_borrow = true;
  uint32_t active_pages = 0;
  UsageHistory history;
  UnixSeconds now = kStartTime;
};

auto is_headroom_above(uint64_t mebibytes) {
  return AllOf(Ge(mebibytes * kMiB), Le(mebibytes * kMiB * 13 / 10));
}

TEST(SizingReportTest, TenantShrinksToItsWorkingSet) {
  ServerHistory server;
  server.record_minutes(600, 200);
  const SizingReport report = make_sizing_report({server.format_document()});
  EXPECT_THAT(report.tenants.at(0).suggested_bytes, is_headroom_above(200));
  EXPECT_EQ(report.tenants.at(0).get_advice(), "shrink");
  EXPECT_EQ(report.total.seconds, 36'000);
}

TEST(SizingReportTest, RecentItemsAreNeededAlsoWithoutHits) {
  ServerHistory carts{.active_pages = 500};
  carts.record_minutes(120, 1, /*gets_per_minute=*/0);
  EXPECT_THAT(make_sizing_report({carts.format_document()}).tenants.at(0).suggested_bytes,
              is_headroom_above(500));
  ServerHistory loop{.can_borrow = false, .active_pages = kSizePages};
  loop.record_minutes(120, 3 * kSizePages);
  EXPECT_EQ(make_sizing_report({loop.format_document()}).tenants.at(0).get_advice(), "keep");
}

TEST(SizingReportTest, RowsThatIgnoreUnreadItemsKeepTheirTotalsAndGiveNoAdvice) {
  ServerHistory server;
  server.record_minutes(600, 200);
  nlohmann::json document = server.history.encode_periods();
  for (nlohmann::json& row : document.at("tenants").at("shop")) row.erase(8);
  server.history = UsageHistory::decode_periods(UsageHistory::decode_periods(document).encode_periods());
  const SizingReport report = make_sizing_report({server.format_document()});
  EXPECT_EQ(report.tenants.at(0).get_advice(), "unknown");
  EXPECT_EQ(report.total.seconds, 36'000);
  server.record_minutes(60, 200);
  EXPECT_EQ(make_sizing_report({server.format_document()}).tenants.at(0).get_advice(), "shrink");
}

TEST(SizingReportTest, LessHistoryThanIdleAgeGivesNoAdvice) {
  ServerHistory server;
  server.record_minutes(59, 200);
  const SizingReport report = make_sizing_report({server.format_document()});
  EXPECT_EQ(report.tenants.at(0).get_advice(), "unknown");
  EXPECT_EQ(report.shared_need_bytes, kSizePages * kMiB);
}

TEST(SizingReportTest, SuggestedSizeIsNotBelowTheFloor) {
  ServerHistory server;
  server.config.tenants[0].floor_bytes = 500 * kMiB;
  server.record_minutes(600, 200);
  EXPECT_EQ(make_sizing_report({server.format_document()}).tenants.at(0).suggested_bytes, 500 * kMiB);
}

TEST(SizingReportTest, ShortSaleSetsTheNeedUntilItLeavesThePeriod) {
  ServerHistory server;
  server.record_minutes(30, 200);
  server.record_minutes(2, 3000);
  server.record_minutes(7 * 24 * 60, 200);
  const TenantSizing tenant = make_sizing_report({server.format_document()}).tenants.at(0);
  EXPECT_EQ(tenant.needed_bytes, 3000 * kMiB);
  EXPECT_EQ(tenant.get_advice(), "grow");
  EXPECT_EQ(tenant.misses_avoided, 120'000);
  EXPECT_EQ(make_sizing_report({server.format_document(server.now - 24 * 3600)}).tenants.at(0).get_advice(),
            "shrink");
}

TEST(SizingReportTest, TenantThatCannotBorrowGrowsAndOneThatFitsKeepsItsSize) {
  ServerHistory starved{.can_borrow = false};
  starved.record_minutes(60, 1500);
  const TenantSizing tenant = make_sizing_report({starved.format_document()}).tenants.at(0);
  EXPECT_THAT(tenant.suggested_bytes, is_headroom_above(1500));
  EXPECT_NEAR(tenant.avoidable_misses, 0.99 * 60 * 60'000, 1);
  ServerHistory fitting;
  fitting.record_minutes(60, 950);
  EXPECT_EQ(make_sizing_report({fitting.format_document()}).tenants.at(0).suggested_bytes, kSizePages * kMiB);
}

TEST(SizingReportTest, PeaksInDifferentHoursShareMemoryOnlyIfTheServersTrade) {
  ServerHistory day;
  day.record_minutes(60, 1500);
  day.record_minutes(60, 100);
  ServerHistory night;
  night.config.node.name = "night";
  night.record_minutes(60, 100);
  night.record_minutes(60, 1500);
  SizingReport report = make_sizing_report({day.format_document(), night.format_document()});
  EXPECT_EQ(report.tenants.at(0).shard_count, 2);
  EXPECT_EQ(report.total.needed_bytes, 3000 * kMiB);
  EXPECT_THAT(report.shared_need_bytes - 1500 * kMiB, is_headroom_above(100));
  night.config.node.zone = "west";
  EXPECT_EQ(make_sizing_report({day.format_document(), night.format_document()}).shared_need_bytes,
            3000 * kMiB);
}

TEST(SizingReportTest, ShardOfAnEarlierReleaseNeedsItsSize) {
  ServerHistory server;
  server.record_minutes(60, 200);
  nlohmann::json usage = nlohmann::json::parse(server.format_document());
  usage.at("tenants").at(0).erase("has_enough_history");
  const SizingReport report = make_sizing_report({usage.dump()});
  EXPECT_EQ(report.tenants.at(0).get_advice(), "unknown");
  EXPECT_EQ(report.tenants.at(0).needed_bytes, kSizePages * kMiB);
  EXPECT_EQ(report.tenants.at(0).suggested_bytes, kSizePages * kMiB);
  EXPECT_EQ(report.shared_need_bytes, kSizePages * kMiB);
}

TEST(SizingReportTest, HistorySurvivesEncodingAndIsBounded) {
  ServerHistory server;
  server.record_minutes(40 * 24 * 60, 200);
  EXPECT_LE(server.history.count_periods(), 35 * 24 + 1);
  const std::string document = server.format_document();
  server.history = UsageHistory::decode_periods(server.history.encode_periods());
  EXPECT_EQ(server.format_document(), document);
}

}  // namespace
}  // namespace memtide
