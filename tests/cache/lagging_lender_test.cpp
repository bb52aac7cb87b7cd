// Writers of a tenant whose transfers wait for the network.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

// Runs maintenance only while the set is blocked, with a link of `bytes_per_second`. Returns the set's
// duration.
Duration store_over_slow_link(CacheHarness& harness, AccessState& state, uint32_t index, size_t value_bytes,
                              double bytes_per_second) {
  harness.get_network().set_link({.bytes_per_second = bytes_per_second});
  constexpr int kMaxStepCount = 100'000;
  const std::string key = make_key(index);
  const std::string value = make_value(index, value_bytes);
  Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
  const TimePoint start_time = harness.get_time();
  for (int step = 0; step < kMaxStepCount; ++step) {
    {
      CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
      access.prepare_operations({&operation, 1});
      if (access.execute_operation(operation).status == Status::kOk) return harness.get_time() - start_time;
    }
    harness.serve_blocked_client();
  }
  ADD_FAILURE() << "set " << index << " is still blocked after " << kMaxStepCount << " steps";
  return Duration::max();
}

void set_lagging(CacheHarness& harness) {
  for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_link_limited_until(TimePoint::max());
}

TEST(LaggingLenderTest, AWriterWaitsForASlowLinkAndLosesNothingThatFits) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  set_lagging(harness);
  for (uint32_t index = 0; index < 3000; ++index)
    ASSERT_LE(store_over_slow_link(harness, connection, index, 900, 164'000), milliseconds(200));
  TestClient client(harness);
  EXPECT_EQ(count_hits(client, 0, 3000, 900), 3000);
}

TEST(LaggingLenderTest, NoFillWaitsForACongestedLinkBesideFreeLeasedSlots) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  TestClient client(harness);
  set_lagging(harness);
  for (uint32_t index = 0; index < 3000; ++index) {
    ASSERT_EQ(count_hits(client, index, 1, 900), 0);
    ASSERT_EQ(store_over_slow_link(harness, connection, index, 900, 164'000), Duration()) << index;
  }
  EXPECT_GT(harness.get_usage().free_remote_pages, 0);
}

TEST(LaggingLenderTest, NoWriterOfAFullTenantWaitsForATransfer) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 3000, 900);
  set_lagging(harness);
  for (uint32_t index = 3000; index < 6000; ++index)
    ASSERT_EQ(store_over_slow_link(harness, connection, index, 900, 68'000), Duration());
}

TEST(LaggingLenderTest, TheRefillsOfAFullTenantAreNotHeldToThePaceOfTheTransfers) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 3000, 900);
  Duration total_wait{};
  for (uint32_t index = 3000; index < 6000; ++index) {
    ASSERT_EQ(count_hits(client, index, 1, 900), 0);
    total_wait += store_over_slow_link(harness, connection, index, 900, 819'000);
  }
  EXPECT_LE(total_wait, milliseconds(200));
}

TEST(LaggingLenderTest, AnOverflowingTenantIsALocalCacheWhileDemotionIsSuspended) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 6000, 900);
  harness.finish_maintenance();
  ASSERT_TRUE(harness.get_cache().is_overflowing());
  const uint64_t demoted_bytes = harness.get_counter(Counter::kDemotedBytes);
  harness.get_cache().suspend_demotion(harness.get_time() + milliseconds(100));
  for (uint32_t index = 6000; index < 9000; ++index)
    ASSERT_EQ(store_over_slow_link(harness, connection, index, 900, 68'000), Duration());
  EXPECT_EQ(harness.get_counter(Counter::kDemotedBytes), demoted_bytes);
  EXPECT_EQ(count_hits(client, 8500, 500, 900), 500);
  EXPECT_GT(count_hits(client, 0, 6000, 900), 800) << "the remote items stay";

  harness.get_network().set_link({});
  harness.advance_time(milliseconds(100));
  store_range(client, 9000, 3000, 900);
  EXPECT_GT(harness.get_counter(Counter::kDemotedBytes), demoted_bytes + (2000 * 900));
}

TEST(LaggingLenderTest, GrowthIntoLeasedPagesEndsAnOverflow) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 6000, 900);
  harness.finish_maintenance();
  ASSERT_TRUE(harness.get_cache().is_overflowing());
  // As the market does, it keeps a few pages ahead of the writes.
  for (uint32_t index = 6000; index < 12'000; index += 20) {
    while (harness.get_usage().free_remote_pages < 4) harness.lease_pages(1, 1);
    store_range(client, index, 20, 900);
  }
  EXPECT_FALSE(harness.get_cache().is_overflowing());
}

TEST(LaggingLenderTest, OnlyATenantWhoseItemsFitHasUrgentTransfers) {
  for (const bool has_space : {false, true}) {
    AccessState connection;
    CacheHarness harness({.local_pages = 64, .remote_pages = has_space ? 512U : 64U});
    TestClient client(harness);
    store_range(client, 0, 6000, 900);
    harness.advance_time(milliseconds(200));
    harness.finish_maintenance();
    harness.advance_time(milliseconds(200));
    Lender& lender = harness.get_lender(1);
    EXPECT_FALSE(lender.has_urgent_transfers(harness.get_time()));
    for (uint32_t index = 6000; index < 7000; ++index)
      store_over_slow_link(harness, connection, index, 900, 164'000);
    EXPECT_EQ(lender.has_urgent_transfers(harness.get_time()), has_space);
  }
}

TEST(LaggingLenderTest, ATenantWhoseItemsFitIgnoresASuspensionOfDemotion) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  harness.get_cache().suspend_demotion(TimePoint::max());
  TestClient client(harness);
  store_range(client, 0, 3000, 900);
  EXPECT_EQ(count_hits(client, 0, 3000, 900), 3000);
}

// A value takes 1 s to transfer.
TEST(LaggingLenderTest, ALoaderWaitsForEachSlotOfALargeValue) {
  AccessState connection;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 256});
  set_lagging(harness);
  for (uint32_t index = 0; index < 30; ++index)
    ASSERT_LE(store_over_slow_link(harness, connection, index, 200'000, 205'000), milliseconds(1300));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

// A connection that stores new keys, one at a time.
struct Writer {
  // Returns true if the current set has completed.
  bool try_store(CacheHarness& harness) {
    const std::string key = make_key(index);
    Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
    CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
    access.prepare_operations({&operation, 1});
    if (access.execute_operation(operation).status != Status::kOk) return false;
    ++index;
    start_time = harness.get_time();
    return true;
  }

  std::string value;
  uint32_t index = 0;
  TimePoint start_time;
  AccessState state;
};

// The writers always retry in the same order, so the first one could take every slot. The link carries a
// segment in 10 ms. Returns the longest wait of a set, finished or not.
Duration run_writers(
    CacheHarness& harness, uint32_t writer_count, size_t value_bytes, milliseconds duration,
    const std::function<void()>& before_step = [] {}) {
  std::deque<Writer> writers;
  for (uint32_t index = 0; index < writer_count; ++index)
    writers.emplace_back(std::string(value_bytes, 'v'), index * 1'000'000, harness.get_time());
  for (int count = 0; count < 5; ++count) {  // Makes each a loader.
    for (Writer& writer : writers) {
      while (!writer.try_store(harness)) harness.serve_blocked_client();
    }
  }
  harness.get_network().set_link({.bytes_per_second = 410'000});
  Duration longest_wait{};
  for (const TimePoint end_time = harness.get_time() + duration; harness.get_time() < end_time;) {
    before_step();
    bool has_stored = false;
    for (Writer& writer : writers) {
      longest_wait = std::max(longest_wait, harness.get_time() - writer.start_time);
      while (writer.try_store(harness)) has_stored = true;
    }
    if (!has_stored) harness.serve_blocked_client();
  }
  return longest_wait;
}

TEST(LaggingLenderTest, NoWriteLosesEverySlotToOthers) {
  for (const bool is_link_limited : {false, true}) {
    for (const size_t value_bytes : {900, 6000}) {
      CacheHarness harness({.local_pages = 64});
      harness.lease_pages(1, 512);
      if (is_link_limited) set_lagging(harness);
      EXPECT_LE(run_writers(harness, 4, value_bytes, milliseconds(2000)), milliseconds(150)) << value_bytes;
      EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << value_bytes;
    }
  }
}

// In these two, the values of all writers take 480 ms to transfer.
TEST(LaggingLenderTest, ManyLoadersWaitInTurnForASlowLinkAndLoseNothing) {
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 512);
  set_lagging(harness);
  EXPECT_LE(run_writers(harness, 32, 6000, milliseconds(2000)), milliseconds(800));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(LaggingLenderTest, ManyLoadersWaitInTurnForMaxBandwidthAndLoseNothing) {
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 512);
  harness.get_lender(1).set_throttled_until(TimePoint::max());
  EXPECT_LE(run_writers(harness, 32, 6000, milliseconds(2000)), milliseconds(800));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

// Known issue: a loader's write waits for one value of each other loader.
TEST(LaggingLenderTest, NoWriteOfManyLoadersWaitsOverASecond) {
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 512);
  set_lagging(harness);
  const Duration longest_wait = run_writers(harness, 16, 40'000, milliseconds(4000));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
  EXPECT_LE(longest_wait, milliseconds(2200)) << "the values of all writers take 1.6 s to transfer";
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(longest_wait, milliseconds(1000)), "longest_wait");
}

TEST(LaggingLenderTest, TheFirstLargeValuesOfNewConnectionsEvictNothing) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  set_lagging(harness);
  for (uint32_t index = 0; index < 64; ++index) {
    AccessState connection;
    store_over_slow_link(harness, connection, index, 40'000, 410'000);
  }
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

// Known issue: a release discards the clean copies in its pages before it has replaced them.
TEST(LaggingLenderTest, LeavingALenderKeepsTheLocalReserve) {
  const auto count_fills_before_eviction = [](bool is_leaving) {
    AccessState connection;
    CacheHarness harness({.local_pages = 256});
    harness.lease_pages(1, 512);
    TestClient client(harness);
    store_range(client, 0, 6000, 900);
    harness.finish_maintenance();
    harness.lease_pages(2, 512);
    set_lagging(harness);
    if (is_leaving) harness.get_cache().release_remote_pages(1, 512);
    uint32_t fill_count = 0;
    for (; fill_count < 6000 && harness.get_counter(Counter::kEvictedItems) == 0; ++fill_count) {
      EXPECT_EQ(count_hits(client, 6000 + fill_count, 1, 900), 0);
      store_over_slow_link(harness, connection, 6000 + fill_count, 900, 164'000);
    }
    return fill_count;
  };
  const uint32_t expected_count = count_fills_before_eviction(false);
  const uint32_t fill_count = count_fills_before_eviction(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(fill_count, expected_count * 3 / 4), "fill_count");
}

// The outputs of one job take all four transfer buffers.
TEST(LaggingLenderTest, ARemoteCompactionWithoutAReadBufferLetsMaintenanceSleep) {
  constexpr int kMaxStepCount = 10'000;
  AccessState connection;
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  TestClient client(harness);
  store_range(client, 0, 4000, 900);
  harness.get_network().set_buffer_limit(16 * kKiB);
  for (uint32_t index = 0; index < 4000; ++index) {
    if (index % 4 == 0) continue;  // Leaves live items in each remote segment.
    store_over_slow_link(harness, connection, index, 900, 4'100'000);
    int step_count = 0;
    while (harness.run_maintenance_step()) ASSERT_LT(++step_count, kMaxStepCount);
  }
}

TEST(LaggingLenderTest, AWaitForMaxBandwidthEvictsNothingWhilePagesAreReleased) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 256);
  TestClient client(harness);
  store_range(client, 0, 4000, 900);
  harness.lease_pages(2, 512);
  for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_throttled_until(TimePoint::max());
  harness.get_cache().release_remote_pages(1, 256);
  for (uint32_t index = 4000; index < 4020; ++index)
    store_over_slow_link(harness, connection, index, 60'000, 410'000);
  EXPECT_GT(harness.get_time(), TimePoint(milliseconds(1000)));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(LaggingLenderTest, AThrottledEvacuationWithoutWritersFillsTheTransferPipeline) {
  const auto measure_started_bytes = [](bool is_throttled) {
    CacheHarness harness({.local_pages = 64});
    harness.lease_pages(1, 256);
    TestClient client(harness);
    store_range(client, 0, 4000, 900);
    harness.lease_pages(2, 512);
    harness.advance_time(milliseconds(3000));
    harness.finish_maintenance();
    for (const Incarnation lender : {1, 2})
      harness.get_lender(lender).set_throttled_until(is_throttled ? TimePoint::max() : TimePoint::min());
    const uint64_t initial_bytes = harness.get_network().get_transferred_bytes();
    harness.get_cache().release_remote_pages(1, 256);
    for (int step = 0; step < 100; ++step) harness.run_maintenance_step();
    return harness.get_network().get_transferred_bytes() - initial_bytes;
  };
  EXPECT_EQ(measure_started_bytes(true), measure_started_bytes(false));
}

// The values of all writers take 480 ms to transfer.
TEST(LaggingLenderTest, WritersThatOnlyWaitForEachOtherEvictNothingAndFinishInTurn) {
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 512);
  EXPECT_LE(run_writers(harness, 32, 6000, milliseconds(3000)), milliseconds(800));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(LaggingLenderTest, AShortFaultEvictsNothingForWritersThatHaveWaitedForEachOther) {
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.local_pages = 64});
    harness.lease_pages(1, 512);
    Lender& lender = harness.get_lender(1);
    run_writers(harness, 32, 6000, milliseconds(2000), [&] {
      const bool has_fault = harness.get_time().time_since_epoch() / milliseconds(150) == 8;
      lender.set_suspect(has_fault && is_suspect);
      lender.set_link_limited_until(has_fault ? TimePoint::max() : TimePoint::min());
    });
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << is_suspect;
  }
}

TEST(LaggingLenderTest, AnAbandonedWriteBlocksNoOther) {
  AccessState connection;
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 512);
  EXPECT_GT(run_writers(harness, 32, 6000, milliseconds(1000)), milliseconds(200));
  for (uint32_t index = 100'000'000; index < 100'000'100; ++index)
    ASSERT_LE(store_over_slow_link(harness, connection, index, 900, 4e6), milliseconds(50));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

// A session starts a new upload as long as it has written no byte.
TEST(LaggingLenderTest, AnUploadThatHasNotBegunKeepsItsPriority) {
  CacheHarness harness({.local_pages = 64});
  harness.lease_pages(1, 512);
  harness.get_network().set_link({.bytes_per_second = 410'000});
  Writer other{.value = std::string(6000, 'v')};
  AccessState state;
  const auto try_begin_upload = [&] {
    Operation operation{.opcode = Opcode::kSet, .key = "upload"};
    CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
    access.prepare_operations({&operation, 1});
    PartialValue upload(6000);
    return access.append_value(upload, operation, std::string(6000, 'v')).value() > 0;
  };
  while (harness.get_time() < TimePoint(milliseconds(200))) {
    while (other.try_store(harness)) {
    }
    if (harness.get_time() > TimePoint() && try_begin_upload()) return;
    harness.serve_blocked_client();
  }
  ADD_FAILURE() << "the upload got no slot in 200 ms";
}

TEST(LaggingLenderTest, NoRemoteItemIsEvictedWhileFreeSlotsAreBehindABusyLink) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  harness.lease_pages(1, 100);
  harness.lease_pages(2, 100);
  harness.get_lender(2).set_full_until(TimePoint(milliseconds(150)));
  for (Writer writer{.value = std::string(900, 'v')}; writer.index < 12'000;) {
    if (!writer.try_store(harness)) harness.serve_blocked_client();
  }
  EXPECT_GE(harness.get_time(), TimePoint(milliseconds(150)));
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

TEST(LaggingLenderTest, ATenantThatWasFullWaitsForItsNewPages) {
  AccessState connection;
  for (const bool is_link_limited : {false, true}) {
    CacheHarness harness({.local_pages = 64, .remote_pages = 64});
    if (is_link_limited) set_lagging(harness);
    const auto refill_range = [&](uint32_t first, uint32_t count) {
      TestClient client(harness);
      for (uint32_t index = first; index < first + count; ++index) {
        ASSERT_EQ(count_hits(client, index + 1'000'000, 1, 900), 0);
        store_over_slow_link(harness, connection, index, 900, 819'000);
      }
    };
    TestClient client(harness);
    store_range(client, 0, 3000, 900);
    refill_range(3000, 500);
    harness.lease_pages(1, 256);
    while (harness.get_network().has_transfer()) {  // Read-backs that have started still evict.
      harness.advance_time(milliseconds(1));
      harness.finish_maintenance();
    }
    const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
    refill_range(3500, 2000);
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count) << is_link_limited;
  }
}

TEST(LaggingLenderTest, TransfersThatFreeNoLocalSlotDoNotExtendAWait) {
  AccessState connection;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  TestClient client(harness);
  harness.lease_pages(1, 100);
  store_range(client, 0, 7000, 900);
  harness.lease_pages(2, 200);
  harness.get_cache().release_remote_pages(1, 100);
  for (uint32_t index = 7000; index < 9000; ++index)
    ASSERT_LE(store_over_slow_link(harness, connection, index, 900, 205'000), milliseconds(200));
}

TEST(LaggingLenderTest, StalledReadersBlockNoWriterWhenLeasedPagesCannotBeUsed) {
  AccessState connection;
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 512});
    TestClient client(harness);
    store_range(client, 0, 500, 50'000);
    for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_suspect(is_suspect);
    std::deque<ChainReference> replies;
    for (uint32_t index = 1000; index < 1060; ++index) {
      ASSERT_LE(store_over_slow_link(harness, connection, index, 50'000, 8e6), milliseconds(200));
      const std::string key = make_key(index);
      Operation operation{.opcode = Opcode::kTouch, .key = key};
      const OperationOptions options{.new_expiry = 0, .record_use = RecordUse::kNone, .is_touch_only = true};
      operation.options = &options;
      AccessState state;
      CacheAccess access(harness.get_cache(), 0, state, harness.get_time(), harness.get_unix_time());
      access.prepare_operations({&operation, 1});
      replies.emplace_back(access.execute_operation(operation).item.chain);
    }
    for (const Incarnation lender : {1, 2})
      harness.get_cache().release_remote_pages(lender, is_suspect ? 0 : 256);
    for (uint32_t index = 2000; index < 12'000; ++index)
      ASSERT_LE(store_over_slow_link(harness, connection, index, 900, 8e6), milliseconds(200)) << is_suspect;
  }
}

TEST(LaggingLenderTest, AnEvacuationWaitsForASilentOrBusyTarget) {
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
    TestClient client(harness);
    harness.lease_pages(1, 100);
    store_range(client, 0, 8000, 900);
    harness.lease_pages(2, 100);
    harness.get_cache().release_remote_pages(1, 100);
    while (harness.get_usage().remote_pages > 180) harness.serve_blocked_client();
    for (const bool is_delayed : {true, false}) {
      harness.get_lender(2).set_suspect(is_delayed && is_suspect);
      harness.get_lender(2).set_full_until(is_delayed && !is_suspect ? TimePoint::max() : TimePoint::min());
      harness.finish_maintenance();
    }
    EXPECT_EQ(harness.get_usage().remote_pages, 100);
    EXPECT_EQ(count_hits(client, 0, 8000, 900), 8000) << is_suspect;
  }
}

TEST(LaggingLenderTest, UploadsToASilentLenderAreRepeatedAtAnother) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  TestClient client(harness);
  harness.lease_pages(1, 100);
  harness.get_network().set_link({.stall_timeout = milliseconds(50)});
  harness.get_network().set_faults({.silent_lender = 1});
  uint32_t item_count = 0;
  while (harness.get_time() == TimePoint()) store_range(client, item_count++, 1, 900);
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  harness.lease_pages(2, 100);
  store_range(client, item_count, 4000, 900);
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), evicted_count);

  // The late copies free their slots, and replace nothing.
  harness.get_network().set_faults({});
  harness.finish_maintenance();
  harness.get_cache().release_remote_pages(1, 100);
  EXPECT_EQ(harness.get_usage().remote_pages, 100);
  EXPECT_EQ(count_hits(client, 0, item_count + 4000, 900), item_count + 4000 - evicted_count);
}

TEST(LaggingLenderTest, AStalledUploadIsRepeatedAndEitherLenderCanBeLost) {
  for (const Incarnation lost_lender : {0, 1, 2}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
    TestClient client(harness);
    harness.lease_pages(1, 100);
    harness.get_network().set_link({.stall_timeout = milliseconds(50)});
    harness.get_network().set_faults({.is_silent = true});
    uint32_t item_count = 0;
    while (!harness.get_network().has_transfer()) store_range(client, item_count++, 1, 900);
    const uint64_t uploaded_bytes = harness.get_network().get_transferred_bytes();
    harness.advance_time(milliseconds(60));
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_usage().free_remote_pages, 0);  // So the market buys others.
    harness.lease_pages(2, 100);
    harness.finish_maintenance();
    EXPECT_GE(harness.get_network().get_transferred_bytes(), 2 * uploaded_bytes);
    if (lost_lender != 0) harness.recall_pages(lost_lender, 100);
    harness.get_network().set_faults({});
    store_range(client, item_count, 4000, 900);
    EXPECT_EQ(count_hits(client, 0, item_count + 4000, 900), item_count + 4000) << lost_lender;
  }
}

TEST(LaggingLenderTest, AShortSilenceOfTheOnlyLenderEvictsNothing) {
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
    harness.lease_pages(1, 100);
    Writer writer{.value = std::string(900, 'v')};
    while (writer.index < 5000) {
      const bool is_silent = harness.get_time() < TimePoint(milliseconds(190));
      harness.get_network().set_faults({.is_silent = is_silent});
      harness.get_lender(1).set_suspect(is_silent && is_suspect);
      if (!writer.try_store(harness)) harness.serve_blocked_client();
    }
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << is_suspect;
  }
}

TEST(LaggingLenderTest, AShortSuspicionEvictsNothingDuringTheOutageOfAnotherLender) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 200});
  harness.get_lender(2).set_suspect(true);
  harness.finish_maintenance();
  harness.advance_time(milliseconds(1000));
  for (Writer writer{.value = std::string(900, 'v')}; writer.index < 5000;) {
    harness.get_lender(1).set_suspect(harness.get_time() < TimePoint(milliseconds(1100)));
    if (!writer.try_store(harness)) harness.serve_blocked_client();
  }
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

// Expected to fail (n161): after kMaxWriterWait, a writer gets its slot from an eviction.
TEST(LaggingLenderTest, SuspicionOfAllLendersFor400MillisecondsEvictsNothing) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 200});
  for (Writer writer{.value = std::string(900, 'v')}; writer.index < 5000;) {
    for (const Incarnation lender : {1, 2})
      harness.get_lender(lender).set_suspect(harness.get_time() < TimePoint(milliseconds(400)));
    if (!writer.try_store(harness)) harness.serve_blocked_client();
  }
  const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(evicted_count, 0), "evicted_count");
}

// The only lender is suspect for 100 ms, usable for 200 ms, and suspect for another 100 ms, in which a writer
// fills the local pages. With `runs_maintenance`, maintenance runs between the two suspicions.
uint64_t count_evictions_in_second_suspicion(bool runs_maintenance) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  harness.lease_pages(1, 100);
  Lender& lender = harness.get_lender(1);
  lender.set_suspect(true);
  harness.finish_maintenance();
  harness.advance_time(milliseconds(100));
  lender.set_suspect(false);
  if (runs_maintenance) harness.finish_maintenance();
  harness.advance_time(milliseconds(200));
  const TimePoint recovery_time = harness.get_time() + milliseconds(100);
  for (Writer writer{.value = std::string(900, 'v')}; writer.index < 5000;) {
    lender.set_suspect(harness.get_time() < recovery_time);
    if (!writer.try_store(harness)) harness.serve_blocked_client();
  }
  return harness.get_counter(Counter::kEvictedItems);
}

TEST(LaggingLenderTest, RepeatedShortSuspicionsEvictNothing) {
  EXPECT_EQ(count_evictions_in_second_suspicion(/*runs_maintenance=*/true), 0);
  EXPECT_EQ(count_evictions_in_second_suspicion(/*runs_maintenance=*/false), 0);
}

TEST(LaggingLenderTest, ALongSilenceCostsOneWaitAndWhatALocalCacheWouldEvict) {
  AccessState connection;
  constexpr uint32_t kItemCount = 6000;
  CacheHarness local_harness({.page_bytes = 64 * kKiB, .local_pages = 32});
  for (uint32_t index = 0; index < kItemCount; ++index)
    store_over_slow_link(local_harness, connection, index, 900, 8e6);
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32});
    harness.lease_pages(1, 100);
    harness.get_network().set_faults({.is_silent = true});
    harness.get_lender(1).set_suspect(is_suspect);
    for (uint32_t index = 0; index < kItemCount; ++index)
      store_over_slow_link(harness, connection, index, 900, 8e6);
    EXPECT_LE(harness.get_time(), TimePoint(milliseconds(201)));
    const uint64_t evicted_count = harness.get_counter(Counter::kEvictedItems);
    // Items that wait for their upload have a tag.
    EXPECT_LE(evicted_count, local_harness.get_counter(Counter::kEvictedItems) * 1.01) << is_suspect;

    harness.get_network().set_faults({});
    harness.get_lender(1).set_suspect(false);
    harness.finish_maintenance();
    for (uint32_t index = kItemCount; index < kItemCount + 3000; ++index)
      store_over_slow_link(harness, connection, index, 900, 8e6);
    TestClient client(harness);
    EXPECT_EQ(count_hits(client, 0, kItemCount + 3000, 900), kItemCount + 3000 - evicted_count) << is_suspect;
  }
}

TEST(LaggingLenderTest, TheLossOfOneLenderSparesTheLargeValuesAtAnother) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 400});
  TestClient client(harness);
  store_range(client, 0, 200, 100'000);
  ASSERT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
  harness.recall_pages(2, 200, Cause::kLenderLost);
  EXPECT_GT(count_hits(client, 0, 200, 100'000), 70);
}

TEST(LaggingLenderTest, AnotherLenderStillTakesEveryItem) {
  for (const bool is_suspect : {false, true}) {
    CacheHarness harness({.local_pages = 64, .remote_pages = 512});
    harness.get_lender(1).set_link_limited_until(TimePoint::max());
    harness.get_lender(1).set_suspect(is_suspect);
    TestClient client(harness);
    const std::string value(1000, 'v');
    for (int index = 0; index < 3000; ++index) {
      client.execute_operation({.opcode = Opcode::kSet, .key = std::to_string(index), .value = value});
    }
    EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0) << is_suspect;
  }
}

}  // namespace
}  // namespace memtide
