// Values that are chains of chunks.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <list>
#include <optional>
#include <random>
#include <ranges>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

constexpr HarnessOptions kOptions{.page_bytes = 64 * kKiB, .local_pages = 32};
constexpr HarnessOptions kBorrowerOptions{.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 128};
constexpr uint32_t kValueBytes = 200'000;
constexpr std::chrono::seconds kStallDuration(Chain::kRecentReadSeconds);

// A connection that writes or reads one value slowly.
class SlowClient {
 public:
  SlowClient(CacheHarness& harness, uint32_t index, Opcode upload_opcode = Opcode::kSet)
      : harness_(harness),
        reader_(harness.get_network()),
        key_(make_key(index)),
        upload_opcode_(upload_opcode) {}

  void upload_bytes(std::string_view bytes, uint32_t total_bytes) {
    if (!upload_) upload_.emplace(total_bytes);
    for (; !bytes.empty(); harness_.finish_maintenance()) {
      {
        CacheAccess access = start_access();
        bytes.remove_prefix(access.append_value(*upload_, prepare(access, upload_opcode_), bytes).value());
      }
      if (!bytes.empty()) harness_.serve_blocked_client();
    }
  }

  Status finish_upload(Opcode opcode, std::optional<uint64_t> expected_cas = std::nullopt) {
    OperationOptions options{.streamed_value = upload_->get_value()};
    options.expected_cas = expected_cas;
    return TestClient(harness_)
        .execute_operation({.opcode = opcode, .key = key_, .options = &options})
        .status;
  }

  void start_get() {
    for (Status status = Status::kNeedsRemoteRead; status == Status::kNeedsRemoteRead;) {
      reader_.deliver_reads();
      CacheAccess access = start_access();
      const Operation get = prepare(access, Opcode::kGet);
      const OperationResult result = access.execute_operation(get);
      status = result.status;
      if (status == Status::kNeedsRemoteRead) access.start_remote_reads({&get, 1}, kMiB, reader_, [] {});
      if (status == Status::kOk) chain_ = result.item.chain;
    }
    state_.discard_remote_reads();
    ASSERT_TRUE(chain_);
  }

  // Returns nothing if the value has been lost.
  std::optional<std::string> finish_get() {
    std::string value;
    while (value.size() < chain_->value_bytes) {
      reader_.deliver_reads();
      CacheAccess access = start_access();
      std::string_view piece;
      const Status status = access.read_value(*chain_, value.size(), {&piece, 1}).status;
      if (status == Status::kNotFound) return std::nullopt;
      if (status == Status::kNeedsRemoteRead)
        access.start_value_read(*chain_, value.size(), 20'000, reader_, [] {});
      value += piece;
    }
    return value;
  }

 private:
  CacheAccess start_access() {
    return {harness_.get_cache(), 0, state_, harness_.get_time(), harness_.get_unix_time()};
  }
  Operation prepare(CacheAccess& access, Opcode opcode) const {
    Operation operation{.opcode = opcode, .key = key_};
    access.prepare_operations({&operation, 1});
    return operation;
  }

  CacheHarness& harness_;
  FakeReader reader_;
  const std::string key_;
  const Opcode upload_opcode_;
  AccessState state_;
  std::optional<PartialValue> upload_;
  ChainReference chain_;
};

TEST(LargeValueTest, ValuesOfAnySizeFillAtLeast95PercentOfEitherTier) {
  for (const uint32_t remote_pages : {0, 48}) {
    for (const uint32_t value_bytes : {100'000, 270'000, 550'000, 1'050'000}) {
      CacheHarness harness(
          {.page_bytes = kMiB, .local_pages = 64 - remote_pages, .remote_pages = remote_pages});
      TestClient client(harness);
      const uint32_t item_count = 80 * kMiB / value_bytes;
      store_range(client, 0, item_count, value_bytes);
      EXPECT_GE(count_hits(client, 0, item_count, value_bytes) * static_cast<double>(value_bytes),
                0.95 * 64 * kMiB)
          << value_bytes << " bytes with " << remote_pages << " remote pages";
    }
  }
}

TEST(LargeValueTest, TheSmallestTenantStoresItsLargestValues) {
  CacheHarness harness({.local_pages = kMinTenantPages});
  TestClient client(harness);
  const uint32_t value_bytes = harness.get_cache().get_max_value_bytes();
  for (uint32_t index = 0; index < 20; ++index) {
    store_range(client, index, 1, value_bytes);
    EXPECT_EQ(count_hits(client, index, 1, value_bytes), 1);
  }
}

TEST(LargeValueTest, AValueOfHalfTheTenantIsReadAfterItsSet) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64});
  TestClient client(harness);
  const std::string value = make_value(0, harness.get_cache().get_max_value_bytes());
  std::mt19937 random(1);
  for (uint32_t round = 0; round < 20; ++round) {
    for (uint32_t count = round == 0 ? 30'000 : random() % 6000; count > 0; --count) {
      const auto index =
          static_cast<uint32_t>(12'000 * std::pow(std::generate_canonical<double, 32>(random), 3));
      if (!client.get(make_key(index))) store_range(client, index, 1, 1000);
    }
    const std::string key = round % 2 == 0 ? "even" : "odd";
    ASSERT_EQ(client.set(key, value), Status::kOk) << round;
    ASSERT_TRUE(client.get(key) == value) << round;
  }
}

TEST(LargeValueTest, AValueOfHalfTheTenantIsReplacedAndSwapped) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  const uint32_t value_bytes = harness.get_cache().get_max_value_bytes();
  client.set("key", make_value(0, value_bytes));
  const Reply replaced = client.execute_operation(
      {.opcode = Opcode::kReplace, .key = "key", .value = make_value(1, value_bytes)});
  ASSERT_EQ(replaced.status, Status::kOk);
  const OperationOptions options{.expected_cas = replaced.cas};
  const std::string value = make_value(2, value_bytes);
  const Operation swap{.opcode = Opcode::kSet, .key = "key", .value = value, .options = &options};
  EXPECT_EQ(client.execute_operation(swap).status, Status::kOk);
  EXPECT_EQ(client.execute_operation(swap).status, Status::kCasMismatch);
  EXPECT_TRUE(client.get("key") == value);
}

TEST(LargeValueTest, AReplaceThatEvictsItsItemIsRefusedOnlyAfterADeleteAFlushOrTheExpiry) {
  enum class Event : uint8_t { kGet, kDelete, kFlush, kExpiry };
  for (const Event event : {Event::kGet, Event::kDelete, Event::kFlush, Event::kExpiry}) {
    SCOPED_TRACE(static_cast<int>(event));
    CacheHarness harness(kOptions);
    TestClient client(harness);
    const uint32_t value_bytes = harness.get_cache().get_max_value_bytes();
    store_range(client, 0, 1, value_bytes, /*expiry=*/10);
    SlowClient writer(harness, 0, Opcode::kReplace);
    writer.upload_bytes(make_value(1, value_bytes), value_bytes);
    ASSERT_EQ(client.get(make_key(0)), std::nullopt);
    if (event == Event::kDelete) client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(0)});
    if (event == Event::kFlush) client.flush_items();
    if (event == Event::kExpiry) harness.advance_time(std::chrono::seconds(10));
    EXPECT_EQ(writer.finish_upload(Opcode::kReplace),
              event == Event::kGet ? Status::kOk : Status::kNotStored);
  }
}

TEST(LargeValueTest, ACasWhoseItemAndUploadAreEvictedReportsAnAbsentItem) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  const uint32_t value_bytes = harness.get_cache().get_max_value_bytes();
  const std::string value = make_value(0, value_bytes);
  const Reply stored = client.execute_operation({.opcode = Opcode::kSet, .key = make_key(0), .value = value});
  SlowClient writer(harness, 0, Opcode::kReplace);
  writer.upload_bytes(value, value_bytes);
  store_range(client, 1, 20'000, 500);
  EXPECT_EQ(writer.finish_upload(Opcode::kSet, stored.cas), Status::kNotFound);
  EXPECT_EQ(harness.get_counter(Counter::kOutOfMemoryStores), 1);
}

TEST(LargeValueTest, AValueCanBeLargerThanTheLocalPages) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  harness.get_cache().set_max_value_bytes(5 * kMiB);
  TestClient client(harness);
  store_range(client, 0, 4, 5 * kMiB);
  EXPECT_EQ(count_hits(client, 0, 4, 5 * kMiB), 4);
}

TEST(LargeValueTest, AppendAndPrependGrowARecordIntoAChainInEitherTier) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 16, .remote_pages = 400});
  TestClient client(harness);
  std::string expected = "value";
  client.set("key", expected);
  for (uint32_t round = 0; round < 12; ++round) {
    const std::string operand = make_value(round, 100U << round);
    const bool is_append = round % 2 == 0;
    ASSERT_EQ(
        client
            .execute_operation(
                {.opcode = is_append ? Opcode::kAppend : Opcode::kPrepend, .key = "key", .value = operand})
            .status,
        Status::kOk);
    expected.insert(is_append ? expected.size() : 0, operand);
    if (round % 3 != 0) store_range(client, 100 * round, 100, 15'000);
  }
  EXPECT_TRUE(client.get("key") == expected);
}

TEST(LargeValueTest, APrependThatWaitsForSpaceBuildsOnANewerValueOfTheSameSize) {
  CacheHarness harness(kOptions);
  TestClient writer(harness);
  store_range(writer, 0, 3000, 1000);
  writer.set("key", make_value(1, kValueBytes));
  TestClient prepender(harness);
  Operation prepend{.opcode = Opcode::kPrepend, .key = "key", .value = "start"};
  prepender.start_batch({&prepend, 1});
  ASSERT_FALSE(prepender.resume_batch());
  writer.set("key", make_value(2, kValueBytes));
  while (!prepender.resume_batch()) {
  }
  EXPECT_TRUE(writer.get("key") == "start" + make_value(2, kValueBytes));
}

TEST(LargeValueTest, AnUploadThatHasBeenDemotedIsAppendedOrPrepended) {
  for (const Opcode opcode : {Opcode::kAppend, Opcode::kPrepend}) {
    for (const size_t old_bytes : {100, 700'000}) {
      CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64, .remote_pages = 400});
      TestClient client(harness);
      const std::string old_value = make_value(1, old_bytes);
      const std::string operand = make_value(2, 600'000);
      client.set(make_key(0), old_value);
      SlowClient writer(harness, 0);
      writer.upload_bytes(operand.substr(0, 590'000), operand.size());
      store_range(client, 1, 3000, 3000);
      writer.upload_bytes(operand.substr(590'000), operand.size());
      ASSERT_EQ(writer.finish_upload(opcode), Status::kOk);
      EXPECT_TRUE(client.get(make_key(0)) ==
                  (opcode == Opcode::kAppend ? old_value + operand : operand + old_value));
    }
  }
}

TEST(LargeValueTest, APrependThatLosesItsReadsAtEachWaitKeepsItsProgress) {
  constexpr size_t kBytes = 6 * kMiB;
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  const std::string value = make_value(0, kBytes);
  client.set("key", value);
  store_range(client, 1, 10'000, 3000);
  FakeReader reader(harness.get_network());
  AccessState state;
  Operation prepend{.opcode = Opcode::kPrepend, .key = "key", .value = "start"};
  Status status = Status::kNeedsRemoteRead;
  while (status == Status::kNeedsRemoteRead || status == Status::kWouldBlock) {
    if (status == Status::kWouldBlock) {
      state.discard_remote_reads();
      harness.finish_maintenance();
    }
    reader.deliver_reads();
    CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
    access.prepare_operations({&prepend, 1});
    status = access.execute_operation(prepend).status;
    if (status == Status::kNeedsRemoteRead) access.start_remote_reads({&prepend, 1}, kMiB, reader, [] {});
  }
  EXPECT_GT(reader.get_read_bytes(), kBytes);
  EXPECT_LT(reader.get_read_bytes(), 4 * kBytes);
  EXPECT_TRUE(client.get("key") == "start" + value);
}

TEST(LargeValueTest, ConcurrentPrependsToOneValueEvictNothing) {
  constexpr size_t kClientCount = 100;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64});
  TestClient client(harness);
  store_range(client, 1, 2500, 1000);
  client.set("key", make_value(0, kValueBytes));
  std::vector<Operation> prepends(kClientCount, {.opcode = Opcode::kPrepend, .key = "key", .value = "x"});
  std::list<TestClient> prependers;
  for (Operation& prepend : prepends) prependers.emplace_back(harness).start_batch({&prepend, 1});
  while (!prependers.empty())
    std::erase_if(prependers, [](TestClient& prepender) { return prepender.resume_batch(); });
  EXPECT_TRUE(client.get("key") == std::string(kClientCount, 'x') + make_value(0, kValueBytes));
  EXPECT_EQ(count_hits(client, 1, 2500, 1000), 2500);
  EXPECT_LT(harness.get_counter(Counter::kRelocatedBytes), kClientCount * kValueBytes / 4);
}

TEST(LargeValueTest, ConcurrentPrependsToABorrowedValueFinishInOrderHoweverSlowTheirReadsAre) {
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  const std::string expected = make_value(0, 2 * kMiB);
  client.set("key", expected);
  store_range(client, 1, 10'000, 3000);
  const std::string_view letters = "abcdefghij";
  std::vector<Operation> prepends;
  for (const char& letter : letters)
    prepends.push_back({.opcode = Opcode::kPrepend, .key = "key", .value = {&letter, 1}});
  std::list<TestClient> prependers;
  for (Operation& prepend : prepends) prependers.emplace_back(harness).start_batch({&prepend, 1});
  for (int round = 0; round < 10'000 && !prependers.empty(); ++round) {
    std::erase_if(prependers, [&](TestClient& prepender) {
      if (round < 100) harness.advance_time(std::chrono::seconds(1));
      return prepender.resume_batch();
    });
  }
  EXPECT_TRUE(client.get("key") == "jihgfedcba" + expected);
}

TEST(LargeValueTest, APrependThatWaitsForAnotherReadsNothingAndIsWokenInItsTurn) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  client.set("key", make_value(0, kValueBytes));
  store_range(client, 1, 12'000, 500);
  const auto try_prepend = [&](AccessState& state) {
    Operation prepend{.opcode = Opcode::kPrepend, .key = "key", .value = "start"};
    CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
    access.prepare_operations({&prepend, 1});
    return access.execute_operation(prepend).status;
  };
  std::vector<int> woken_indexes;
  std::deque<AccessState> states;
  for (int index = 0; index < 4; ++index) {
    AccessState& state = states.emplace_back([&, index] { woken_indexes.push_back(index); });
    EXPECT_EQ(try_prepend(state), index == 0 ? Status::kNeedsRemoteRead : Status::kWouldBlock);
    EXPECT_EQ(state.awaits_copy_lock(), index > 0);
  }
  states[1].release_copy_lock();
  EXPECT_TRUE(woken_indexes.empty());
  states.pop_front();
  EXPECT_EQ(woken_indexes, std::vector{2});
  client.execute_operation({.opcode = Opcode::kDelete, .key = "key"});
  EXPECT_EQ(try_prepend(states[1]), Status::kNotStored);
  EXPECT_EQ(woken_indexes, (std::vector{2, 3}));
}

TEST(LargeValueTest, ADamagedOrLostChunkMakesTheWholeValueMiss) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 20, kValueBytes);
  harness.get_network().set_faults({.wrong_page_rate = 0.1});
  EXPECT_LT(count_hits(client, 0, 10, kValueBytes), 10);
  harness.get_network().set_faults({});
  EXPECT_EQ(count_hits(client, 0, 20, kValueBytes), 20);
  harness.recall_pages(1, 3);
  const uint32_t hit_count = count_hits(client, 0, 20, kValueBytes);
  EXPECT_LT(hit_count, 20);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().item_count, hit_count);
}

TEST(LargeValueTest, AValueThatIsReadOftenMovesHome) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 128});
  TestClient client(harness);
  store_range(client, 0, 200, 20'000);
  for (int round = 0; round < 100; ++round) {
    ASSERT_EQ(count_hits(client, 0, 1, 20'000), 1);
    harness.finish_maintenance();
  }
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 0);
  EXPECT_LT(harness.get_counter(Counter::kRemoteHits), 20);
}

TEST(LargeValueTest, AnUploadIsInvisibleUntilItsOperation) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  const std::string value = make_value(0, kValueBytes);
  client.set(make_key(0), "old");
  SlowClient writer(harness, 0);
  writer.upload_bytes(value.substr(0, 70'000), kValueBytes);
  // The upload outlasts several turnovers, and the compaction of its segments.
  for (uint32_t round = 0; round < 100; ++round) {
    store_range(client, 1 + (round * 100), 100, 500);
    ASSERT_EQ(client.get(make_key(0)), "old");
  }
  writer.upload_bytes(value.substr(70'000), kValueBytes);
  EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
  EXPECT_TRUE(client.get(make_key(0)) == value);
}

TEST(LargeValueTest, AnUploadThatAFlushInterruptsIsStored) {
  for (const Opcode opcode : {Opcode::kSet, Opcode::kAdd, Opcode::kReplace}) {
    CacheHarness harness(kOptions);
    TestClient client(harness);
    const std::string value = make_value(0, kValueBytes);
    SlowClient writer(harness, 0);
    writer.upload_bytes(value.substr(0, 70'000), kValueBytes);
    client.flush_items();
    store_range(client, 1, 2000, 500);
    if (opcode != Opcode::kAdd) client.set(make_key(0), "old");
    writer.upload_bytes(value.substr(70'000), kValueBytes);
    EXPECT_EQ(writer.finish_upload(opcode), Status::kOk);
    EXPECT_TRUE(client.get(make_key(0)) == value);
  }
}

TEST(LargeValueTest, ASetWhoseUploadAFlushDestroysKeepsALaterValue) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  constexpr uint32_t kUploadBytes = 900'000;  // More than a flush retains for stalled clients.
  SlowClient writer(harness, 0);
  writer.upload_bytes(make_value(0, kUploadBytes), kUploadBytes);
  harness.advance_time(kStallDuration);
  client.flush_items();
  client.set(make_key(0), "later");
  harness.finish_maintenance();
  EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
  EXPECT_EQ(client.get(make_key(0)), "later");
}

TEST(LargeValueTest, AnUploadThatWaitsAfterAFlushGetsTheFlushedSegments) {
  for (const uint32_t prefix_bytes : {1000, 40'000, 90'000}) {
    CacheHarness harness(kOptions);
    TestClient client(harness);
    store_range(client, 1, 20'000, 500);
    client.flush_items();
    const std::string value = make_value(0, kValueBytes);
    SlowClient writer(harness, 0);
    writer.upload_bytes(value.substr(0, prefix_bytes), kValueBytes);
    store_range(client, 1, 1000, 500);
    writer.upload_bytes(value.substr(prefix_bytes), kValueBytes);
    EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
    EXPECT_EQ(count_hits(client, 0, 1, kValueBytes), 1);
    EXPECT_EQ(count_hits(client, 1, 1000, 500), 1000);
  }
}

TEST(LargeValueTest, AWriteWhoseUploadIsEvictedLeavesNoValueAndReportsNoExistingItem) {
  for (const Opcode opcode : {Opcode::kSet, Opcode::kAdd, Opcode::kReplace, Opcode::kAppend}) {
    CacheHarness harness(kOptions);
    TestClient client(harness);
    constexpr uint32_t kUploadBytes = 900'000;  // More than stalled clients may keep.
    SlowClient writer(harness, 0);
    writer.upload_bytes(make_value(0, kUploadBytes), kUploadBytes);
    store_range(client, 1, 20'000, 500);
    if (opcode != Opcode::kAdd) client.set(make_key(0), "old");
    EXPECT_EQ(writer.finish_upload(opcode), opcode == Opcode::kAdd ? Status::kOk : Status::kNotStored);
    EXPECT_EQ(client.get(make_key(0)), std::nullopt);
    EXPECT_EQ(harness.get_counter(Counter::kOutOfMemoryStores), 1);
  }
}

TEST(LargeValueTest, AnUploadThatMakesProgressIsKeptWhileNothingCanBeDemoted) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 2000});
  TestClient client(harness);
  for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_suspect(true);
  const std::string value = make_value(0, 900'000);
  SlowClient writer(harness, 0);
  for (uint32_t offset = 0; offset < value.size(); offset += 5000) {
    writer.upload_bytes(std::string_view(value).substr(offset, 5000), value.size());
    store_range(client, 1 + offset, 80, 500);
  }
  EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
  EXPECT_TRUE(client.get(make_key(0)) == value);
}

TEST(LargeValueTest, ASlowReaderFinishesAValueThatHasBeenReplacedOrDemoted) {
  for (const uint32_t remote_pages : {0, 128}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = remote_pages});
    TestClient client(harness);
    store_range(client, 0, 1, kValueBytes);
    SlowClient reader(harness, 0);
    reader.start_get();
    client.set(make_key(0), "new");
    store_range(client, 1, 30'000, 500);
    EXPECT_TRUE(reader.finish_get() == make_value(0, kValueBytes)) << remote_pages;
  }
}

TEST(LargeValueTest, AReplyThatHasBegunOutlastsAFlush) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  store_range(client, 0, 8, kValueBytes);
  {
    SlowClient reader(harness, 3);
    reader.start_get();
    client.flush_items();
    for (uint32_t round = 0; round < 3; ++round) {
      ASSERT_EQ(count_hits(client, 0, 8, kValueBytes), 0);
      store_range(client, 100 + (round * 5000), 5000, 500);
      harness.advance_time(std::chrono::seconds(1));
    }
    EXPECT_TRUE(reader.finish_get() == make_value(3, kValueBytes));
  }
  client.flush_items();
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().live_bytes, 0);
}

TEST(LargeValueTest, AReplyOfABorrowedValueOutlastsAFlush) {
  CacheHarness harness(kBorrowerOptions);
  TestClient client(harness);
  store_range(client, 0, 1, kValueBytes);
  store_range(client, 1, 12'000, 500);
  {
    SlowClient reader(harness, 0);
    reader.start_get();
    client.flush_items();
    for (uint32_t round = 0; round < 3; ++round) {
      ASSERT_EQ(count_hits(client, 0, 12'000, 500), 0);
      store_range(client, 20'000 + (round * 10'000), 10'000, 500);
      harness.advance_time(std::chrono::seconds(1));
    }
    EXPECT_TRUE(reader.finish_get() == make_value(0, kValueBytes));
  }
  client.flush_items();
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().live_bytes, 0);
}

TEST(LargeValueTest, AFlushedSegmentThatStaysForAReaderIsNoPendingUpload) {
  for (uint32_t value_count = 12; value_count < 16; ++value_count) {
    CacheHarness harness(kBorrowerOptions);
    TestClient client(harness);
    store_range(client, 0, value_count, kValueBytes);
    std::deque<SlowClient> readers;
    for (uint32_t index = 0; index < value_count - 5; ++index)
      readers.emplace_back(harness, index).start_get();
    client.flush_items();
    harness.finish_maintenance();
    const TimePoint start_time = harness.get_time();
    store_range(client, 100, 6000, 500);
    EXPECT_EQ(count_hits(client, 100, 6000, 500), 6000);
    EXPECT_EQ(harness.get_time(), start_time);  // It advances while a writer waits in vain.
  }
}

TEST(LargeValueTest, AnUploadWithBorrowedChunksOutlastsAFlush) {
  for (const Opcode opcode : {Opcode::kAdd, Opcode::kSet}) {
    CacheHarness harness(kBorrowerOptions);
    TestClient client(harness);
    const std::string value = make_value(0, kValueBytes);
    SlowClient writer(harness, 0);
    writer.upload_bytes(std::string_view(value).substr(0, kValueBytes / 2), kValueBytes);
    store_range(client, 1, 8000, 500);
    client.flush_items();
    harness.finish_maintenance();
    writer.upload_bytes(std::string_view(value).substr(kValueBytes / 2), kValueBytes);
    EXPECT_EQ(writer.finish_upload(opcode), Status::kOk);
    EXPECT_TRUE(client.get(make_key(0)) == value);
  }
}

TEST(LargeValueTest, AStalledReaderKeepsNoFlushedPageOfALender) {
  CacheHarness harness(kBorrowerOptions);
  TestClient client(harness);
  store_range(client, 0, 1, kValueBytes);
  store_range(client, 1, 12'000, 500);
  SlowClient reader(harness, 0);
  reader.start_get();
  client.flush_items();
  harness.get_network().set_faults({.is_silent = true});  // Otherwise the value would move.
  for (const Incarnation lender : {1, 2}) harness.get_cache().release_remote_pages(lender, 128);
  harness.finish_maintenance();
  EXPECT_GT(harness.get_usage().remote_pages, 0);
  harness.advance_time(kStallDuration);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 0);
}

TEST(LargeValueTest, FlushedValueLeavesARecalledPageWithItsReader) {
  CacheHarness harness(kBorrowerOptions);
  TestClient client(harness);
  store_range(client, 0, 1, kValueBytes);
  store_range(client, 1, 12'000, 500);
  SlowClient reader(harness, 0);
  reader.start_get();
  client.flush_items();
  for (const Incarnation lender : {1, 2}) harness.get_cache().release_remote_pages(lender, 128);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().remote_pages, 0);
  EXPECT_EQ(client.get(make_key(0)), std::nullopt);
  EXPECT_TRUE(reader.finish_get() == make_value(0, kValueBytes));
}

// Every segment stays for a reader, so no sweep of the index removes the flushed entries.
TEST(LargeValueTest, FlushAtAnyStepOfAnEvacuationKeepsReadersAndRestoresNoItem) {
  constexpr uint32_t kValueCount = 14;
  for (const int step_count : {0, 1, 2, 3, 5, 8, 13, 21, 34}) {
    SCOPED_TRACE(step_count);
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .spare_pages = 8});
    harness.lease_pages(1, 64);
    TestClient client(harness);
    store_range(client, 0, kValueCount, kValueBytes);
    std::deque<SlowClient> readers;
    for (uint32_t index = 0; index < kValueCount; ++index) readers.emplace_back(harness, index).start_get();
    harness.lease_pages(2, 64);
    harness.restore_local_pages();  // A full local tier keeps only a share of its flushed values.
    harness.get_cache().release_remote_pages(1, 64);
    for (int step = 0; step < step_count; ++step) {
      harness.run_maintenance_step();
      if (step % 2 == 1) harness.get_network().deliver_transfer();
    }
    client.flush_items();
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_usage().remote_pages, 64);
    EXPECT_EQ(count_hits(client, 0, kValueCount, kValueBytes), 0);
    for (uint32_t index = 0; index < kValueCount; ++index)
      EXPECT_TRUE(readers[index].finish_get() == make_value(index, kValueBytes)) << index;
  }
}

TEST(LargeValueTest, FlushedValuesOfAnyTotalSizeStayForTheirReadersUntilItemsNeedTheSpace) {
  for (const HarnessOptions& options : {kOptions, kBorrowerOptions}) {
    for (const bool refills : {false, true}) {
      CacheHarness harness(options);
      TestClient client(harness);
      const uint32_t capacity_bytes = (options.local_pages + options.remote_pages) * options.page_bytes;
      const uint32_t value_count = capacity_bytes / kValueBytes * 7 / 10;
      store_range(client, 0, value_count, kValueBytes);
      store_range(client, 100, capacity_bytes / 550 / 10, 500);
      std::deque<SlowClient> readers;
      for (uint32_t index = 0; index < value_count; ++index) readers.emplace_back(harness, index).start_get();
      client.flush_items();
      harness.finish_maintenance();
      const uint32_t item_count = refills ? capacity_bytes / 550 * 6 / 10 : 100;
      store_range(client, 100, item_count, 500);
      EXPECT_EQ(count_hits(client, 100, item_count, 500), item_count) << options.remote_pages;
      for (uint32_t index = 0; index < value_count; ++index) {
        const std::optional<std::string> value = readers[index].finish_get();
        EXPECT_TRUE(value ? value == make_value(index, kValueBytes) : refills) << options.remote_pages;
      }
    }
  }
}

TEST(LargeValueTest, ItemsThatAreBeingReadOutlastWritesWithMostOfTheTenant) {
  for (const HarnessOptions& options : {kOptions, kBorrowerOptions}) {
    CacheHarness harness(options);
    TestClient client(harness);
    const uint32_t value_count =
        (options.local_pages + options.remote_pages) * options.page_bytes / kValueBytes * 6 / 10;
    store_range(client, 0, value_count, kValueBytes);
    std::deque<SlowClient> readers;
    for (uint32_t index = 0; index < value_count; ++index) readers.emplace_back(harness, index).start_get();
    store_range(client, 100, 4 * value_count, kValueBytes);
    for (uint32_t index = 0; index < value_count; ++index)
      EXPECT_TRUE(readers[index].finish_get() == make_value(index, kValueBytes)) << options.remote_pages;
  }
}

TEST(LargeValueTest, ReadersLeaveSpaceForTheLargestValue) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  std::deque<SlowClient> readers;
  for (uint32_t index = 0; index < 50; ++index) {
    store_range(client, index, 1, 100'000);
    readers.emplace_back(harness, index).start_get();
  }
  store_range(client, 100, 1, harness.get_cache().get_max_value_bytes());
  EXPECT_EQ(count_hits(client, 100, 1, harness.get_cache().get_max_value_bytes()), 1);
}

TEST(LargeValueTest, ReadersOfReplacedValuesEvictNothingFromAHalfFullTenant) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  std::deque<SlowClient> readers;
  for (uint32_t index = 0; index < 50; ++index) {
    store_range(client, 0, 1, 100'000);
    readers.emplace_back(harness, 0).start_get();
  }
  store_range(client, 100, 1900, 500);
  EXPECT_EQ(count_hits(client, 100, 1900, 500), 1900);
}

// Each test adds 5 MB that will not become items to a tenant of 2 MiB, which holds older items of 40% of it.
class UnindexedChainTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr uint32_t kClientCount = 100;
  static constexpr uint32_t kChainBytes = 50'000;
  static constexpr uint32_t kItemCount = 1500;

  UnindexedChainTest() { store_range(client_, 1000, kItemCount, 500); }
  uint32_t count_items() { return count_hits(client_, 1000, kItemCount, 500); }

  CacheHarness harness_{{.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = GetParam()}};
  TestClient client_{harness_};
  std::deque<SlowClient> slow_clients_;
};

INSTANTIATE_TEST_SUITE_P(RemotePages, UnindexedChainTest, testing::Values(0, 16));

TEST_P(UnindexedChainTest, ReadersOfReplacedValuesEvictNoOlderItem) {
  for (uint32_t index = 0; index < kClientCount; ++index) {
    store_range(client_, 0, 1, kChainBytes);
    slow_clients_.emplace_back(harness_, 0).start_get();
    harness_.advance_time(std::chrono::milliseconds(200));
  }
  EXPECT_EQ(count_items(), kItemCount);
  EXPECT_TRUE(slow_clients_[kClientCount - 2].finish_get() == make_value(0, kChainBytes));
}

TEST_P(UnindexedChainTest, StalledUploadsEvictNoOlderItem) {
  for (uint32_t index = 0; index < kClientCount; ++index) {
    slow_clients_.emplace_back(harness_, index).upload_bytes(make_value(index, kChainBytes), 2 * kChainBytes);
    harness_.advance_time(std::chrono::milliseconds(200));
  }
  EXPECT_EQ(count_items(), kItemCount);
}

// Expected to fail (n147): active uploads have no share of the tenant.
TEST_P(UnindexedChainTest, SimultaneousUploadsOfOneKeyEvictNoOlderItem) {
  const std::string piece(kChainBytes / 10, 'v');
  for (uint32_t index = 0; index < kClientCount; ++index) slow_clients_.emplace_back(harness_, 0);
  for (int round = 0; round < 10; ++round) {
    for (SlowClient& writer : slow_clients_) writer.upload_bytes(piece, kChainBytes);
  }
  const uint32_t item_count = count_items();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(item_count, kItemCount), "item_count");
}

// Expected to fail (n147).
TEST_P(UnindexedChainTest, SimultaneousReplacesOfOneKeyEvictNoOlderItem) {
  const std::string piece(kChainBytes / 10, 'v');
  for (uint32_t index = 0; index < kClientCount; ++index)
    slow_clients_.emplace_back(harness_, 0, Opcode::kReplace);
  for (int round = 0; round < 10; ++round) {
    for (SlowClient& writer : slow_clients_) writer.upload_bytes(piece, kChainBytes);
  }
  const uint32_t item_count = count_items();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(item_count, kItemCount), "item_count");
}

TEST(LargeValueTest, SimultaneousUploadsOfDistinctKeysCanTakeHalfOfAFullTenant) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  store_range(client, 1000, 5000, 500);
  std::deque<SlowClient> writers;
  for (uint32_t index = 0; index < 20; ++index) writers.emplace_back(harness, index);
  for (int round = 0; round < 10; ++round) {
    for (SlowClient& writer : writers) writer.upload_bytes(std::string(5000, 'v'), 50'000);
    harness.advance_time(std::chrono::milliseconds(200));
  }
  for (SlowClient& writer : writers) EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
}

// The uploads of each test take more than a quarter of a full tenant.
class ConcurrentUploadTest : public testing::Test {
 protected:
  static constexpr uint32_t kWriterCount = 16;
  static constexpr uint32_t kUploadBytes = 50'000;
  static constexpr uint32_t kPieceCount = 10;

  ConcurrentUploadTest() { store_range(client_, 1000, 5000, 500); }

  void upload_pieces(uint32_t piece_count) {
    for (uint32_t round = 0; round < piece_count; ++round) {
      for (SlowClient& writer : writers_)
        writer.upload_bytes(std::string(kUploadBytes / kPieceCount, 'v'), kUploadBytes);
    }
  }
  void cause_evictions() { store_range(client_, 10'000, 400, 500); }
  Status get_status() { return client_.execute_operation({.opcode = Opcode::kGet, .key = key_}).status; }
  // The key's sets begin in the order of `writers_`.
  void upload_sets() {
    for (uint32_t index = 0; index < 2 * kWriterCount; ++index) writers_.emplace_back(harness_, 0);
    upload_pieces(kPieceCount);
    cause_evictions();
  }

  const std::string key_ = make_key(0);
  CacheHarness harness_{kOptions};
  TestClient client_{harness_};
  std::deque<SlowClient> writers_;
};

TEST_F(ConcurrentUploadTest, KeyIsPresentIfTheLatestSetIsTheShortest) {
  for (uint32_t index = 0; index < 2 * kWriterCount; ++index) writers_.emplace_back(harness_, 0);
  upload_pieces(1);
  SlowClient latest(harness_, 0);
  latest.upload_bytes(std::string(1000, 'v'), 1000);
  upload_pieces(kPieceCount - 1);
  cause_evictions();
  for (SlowClient& writer : writers_) writer.finish_upload(Opcode::kSet);
  EXPECT_EQ(latest.finish_upload(Opcode::kSet), Status::kOk);
  EXPECT_EQ(get_status(), Status::kOk);
}

TEST_F(ConcurrentUploadTest, EverySetOfOneKeyIsStoredInReverseOrder) {
  upload_sets();
  for (SlowClient& writer : std::views::reverse(writers_)) {
    EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
    EXPECT_EQ(get_status(), Status::kOk);
  }
}

// The network may have delayed a set that had timed out, so that it begins after its retry.
TEST_F(ConcurrentUploadTest, RefusedSetRemovesTheValueOfASetThatBeganLater) {
  upload_sets();
  SlowClient delayed(harness_, 0);
  for (int step = 0; step < 10; ++step) {
    delayed.upload_bytes(std::string(kUploadBytes / 10, '1'), kUploadBytes);
    harness_.advance_time(std::chrono::milliseconds(100));
  }
  store_range(client_, 20'000, 400, 500);
  ASSERT_EQ(delayed.finish_upload(Opcode::kSet), Status::kOk);
  ASSERT_EQ(writers_.front().finish_upload(Opcode::kSet), Status::kNotStored);
  EXPECT_EQ(get_status(), Status::kNotFound);
}

// The first set may have timed out, and the refused one be its retry.
TEST_F(ConcurrentUploadTest, RefusedSetRemovesTheValueOfASetThatBeganEarlier) {
  SlowClient first(harness_, 0);
  first.upload_bytes(std::string(kUploadBytes, '1'), 2 * kUploadBytes);
  upload_sets();
  for (int step = 0; step < 10; ++step) {
    first.upload_bytes(std::string(kUploadBytes / 10, '1'), 2 * kUploadBytes);
    harness_.advance_time(std::chrono::milliseconds(100));
  }
  cause_evictions();
  ASSERT_EQ(first.finish_upload(Opcode::kSet), Status::kOk);
  ASSERT_EQ(writers_.front().finish_upload(Opcode::kSet), Status::kNotStored);
  EXPECT_EQ(get_status(), Status::kNotFound);
}

TEST_F(ConcurrentUploadTest, EveryAppendToOneKeyIsStored) {
  for (uint32_t index = 0; index < kWriterCount; ++index) writers_.emplace_back(harness_, 0, Opcode::kAppend);
  upload_pieces(kPieceCount);
  for (int step = 0; step < 10; ++step) harness_.advance_time(std::chrono::milliseconds(100));
  cause_evictions();
  store_range(client_, 0, 1, 10);
  for (; !writers_.empty(); writers_.pop_front())
    EXPECT_EQ(writers_.front().finish_upload(Opcode::kAppend), Status::kOk);
}

TEST_F(ConcurrentUploadTest, EveryReplaceOfOneKeyIsStored) {
  for (uint32_t index = 0; index < kWriterCount; ++index)
    writers_.emplace_back(harness_, 0, Opcode::kReplace);
  upload_pieces(kPieceCount);
  cause_evictions();
  store_range(client_, 0, 1, 10);
  for (; !writers_.empty(); writers_.pop_front())
    EXPECT_EQ(writers_.front().finish_upload(Opcode::kReplace), Status::kOk);
}

TEST_F(ConcurrentUploadTest, ServerPauseIsNoStall) {
  for (uint32_t index = 0; index < kWriterCount; ++index) writers_.emplace_back(harness_, index);
  upload_pieces(kPieceCount - 1);
  harness_.advance_time(std::chrono::milliseconds(100));
  harness_.advance_time(std::chrono::milliseconds(700));
  cause_evictions();
  upload_pieces(1);
  for (SlowClient& writer : writers_) EXPECT_EQ(writer.finish_upload(Opcode::kSet), Status::kOk);
}

TEST(LargeValueTest, StalledReadersKeepAtMostAQuarterOfTheTenant) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  std::deque<SlowClient> readers;
  for (uint32_t index = 0; index < 50; ++index) {
    store_range(client, index, 1, 100'000);
    readers.emplace_back(harness, index).start_get();
  }
  harness.advance_time(kStallDuration);
  store_range(client, 100, 20'000, 500);
  EXPECT_GT(count_hits(client, 100, 20'000, 500) * 550.0, 0.65 * 2 * kMiB);
  uint32_t finished_count = 0;
  for (uint32_t index = 0; index < readers.size(); ++index) {
    const std::optional<std::string> value = readers[index].finish_get();
    EXPECT_TRUE(!value || value == make_value(index, 100'000));
    finished_count += value ? 1 : 0;
  }
  EXPECT_GE(finished_count, 4);
}

}  // namespace
}  // namespace memtide
