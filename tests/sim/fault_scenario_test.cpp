#include "tools/sim/faults/fault_scenario.h"

#include <gtest/gtest.h>

namespace memtide::sim {
namespace {

class FaultScenarioTest : public testing::TestWithParam<PolicyKind> {};

TEST_P(FaultScenarioTest, PromisesHoldForFixedSeeds) {
  std::map<std::string, uint64_t> event_counts;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const ScenarioResult result = run_fault_scenario({.seed = seed, .policy = GetParam()});
    EXPECT_EQ(result.violation, std::nullopt) << "seed " << seed;
    for (const auto& [name, count] : result.event_counts) {
      event_counts[name] += count;
    }
  }
  for (const auto& [name, count] : event_counts) {
    EXPECT_GT(count, 0) << name;
  }
}

TEST_P(FaultScenarioTest, SeedReproducesTheRun) {
  const auto get_digest = [](uint64_t seed) {
    return run_fault_scenario({.seed = seed, .policy = GetParam()}).message_digest;
  };
  EXPECT_EQ(get_digest(7), get_digest(7));
  EXPECT_NE(get_digest(7), get_digest(8));
}

// A member that is missing from a visit_state changes a later message. The random policy saves no state.
TEST_P(FaultScenarioTest, UpgradesKeepThePromisesAndChangeNoMessage) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    const ScenarioResult result =
        run_fault_scenario({.seed = seed, .policy = GetParam(), .upgrade_rate = 0.03});
    EXPECT_EQ(result.violation, std::nullopt);
    EXPECT_GT(result.upgrade_count, 10);
    if (GetParam() == PolicyKind::kProduction) {
      EXPECT_EQ(result.message_digest, run_fault_scenario({.seed = seed}).message_digest);
    }
  }
}

TEST_P(FaultScenarioTest, PromisesHoldWhileTenantsMove) {
  uint64_t adopted_page_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    const ScenarioResult result =
        run_fault_scenario({.seed = seed, .policy = GetParam(), .moves_tenants = true});
    EXPECT_EQ(result.violation, std::nullopt);
    adopted_page_count += result.event_counts.at("pages adopted");
    if (GetParam() == PolicyKind::kProduction && seed <= 6) {
      EXPECT_EQ(
          run_fault_scenario({.seed = seed, .upgrade_rate = 0.03, .moves_tenants = true}).message_digest,
          result.message_digest);
    }
  }
  EXPECT_GT(adopted_page_count, 100);
}

INSTANTIATE_TEST_SUITE_P(Policies, FaultScenarioTest,
                         testing::Values(PolicyKind::kProduction, PolicyKind::kRandom), [](const auto& test) {
                           return test.param == PolicyKind::kRandom ? "Random" : "Production";
                         });

}  // namespace
}  // namespace memtide::sim
