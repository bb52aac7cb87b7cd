// Commands other than gets that use an item.
#include <gtest/gtest.h>

#include <random>

#include "market/curve/tenant_report.h"
#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

// Returns true if the command has found its item. Otherwise it stores the item again.
bool use_item(TestClient& client, Opcode opcode, const std::string& key) {
  const Status status = client.execute_operation({.opcode = opcode, .key = key, .value = "1"}).status;
  const bool is_found = status == (opcode == Opcode::kAdd ? Status::kNotStored : Status::kOk);
  if (opcode != Opcode::kAdd && (!is_found || opcode == Opcode::kDelete)) {
    client.execute_operation({.opcode = Opcode::kAdd, .key = key, .value = "1"});
  }
  return is_found;
}

class UpdateUseTest : public testing::TestWithParam<Opcode> {};

INSTANTIATE_TEST_SUITE_P(, UpdateUseTest,
                         testing::Values(Opcode::kIncrement, Opcode::kAppend, Opcode::kAdd, Opcode::kReplace,
                                         Opcode::kDelete));

// Each item is used whenever 0.3 times the capacity has been read, so LRU evicts none.
TEST_P(UpdateUseTest, ItemsInConstantUseAreNotEvicted) {
  constexpr uint32_t kItemCount = 300;
  constexpr uint32_t kRoundCount = 100;
  constexpr uint32_t kPageCount = 3000;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  TestClient client(harness);
  const std::string page(2000, 'p');
  std::mt19937 random(1);
  uint32_t miss_count = 0;
  for (uint32_t step = 0; step < kItemCount * kRoundCount; ++step) {
    const std::string page_key = make_key(kItemCount + (random() % kPageCount));
    if (!client.get(page_key)) client.set(page_key, page);
    if (!use_item(client, GetParam(), make_key(step % kItemCount)) && step >= kItemCount) ++miss_count;
  }
  EXPECT_LT(miss_count, kItemCount * kRoundCount / 100);
}

TEST_P(UpdateUseTest, TheMissCurveCountsTheUses) {
  constexpr uint32_t kItemCount = 5000;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  TestClient client(harness);
  std::shared_ptr<const MissCurve> curve;
  for (int round = 0; round < 10; ++round) {
    for (uint32_t index = 0; index < kItemCount; ++index) use_item(client, GetParam(), make_key(index));
    harness.advance_time(std::chrono::seconds(1));
    curve = make_tenant_report(harness.get_estimator(), harness.get_cache().get_counters(),
                               harness.get_usage(), 0, std::chrono::minutes(10), harness.get_time())
                .curve;
  }
  EXPECT_GT(curve->get_miss_rate(0) - curve->get_miss_rate(2 * kMiB), 0.7 * kItemCount);
  EXPECT_EQ(curve->cold_miss_rate, 0);
}

TEST(UpdateTest, ArithmeticReadsANumberUpToWhiteSpaceOrNul) {
  CacheHarness harness({});
  TestClient client(harness);
  const auto increment = [&](std::string_view value) {
    client.set("key", value);
    return client.execute_operation({.opcode = Opcode::kIncrement, .key = "key"});
  };
  EXPECT_EQ(increment(std::string_view("41\0", 3)).value, "42");
  EXPECT_EQ(increment("7 hits").value, "8");
  EXPECT_EQ(increment(" +7\tx").value, "8");
  for (const std::string_view value : {"7x", "+ 7", "-7", " ", ""}) {
    EXPECT_EQ(increment(value).status, Status::kNotANumber) << value;
  }
}

TEST(UpdateTest, ChangesInPlaceStoreNoNewItem) {
  CacheHarness harness({});
  TestClient client(harness);
  client.set("key", "8");
  const OperationOptions touch{.new_expiry = 100, .record_use = RecordUse::kNone, .is_touch_only = true};
  const OperationOptions invalidation{.invalidates = true};
  client.execute_operation({.opcode = Opcode::kTouch, .key = "key", .options = &touch});
  client.execute_operation({.opcode = Opcode::kDelete, .key = "key", .options = &invalidation});
  client.execute_operation({.opcode = Opcode::kIncrement, .key = "key"});
  EXPECT_EQ(harness.get_counter(Counter::kStoredItems), 1);
  EXPECT_EQ(client.execute_operation({.opcode = Opcode::kIncrement, .key = "key"}).value, "10");
  EXPECT_EQ(harness.get_counter(Counter::kStoredItems), 2);
  EXPECT_EQ(harness.get_counter(get_removal_counter(Cause::kReplaced)), 1);
}

Status append_bytes(TestClient& client, std::string_view key, std::string_view bytes) {
  return client.execute_operation({.opcode = Opcode::kAppend, .key = key, .value = bytes}).status;
}

// No maintenance runs, so the copies of the value would also exceed the tenant.
TEST(UpdateTest, AppendsToALargeValueWriteAboutWhatTheyAdd) {
  constexpr uint32_t kAppendCount = 2000;
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 32});
  TestClient client(harness);
  std::string expected = make_value(0, 100'000);
  client.set("key", expected);
  const uint64_t initial_bytes = harness.get_counter(Counter::kStoredBytes);
  for (uint32_t index = 1; index <= kAppendCount; ++index) {
    const std::string entry = make_value(index, 14);
    ASSERT_EQ(append_bytes(client, "key", entry), Status::kOk);
    expected += entry;
    ASSERT_TRUE(index % 100 != 0 || client.get("key") == expected) << "index " << index;
  }
  EXPECT_LT(harness.get_counter(Counter::kStoredBytes) - initial_bytes, kAppendCount * 14 * 20);
  EXPECT_LT(harness.get_usage().live_bytes, expected.size() + 2000);  // Few chunk headers.
}

TEST(UpdateTest, AnAppendToALargeRemoteValueReadsNothing) {
  CacheHarness harness({.local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  client.set("key", make_value(0, 20'000));
  store_range(client, 0, 4000, 200);
  const uint64_t cas = client.execute_operation({.opcode = Opcode::kAppend, .key = "key", .value = "a"}).cas;
  const Reply reply = client.execute_operation({.opcode = Opcode::kAppend, .key = "key", .value = "b"});
  EXPECT_EQ(client.get_remote_read_bytes(), 0);
  EXPECT_NE(reply.cas, cas);
  EXPECT_TRUE(client.get("key") == make_value(0, 20'000) + "ab");
  EXPECT_GE(client.get_remote_read_bytes(), 20'000);
}

TEST(UpdateTest, AnUpdateWhoseSourceIsFlushedAfterItsLookupFindsNoItem) {
  for (const auto& [opcode, value_bytes] :
       {std::pair(Opcode::kAppend, 1), std::pair(Opcode::kAppend, 5000), std::pair(Opcode::kIncrement, 1),
        std::pair(Opcode::kReplace, 1)}) {
    CacheHarness harness({});
    TestClient(harness).set("key", std::string(value_bytes, '1'));
    int call_count = 0;
    {
      AccessState state;
      CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
      const std::function<void()> flush_once = [&] {
        if (call_count++ == 0) access.flush_items(0);
      };
      access.set_reservation_hook(&flush_once);
      Operation update{.opcode = opcode, .key = "key", .value = "2"};
      access.prepare_operations({&update, 1});
      EXPECT_EQ(access.execute_operation(update).status,
                opcode == Opcode::kIncrement ? Status::kNotFound : Status::kNotStored);
    }
    EXPECT_GT(call_count, 0);
    EXPECT_EQ(TestClient(harness).get("key"), std::nullopt);
  }
}

}  // namespace
}  // namespace memtide
