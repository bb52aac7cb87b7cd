// Sets and increments that overwrite a mutable record in place.
#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <set>
#include <thread>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

constexpr size_t kValueBytes = 100;

class OverwriteTest : public testing::Test {
 protected:
  // The last of these makes the record mutable.
  void store_mutable_item(std::string_view key, std::string_view value, ClientExpiry expiry = 0) {
    for (int count = 0; count < 3; ++count) client_.set(key, value, expiry);
  }

  CacheHarness harness_{{.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 64, .worker_count = 2}};
  TestClient client_{harness_};
};

TEST_F(OverwriteTest, RepeatedWritesTakeNoSpaceAndGetNewTokens) {
  store_mutable_item("page", make_value(0, kValueBytes));
  client_.set("counter", "1000");
  const Operation increment{.opcode = Opcode::kIncrement, .key = "counter"};
  for (int count = 0; count < 2; ++count) client_.execute_operation(increment);
  const std::function<void()> on_reservation = [] { ADD_FAILURE() << "a write has appended a record"; };
  std::set<uint64_t> tokens;
  for (uint32_t index = 1; index <= 100; ++index) {
    AccessState state;
    CacheAccess access(harness_.get_cache(), 0, state, harness_.get_time(), harness_.get_unix_time());
    access.set_reservation_hook(&on_reservation);
    const std::string value = make_value(index, kValueBytes);
    std::array operations{Operation{.opcode = Opcode::kSet, .key = "page", .value = value}, increment};
    access.prepare_operations(operations);
    EXPECT_EQ(access.execute_operation(operations[0]).status, Status::kOk);
    const Item counter = access.execute_operation(operations[1]).item;
    EXPECT_EQ(counter.value, std::to_string(1002 + index));
    tokens.insert(counter.cas);
  }
  EXPECT_EQ(tokens.size(), 100);
  EXPECT_EQ(client_.execute_operation({.opcode = Opcode::kGet, .key = "counter"}).cas, *tokens.rbegin());
  EXPECT_EQ(client_.get("page"), make_value(100, kValueBytes));
}

// Format version 2 has this layout.
TEST(MutableRecordTest, AFreezeClearsOnlyBit27OfTheHeader) {
  std::string bytes(12, '\0');
  Record::encode_item(bytes.data(), {.key = "k", .value = "v", .cas = 1}, {}, /*is_mutable=*/true);
  EXPECT_EQ(bytes, std::string("\1\1\0\x08\1\0\0\0\0\0kv", 12));
  EXPECT_EQ(Record(bytes.data()).get_value(), "v");
  Record(bytes.data()).freeze_item();
  EXPECT_EQ(bytes, std::string("\1\1\0\0\1\0\0\0\0\0kv", 12));
  EXPECT_FALSE(Record::try_overwrite_item(bytes.data(), {.key = "k", .value = "w", .cas = 2}));
}

TEST_F(OverwriteTest, AnotherLayoutGetsANewRecord) {
  for (const Operation& write : {Operation{.opcode = Opcode::kSet, .key = "key", .value = "123456"},
                                 {.opcode = Opcode::kSet, .client_flags = 7, .key = "key", .value = "1"},
                                 {.opcode = Opcode::kSet, .key = "key", .value = "1", .expiry = 100}}) {
    store_mutable_item("key", "12345");
    client_.set("next", "value");
    const Reply written = client_.execute_operation(write);
    const Reply read = client_.execute_operation({.opcode = Opcode::kGet, .key = "key"});
    EXPECT_EQ(std::tie(read.value, read.client_flags, read.expiry),
              std::tie(write.value, write.client_flags, written.expiry));
    EXPECT_EQ(client_.get("next"), "value");
  }
}

TEST_F(OverwriteTest, AnOverwriteCanShortenTheExpiry) {
  store_mutable_item("key", "old", /*expiry=*/1000);
  client_.set("key", "new", /*expiry=*/2);
  harness_.advance_time(std::chrono::seconds(5));
  harness_.finish_maintenance();
  EXPECT_EQ(harness_.get_usage().item_count, 0);
}

// The second get leaves the item's history unchanged.
TEST_F(OverwriteTest, AResultKeepsItsValueDuringLaterWrites) {
  OperationOptions without_access;
  without_access.skips_access_update = true;
  const std::string value = make_value(0, kValueBytes);
  for (Operation operation : {Operation{.opcode = Opcode::kGet, .key = "key"},
                              {.opcode = Opcode::kGet, .key = "key", .options = &without_access},
                              {.opcode = Opcode::kSet, .key = "key", .value = value}}) {
    store_mutable_item("key", value);
    AccessState state;
    CacheAccess access(harness_.get_cache(), 1, state, harness_.get_time(), harness_.get_unix_time());
    access.prepare_operations({&operation, 1});
    const OperationResult result = access.execute_operation(operation);
    client_.execute_operation({.opcode = Opcode::kSet, .key = "key", .value = make_value(1, kValueBytes)});
    EXPECT_EQ(result.item.value, value);
  }
}

TEST_F(OverwriteTest, ADemotedRecordIsNotOverwritten) {
  store_mutable_item("key", "old");
  store_range(client_, 0, 3000, 1000);
  EXPECT_EQ(client_.get("key"), "old");
  EXPECT_EQ(harness_.get_counter(Counter::kRemoteHits), 1);
  client_.set("key", "new");
  EXPECT_EQ(client_.get("key"), "new");
}

// Each writer alone sets its own key, and all share the counter. Filler closes the segments, which
// maintenance then compacts and moves.
TEST(ConcurrentOverwriteTest, NoValueIsTornOrOldAndNoIncrementIsLost) {
  constexpr uint32_t kThreadCount = 3;
  constexpr uint32_t kStepCount = 20'000;
  constexpr uint32_t kFirstNumber = 1'000'000;
  CacheHarness harness({.page_bytes = 32 * kKiB, .local_pages = 64, .worker_count = kThreadCount});
  const auto make_version = [](uint32_t version) {
    return fmt::format("{:08}{}", version, make_value(version, kValueBytes));
  };
  TestClient observer(harness);
  observer.set("counter", std::to_string(kFirstNumber));
  for (uint32_t index = 0; index < kThreadCount; ++index) observer.set(make_key(index), make_version(0));
  std::array<std::atomic<uint32_t>, kThreadCount> versions{};
  std::atomic<uint32_t> increment_count = 0;

  const auto run_client = [&](uint32_t thread_index) {
    TestClient client(harness, thread_index);
    std::mt19937 random(thread_index);
    for (uint32_t step = 1; step <= kStepCount; ++step) {
      client.execute_operation(
          {.opcode = Opcode::kSet, .key = make_key(thread_index), .value = make_version(step)});
      versions[thread_index].store(step);
      if (client.execute_operation({.opcode = Opcode::kIncrement, .key = "counter"}).status == Status::kOk)
        increment_count.fetch_add(1, std::memory_order_relaxed);
      if (random() % 4 != 0) continue;
      const uint32_t other_index = random() % kThreadCount;
      const uint32_t min_version = versions[other_index];
      const std::string value = client.get(make_key(other_index)).value_or("0");
      ASSERT_EQ(value, make_version(std::stoul(value.substr(0, 8))));
      ASSERT_GE(std::stoul(value.substr(0, 8)), min_version);
      const Reply counter = client.execute_operation({.opcode = Opcode::kGet, .key = "counter"});
      OperationOptions options;
      options.expected_cas = counter.cas;
      const std::string next_number = std::to_string(std::stoul(counter.value) + 1);
      const Operation swap{
          .opcode = Opcode::kSet, .key = "counter", .value = next_number, .options = &options};
      if (client.execute_operation(swap).status == Status::kOk)
        increment_count.fetch_add(1, std::memory_order_relaxed);
      client.execute_operation({.opcode = Opcode::kSet,
                                .key = make_key(kThreadCount + (random() % 1000)),
                                .value = make_value(step, 500 + (random() % 100))});
    }
  };
  {
    const std::jthread maintenance([&](const std::stop_token& stop) {
      for (uint32_t step = 0; !stop.stop_requested(); ++step) {
        if (step % 500 == 0) {
          harness.restore_local_pages();
          harness.release_local_pages(1);
        }
        harness.run_maintenance_step();
      }
    });
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (uint32_t index = 0; index < kThreadCount; ++index) threads.emplace_back(run_client, index);
  }
  EXPECT_GE(increment_count, kThreadCount * kStepCount);
  EXPECT_EQ(observer.get("counter"), std::to_string(kFirstNumber + increment_count));
}

}  // namespace
}  // namespace memtide
