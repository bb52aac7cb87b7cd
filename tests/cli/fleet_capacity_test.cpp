// What `drain` and `reserve` conclude from the servers' statuses.
#include <gtest/gtest.h>

#include "cli/control/borrower_losses.h"
#include "cli/control/reservation_plan.h"

namespace memtide {
namespace {

using nlohmann::json;

// Its one tenant has the server's name and 100 pages, of which `free_pages` are empty.
RunningServer make_server(const std::string& name, uint32_t free_pages) {
  const json tenant{{"name", name},       {"size_pages", 100},        {"floor_pages", 10},
                    {"local_pages", 100}, {"free_pages", free_pages}, {"idle_pages", free_pages}};
  return {{.name = name, .peer_address = name},
          {{"node", name},
           {"incarnation", name},
           {"zone", ""},
           {"mode", "fleet"},
           {"draining", false},
           {"page_bytes", kMiB},
           {"total_pages", 100},
           {"idle_pages", 0},
           {"tenants", json::array({tenant})},
           {"lent", json::array()},
           {"borrowed", json::array()}}};
}

// "shop" has 5 empty pages, and leases 50 at "lender". "spare" has 30 empty ones.
class FleetCapacityTest : public testing::Test {
 protected:
  FleetCapacityTest() {
    get_status(0)["borrowed"].push_back({{"node", "lender"}, {"tenant", "shop"}, {"page_count", 50}});
    get_status(1)["lent"].push_back({{"node", "shop"}, {"tenant", "shop"}, {"page_count", 50}});
  }
  json& get_status(size_t server) { return fleet_.servers[server].status; }
  uint64_t count_held_pages() const {
    return measure_progress(fleet_, "shop", split_reservation(fleet_, "shop", 150 * kMiB, {})).held_bytes /
           kMiB;
  }

  FleetStatus fleet_{
      .servers = {make_server("shop", 5), make_server("lender", 40), make_server("spare", 30)}};
};

TEST_F(FleetCapacityTest, DrainCountsOnlyTheIdlePagesWithinTheBorrowersReach) {
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).needed_bytes, 45 * kMiB);
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 30 * kMiB);
  for (const json& change : {json{{"zone", "west"}}, json{{"draining", true}}, json{{"mode", "local"}}}) {
    FleetStatus fleet = fleet_;
    fleet.servers[2].status.update(change);
    EXPECT_EQ(forecast_drain(fleet, get_status(1)).idle_bytes, 0) << change;
  }
}

TEST_F(FleetCapacityTest, DrainDoesNotCountAServerThatGossipDoesNotReach) {
  fleet_.split_addresses.insert("spare");
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 0);
}

TEST_F(FleetCapacityTest, DrainDoesNotCountEmptyPagesThatTheirTenantKeeps) {
  get_status(2)["tenants"][0]["idle_pages"] = 24;
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 24 * kMiB);
}

TEST_F(FleetCapacityTest, DrainExpectsAllBorrowersButOneToReplaceTheirEmptyPages) {
  fleet_.servers.push_back(make_server("empty", 90));
  get_status(1)["lent"].push_back({{"node", "spare"}, {"tenant", "spare"}, {"page_count", 40}});
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).needed_bytes, 85 * kMiB);
}

TEST_F(FleetCapacityTest, DrainCountsOnlyAsManyLendersAsABorrowerMayHave) {
  fleet_.servers.pop_back();
  for (int index = 0; index < 50; ++index) fleet_.servers.push_back(make_server(std::to_string(index), 1));
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 32 * kMiB);
  fleet_.servers.push_back(make_server("full", 0));
  get_status(0)["borrowed"].push_back({{"node", "full"}, {"tenant", "shop"}, {"page_count", 1}});
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 31 * kMiB);
}

TEST_F(FleetCapacityTest, DrainDoesNotExpectABorrowerToFindTheLargestOffers) {
  get_status(2)["tenants"][0]["idle_pages"] = 90;
  for (int index = 0; index < 400; ++index)
    fleet_.servers.push_back(make_server(fmt::format("full{}", index), 0));
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 90 * kMiB);
  for (int index = 0; index < 120; ++index)
    fleet_.servers.push_back(make_server(fmt::format("small{}", index), 1));
  EXPECT_EQ(forecast_drain(fleet_, get_status(1)).idle_bytes, 32 * kMiB);
  for (int index = 0; index < 40; ++index)
    fleet_.servers.push_back(make_server(fmt::format("large{}", index), 90));
  const DrainForecast forecast = forecast_drain(fleet_, get_status(1));
  EXPECT_GT(forecast.idle_bytes, forecast.needed_bytes);
}

TEST_F(FleetCapacityTest, ReservationDoesNotHoldThePagesOfACrashedOrDrainedLender) {
  EXPECT_EQ(count_held_pages(), 150);
  get_status(1)["draining"] = true;
  EXPECT_EQ(count_held_pages(), 100);
  fleet_.servers.erase(fleet_.servers.begin() + 1);
  EXPECT_EQ(count_held_pages(), 100);
}

TEST(TenantLossesTest, CountsRecallsAtReplacementsAndNotAtUnrelatedLenders) {
  const auto make_status = [](const json& page_counts) {
    json status{{"tenants", json::array({{{"name", "shop"}, {"evicted_items", 0}}})},
                {"losses", json::array()}};
    for (const auto& [lender, page_count] : page_counts.items()) {
      status["borrowed"].push_back(
          {{"tenant", "shop"}, {"lender_incarnation", lender}, {"page_count", page_count}});
    }
    return status;
  };
  const json before = make_status({{"drained", 50}, {"grown", 10}, {"unrelated", 10}});
  json after = make_status({{"grown", 30}, {"new", 28}, {"unrelated", 9}});
  for (const auto& [lender, item_count] :
       {std::pair("drained", 1), {"grown", 10}, {"new", 100}, {"unrelated", 1000}}) {
    after["losses"].push_back({{"tenant", "shop"},
                               {"lender_incarnation", lender},
                               {"recalled_items", item_count},
                               {"lender_lost_items", 0},
                               {"unreplaced_pages", 0}});
  }
  EXPECT_EQ(count_tenant_losses(before, after, "shop", "drained").get_total(), 111);
}

TEST(TenantLossesTest, CountsEvictionsThatBeginBesideFreePages) {
  const auto count_losses = [](double earlier_rate, uint32_t free_pages) {
    json before{{"tenants", json::array({{{"name", "shop"}, {"evicted_items", 5}}})},
                {"losses", json::array()}};
    json after = before;
    before["tenants"][0]["evictions_per_second"] = earlier_rate;
    after["tenants"][0].update({{"evicted_items", 105}, {"free_pages", free_pages}});
    return count_tenant_losses(before, after, "shop", "drained").evicted_count;
  };
  EXPECT_EQ(count_losses(0, 10), 100);
  EXPECT_EQ(count_losses(0, 0), 0);
  EXPECT_EQ(count_losses(1, 10), 0);
}

}  // namespace
}  // namespace memtide
