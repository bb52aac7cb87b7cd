// A tenant's totals over the statuses of several servers.
#include "admin/fleet/fleet_summary.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using nlohmann::json;

RunningServer make_server(const std::string& name, const std::string& shard, bool is_serving) {
  const json tenant = {{"name", "carts"}, {"shard", shard}, {"serving", is_serving}, {"size_pages", 8}};
  return {{.name = name}, {{"page_bytes", kMiB}, {"tenants", json::array({tenant})}}};
}

TEST(FleetSummaryTest, AMovingShardCountsOnceAtTheServerThatServesIt) {
  const FleetStatus fleet{.servers = {make_server("a", "b", /*is_serving=*/false),
                                      make_server("b", "b", /*is_serving=*/true),
                                      make_server("c", "c", /*is_serving=*/true)}};
  const json tenant = summarize_tenants(fleet).at(0);
  EXPECT_EQ(tenant["nodes"], json::array({"b", "c"}));
  EXPECT_EQ(tenant["size_bytes"], 16 * kMiB);
  EXPECT_EQ(summarize_tenants(fleet, /*combines_shards=*/false).size(), 2);
}

TEST(FleetSummaryTest, AShardCountsOnceWhileNeitherServerServesIt) {
  const FleetStatus fleet{
      .servers = {make_server("a", "b", /*is_serving=*/false), make_server("b", "b", /*is_serving=*/false)}};
  EXPECT_EQ(summarize_tenants(fleet).at(0)["size_bytes"], 8 * kMiB);
}

}  // namespace
}  // namespace memtide
