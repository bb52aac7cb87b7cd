// Compression as clients and the market see it. model_test.cpp covers it under races and faults.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/cache/numbered_items.h"
#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

constexpr HarnessOptions kOptions{.page_bytes = 64 * kKiB, .local_pages = 32, .compresses_values = true};

std::string make_row_key(uint64_t index) { return fmt::format("row:{}", index); }

void store_rows(TestClient& client, uint64_t schema, uint64_t first_index, uint64_t count) {
  for (uint64_t index = first_index; index < first_index + count; ++index)
    ASSERT_EQ(client.set(make_row_key(index), make_row(schema, index)), Status::kOk);
}

uint64_t count_row_hits(TestClient& client, uint64_t schema, uint64_t first_index, uint64_t count) {
  uint64_t hit_count = 0;
  for (uint64_t index = first_index; index < first_index + count; ++index) {
    const std::optional<std::string> value = client.get(make_row_key(index));
    if (!value) continue;
    EXPECT_EQ(*value, make_row(schema, index));
    ++hit_count;
  }
  return hit_count;
}

CacheUsage get_inspected_usage(CacheHarness& harness) {
  harness.advance_time(std::chrono::seconds(1));
  harness.finish_maintenance();
  return harness.get_usage();
}

TEST(CompressionTest, HoldsSeveralTimesTheRowsAndReportsTheSaving) {
  constexpr uint64_t kRowCount = 40'000;
  CacheHarness harness(kOptions);
  TestClient client(harness);
  store_rows(client, 1, 0, kRowCount);
  const uint64_t hit_count = count_row_hits(client, 1, 0, kRowCount);
  const uint64_t record_bytes = kRecordKeyOffset + make_row_key(kRowCount).size() + make_row(1, 0).size();
  EXPECT_GT(hit_count * record_bytes, 4 * kOptions.page_bytes * kOptions.local_pages);
  const CacheUsage usage = get_inspected_usage(harness);
  EXPECT_NEAR(usage.live_bytes + usage.compression_saved_bytes, hit_count * record_bytes,
              0.02 * hit_count * record_bytes);
  const float plain_overhead_pages =
      CacheHarness({.page_bytes = kOptions.page_bytes, .local_pages = kOptions.local_pages})
          .get_usage()
          .local_overhead_pages;
  EXPECT_GT(usage.dictionary_bytes, 0);
  EXPECT_GE((usage.local_overhead_pages - plain_overhead_pages) * kOptions.page_bytes,
            usage.dictionary_bytes);
}

TEST(CompressionTest, ATenantWithFreePagesKeepsItsValuesPlain) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  store_rows(client, 1, 0, 3000);
  const CacheUsage usage = get_inspected_usage(harness);
  EXPECT_GT(usage.live_bytes, kOptions.page_bytes * kOptions.local_pages / 2);
  EXPECT_EQ(usage.compression_saved_bytes + usage.dictionary_bytes, 0);
}

// Maintenance runs only while the writer is blocked. Its gets make it no loader.
TEST(CompressionTest, AFastWriterWaitsForNoCompressionAndItsRowsAreCompressedLater) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  for (uint64_t index = 0; index < 20'000; ++index) {
    client.get("absent");
    client.execute_operation(
        {.opcode = Opcode::kSet, .key = make_row_key(index), .value = make_row(1, index)});
  }
  const CacheUsage full_usage = harness.get_usage();
  EXPECT_GT(full_usage.live_bytes / full_usage.item_count, make_row(1, 0).size() * 9 / 10);
  const CacheUsage idle_usage = get_inspected_usage(harness);
  EXPECT_GT(idle_usage.item_count, full_usage.item_count * 0.9);  // The dictionary has taken space.
  EXPECT_LT(idle_usage.live_bytes, kOptions.page_bytes * kOptions.local_pages * 3 / 4);
  EXPECT_EQ(count_row_hits(client, 1, 0, 20'000), idle_usage.item_count);
}

// Known issue: only a loader waits for compression. Maintenance runs only while the writer is blocked.
TEST(CompressionTest, FastWritesThatFitOnlyCompressedAreKept) {
  constexpr uint64_t kRowCount = 10'000;
  const auto count_kept_rows = [](bool is_loader) {
    CacheHarness harness(kOptions);
    TestClient client(harness);
    for (uint64_t index = 0; index < kRowCount; ++index) {
      if (!is_loader) client.get("absent");
      client.execute_operation(
          {.opcode = Opcode::kSet, .key = make_row_key(index), .value = make_row(1, index)});
    }
    return count_row_hits(client, 1, 0, kRowCount);
  };
  ASSERT_EQ(count_kept_rows(/*is_loader=*/true), kRowCount);
  const uint64_t kept_count = count_kept_rows(/*is_loader=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(kept_count, kRowCount), "kept_count");
}

TEST(CompressionTest, AReleaseCompressesPlainRowsInsteadOfEvictingThem) {
  for (const uint32_t page_count : {64, 256}) {
    const uint64_t row_count = uint64_t{page_count} * 90;
    CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = page_count, .compresses_values = true});
    TestClient client(harness);
    store_rows(client, 1, 0, row_count);
    ASSERT_EQ(get_inspected_usage(harness).compression_saved_bytes, 0);
    harness.release_local_pages(page_count * 2 / 3);
    harness.finish_maintenance();
    EXPECT_EQ(harness.get_released_local_count(), page_count * 2 / 3);
    EXPECT_EQ(count_row_hits(client, 1, 0, row_count), row_count);
  }
}

// Overwrites of every tenth old row make the cleaner copy nine old rows for each new one.
TEST(CompressionTest, TheDictionaryFollowsANewFormatWhileTheCleanerCopiesOldRows) {
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 64, .compresses_values = true});
  TestClient client(harness);
  uint64_t row_count = 0;
  for (; harness.get_counter(Counter::kEvictedItems) == 0; row_count += 1000)
    store_rows(client, 1, row_count, 1000);
  const uint64_t old_row_bytes = harness.get_usage().live_bytes / harness.get_usage().item_count;
  constexpr uint64_t kKeyCount = 200;
  for (uint64_t index = 0; index < 25'000; ++index) {
    harness.advance_time(std::chrono::milliseconds(1));
    client.execute_operation(
        {.opcode = Opcode::kDelete, .key = make_row_key(hash_integer(index, 1) % row_count)});
    store_rows(client, 2, row_count + index, 1);
  }
  EXPECT_EQ(count_row_hits(client, 2, row_count + 20'000, kKeyCount), kKeyCount);
  const uint64_t live_bytes = harness.get_usage().live_bytes;
  for (uint64_t index = 20'000; index < 20'000 + kKeyCount; ++index)
    client.execute_operation({.opcode = Opcode::kDelete, .key = make_row_key(row_count + index)});
  EXPECT_LT((live_bytes - harness.get_usage().live_bytes) / kKeyCount, old_row_bytes * 5 / 4);
}

TEST(CompressionTest, IncompressibleValuesTakeNoMoreSpace) {
  const auto count_items = [](bool compresses_values) {
    CacheHarness harness({.local_pages = 64, .compresses_values = compresses_values});
    TestClient client(harness);
    for (uint64_t index = 0; index < 10'000; ++index)
      client.set(make_row_key(index), make_random_bytes(index, 300));
    EXPECT_EQ(get_inspected_usage(harness).dictionary_bytes, 0);
    return harness.get_usage().item_count;
  };
  EXPECT_EQ(count_items(true), count_items(false));
}

TEST(CompressionTest, AnOldDictionaryLivesAsLongAsItsRows) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  store_rows(client, 1, 0, 5000);
  for (uint64_t index = 5000; index < 45'000; index += 1000) {
    store_rows(client, 2, index, 1000);
    ASSERT_EQ(count_row_hits(client, 1, 4980, 20), 20);
  }
  EXPECT_EQ(harness.get_usage().dictionary_count, 2);
  for (uint64_t index = 4980; index < 5000; ++index)
    client.execute_operation({.opcode = Opcode::kDelete, .key = make_row_key(index)});
  store_rows(client, 2, 45'000, 120'000);
  EXPECT_EQ(harness.get_usage().dictionary_count, 1);
  EXPECT_GT(get_inspected_usage(harness).get_compression_ratio(), 4);
}

TEST(CompressionTest, CompressesRowsThatWereStoredWhileItWasDisabled) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  harness.get_cache().set_compression_enabled(false);
  store_rows(client, 1, 0, 3000);
  EXPECT_EQ(get_inspected_usage(harness).compression_saved_bytes, 0);
  harness.get_cache().set_compression_enabled(true);
  for (uint64_t index = 3000; index < 70'000; index += 1000) {
    store_rows(client, 1, index, 1000);
    ASSERT_EQ(count_row_hits(client, 1, 0, 3000), 3000);
  }
  const CacheUsage usage = get_inspected_usage(harness);
  EXPECT_LT(usage.live_bytes / usage.item_count, make_row(1, 0).size() / 5);
}

TEST(CompressionTest, AFlushDiscardsTheDictionaries) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  store_rows(client, 1, 0, 6000);
  ASSERT_GT(harness.get_usage().dictionary_count, 0);
  client.flush_items();
  store_rows(client, 1, 0, 10);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().dictionary_bytes, 0);
  EXPECT_EQ(count_row_hits(client, 1, 0, 6000), 10);
}

// The parameter is the size of the value's incompressible half, which makes it a record or a chain.
class CompressedValueTest : public testing::TestWithParam<size_t> {};

TEST_P(CompressedValueTest, EveryCommandSeesThePlainValueInBothTiers) {
  const std::string value = make_random_bytes(1, GetParam()) + std::string(GetParam(), 'x');
  const OperationOptions touch{.new_expiry = 1000};
  const OperationOptions invalidation{.invalidates = true};
  for (const bool is_remote : {false, true}) {
    CacheHarness harness(
        {.page_bytes = 64 * kKiB, .local_pages = 32, .remote_pages = 160, .compresses_values = true});
    TestClient client(harness);
    for (const char* key : {"get", "gat", "append", "prepend", "stale"}) client.set(key, value);
    client.set("number", std::string(100, '0') + "41");
    compress_stored_values(harness, kOptions.page_bytes);
    EXPECT_LT(harness.get_usage().live_bytes, 4 * value.size());
    for (uint64_t index = 0; is_remote && index < 2800; ++index)
      client.set(make_row_key(index), make_random_bytes(index, 3000));
    harness.finish_maintenance();

    EXPECT_EQ(client.execute_operation({.opcode = Opcode::kTouch, .key = "gat", .options = &touch}).value,
              value);
    client.execute_operation({.opcode = Opcode::kAppend, .key = "append", .value = "suffix"});
    client.execute_operation({.opcode = Opcode::kPrepend, .key = "prepend", .value = "prefix"});
    client.execute_operation({.opcode = Opcode::kDelete, .key = "stale", .options = &invalidation});
    for (const char* key : {"get", "gat", "stale"}) {
      harness.finish_maintenance();
      for (int count = 0; count < 10; ++count) ASSERT_EQ(client.get(key), value) << key;  // Promotes it.
    }
    EXPECT_EQ(client.get("append"), value + "suffix");
    EXPECT_EQ(client.get("prepend"), "prefix" + value);
    EXPECT_EQ(client.execute_operation({.opcode = Opcode::kIncrement, .key = "number"}).value, "42");
    EXPECT_EQ(harness.get_counter(Counter::kRemoteHits) > 0, is_remote);
    // The largest value needs more free slots than a promotion finds.
    EXPECT_TRUE(GetParam() > 5000 || (harness.get_counter(Counter::kPromotedItems) > 0) == is_remote);
  }
}

TEST_P(CompressedValueTest, KeepsItsTokenFlagsAndExpiry) {
  const std::string value = make_random_bytes(1, GetParam()) + std::string(GetParam(), 'x');
  CacheHarness harness(kOptions);
  TestClient client(harness);
  const Reply stored = client.execute_operation(
      {.opcode = Opcode::kSet, .client_flags = 7, .key = "key", .value = value, .expiry = 10});
  compress_stored_values(harness, kOptions.page_bytes);
  const Reply reply = client.execute_operation({.opcode = Opcode::kGet, .key = "key"});
  EXPECT_TRUE(reply.value == value);
  EXPECT_EQ(std::tie(reply.cas, reply.client_flags, reply.expiry),
            std::tie(stored.cas, stored.client_flags, stored.expiry));
  harness.advance_time(std::chrono::seconds(10));
  const CacheUsage usage = get_inspected_usage(harness);
  EXPECT_EQ(usage.item_count + usage.live_bytes, 0);
}

INSTANTIATE_TEST_SUITE_P(Sizes, CompressedValueTest, testing::Values(200, 5000, 100'000));

// The new expiry takes 4 bytes, which turns the largest records into chains.
TEST(CompressionTest, GetAndTouchReturnsThePlainValueWhenItsRecordBecomesAChain) {
  CacheHarness harness(kOptions);
  TestClient client(harness);
  const OperationOptions touch{.new_expiry = 1000};
  const uint32_t max_record_bytes = harness.get_cache().get_max_record_bytes();
  const auto make_padded_value = [&](uint32_t index) {
    return make_random_bytes(1, max_record_bytes - index) + std::string(1000, 'x');
  };
  for (uint32_t index = 0; index < 100; ++index) client.set(make_row_key(index), make_padded_value(index));
  compress_stored_values(harness, kOptions.page_bytes);
  for (uint32_t index = 0; index < 100; ++index) {
    const std::string key = make_row_key(index);
    const Reply reply = client.execute_operation({.opcode = Opcode::kTouch, .key = key, .options = &touch});
    ASSERT_TRUE(reply.value == make_padded_value(index) && client.get(key) == reply.value) << index;
  }
}

TEST(CompressionTest, TheValueLimitAppliesToThePlainSize) {
  CacheHarness harness(kOptions);
  harness.get_cache().set_max_value_bytes(10'000);
  TestClient client(harness);
  EXPECT_EQ(client.set("key", std::string(10'001, 'x')), Status::kTooLarge);
  EXPECT_EQ(client.set("key", std::string(10'000, 'x')), Status::kOk);
  EXPECT_EQ(client.execute_operation({.opcode = Opcode::kAppend, .key = "key", .value = "y"}).status,
            Status::kNotStored);
}

}  // namespace
}  // namespace memtide
