#include <gmock/gmock.h>

#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

class GossipTest : public ScriptedFleetTest {
 protected:
  GossipTest() { checks_steps = false; }

  // Returns false unless every running server has `member_count` members within `timeout`.
  bool wait_for_member_count(uint32_t member_count, Duration timeout) {
    const auto has_converged = [&] {
      for (size_t server = 0; server < fleet.get_server_count(); ++server) {
        if (fleet.get_process(server) != nullptr && get_status(server).member_count != member_count) {
          return false;
        }
      }
      return true;
    };
    Duration elapsed{};
    for (; elapsed < timeout && !has_converged(); elapsed += 100ms) {
      run_for(100ms);
    }
    return has_converged();
  }

  // Servers below `boundary` form one side.
  void partition_fleet(size_t boundary) {
    for (size_t left = 0; left < boundary; ++left) {
      for (size_t right = boundary; right < fleet.get_server_count(); ++right) {
        fleet.get_network().block_link(left, right);
        fleet.get_network().block_link(right, left);
      }
    }
  }
};

TEST_F(GossipTest, ThousandServersJoinThroughOneSeedAndThenSendLittle) {
  fleet.get_network().set_conditions({.max_delay = 5ms, .loss_probability = 0.02});
  start_servers(1000);
  ASSERT_TRUE(wait_for_member_count(1000, 10s));
  run_for(1s);
  const uint64_t seed_count = get_status(0).counters.gossip_messages_sent;
  const uint64_t member_count = get_status(500).counters.gossip_messages_sent;
  run_for(3s);
  EXPECT_LE(get_status(0).counters.gossip_messages_sent - seed_count, 3 * 20);
  EXPECT_LE(get_status(500).counters.gossip_messages_sent - member_count, 3 * 10);
}

TEST_F(GossipTest, ServersJoinWhenTheSeedStartsLast) {
  start_servers(20);
  fleet.crash_server(0);
  run_for(30s);
  fleet.start_server(0);
  EXPECT_TRUE(wait_for_member_count(20, 5s));
}

TEST_F(GossipTest, DeadMembersDisappear) {
  start_servers(100);
  ASSERT_TRUE(wait_for_member_count(100, 10s));
  for (size_t server = 0; server < 33; ++server) {
    fleet.crash_server(server);
  }
  EXPECT_TRUE(wait_for_member_count(67, 15s));
}

TEST_F(GossipTest, DeadMembersReachNewcomersAndAreForgottenEverywhere) {
  start_servers(20);
  ASSERT_TRUE(wait_for_member_count(20, 10s));
  fleet.crash_server(7);
  fleet.shut_down_server(8);
  run_for(1h);
  start_servers(1);
  run_for(3s);
  const sim::ServerProcess& newcomer = *fleet.get_process(20);
  const std::vector<MemberSnapshot> members = newcomer.get_tracker().get_members();
  const auto dead = std::ranges::find(members, MemberState::kDead, &MemberSnapshot::state);
  ASSERT_NE(dead, members.end());
  EXPECT_THAT(dead->summary.tenant_names, testing::ElementsAre("first", "second"));
  EXPECT_NEAR(to_seconds(newcomer.get_local_time() - dead->departure_time), 3600, 10);

  run_step(20, [](Tracker& tracker, TimePoint now) { EXPECT_TRUE(tracker.forget_server("cache-007", now)); });
  run_for(3s);
  for (size_t server = 9; server <= 20; ++server) {
    EXPECT_EQ(get_status(server).membership.dead_count, 0);
    EXPECT_EQ(get_status(server).membership.stopped_count, 1);
  }
  const uint64_t message_count = get_status(9).counters.gossip_messages_sent;
  run_for(10s);
  EXPECT_LE(get_status(9).counters.gossip_messages_sent - message_count, 10 * 6);
  fleet.start_server(7);
  EXPECT_TRUE(wait_for_member_count(20, 5s));
}

TEST_F(GossipTest, ForgottenServerThatIsRunningJoinsAgain) {
  start_servers(5);
  ASSERT_TRUE(wait_for_member_count(5, 10s));
  run_step(0, [](Tracker& tracker, TimePoint now) { EXPECT_TRUE(tracker.forget_server("cache-003", now)); });
  EXPECT_EQ(get_status(0).member_count, 4);
  EXPECT_TRUE(wait_for_member_count(5, 5s));
}

TEST_F(GossipTest, RestoredRecordsYieldToTheFleetsAndAMovedServerIsForgotten) {
  start_servers(5);
  ASSERT_TRUE(wait_for_member_count(5, 10s));
  std::vector<MemberSnapshot> members = fleet.get_process(4)->get_tracker().get_members();
  members.front().node = {.incarnation = 1, .name = "cache-002", .peer_address = "former-address:7400"};
  fleet.start_server(4);
  run_step(4, [&](Tracker& tracker, TimePoint) { tracker.restore_members(members); });
  EXPECT_EQ(get_status(4).membership.dead_count, 5);
  for (int step = 0; step < 30; ++step) {
    run_for(100ms);
    EXPECT_EQ(std::ranges::count(fleet.get_process(1)->get_tracker().get_members(), MemberState::kAlive,
                                 &MemberSnapshot::state),
              5);
  }
  for (size_t server = 0; server < 5; ++server) EXPECT_EQ(get_status(server).membership.dead_count, 0);
}

TEST_F(GossipTest, SeedIsUnreachableWhileItIsDeadAndNotForgotten) {
  start_servers(3);
  ASSERT_TRUE(wait_for_member_count(3, 10s));
  EXPECT_THAT(get_status(1).membership.unreachable_seeds, testing::IsEmpty());
  fleet.crash_server(0);
  ASSERT_TRUE(wait_for_member_count(2, 15s));
  EXPECT_THAT(get_status(1).membership.unreachable_seeds, testing::ElementsAre(sim::get_server_address(0)));
  run_step(1, [](Tracker& tracker, TimePoint now) { EXPECT_TRUE(tracker.forget_server("cache-000", now)); });
  EXPECT_THAT(get_status(1).membership.unreachable_seeds, testing::IsEmpty());
}

TEST_F(GossipTest, RestartedServerReplacesItsIncarnationWithoutASeed) {
  start_servers(20);
  ASSERT_TRUE(wait_for_member_count(20, 10s));
  fleet.crash_server(0);
  ASSERT_TRUE(wait_for_member_count(19, 15s));
  for (const Duration downtime : {0s, 0s, 3s, 60s}) {
    fleet.crash_server(7);
    run_for(downtime);
    fleet.start_server(7);
    run_for(10s);
    const auto members = fleet.get_process(3)->get_tracker().get_members();
    const auto get_member_incarnation = [](const MemberSnapshot& member) { return member.node.incarnation; };
    EXPECT_EQ(std::ranges::count(members, get_incarnation(7), get_member_incarnation), 1);
    EXPECT_TRUE(wait_for_member_count(19, 0s));
  }
}

TEST_F(GossipTest, LongPartitionMergesWithoutASeed) {
  start_servers(7);
  ASSERT_TRUE(wait_for_member_count(7, 10s));
  fleet.crash_server(0);
  partition_fleet(4);
  ASSERT_TRUE(wait_for_member_count(3, 15s));
  run_for(1h);
  fleet.get_network().unblock_links();
  EXPECT_TRUE(wait_for_member_count(6, 5s));
}

TEST_F(GossipTest, LargePartitionMerges) {
  start_servers(200);
  ASSERT_TRUE(wait_for_member_count(200, 10s));
  partition_fleet(100);
  ASSERT_TRUE(wait_for_member_count(100, 20s));
  fleet.get_network().unblock_links();
  EXPECT_TRUE(wait_for_member_count(200, 10s));
}

TEST_F(GossipTest, HealedServerDoesNotMakeTheOthersSuspectEachOther) {
  start_servers(64);
  ASSERT_TRUE(wait_for_member_count(64, 10s));
  partition_fleet(63);
  run_for(10min);
  fleet.get_network().unblock_links();
  for (int step = 0; step < 200; ++step) {
    run_for(50ms);
    const auto members = fleet.get_process(step % 63)->get_tracker().get_members();
    ASSERT_EQ(std::ranges::count(members, MemberState::kSuspect, &MemberSnapshot::state), 0) << step;
  }
  EXPECT_TRUE(wait_for_member_count(64, 0s));
}

TEST_F(GossipTest, ServersThatStopTogetherAreNotDead) {
  start_servers(40);
  ASSERT_TRUE(wait_for_member_count(40, 10s));
  for (size_t server = 4; server < 40; ++server) fleet.shut_down_server(server);
  run_for(60s);
  EXPECT_EQ(get_status(0).membership.stopped_count, 36);
}

TEST_F(GossipTest, LossAndShortPausesRemoveNoMember) {
  start_servers(50);
  ASSERT_TRUE(wait_for_member_count(50, 10s));
  fleet.get_network().set_conditions({.max_delay = 50ms, .loss_probability = 0.15});
  for (int second = 0; second < 60; ++second) {
    fleet.get_process(5)->set_paused(second % 10 < 3);
    run_for(1s);
    ASSERT_TRUE(wait_for_member_count(50, 0s)) << "second " << second;
  }
}

TEST_F(GossipTest, FewIdleServersAreFoundAndTheirOffersWithdrawn) {
  start_servers(200);
  const auto set_idle_pages = [&](size_t server, uint32_t idle_pages) {
    policies[server]->supply = {.idle_pages = idle_pages, .lendable_pages = 50};
    run_step(server, [](Tracker& tracker, TimePoint now) { tracker.stop_drain(now); });
  };
  const auto count_idle_offers = [&](size_t server) {
    return std::ranges::count_if(policies[server]->get_market().get_offers(),
                                 [](const Offer& offer) { return offer.supply.idle_pages > 0; });
  };
  for (size_t server = 0; server < 200; ++server) {
    set_idle_pages(server, server < 10 ? 50 : 0);
  }
  run_for(8s);
  for (size_t server = 10; server < 200; ++server) {
    EXPECT_EQ(count_idle_offers(server), 10);
  }
  for (size_t server = 0; server < 10; ++server) {
    set_idle_pages(server, 0);
  }
  run_for(5s);
  for (size_t server = 10; server < 200; ++server) {
    EXPECT_EQ(count_idle_offers(server), 0);
  }
}

TEST_F(GossipTest, LongestIdentityFitsADatagram) {
  sim::ServerOptions options = make_server_options();
  options.zone = std::string(kMaxIdentityBytes - 37, 'z');
  options.settings.tenants[0].name = std::string(kMaxSummaryBytes - 3, 't');
  for (size_t index = 0; index <= kMaxSummaryHashes; ++index)
    options.settings.tenants.push_back({.name = std::to_string(index), .size_pages = kMinTenantPages});
  start_servers(40, options);
  // A datagram above kMaxGossipBytes fails to parse, which the fleet reports as a violation.
  EXPECT_TRUE(wait_for_member_count(40, 10s));
}

}  // namespace
}  // namespace memtide
