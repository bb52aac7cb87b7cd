// Which level a connection's job has, and who waits for memory.
#include <gtest/gtest.h>

#include <deque>
#include <future>
#include <thread>

#include "frontend/scheduling/buffer_budget.h"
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

TEST(RemoteRoundTest, DeferredRoundStaysWithinItsReservation) {
  CacheHarness harness(kTieredCache);
  SessionClient client(harness);
  std::string request = "get";
  for (int index = 0; index < 20; ++index) {
    TestClient(harness).set(std::to_string(index), std::string(500, 'v'));
    request += " " + std::to_string(index);
  }
  demote_all_items(harness);
  BufferBudget& budget = client.get_tenant().buffers;
  BufferBudget::Reservation other(budget, BufferBudget::kRemoteReads);
  other.resize(budget.get_max_bytes());
  client.append_input(request + "\r\n");
  client.set_limits({.output_bytes = kKiB});
  client.run_turn();
  ASSERT_TRUE(client.is_awaiting_memory());
  other.resize(0);
  EXPECT_TRUE(client.is_woken());
  EXPECT_LE(budget.get_used_bytes(), 2 * kKiB);
  client.set_limits({});
  client.run_turn();
  EXPECT_EQ(client.get_round_trip_count(), 2) << "the rest is prefetched with a reservation of its own";
  EXPECT_GE(budget.get_used_bytes(), 20 * 500);
  EXPECT_EQ(std::ranges::count(client.send_request("mn\r\n"), 'v'), 20 * 500);
  EXPECT_EQ(client.get_round_trip_count(), 2);
  EXPECT_EQ(budget.get_used_bytes(), 0);
}

class BufferBudgetTest : public testing::Test {
 protected:
  static constexpr size_t kHalf = kMiB / 2;  // Of a level's share.

  BufferBudgetTest() {
    budget_.set_max_bytes(64 * kMiB);
    for (int index = 0; index < 4; ++index)
      reservations_.emplace_back(budget_, BufferBudget::kInput, [this, index] { grants_.push_back(index); });
  }

  bool request(size_t index, size_t level, size_t byte_count) {
    return reservations_[index].request(budget_.select_remote_pool(0, level, byte_count), byte_count);
  }

  BufferBudget budget_{2};
  std::vector<int> grants_;
  std::deque<BufferBudget::Reservation> reservations_;
};

TEST_F(BufferBudgetTest, EachLevelGrantsInOrder) {
  EXPECT_TRUE(request(0, 0, kHalf));
  EXPECT_FALSE(request(1, 0, 2 * kHalf));
  EXPECT_FALSE(request(2, 0, 1));
  EXPECT_FALSE(reservations_[3].try_replace(BufferBudget::kRemoteReads, 1));
  EXPECT_TRUE(request(3, 1, kHalf));
  reservations_[0].resize(0);
  EXPECT_EQ(grants_, std::vector{1});
  EXPECT_TRUE(request(1, 0, 2 * kHalf));
  EXPECT_FALSE(request(2, 0, 1));
  reservations_[1].resize(kHalf);
  EXPECT_EQ(grants_, (std::vector{1, 2}));
  reservations_.clear();
  EXPECT_EQ(budget_.get_used_bytes(), 0);
}

TEST_F(BufferBudgetTest, EachWorkerHasItsOwnShare) {
  EXPECT_TRUE(request(0, 0, 2 * kHalf));
  EXPECT_TRUE(reservations_[1].request(budget_.select_remote_pool(1, 0, kHalf), kHalf));
}

TEST_F(BufferBudgetTest, NextRoundQueuesBehindTheWaiters) {
  EXPECT_TRUE(request(0, 0, 2 * kHalf));
  EXPECT_FALSE(request(1, 0, 2 * kHalf));
  EXPECT_FALSE(request(0, 0, 1));
  EXPECT_EQ(grants_, std::vector{1});
}

TEST_F(BufferBudgetTest, WaiterThatLeavesUnblocksTheNext) {
  EXPECT_TRUE(request(0, 0, kHalf));
  EXPECT_FALSE(request(3, 0, 2 * kHalf));
  EXPECT_FALSE(request(1, 0, kHalf));
  reservations_.pop_back();
  EXPECT_EQ(grants_, std::vector{1});
}

TEST_F(BufferBudgetTest, ValuesBeyondTheShareAreReadInTurnAndDelayNoSmallRead) {
  EXPECT_TRUE(request(0, 0, 48 * kMiB));
  EXPECT_FALSE(request(1, 1, 8 * kMiB));
  EXPECT_FALSE(request(2, 1, 8 * kMiB));
  EXPECT_TRUE(request(3, 0, kMiB));
  reservations_[0].resize(0);
  EXPECT_EQ(grants_, (std::vector{1, 2}));
}

TEST_F(BufferBudgetTest, ThreadsNeitherExceedAShareNorLoseAWakeup) {
  std::atomic<int> holder_count{0};
  std::deque<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([&] {
      std::promise<void> grant;
      BufferBudget::Reservation reservation(budget_, BufferBudget::kInput, [&] { grant.set_value(); });
      for (int count = 0; count < 2000; ++count) {
        grant = {};
        const std::future<void> granted = grant.get_future();
        while (!reservation.request(BufferBudget::kRemoteReads, kHalf)) granted.wait();
        EXPECT_LE(++holder_count, 2);
        --holder_count;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(budget_.get_used_bytes(), 0);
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
