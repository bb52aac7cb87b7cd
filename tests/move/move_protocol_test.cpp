#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/log.h"
#include "tests/move/move_simulation.h"

namespace memtide {
namespace {

// After any faults, the tenant must be able to move again.
void heal_and_move(MoveSimulation& simulation) {
  simulation.heal_fleet();
  ASSERT_EQ(simulation.get_violation(), "");
  const size_t home = simulation.find_serving_server().value();
  const size_t destination = home == 0 ? 1 : 0;
  const Result<MoveSummary> moved = simulation.move_tenant(home, destination);
  ASSERT_TRUE(moved) << moved.error();
  simulation.heal_fleet();
  ASSERT_EQ(simulation.get_violation(), "");
  ASSERT_EQ(simulation.find_serving_server(), destination);
}

class MoveProtocolTest : public testing::Test {
 protected:
  MoveProtocolTest() { set_log_level("error"); }
};

TEST_F(MoveProtocolTest, ATenantMovesThereAndBackWithItsItems) {
  MoveSimulation simulation(1, {});
  for (const auto& [source, destination] : {std::pair(0, 1), {1, 0}, {0, 2}, {2, 1}}) {
    const Result<MoveSummary> moved = simulation.move_tenant(source, destination);
    ASSERT_TRUE(moved) << moved.error();
    EXPECT_GT(moved->pause_time, Duration::zero());
  }
  heal_and_move(simulation);
  EXPECT_EQ(simulation.get_counts().warm_arrival_count, 5);
}

TEST_F(MoveProtocolTest, SlowRoundsAbortAMoveOnlyAtTheChannelsHighestRate) {
  MoveSimulation simulation(1, {});
  simulation.set_required_raise_count(MoveSimulation::kMaxRaiseCount);
  const Result<MoveSummary> moved = simulation.move_tenant(0, 1);
  ASSERT_TRUE(moved) << moved.error();
  simulation.heal_fleet();
  simulation.set_required_raise_count(MoveSimulation::kMaxRaiseCount + 1);
  const Result<MoveSummary> aborted = simulation.move_tenant(1, 0);
  ASSERT_FALSE(aborted);
  EXPECT_TRUE(aborted.error().find("faster than it can be copied") != std::string::npos) << aborted.error();
  simulation.heal_fleet();
  EXPECT_EQ(simulation.get_violation(), "");
}

class FaultAtEveryStepTest : public MoveProtocolTest,
                             public testing::WithParamInterface<std::tuple<MoveFault, size_t>> {};

TEST_P(FaultAtEveryStepTest, OneServerServesTheLatestValues) {
  const auto [kind, server] = GetParam();
  std::array<uint32_t, 2> home_counts{};
  for (uint32_t step = 0;; ++step) {
    SCOPED_TRACE(step);
    MoveSimulation simulation(step, {{step, {kind, server}}});
    const bool has_moved = simulation.move_tenant(0, 1).has_value();
    const bool has_struck = simulation.get_step_count() > step;
    simulation.heal_fleet();
    ASSERT_EQ(simulation.get_violation(), "");
    ASSERT_TRUE(!has_moved || simulation.find_serving_server() == 1);
    ++home_counts.at(simulation.find_serving_server().value());
    ASSERT_NO_FATAL_FAILURE(heal_and_move(simulation));
    if (!has_struck) break;
  }
  EXPECT_GT(home_counts[0], 3);
  EXPECT_GT(home_counts[1], 3);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultAtEveryStepTest,
                         testing::Combine(testing::ValuesIn(kMoveFaults), testing::Values(0, 1)));

// Known issue: the source gives its items up at the commit, before the destination serves them.
TEST_F(MoveProtocolTest, ACrashOfTheDestinationNeverEmptiesTheTenant) {
  uint32_t empty_arrival_count = 0;
  for (uint32_t step = 0;; ++step) {
    MoveSimulation simulation(step, {{step, {MoveFault::kKill, 1}}});
    std::ignore = simulation.move_tenant(0, 1);
    if (simulation.get_step_count() <= step) break;
    simulation.heal_fleet();
    if (simulation.get_counts().warm_arrival_count == 0)
      empty_arrival_count += simulation.get_counts().empty_arrival_count;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(empty_arrival_count, 0), "empty_arrival_count");
}

class OverlappingFaultsTest : public MoveProtocolTest, public testing::WithParamInterface<uint64_t> {};

// The next move starts while the faults and the queries of the previous ones continue.
TEST_P(OverlappingFaultsTest, OneOfThreeServersServesTheLatestValues) {
  constexpr uint64_t kSeedCount = 40;
  MoveSimulation::Counts totals;
  for (uint64_t seed = GetParam() * kSeedCount; seed < (GetParam() + 1) * kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::map<uint32_t, MoveSimulation::PlannedFault> faults;
    for (uint32_t step = random() % 100; step < 500; step += 1 + (random() % (random() % 2 == 0 ? 10 : 150)))
      faults[step] = {kMoveFaults.at(random() % kMoveFaults.size()), random() % MoveSimulation::kServerCount};
    MoveSimulation simulation(seed, faults);
    for (int count = 0; count < 30 && simulation.get_step_count() < 500; ++count) {
      const size_t source = simulation.find_serving_server().value_or(0);
      if (!simulation.move_tenant(source, (source + 1 + (random() % 2)) % MoveSimulation::kServerCount))
        simulation.sleep_for(std::chrono::milliseconds(random() % 1000));
    }
    ASSERT_NO_FATAL_FAILURE(heal_and_move(simulation));
    totals.empty_arrival_count += simulation.get_counts().empty_arrival_count;
    totals.discarded_count += simulation.get_counts().discarded_count;
    totals.queried_commit_count += simulation.get_counts().queried_commit_count;
  }
  EXPECT_GT(totals.empty_arrival_count, 0);
  EXPECT_GT(totals.discarded_count, 0);
  EXPECT_GT(totals.queried_commit_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingFaultsTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace memtide
