// Which level a connection's job has, and who waits for remote reads.
#include <gtest/gtest.h>

#include <deque>

#include "frontend/scheduling/remote_window.h"
#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

size_t get_level(size_t finished_bytes, size_t work_bytes) {
  JobTracker jobs;
  jobs.add_work(finished_bytes);
  jobs.finish_job();
  jobs.add_work(work_bytes);
  return jobs.get_level();
}

TEST(JobLevelTest, UsualJobSharesNoLevelWithNewOrMuchLargerOnes) {
  for (const size_t usual_bytes : {20 * kKiB, 200 * kKiB}) {
    const size_t level = get_level(usual_bytes, usual_bytes);
    for (size_t work_bytes = 0; work_bytes < 16 * kMiB; work_bytes += 10 * kKiB) {
      EXPECT_NE(get_level(0, work_bytes), level);
      EXPECT_TRUE(work_bytes < 4 * usual_bytes || get_level(16 * kMiB, work_bytes) != level);
    }
  }
}

TEST(JobLevelTest, SmallJobFollowsALargeOneWithoutPenalty) {
  EXPECT_EQ(get_level(100 * kMiB, kKiB), get_level(kKiB, kKiB));
}

TEST(RemoteRoundTest, DeferredRoundStaysWithinItsShare) {
  CacheHarness harness(kTieredCache);
  SessionClient client(harness);
  std::string request = "get";
  for (int index = 0; index < 20; ++index) {
    TestClient(harness).set(std::to_string(index), std::string(500, 'v'));
    request += " " + std::to_string(index);
  }
  demote_all_items(harness);
  client.append_input(request + "\r\n");
  client.set_limits({.output_bytes = kKiB});
  client.defer_next_read();
  client.run_turn();
  const size_t share_bytes = client.get_requested_share_bytes();
  client.set_limits({});
  client.run_turn();
  EXPECT_EQ(client.get_round_trip_count(), 1);
  EXPECT_EQ(client.get_requested_share_bytes(), share_bytes);
  EXPECT_TRUE(client.send_request("mn\r\n").ends_with("END\r\nMN\r\n"));
  EXPECT_GT(client.get_requested_share_bytes(), share_bytes);
}

class RemoteWindowTest : public testing::Test {
 protected:
  static constexpr size_t kHalf = RemoteWindow::kWindowBytes / 2;

  RemoteWindowTest() {
    for (int index = 0; index < 4; ++index)
      shares_.emplace_back(window_, [this, index] { grants_.push_back(index); });
  }

  LargeReadBudget budget_;
  RemoteWindow window_{budget_, [] {}};
  std::vector<int> grants_;
  std::deque<RemoteWindow::Share> shares_;
};

TEST_F(RemoteWindowTest, OversizedShareGetsTheWindowAloneAndInOrder) {
  EXPECT_TRUE(shares_[0].try_acquire_bytes(0, kHalf));
  EXPECT_FALSE(shares_[1].try_acquire_bytes(0, 64 * kMiB));
  EXPECT_FALSE(shares_[2].try_acquire_bytes(0, 1));
  EXPECT_TRUE(shares_[3].try_acquire_bytes(1, kHalf));
  shares_[0].release_bytes();
  EXPECT_EQ(grants_, std::vector{1});
  EXPECT_TRUE(shares_[1].try_acquire_bytes(0, 64 * kMiB));
  shares_[1].shrink_to(kHalf);
  EXPECT_EQ(grants_, (std::vector{1, 2}));
}

TEST_F(RemoteWindowTest, NextRoundQueuesBehindTheWaiters) {
  EXPECT_TRUE(shares_[0].try_acquire_bytes(0, 2 * kHalf));
  EXPECT_FALSE(shares_[1].try_acquire_bytes(0, 2 * kHalf));
  EXPECT_FALSE(shares_[0].try_acquire_bytes(0, 1));
  EXPECT_EQ(grants_, std::vector{1});
}

TEST_F(RemoteWindowTest, WaiterThatLeavesUnblocksTheNext) {
  EXPECT_TRUE(shares_[0].try_acquire_bytes(0, kHalf));
  EXPECT_FALSE(shares_[3].try_acquire_bytes(0, 2 * kHalf));
  EXPECT_FALSE(shares_[1].try_acquire_bytes(0, kHalf));
  shares_.pop_back();
  EXPECT_EQ(grants_, std::vector{1});
}

TEST(TurnTest, EndsWithTheFirstRequestAfterItsDeadline) {
  for (const auto& [request, reply] : {std::pair{"ms k 1\r\nv\r\n", "HD\r\n"},
                                       {"touch k 0\r\n", "NOT_FOUND\r\n"},
                                       {"stats reset\r\n", "RESET\r\n"}}) {
    CacheHarness harness({});
    SessionClient client(harness);
    client.set_limits({.deadline = Clock::now()});
    for (int index = 0; index < 3; ++index) client.append_input(request);
    for (int index = 0; index < 3; ++index) EXPECT_EQ(client.run_turn(), reply);
  }
}

}  // namespace
}  // namespace memtide
