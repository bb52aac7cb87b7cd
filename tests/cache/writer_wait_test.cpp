// Which writes wait, and which items are lost, when writers outrun the link or the cleaner.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>
#include <memory>
#include <random>
#include <ranges>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr size_t kValueBytes = 900;
constexpr double kLinkBytesPerSecond = 1e6;  // About one item in each millisecond.

// An open-loop client, whose requests queue behind a blocked one. Remote reads take no time.
class Connection {
 public:
  Connection(CacheHarness& harness, uint32_t first_index)
      : harness_(harness), reader_(harness.get_network()), first_index_(first_index) {}

  void queue_get(uint32_t index) { requests_.push_back({Opcode::kGet, index, harness_.get_time()}); }
  void queue_set(uint32_t index) { requests_.push_back({Opcode::kSet, index, harness_.get_time()}); }
  // As `mn` and the binary no-op, which end a batch of quiet writes.
  void queue_no_op() { requests_.push_back({Opcode::kNone, 0, harness_.get_time()}); }
  uint32_t take_new_index() { return first_index_ + item_count_++; }
  void queue_fill() {
    const uint32_t index = take_new_index();
    queue_get(index);
    queue_set(index);
  }
  // An unread write of a new key, on a connection that also retrieves.
  void queue_cart() {
    queue_get(UINT32_MAX);
    queue_set(take_new_index());
  }

  // Returns true if a request has completed.
  bool try_execute_request() {
    if (requests_.empty() || is_parked_) return false;
    const std::string key = make_key(requests_.front().index);
    const std::string value = make_item_value(requests_.front().index);
    Operation operation{.opcode = requests_.front().opcode, .key = key, .value = value};
    for (Status status = Status::kNeedsRemoteRead; status == Status::kNeedsRemoteRead;
         reader_.deliver_reads()) {
      CacheAccess access(harness_.get_cache(), 0, *state_, harness_.get_time(), harness_.get_unix_time());
      access.prepare_operations({&operation, 1});
      status = access.execute_operation(operation).status;
      if (status == Status::kWouldBlock) {
        is_parked_ = true;
        harness_.get_cache().add_waiter([this] { is_parked_ = false; });
        return false;
      }
      if (status == Status::kNeedsRemoteRead)
        access.start_remote_reads({&operation, 1}, kMiB, reader_, [] {});
    }
    state_->clear();
    max_latency = std::max(max_latency, harness_.get_time() - requests_.front().start_time);
    requests_.pop_front();
    return true;
  }
  // Requires that no request is queued.
  void reconnect() { state_ = std::make_unique<AccessState>(); }
  bool has_request() const { return !requests_.empty(); }
  uint32_t count_lost_items() {
    TestClient client(harness_);
    return std::ranges::count_if(
        std::views::iota(first_index_, first_index_ + item_count_), [&](uint32_t index) {
          const std::optional<std::string> value = client.get(make_key(index));
          EXPECT_TRUE(!value || value == make_item_value(index)) << "index " << index;
          return !value;
        });
  }

  size_t value_bytes = kValueBytes;
  bool is_compressible = false;  // To about a third.
  Duration max_latency{};
  Duration blocked_time{};

 private:
  struct Request {
    Opcode opcode = Opcode::kGet;
    uint32_t index = 0;
    TimePoint start_time;
  };

  std::string make_item_value(uint32_t index) const {
    std::string value = make_value(index, is_compressible ? value_bytes / 4 : value_bytes);
    value.resize(value_bytes, 'x');
    return value;
  }

  CacheHarness& harness_;
  FakeReader reader_;
  std::unique_ptr<AccessState> state_ = std::make_unique<AccessState>();
  const uint32_t first_index_;
  uint32_t item_count_ = 0;
  bool is_parked_ = false;
  std::deque<Request> requests_;
};

// About 2,000 items fit the local pages, and 27,000 the leased ones.
class WriterWaitTest : public testing::Test {
 protected:
  WriterWaitTest() {
    harness_.get_network().set_link({.bytes_per_second = kLinkBytesPerSecond, .delay = milliseconds(2)});
  }

  // Calls `queue_requests` with the number of each millisecond, and then runs until all have completed.
  void run_for(milliseconds duration, const std::function<void(int64_t)>& queue_requests) {
    for (int64_t tick = 0; tick < duration.count() || first_.has_request() || second_.has_request(); ++tick) {
      ASSERT_LT(tick, 60'000);
      if (tick < duration.count()) queue_requests(tick);
      for (bool has_progress = true; has_progress;) {
        has_progress = harness_.get_network().deliver_transfer();
        for (Connection* connection : {&first_, &second_}) has_progress |= connection->try_execute_request();
        has_progress |= harness_.get_cache().run_maintenance(harness_.get_time(), harness_.get_unix_time()) ==
                        MaintenanceStatus::kWorking;
        for (Connection* connection : {&first_, &second_}) has_progress |= connection->try_execute_request();
      }
      for (Connection* connection : {&first_, &second_})
        connection->blocked_time += milliseconds(connection->has_request() ? 1 : 0);
      harness_.advance_time(milliseconds(1));
    }
  }

  CacheHarness harness_{{.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400, .spare_pages = 64}};
  Connection first_{harness_, 0};
  Connection second_{harness_, 1'000'000};
};

TEST_F(WriterWaitTest, FillsWaitForABoundedShareOfTheTimeAndSaturateTheLink) {
  run_for(seconds(5), [&](int64_t) {
    for (int count = 0; count < 3; ++count) first_.queue_fill();
  });
  EXPECT_LE(first_.blocked_time, milliseconds(200 + (5000 / 200)));
  // The link has carried about 4,500 of the 15,000 items.
  EXPECT_LT(first_.count_lost_items(), 15'000 - 1800 - 4200);
}

TEST_F(WriterWaitTest, FillsNeverWaitForACongestedLinkAndStillSaturateIt) {
  for (const Incarnation lender : {1, 2})
    harness_.get_lender(lender).set_link_limited_until(TimePoint::max());
  run_for(seconds(5), [&](int64_t) {
    for (int count = 0; count < 3; ++count) first_.queue_fill();
  });
  EXPECT_EQ(first_.max_latency, Duration());
  EXPECT_LT(first_.count_lost_items(), 15'000 - 1800 - 4200);
}

// Known issue: a new cart whose get has missed passes for a fill.
TEST_F(WriterWaitTest, ABurstOfCartsThatFollowTheirMissesOnACongestedLinkLosesNothing) {
  for (const Incarnation lender : {1, 2})
    harness_.get_lender(lender).set_link_limited_until(TimePoint::max());
  run_for(seconds(4), [&](int64_t tick) {
    if (tick % 2 == 0) first_.queue_fill();
  });
  ASSERT_EQ(harness_.get_counter(Counter::kEvictedItems), 0);
  run_for(seconds(1), [&](int64_t tick) {
    for (int count = 0; count < 580 && tick == 0; ++count) first_.queue_fill();
  });
  const uint32_t lost_count = first_.count_lost_items();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// Known issue: a connection becomes a loader only after it has written a segment.
TEST_F(WriterWaitTest, ALoadOnShortConnectionsLosesNothing) {
  run_for(seconds(5), [&](int64_t) {
    if (first_.has_request()) return;
    first_.reconnect();
    for (int count = 0; count < 3; ++count) first_.queue_set(first_.take_new_index());
  });
  const uint32_t lost_count = first_.count_lost_items();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// Known issue: once their allowance is used up, carts do not wait for the end of a pause.
TEST_F(WriterWaitTest, CartsBelowTheRateOfAPausingLinkLoseNothing) {
  harness_.get_network().set_link({.bytes_per_second = 10 * kLinkBytesPerSecond, .delay = milliseconds(2)});
  // Each period has 850 ms, and starts with its pause.
  const auto store_carts = [&](Connection& connection, int period_count, int64_t pause_milliseconds) {
    run_for(period_count * milliseconds(850), [&](int64_t tick) {
      harness_.get_network().set_faults({.is_silent = tick % 850 < pause_milliseconds});
      for (int count = 0; count < 5; ++count) connection.queue_cart();
    });
    return connection.count_lost_items();
  };
  ASSERT_EQ(store_carts(first_, 1, 0), 0);
  const uint32_t lost_count = store_carts(second_, 4, 150);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// Known issue: the index and the directories of remote items must fit the local pages.
TEST(TinyItemTest, ItemsThatFitTheLeasedPagesAreKept) {
  constexpr uint32_t kItemCount = 90'000;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  TestClient client(harness);
  store_range(client, 0, kItemCount, 20);
  ASSERT_GT(harness.get_counter(Counter::kDemotedBytes), 0);
  const uint32_t hit_count = count_hits(client, 0, kItemCount, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(hit_count, kItemCount), "hit_count");
}

TEST_F(WriterWaitTest, AFillOfAnotherConnectionsMissGetsNoBackpressure) {
  run_for(seconds(3), [&](int64_t) {
    for (int count = 0; count < 3; ++count) {
      const uint32_t index = first_.take_new_index();
      first_.queue_get(index);
      second_.queue_set(index);
    }
  });
  EXPECT_LE(second_.blocked_time, milliseconds(200 + (3000 / 200)));
}

TEST_F(WriterWaitTest, BurstsOfFillsBelowTheRateOfTheLinkLoseNothing) {
  run_for(seconds(10), [&](int64_t tick) {
    for (int count = 0; count < 100 && tick % 200 == 0; ++count) first_.queue_fill();
  });
  EXPECT_EQ(first_.max_latency, Duration());
  EXPECT_EQ(first_.count_lost_items(), 0);
}

TEST_F(WriterWaitTest, ALoaderLosesNothingAndDelaysNoOtherConnection) {
  for (int count = 0; count < 10'000; ++count) first_.queue_set(first_.take_new_index());
  run_for(seconds(10), [&](int64_t tick) {
    if (tick % 8 == 0) second_.queue_fill();
    if (tick % 8 == 4) second_.queue_cart();
  });
  EXPECT_GT(first_.blocked_time, seconds(7));
  EXPECT_EQ(second_.max_latency, Duration());
  EXPECT_EQ(first_.count_lost_items() + second_.count_lost_items(), 0);
}

TEST_F(WriterWaitTest, ALoadWithANoOpAfterEachBatchLosesNothing) {
  for (int count = 0; count < 6000; ++count) {
    first_.queue_set(first_.take_new_index());
    if (count % 100 == 0) first_.queue_no_op();
  }
  run_for({}, [](int64_t) {});
  EXPECT_EQ(first_.count_lost_items(), 0);
}

TEST_F(WriterWaitTest, ALoadThatFollowsARetrievalLosesNothing) {
  first_.queue_get(UINT32_MAX);
  for (int count = 0; count < 6000; ++count) first_.queue_set(first_.take_new_index());
  run_for({}, [](int64_t) {});
  EXPECT_EQ(first_.count_lost_items(), 0);
}

TEST_F(WriterWaitTest, FillsThatSaturateTheLinkDoNotStarveALoader) {
  run_for(seconds(5), [&](int64_t tick) {
    for (int count = 0; count < 3; ++count) first_.queue_fill();
    if (tick % 4 == 0) second_.queue_set(second_.take_new_index());
  });
  EXPECT_LE(first_.blocked_time, milliseconds(200 + (5000 / 200)));
  EXPECT_LE(second_.max_latency, milliseconds(200));
}

TEST_F(WriterWaitTest, OtherWritesWaitForABoundedShareOfTheTime) {
  run_for(seconds(10), [&](int64_t) {
    for (int count = 0; count < 3; ++count) first_.queue_cart();
  });
  EXPECT_LE(first_.blocked_time, milliseconds(200 + (10'000 / 200)));
}

TEST_F(WriterWaitTest, LargeValuesBetweenRetrievalsWaitForABoundedShareOfTheTime) {
  first_.value_bytes = 20'000;
  run_for(seconds(10), [&](int64_t tick) {
    if (tick % 20 != 0) return;
    first_.queue_cart();
    for (int count = 0; count < 2; ++count) first_.queue_set(first_.take_new_index());
  });
  EXPECT_LE(first_.blocked_time, milliseconds(200 + (10'000 / 200)));
}

// Each burst exceeds the free slots and the clean copies by about 120 ms of the link.
TEST_F(WriterWaitTest, RareBurstsOfOtherWritesLoseNothing) {
  run_for(seconds(4), [&](int64_t tick) {
    if (tick % 2 == 0) first_.queue_cart();
  });
  for (int burst = 0; burst < 3; ++burst) {
    harness_.advance_time(seconds(40));
    const Duration blocked_time = first_.blocked_time;
    run_for(seconds(1), [&](int64_t tick) {
      for (int count = 0; count < 580 && tick == 0; ++count) first_.queue_cart();
    });
    EXPECT_GT(first_.blocked_time - blocked_time, milliseconds(70));
  }
  EXPECT_EQ(first_.count_lost_items(), 0);
}

// A new cart whose get has missed passes for a fill. The test above has the same burst.
TEST_F(WriterWaitTest, ABurstOfCartsThatFollowTheirMissesLosesNothing) {
  run_for(seconds(4), [&](int64_t tick) {
    if (tick % 2 == 0) first_.queue_fill();
  });
  ASSERT_EQ(harness_.get_counter(Counter::kEvictedItems), 0);
  run_for(seconds(1), [&](int64_t tick) {
    for (int count = 0; count < 580 && tick == 0; ++count) first_.queue_fill();
  });
  EXPECT_EQ(first_.count_lost_items(), 0);
}

TEST_F(WriterWaitTest, TheFillsOfAnOwnerWaitForItsLentPages) {
  harness_.get_cache().set_awaits_lent_pages(true);
  run_for(seconds(1), [&](int64_t tick) {
    for (int count = 0; count < 4000 && tick == 0; ++count) first_.queue_fill();
    if (tick == 150) harness_.restore_local_pages();
  });
  EXPECT_EQ(first_.count_lost_items(), 0);
}

TEST_F(WriterWaitTest, TheWritersOfAFullTenantDoNotWaitForMaxBandwidth) {
  for (const Incarnation lender : {1, 2}) {
    harness_.recall_pages(lender, 190);
    harness_.get_lender(lender).set_throttled_until(TimePoint::max());
  }
  const auto queue_sets = [&](int64_t) {
    for (int count = 0; count < 3; ++count) first_.queue_set(first_.take_new_index());
  };
  run_for(seconds(3), queue_sets);
  first_.max_latency = {};
  run_for(seconds(3), queue_sets);
  EXPECT_EQ(first_.max_latency, Duration());
  // They keep what a cache of the local size would.
  TestClient client(harness_);
  EXPECT_EQ(count_hits(client, 16'400, 1600, kValueBytes), 1600);
}

// Both tiers hold about 6,000 items, and each call of fill_and_count_hits writes 7,500.
class EvictingTenantTest : public WriterWaitTest {
 protected:
  static constexpr uint32_t kRecentCount = 3000;

  void SetUp() override {
    for (const Incarnation lender : {1, 2}) harness_.recall_pages(lender, 170);
    ASSERT_EQ(fill_and_count_hits(), kRecentCount);
    ASSERT_GT(harness_.get_counter(Counter::kEvictedItems), 0);
  }

  // Returns the hits among the last kRecentCount items.
  uint32_t fill_and_count_hits() {
    run_for(seconds(15), [&](int64_t tick) {
      if (tick % 2 == 0) first_.queue_fill();
    });
    TestClient client(harness_);
    return count_hits(client, first_.take_new_index() - kRecentCount, kRecentCount, kValueBytes);
  }
};

TEST_F(EvictingTenantTest, KeepsDemotingWhileOneLendersLinkIsFull) {
  harness_.get_lender(1).set_full_until(TimePoint::max());
  const uint64_t item_count = harness_.get_usage().item_count;
  EXPECT_GT(fill_and_count_hits(), 2900);
  EXPECT_GT(harness_.get_usage().item_count, item_count * 9 / 10) << "that lender's items stay";
}

TEST_F(EvictingTenantTest, KeepsDemotingWhileItsNewPagesAreBehindAFullLink) {
  harness_.get_lender(1).set_full_until(TimePoint::max());
  harness_.lease_pages(1, 100);
  EXPECT_GT(fill_and_count_hits(), 2800);  // A few local segments are evicted each second.
}

TEST_F(EvictingTenantTest, FillsItsNewPagesDespiteASuspensionOfDemotion) {
  for (const Incarnation lender : {1, 2}) harness_.lease_pages(lender, 170);
  const auto store_carts = [&](milliseconds duration) {
    run_for(duration, [&](int64_t tick) {
      if (tick % 2 == 0) second_.queue_cart();
    });
  };
  store_carts(seconds(10));
  const uint64_t evicted_count = harness_.get_counter(Counter::kEvictedItems);
  harness_.get_cache().suspend_demotion(TimePoint::max());
  store_carts(seconds(10));
  EXPECT_EQ(harness_.get_counter(Counter::kEvictedItems), evicted_count);
  EXPECT_EQ(second_.count_lost_items(), 0);
}

TEST_F(EvictingTenantTest, KeepsDemotingWhileOneLendersLinkIsSlow) {
  harness_.get_network().set_lender_link(1, {.bytes_per_second = kLinkBytesPerSecond / 50});
  harness_.get_lender(1).set_link_limited_until(TimePoint::max());
  EXPECT_GT(fill_and_count_hits(), 2900);
}

// Returns a key below `key_count`, of which the lowest are the most frequent.
uint32_t draw_skewed_index(std::mt19937& random, uint32_t key_count) {
  return static_cast<uint32_t>(key_count * std::pow(std::uniform_real_distribution()(random), 4));
}

double get_copy_ratio(const CacheHarness& harness) {
  return static_cast<double>(harness.get_counter(Counter::kRelocatedBytes)) /
         static_cast<double>(harness.get_counter(Counter::kStoredBytes));
}

// The leased pages hold far older items than those that the local tier evicts.
TEST_F(WriterWaitTest, LocalEvictionDoesNotCopyTheSameSurvivorsAgain) {
  std::mt19937 random(1);
  TestClient client(harness_);
  run_for(seconds(5), [&](int64_t) {
    for (int count = 0; count < 20; ++count) {
      const uint32_t index = draw_skewed_index(random, 60'000);
      if (count_hits(client, index, 1, kValueBytes) == 0) first_.queue_set(index);
    }
  });
  EXPECT_LT(get_copy_ratio(harness_), 3);
}

// Maintenance runs only while the writer is blocked, and each step takes 1 ms.
void run_with_busy_cleaner(CacheHarness& harness, Connection& connection) {
  while (connection.has_request()) {
    if (connection.try_execute_request()) continue;
    harness.run_maintenance_step();
    harness.get_network().deliver_transfer();
    harness.advance_time(milliseconds(1));
  }
}

// Overwrites skewed keys. With `gets_per_set`, it stores new keys and reads recent ones instead.
void overwrite_with_busy_cleaner(CacheHarness& harness, uint32_t key_count, int gets_per_set = 0) {
  Connection connection(harness, 0);
  std::mt19937 random(1);
  for (uint32_t count = 0; count < 20'000; ++count) {
    connection.queue_set(count < 1800 || gets_per_set > 0 ? count : draw_skewed_index(random, key_count));
    for (int get = 0; get < gets_per_set; ++get)
      connection.queue_get(count - std::min<uint32_t>(count, random() % 4000));
    run_with_busy_cleaner(harness, connection);
  }
}

TEST(CleanerBudgetTest, ABusyCleanerEvictsNothingThatFits) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  overwrite_with_busy_cleaner(harness, 1800);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

void overflow_with_busy_cleaner(CacheHarness& harness) {
  Connection connection(harness, 1'000'000);
  for (int count = 0; count < 10'000; ++count) connection.queue_set(connection.take_new_index());
  run_with_busy_cleaner(harness, connection);
}

TEST(CleanerBudgetTest, AnOverflowBeforeAFlushCostsNoItemThatFits) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  overflow_with_busy_cleaner(harness);
  AccessState state;
  CacheAccess(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time()).flush_items(0);
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  overwrite_with_busy_cleaner(harness, 1800);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
}

// The deletes leave garbage in every segment, and no free slot.
TEST(CleanerBudgetTest, AnOverflowBeforeAnIdleTimeCostsNoItemThatFits) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  overflow_with_busy_cleaner(harness);
  harness.finish_maintenance();
  TestClient client(harness);
  std::vector<uint32_t> indexes;
  for (uint32_t index = 1'000'000; index < 1'010'000; ++index) {
    const std::string key = make_key(index);
    if (index % 10 == 0) {
      client.execute_operation({.opcode = Opcode::kDelete, .key = key});
    } else if (count_hits(client, index, 1, kValueBytes) == 1) {
      indexes.push_back(index);
    }
  }
  harness.advance_time(seconds(2));
  harness.finish_maintenance();
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  Connection connection(harness, 0);
  std::mt19937 random(1);
  for (int count = 0; count < 10'000; ++count) connection.queue_set(indexes[random() % indexes.size()]);
  run_with_busy_cleaner(harness, connection);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);
}

TEST(CleanerBudgetTest, ABusyCleanerEvictsNothingThatFitsBothTiers) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 8});
  overwrite_with_busy_cleaner(harness, 2300);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(CleanerBudgetTest, ABusyCleanerOfAnEvictingTenantCopiesLittle) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  overwrite_with_busy_cleaner(harness, 20'000);
  EXPECT_LT(get_copy_ratio(harness), 1);
}

TEST(CleanerBudgetTest, ABusyCleanerOfAnEvictingTenantDropsSurvivors) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  overwrite_with_busy_cleaner(harness, 0, /*gets_per_set=*/20);
  EXPECT_LT(get_copy_ratio(harness), 2);
}

TEST(CleanerBudgetTest, AWaitForDemotionOverAnIdleLinkEvictsNothing) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  Connection connection(harness, 0);
  for (int count = 0; count < 8000; ++count) connection.queue_cart();
  run_with_busy_cleaner(harness, connection);
  EXPECT_EQ(connection.count_lost_items(), 0);
}

TEST(CleanerBudgetTest, FillsThatOutrunTheCleanerStillUseTheLink) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  Connection connection(harness, 0);
  for (int count = 0; count < 20'000; ++count) connection.queue_fill();
  run_with_busy_cleaner(harness, connection);
  EXPECT_LT(connection.count_lost_items(), 16'000);  // 18,000 exceed the local pages.
}

// Evictions then free nothing at first, and the demotions between them must not undo their progress.
TEST(CleanerBudgetTest, AFillGetsASlotAlthoughAllLocalItemsAreBeingRead) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  Connection connection(harness, 0);
  TestClient reader(harness);
  for (uint32_t count = 0; count < 6000; ++count) {
    if (count % 100 == 0)
      count_hits(reader, count - std::min(count, 2000U), std::min(count, 2000U), kValueBytes);
    connection.queue_fill();
    run_with_busy_cleaner(harness, connection);
  }
  EXPECT_LT(connection.max_latency, milliseconds(400));
}

TEST(CleanerBudgetTest, ABusyCleanerOfAFullBorrowerTransfersLittle) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 64});
  std::mt19937 random(1);
  TestClient reader(harness);
  Connection connection(harness, 0);
  for (uint32_t count = 0; count < 40'000; ++count) {
    count_hits(reader, count - std::min<uint32_t>(count, random() % 6000), 1, kValueBytes);
    connection.queue_set(count);
    run_with_busy_cleaner(harness, connection);
  }
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 10'000);
  EXPECT_LT(harness.get_network().get_transferred_bytes(),
            harness.get_counter(Counter::kStoredBytes) * 13 / 10);
}

TEST(CleanerBudgetTest, ABusyCleanerDemotesInsteadOfCompacting) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  overwrite_with_busy_cleaner(harness, 20'000);
  EXPECT_LT(get_copy_ratio(harness), 1);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(CleanerBudgetTest, FillsWaitForABusyCleanerInsteadOfEvictingBesideFreeLeasedSlots) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  Connection connection(harness, 0);
  for (int count = 0; count < 15'000; ++count) connection.queue_fill();
  run_with_busy_cleaner(harness, connection);
  EXPECT_GT(connection.max_latency, seconds(1));  // Far beyond the allowance for the link.
  EXPECT_EQ(connection.count_lost_items(), 0);
}

TEST(CleanerBudgetTest, OverwrittenItemsThatFitTheFloorSurviveTheLossOfAllLenders) {
  for (const uint32_t floor_page_count : {0, 32}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 64});
    harness.get_cache().set_floor_page_count(floor_page_count);
    overwrite_with_busy_cleaner(harness, 1800);
    for (const Incarnation lender : {1, 2}) harness.recall_pages(lender, 32);
    TestClient client(harness);
    EXPECT_EQ(count_hits(client, 0, 1800, kValueBytes) == 1800, floor_page_count > 0);
  }
}

// The last deletes follow the search for garbage, which stands for all cleanings of the first ones.
TEST(CleanerBudgetTest, AnIdleCleanerCompactsEverySegmentThatIsHalfGarbage) {
  CacheHarness harness({.page_bytes = 4 * kKiB, .local_pages = 2048});
  TestClient client(harness);
  store_range(client, 0, 40'000, 100);
  const auto delete_items = [&](uint32_t first_index, uint32_t end_index, uint32_t quarter_count) {
    for (uint32_t index = first_index; index < end_index; ++index) {
      if (index % 4 < quarter_count)
        client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
    }
  };
  delete_items(0, 600, 3);
  delete_items(600, 1200, 1);
  harness.advance_time(seconds(1));
  while (harness.get_counter(Counter::kRelocatedBytes) == 0) ASSERT_TRUE(harness.run_maintenance_step());
  delete_items(1200, 40'000, 3);
  harness.finish_maintenance();
  const CacheUsage usage = harness.get_usage();
  EXPECT_LT(usage.local_pages - usage.free_local_pages - usage.index_pages,
            usage.live_bytes / (4 * kKiB) * 9 / 8);
}

// The light writes follow heavy ones, whose garbage they take over without an eviction.
TEST(CleanerBudgetTest, NewKeysThatReplaceGarbageKeepTheBudgetOfAnEvictingTenant) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 128});
  overwrite_with_busy_cleaner(harness, 60'000);
  overwrite_with_busy_cleaner(harness, 60'000);
  TestClient client(harness);
  for (uint32_t count = 0; count < 300; ++count) {
    store_range(client, 1'000'000 + count, 1, kValueBytes);
    harness.advance_time(milliseconds(10));
  }
  const uint64_t relocated_bytes = harness.get_counter(Counter::kRelocatedBytes);
  Connection connection(harness, 0);
  std::mt19937 random(2);
  for (int count = 0; count < 2000; ++count) connection.queue_set(draw_skewed_index(random, 60'000));
  run_with_busy_cleaner(harness, connection);
  EXPECT_LT(harness.get_counter(Counter::kRelocatedBytes) - relocated_bytes, 2 * 2000 * kValueBytes);
}

// Maintenance stops for 10 ms of every 100, as on a shared CPU.
TEST(CleanerBudgetTest, TheReserveOfAFullBorrowerOutlastsAPauseOfMaintenance) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 64});
  Connection connection(harness, 0);
  for (int tick = 0; tick < 4000; ++tick) {
    if (tick == 2000) connection.max_latency = {};
    for (int count = 0; count < 5; ++count) connection.queue_fill();
    while (connection.try_execute_request()) {
    }
    if (tick % 100 >= 10) harness.finish_maintenance();
    harness.advance_time(milliseconds(1));
  }
  EXPECT_EQ(connection.max_latency, Duration());
}

// About 2,000 plain items fit the local pages, and 6,000 compressed ones.
class CompressionWaitTest : public testing::Test {
 protected:
  // Returns the longest wait of one write.
  Duration run_requests(int count, const std::function<void()>& queue_request) {
    connection_.is_compressible = true;
    connection_.max_latency = {};
    for (; count > 0; --count) {
      queue_request();
      run_with_busy_cleaner(harness_, connection_);
    }
    return connection_.max_latency;
  }
  Duration run_load(int count) {
    return run_requests(count, [&] { connection_.queue_set(connection_.take_new_index()); });
  }

  CacheHarness harness_{{.page_bytes = 64 * kKiB, .local_pages = 32, .compresses_values = true}};
  Connection connection_{harness_, 0};
};

TEST_F(CompressionWaitTest, ALoaderLosesNothingThatFitsOnlyCompressed) {
  EXPECT_LT(run_load(5000), milliseconds(100));
  EXPECT_EQ(connection_.count_lost_items(), 0);
}

TEST_F(CompressionWaitTest, ALoaderLosesNothingThatFitsBothTiersOnlyCompressed) {
  harness_.lease_pages(1, 32);
  EXPECT_LT(run_load(10'000), milliseconds(100));
  EXPECT_EQ(connection_.count_lost_items(), 0);
}

TEST_F(CompressionWaitTest, ALoaderOfATenantThatEvictsInAnyCaseDoesNotWait) {
  run_load(12'000);
  run_load(4000);
  EXPECT_LT(harness_.get_usage().item_count, 2500);
}

TEST_F(CompressionWaitTest, FillsAndOtherWritesEvictInsteadOfWaiting) {
  for (const bool is_fill : {true, false}) {
    TestClient(harness_).flush_items();
    const uint64_t evicted_count = harness_.get_counter(Counter::kEvictedItems);
    EXPECT_LE(run_requests(4000, [&] { is_fill ? connection_.queue_fill() : connection_.queue_cart(); }),
              milliseconds(50));  // For compaction.
    EXPECT_GT(harness_.get_counter(Counter::kEvictedItems), evicted_count);
  }
}

}  // namespace
}  // namespace memtide
