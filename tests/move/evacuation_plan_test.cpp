// What `evacuate` and `endpoints` conclude from the servers' statuses.
#include "cli/control/evacuation_plan.h"

#include <gmock/gmock.h>

#include "cli/inspection/tenant_endpoints.h"

namespace memtide {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// `tenants` has each one's size in GiB.
RunningServer make_server(const std::string& name, uint64_t free_gib,
                          const std::map<std::string, uint32_t>& tenants = {}) {
  RunningServer server{{.name = name, .peer_address = name + ":7400", .page_bytes = kMiB},
                       {{"mode", "fleet"},
                        {"draining", false},
                        {"free_bytes", free_gib * 1024 * kMiB},
                        {"tenants", json::array()},
                        {"moves", json::array()}}};
  for (const auto& [tenant, size_gib] : tenants) {
    server.status["tenants"].push_back({{"name", tenant},
                                        {"shard", name},
                                        {"listen", "0.0.0.0:11211"},
                                        {"warming", nullptr},
                                        {"size_pages", size_gib * 1024},
                                        {"local_pages", 1024},
                                        {"remote_pages", 0}});
  }
  return server;
}

// Evacuates the first server.
std::string describe_plan(const FleetStatus& fleet) {
  const Result<std::vector<PlannedMove>> plan = plan_evacuation(fleet.servers.front(), fleet);
  if (!plan) return plan.error();
  std::string text;
  for (const auto& [tenant, destination] : *plan) text += fmt::format("{}>{} ", tenant, destination);
  return text;
}

TEST(EvacuationPlanTest, PlacesTheLargestTenantFirstAndCountsEarlierMoves) {
  FleetStatus fleet{
      {make_server("a", 99, {{"carts", 4}, {"feed", 8}}), make_server("b", 5), make_server("c", 10)}};
  EXPECT_EQ(describe_plan(fleet), "feed>c carts>b ");
  fleet.servers[1] = make_server("b", 3);
  EXPECT_THAT(describe_plan(fleet), HasSubstr(R"(no server has room for tenant "carts")"));
}

TEST(EvacuationPlanTest, CountsThePagesThatATenantHasGained) {
  FleetStatus fleet{{make_server("a", 0, {{"carts", 4}}), make_server("b", 5)}};
  fleet.servers[0].status["tenants"][0]["local_pages"] = 6 * 1024;
  EXPECT_THAT(describe_plan(fleet), HasSubstr("too little memory: 1"));
}

TEST(EvacuationPlanTest, ATenantWithGainedPagesFollowsItsNeighborsUnlessADestinationHasThemIdle) {
  FleetStatus fleet{{make_server("a", 0, {{"carts", 4}, {"archive", 3}, {"feed", 20}}), make_server("b", 50),
                     make_server("c", 9)}};
  fleet.servers[0].status["tenants"][1]["local_pages"] = 6 * 1024;
  fleet.servers[2].status["idle_pages"] = (2 * 1024) - 1;
  EXPECT_EQ(describe_plan(fleet), "feed>b archive>b carts>b ");
  fleet.servers[2].status["idle_pages"] = 2 * 1024;
  EXPECT_EQ(describe_plan(fleet), "carts>c feed>b archive>b ");
}

TEST(EvacuationPlanTest, NamesWhatExcludesEachServer) {
  FleetStatus fleet{{make_server("a", 0, {{"carts", 4}}), make_server("b", 9, {{"carts", 4}}),
                     make_server("c", 9), make_server("d", 9), make_server("e", 9)}};
  fleet.servers[2].status["draining"] = true;
  fleet.servers[3].node.zone = "west";
  fleet.servers[4].status["moves"].push_back({{"tenant", "carts"}});
  EXPECT_THAT(describe_plan(fleet),
              HasSubstr("a shard of that tenant: 2; another zone or page_size: 1; drained: 1"));
}

TEST(EvacuationPlanTest, AShardReturnsToTheServerOfItsName) {
  FleetStatus fleet{{make_server("a", 0, {{"carts", 4}}), make_server("b", 5), make_server("c", 50)}};
  fleet.servers[0].status["tenants"][0]["shard"] = "b";
  EXPECT_EQ(describe_plan(fleet), "carts>b ");
}

TEST(TenantEndpointsTest, AMovedShardKeepsItsNameAndPosition) {
  FleetStatus fleet{{make_server("b", 0, {{"carts", 4}}), make_server("c", 0, {{"carts", 4}})}};
  fleet.servers[1].status["tenants"][0]["shard"] = "a";
  const TenantEndpoints endpoints = list_endpoints(fleet, "carts");
  EXPECT_THAT(format_twemproxy_pools(endpoints).value(),
              HasSubstr("- \"c:11211:1 a\"\n    - \"b:11211:1 b\"\n"));
  EXPECT_EQ(json::parse(format_mcrouter_pools(endpoints))["pools"]["carts"]["servers"],
            json({"c:11211", "b:11211"}));
}

TEST(TenantEndpointsTest, OnlyAnAbsentServerWithTheTenantMakesThePoolIncomplete) {
  FleetStatus fleet{{make_server("a", 0, {{"carts", 4}})}};
  fleet.stopped.push_back({{.node = {.name = "evacuated"}}});
  fleet.unreachable.push_back(
      {{.node = {.name = "dead"}, .summary = {.tenant_count = 1, .tenant_names = {"feed"}}}});
  EXPECT_TRUE(list_endpoints(fleet, "carts").problems.empty());
  EXPECT_THAT(list_endpoints(fleet, "").problems, ElementsAre(HasSubstr("dead")));
}

}  // namespace
}  // namespace memtide
