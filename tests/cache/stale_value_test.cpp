// One directed test for each known way in which a get could return an old or foreign value.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>

#include "base/hash.h"
#include "cache/log/geometry.h"
#include "tools/sim/cache/cache_harness.h"

namespace memtide {
namespace {

constexpr HarnessOptions kOptions{.local_pages = 16, .remote_pages = 64};
constexpr std::string_view kKey = "key";

class StaleValueTest : public testing::Test {
 protected:
  // Writes about `page_count` pages of other keys.
  void write_filler(uint32_t page_count) {
    for (uint32_t count = 0; count < page_count * 16; ++count) {
      client_.set(fmt::format("filler{}", filler_count_++), std::string(980, 'f'));
    }
  }

  bool is_remote(std::string_view key) {
    const OperationOptions options{.skips_access_update = true};
    Operation operation{.opcode = Opcode::kGet, .key = key, .options = &options};
    TestClient probe(harness_);
    probe.start_batch({&operation, 1});
    return !probe.resume_batch();
  }

  void store_remote(std::string_view key, std::string_view value) {
    client_.set(key, value);
    write_filler(20);
    // A segment that is still open stays local for further laps.
    for (int lap = 0; lap < 4 && !is_remote(key); ++lap) write_filler(10);
    ASSERT_TRUE(is_remote(key));
  }

  void set_suspect(bool is_suspect) {
    for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).set_suspect(is_suspect);
  }

  void set_lease_deadline(TimePoint deadline) {
    for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).set_lease_deadline(deadline);
  }

  // Starts the read-back of every remote page, with space for all items to survive.
  void start_evacuation() {
    for (const Incarnation lender : {1, 2}) {
      harness_.get_cache().release_remote_pages(lender, kOptions.remote_pages);
    }
    while (!harness_.get_network().has_transfer()) ASSERT_TRUE(harness_.run_maintenance_step());
  }

  // Two keys that the index cannot tell apart.
  static std::pair<std::string, std::string> find_colliding_keys() {
    const Geometry geometry(kOptions.page_bytes, kOptions.local_pages);
    std::vector<Bucket> block(geometry.segment_bytes / sizeof(Bucket));
    const Index table(geometry.index, reinterpret_cast<char*>(block.data()), std::array{0U});
    std::map<std::pair<uint32_t, Tag>, std::string> keys;
    for (uint32_t index = 0;; ++index) {
      const std::string key = fmt::format("c{}", index);
      const uint64_t hash = hash_bytes(key, kOptions.seed);
      const auto [found, is_new] = keys.try_emplace({table.get_shard(hash), table.get_tag(hash)}, key);
      if (!is_new) return {found->second, key};
    }
  }

  CacheHarness harness_{kOptions};
  TestClient client_{harness_};
  uint32_t filler_count_ = 0;
};

TEST_F(StaleValueTest, ASetLeavesNoRemoteEntryBehind) {
  store_remote(kKey, "old");
  client_.set(kKey, "new", 1);
  EXPECT_EQ(client_.get(kKey), "new");
  harness_.advance_time(std::chrono::seconds(2));
  write_filler(20);  // Reclaims the expired local copy.
  EXPECT_EQ(client_.get(kKey), std::nullopt);
}

TEST_F(StaleValueTest, ADeleteRemovesARemoteEntryWithOrWithoutReadingIt) {
  for (const bool is_result_ignored : {false, true}) {
    store_remote(kKey, "old");
    client_.execute_operation(
        {.opcode = Opcode::kDelete, .is_result_ignored = is_result_ignored, .key = kKey});
    EXPECT_EQ(client_.get(kKey), std::nullopt);
  }
}

TEST_F(StaleValueTest, AFlushRemovesRemoteItemsAtItsTime) {
  store_remote(kKey, "old");
  client_.flush_items(5);
  EXPECT_EQ(client_.get(kKey), "old");
  harness_.advance_time(std::chrono::seconds(5));
  EXPECT_EQ(client_.get(kKey), std::nullopt);
  client_.set(kKey, "new");
  EXPECT_EQ(client_.get(kKey), "new");
}

TEST_F(StaleValueTest, AnEvacuationDoesNotUndoANewerSetOrDelete) {
  client_.set("deleted", "old");
  store_remote(kKey, "old");
  start_evacuation();
  client_.execute_operation({.opcode = Opcode::kSet, .key = kKey, .value = "new"});
  client_.execute_operation({.opcode = Opcode::kDelete, .key = "deleted"});
  harness_.finish_maintenance();
  EXPECT_EQ(client_.get(kKey), "new");
  EXPECT_EQ(client_.get("deleted"), std::nullopt);
}

TEST_F(StaleValueTest, AnEvacuationDoesNotUndoAFlush) {
  store_remote(kKey, "old");
  start_evacuation();
  client_.flush_items();
  harness_.finish_maintenance();
  EXPECT_EQ(client_.get(kKey), std::nullopt);
}

TEST_F(StaleValueTest, ALateAppendBuildsOnTheNewerValue) {
  store_remote(kKey, "old");
  Operation append{.opcode = Opcode::kAppend, .key = kKey, .value = "+"};
  TestClient appender(harness_);
  appender.start_batch({&append, 1});
  ASSERT_FALSE(appender.resume_batch());
  client_.set(kKey, "new");
  ASSERT_TRUE(appender.resume_batch());
  EXPECT_EQ(client_.get(kKey), "new+");
}

TEST_F(StaleValueTest, AGetDoesNotOvertakeAWaitingAppend) {
  store_remote(kKey, "old");
  std::array operations{Operation{.opcode = Opcode::kAppend, .key = kKey, .value = "+"},
                        Operation{.opcode = Opcode::kGet, .key = kKey}};
  client_.start_batch(operations);
  ASSERT_FALSE(client_.resume_batch());
  ASSERT_TRUE(client_.resume_batch());
  EXPECT_EQ(client_.get_replies().at(1).value, "old+");
}

TEST_F(StaleValueTest, KeysThatShareATagKeepTheirOwnValues) {
  const auto [first, second] = find_colliding_keys();
  client_.set(first, "first");
  store_remote(second, "second");
  ASSERT_TRUE(is_remote(first));
  EXPECT_EQ(client_.get(first), "first");
  EXPECT_EQ(client_.get(second), "second");
  client_.set(second, "new");
  EXPECT_EQ(client_.get(second), "new");
  EXPECT_EQ(client_.get(first), "first");
  client_.execute_operation({.opcode = Opcode::kDelete, .key = second});
  EXPECT_EQ(client_.get(second), std::nullopt);
}

TEST_F(StaleValueTest, AWriteOfAnAbsentKeyKeepsARemoteItemWithItsTag) {
  const auto [first, second] = find_colliding_keys();
  store_remote(first, "first");
  client_.execute_operation({.opcode = Opcode::kDelete, .is_result_ignored = true, .key = second});
  client_.set(second, "second");
  EXPECT_EQ(client_.get(first), "first");
  EXPECT_EQ(client_.get(second), "second");
}

TEST_F(StaleValueTest, ASetRemovesARemoteEntryThatItCannotRead) {
  store_remote(kKey, "old");
  set_suspect(true);
  client_.set(kKey, "new");
  set_suspect(false);
  client_.execute_operation({.opcode = Opcode::kDelete, .key = kKey});
  EXPECT_EQ(client_.get(kKey), std::nullopt);
}

TEST_F(StaleValueTest, AMutationThatFindsTheLeaseLostRemovesTheItem) {
  const OperationOptions cas{.expected_cas = 1};
  const OperationOptions touch{.new_expiry = 100};
  for (const Operation& operation :
       {Operation{.opcode = Opcode::kReplace}, Operation{.opcode = Opcode::kSet, .options = &cas},
        Operation{.opcode = Opcode::kAppend}, Operation{.opcode = Opcode::kPrepend},
        Operation{.opcode = Opcode::kIncrement}, Operation{.opcode = Opcode::kDecrement},
        Operation{.opcode = Opcode::kTouch, .options = &touch},
        Operation{.opcode = Opcode::kGet, .options = &touch}, Operation{.opcode = Opcode::kDelete}}) {
    store_remote(kKey, "1");
    set_lease_deadline(harness_.get_time());
    Operation keyed = operation;
    keyed.key = kKey;
    EXPECT_NE(client_.execute_operation(keyed).status, Status::kOk);
    set_lease_deadline(TimePoint::max());
    EXPECT_EQ(client_.get(kKey), std::nullopt) << static_cast<int>(operation.opcode);
    client_.flush_items();
  }
}

TEST_F(StaleValueTest, ItemsMissWithoutWaitingWhileTheirLenderIsUnusable) {
  store_remote(kKey, "value");
  set_suspect(true);
  EXPECT_FALSE(is_remote(kKey));
  set_suspect(false);
  EXPECT_EQ(client_.get(kKey), "value");
  set_lease_deadline(harness_.get_time());
  EXPECT_EQ(client_.get(kKey), std::nullopt);
}

TEST_F(StaleValueTest, PendingRequestsShareOneWaitAndLaterOnesGetTheirOwn) {
  // Fails each read as after an outage.
  struct DelayedReader final : PageReader {
    void start_reads(std::span<PageRead> reads, std::function<void()> /*on_complete*/) override {
      max_wait = reads.front().max_wait;
      reads.front().was_delayed = true;
      reads.front().wait_time = wait_time;
    }
    Duration max_wait{};
    Duration wait_time = Duration::max();
  } reader;
  store_remote(kKey, "1");
  AccessState state;
  Operation increment{.opcode = Opcode::kIncrement, .key = kKey};
  const auto run_after = [&](int milliseconds, bool starts_read) {
    harness_.advance_time(std::chrono::milliseconds(milliseconds));
    CacheAccess access(harness_.get_cache(), 0, state, harness_.get_time(), harness_.get_unix_time());
    access.prepare_operations({&increment, 1});
    if (starts_read) access.start_remote_reads({&increment, 1}, kMiB, reader, [] {});
    return reader.max_wait;
  };
  EXPECT_EQ(run_after(0, true), kMaxOutageWait);
  EXPECT_EQ(run_after(70, true), kMaxOutageWait - std::chrono::milliseconds(70));
  run_after(70, false);
  reader.wait_time = std::chrono::milliseconds(30);
  EXPECT_EQ(run_after(100, true), kMaxOutageWait);
  // The rest of this round is a pause of the home server.
  EXPECT_EQ(run_after(500, true), kMaxOutageWait - reader.wait_time);
}

TEST_F(StaleValueTest, AFailedReadBackIsRetried) {
  store_remote(kKey, "value");
  harness_.get_network().set_faults({.failure_rate = 1});
  start_evacuation();
  harness_.finish_maintenance();
  harness_.get_network().set_faults({});
  harness_.advance_time(std::chrono::seconds(1));
  harness_.finish_maintenance();
  EXPECT_EQ(harness_.get_usage().remote_pages, 0);
  EXPECT_EQ(harness_.get_counter(Counter::kLostRemotePages), 0);
}

TEST_F(StaleValueTest, ASetThatIsTooLargeRemovesTheOldValue) {
  store_remote(kKey, "old");
  EXPECT_EQ(client_.set(kKey, std::string(harness_.get_cache().get_max_value_bytes() + 1, 'x')),
            Status::kTooLarge);
  EXPECT_EQ(client_.get(kKey), std::nullopt);
}

TEST_F(StaleValueTest, ASetThatFindsNoSpaceChangesNothingUntilItIsRepeated) {
  for (const size_t value_bytes : {500, 20'000}) {
    CacheHarness harness({.local_pages = 16, .worker_count = 2});
    TestClient client(harness);
    const std::string value(value_bytes, 'x');
    std::string key;
    Operation set{.opcode = Opcode::kSet, .value = value};
    for (int count = 0; count < 1000; ++count) client.set(fmt::format("filler{}", filler_count_++), value);
    client.set(kKey, "old");
    // Fills the free slots, without maintenance.
    AccessState state;
    for (Status status = Status::kOk; status == Status::kOk;) {
      CacheAccess access(harness.get_cache(), 1, state, harness.get_time(), harness.get_unix_time());
      set.key = key = fmt::format("filler{}", filler_count_++);
      access.prepare_operations({&set, 1});
      status = access.execute_operation(set).status;
    }
    state.clear();
    set.key = kKey;
    const std::string new_value =
        value + std::string(100, 'y');  // Fits in no tail that the fillers have left.
    set.value = new_value;
    const auto execute_set = [&] {
      CacheAccess access(harness.get_cache(), 1, state, harness.get_time(), harness.get_unix_time());
      access.prepare_operations({&set, 1});
      return access.execute_operation(set).status;
    };
    ASSERT_EQ(execute_set(), Status::kWouldBlock);
    EXPECT_EQ(client.get(kKey), "old");
    do {
      bool is_notified = false;
      harness.get_cache().add_waiter([&] { is_notified = true; });
      EXPECT_FALSE(is_notified);
      harness.finish_maintenance();
      ASSERT_TRUE(is_notified);
    } while (execute_set() == Status::kWouldBlock);
    EXPECT_EQ(client.get(kKey), new_value);
  }
}

TEST_F(StaleValueTest, AKeysCasTokensIncreaseWhicheverWorkerWrites) {
  CacheHarness harness({.local_pages = 256, .worker_count = 2});
  std::array clients = {TestClient(harness, 0), TestClient(harness, 1)};
  uint64_t previous_cas = 0;
  for (uint32_t index = 0; index < 10; ++index) {
    TestClient& client = clients[index % 2];
    if (index % 3 == 0) client.execute_operation({.opcode = Opcode::kDelete, .key = kKey});
    const uint64_t cas =
        client.execute_operation({.opcode = Opcode::kSet, .key = kKey, .value = "value"}).cas;
    EXPECT_GT(cas, std::exchange(previous_cas, cas)) << index;
  }
}

TEST_F(StaleValueTest, EntriesOfADroppedSegmentAreSweptBeforeItsIdIsReused) {
  for (int round = 0; round < 100; ++round) {
    // Each round writes the same keys at the same offsets, first as an old and then as a new value.
    client_.set(kKey, "old");
    client_.set(kKey, "new");
    EXPECT_EQ(client_.get(kKey), "new");
    client_.flush_items();
    harness_.finish_maintenance();
    EXPECT_EQ(harness_.get_usage().item_count, 0);
  }
}

TEST_F(StaleValueTest, AReadOfAPageThatHasNewContentsIsNotTrusted) {
  store_remote(kKey, "old");
  Operation get{.opcode = Opcode::kGet, .key = kKey};
  TestClient reader(harness_);
  reader.start_batch({&get, 1});
  ASSERT_FALSE(reader.resume_batch());
  client_.flush_items();
  store_remote(kKey, "new");
  while (!reader.resume_batch()) {
  }
  EXPECT_EQ(reader.get_replies().at(0).value, "new");
}

TEST_F(StaleValueTest, ACorruptRemoteItemIsAMiss) {
  const std::string value(200, 'v');
  store_remote(kKey, value);
  harness_.get_network().set_faults({.corruption_rate = 1});
  for (int round = 0; round < 20; ++round) EXPECT_EQ(client_.get(kKey).value_or(value), value);
  EXPECT_GT(harness_.get_counter(Counter::kChecksumFailures), 10);
}

// A reply refers to its value in the log, so the page must not reach another tenant before it is sent.
TEST_F(StaleValueTest, APageIsNotReleasedDuringAReadSection) {
  constexpr uint32_t kReleasedPages = kOptions.local_pages / 2;
  write_filler(2 * kOptions.local_pages);
  {
    AccessState state;
    CacheAccess access(harness_.get_cache(), 0, state, harness_.get_time(), harness_.get_unix_time());
    access.flush_items(0);
    harness_.release_local_pages(kReleasedPages);
    for (int step = 0; step < 100; ++step) harness_.run_maintenance_step();
    EXPECT_GT(harness_.get_usage().local_pages, kOptions.local_pages - kReleasedPages);
  }
  harness_.finish_maintenance();
  EXPECT_EQ(harness_.get_usage().local_pages, kOptions.local_pages - kReleasedPages);
}

TEST_F(StaleValueTest, AnItemKeepsItsCasTokenFlagsAndExpiryInEveryTier) {
  const Reply stored = client_.execute_operation(
      {.opcode = Opcode::kSet, .client_flags = UINT32_MAX, .key = kKey, .value = "v", .expiry = 99});
  write_filler(20);
  ASSERT_TRUE(is_remote(kKey));
  for (int count = 0; count < 2000; ++count) {
    const Reply reply = client_.execute_operation({.opcode = Opcode::kGet, .key = kKey});
    ASSERT_EQ(std::tie(reply.cas, reply.client_flags, reply.expiry),
              std::tie(stored.cas, stored.client_flags, stored.expiry));
  }
  EXPECT_FALSE(is_remote(kKey));
}

}  // namespace
}  // namespace memtide
