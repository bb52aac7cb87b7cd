// What a cache keeps through a move. tests/cache/model_test.cpp moves it under faults, where a miss is
// allowed.
#include <gmock/gmock.h>

#include <random>
#include <thread>

#include "cache/manifest/slot_copier.h"
#include "serialization/parallel_tasks.h"
#include "serialization/state_codec.h"
#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::hours;
using std::chrono::seconds;
using ::testing::HasSubstr;

void move_cache(CacheHarness& harness, const MoveOptions& options = {}) {
  const Result<> moved = harness.finish_move(options);
  ASSERT_TRUE(moved) << moved.error();
}

void touch_range(TestClient& client, uint32_t count, ClientExpiry expiry) {
  const OperationOptions options{.new_expiry = expiry, .is_touch_only = true};
  for (uint32_t index = 0; index < count; ++index) {
    ASSERT_EQ(
        client.execute_operation({.opcode = Opcode::kTouch, .key = make_key(index), .options = &options})
            .status,
        Status::kOk);
  }
}

class MoveAtAnyStepTest : public testing::TestWithParam<uint64_t> {};

// The index grows, segments are compacted, uploaded and moved, and local pages come and go meanwhile.
TEST_P(MoveAtAnyStepTest, NoItemThatFitsIsLost) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 256, .seed = GetParam(), .can_move = true});
  TestClient client(harness);
  std::mt19937_64 random(GetParam());
  std::map<std::string, std::string> values;
  for (uint32_t step = 0; step < 8000; ++step) {
    const std::string key = make_key(random() % 2000);
    const std::string& value = values[key] = make_value(step, random() % (step % 50 == 0 ? 9000 : 900));
    ASSERT_EQ(client.execute_operation({.opcode = Opcode::kSet, .key = key, .value = value}).status,
              Status::kOk);
    harness.run_maintenance_step();
    if (random() % 2 == 0) harness.get_network().deliver_transfer();
    harness.copy_slots(random() % 3);
    if (random() % 300 == 0) move_cache(harness, {.steady_clock_shift = hours(random() % 200) - hours(100)});
    if (step % 100 == 0) harness.advance_time(std::chrono::milliseconds(100));
    if (step % 400 == 0) harness.release_local_pages(24);
    if (step % 400 == 200) harness.restore_local_pages(), harness.get_cache().set_target_page_count(64);
  }
  harness.finish_maintenance();
  for (const auto& [key, value] : values) ASSERT_EQ(client.get(key), value) << key;
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 100);
  EXPECT_EQ(harness.count_leased_pages(1) + harness.count_leased_pages(2), 256);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MoveAtAnyStepTest, testing::Range<uint64_t>(1, 5));

TEST(MovedCacheTest, ACopyBesideAWriterBecomesExact) {
  constexpr uint32_t kKeyCount = 1000;
  CacheHarness harness({.local_pages = 64, .remote_pages = 64, .can_move = true});
  std::vector<uint32_t> versions(kKeyCount);
  for (int count = 0; count < 5; ++count) {
    std::jthread copier([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) harness.copy_slots(1);
    });
    TestClient client(harness);
    for (uint32_t step = 0; step < 3 * kKeyCount; ++step) {
      const uint32_t index = step * 7 % kKeyCount;
      client.set(make_key(index), make_value(++versions[index], 600));
    }
    copier = {};
    move_cache(harness);
    for (uint32_t index = 0; index < kKeyCount; ++index)
      ASSERT_EQ(client.get(make_key(index)), make_value(versions[index], 600));
  }
}

TEST(MovedCacheTest, ALaterRoundHasOnlyTheChanges) {
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 64, .can_move = true});
  TestClient client(harness);
  store_range(client, 0, 20'000, 300);
  EXPECT_GT(harness.copy_slots(SIZE_MAX), 20'000 * 300);
  EXPECT_EQ(harness.copy_slots(SIZE_MAX), 0);
  store_range(client, 0, 10, 300);
  EXPECT_LT(harness.copy_slots(SIZE_MAX), 10 * 2000);
}

TEST(MovedCacheTest, TheLastRoundBuffersOnlyItsLimitAndLeavesOutNoChange) {
  constexpr size_t kMaxBytes = 16 * kKiB;
  CacheHarness harness({.page_bytes = 256 * kKiB, .local_pages = 64});
  SlotCopier copier(harness.get_cache());
  TestClient client(harness);
  store_range(client, 0, 20'000, 300);
  limit_state_threads(1);  // Each thread can exceed the limit by one slot.
  const SlotCopier::LastRound round = copier.start_last_round(kMaxBytes);
  limit_state_threads(SIZE_MAX);
  size_t byte_count = 0;
  for (const std::string& changes : round.changes) byte_count += changes.size();
  EXPECT_LT(byte_count, kMaxBytes + (256 * kKiB));
  for (const size_t index : round.remaining_indexes) byte_count += copier.encode_changes(index).size();
  EXPECT_GT(byte_count, 20'000 * 300);
  for (size_t index = copier.start_round(); index > 0; --index)
    EXPECT_EQ(copier.encode_changes(index - 1), "");
}

TEST(MovedCacheTest, ATouchBetweenRoundsTakesEffect) {
  CacheHarness harness({.local_pages = 64, .can_move = true});
  TestClient client(harness);
  store_range(client, 0, 1000, 300, /*expiry=*/1000);
  harness.copy_slots(SIZE_MAX);
  touch_range(client, 500, /*expiry=*/5);
  move_cache(harness);
  EXPECT_EQ(count_hits(client, 0, 1000, 300), 1000);
  harness.advance_time(seconds(5));
  EXPECT_EQ(count_hits(client, 0, 500, 300), 0);
  EXPECT_EQ(count_hits(client, 500, 500, 300), 500);
}

TEST(MovedCacheTest, AFlushBetweenRoundsAndADelayedOneTakeEffect) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 64, .can_move = true});
  TestClient client(harness);
  store_range(client, 0, 1500, 300);
  harness.copy_slots(SIZE_MAX);
  client.flush_items();
  store_range(client, 1500, 100, 300);
  client.flush_items(/*delay=*/20);
  move_cache(harness);
  EXPECT_EQ(count_hits(client, 0, 1600, 300), 100);
  harness.advance_time(seconds(20));
  EXPECT_EQ(count_hits(client, 0, 1600, 300), 0);
}

// Tokens follow the steady clock.
TEST(MovedCacheTest, CasTokensKeepIncreasingOnAnEarlierClock) {
  CacheHarness harness({.can_move = true});
  TestClient client(harness);
  const auto store_item = [&] {
    return client.execute_operation({.opcode = Opcode::kSet, .key = "key"}).cas;
  };
  harness.advance_time(hours(1000));
  store_item();
  harness.advance_time(hours(1));
  const uint64_t token = store_item();
  move_cache(harness, {.steady_clock_shift = -hours(1000)});
  const uint64_t next_token = store_item();
  EXPECT_GT(next_token, token);
  harness.advance_time(seconds(1));
  EXPECT_GT(store_item(), next_token + 100);
}

TEST(MovedCacheTest, TheTenantKeepsItsUnixClockThroughAMoveAndAnUpgrade) {
  CacheHarness harness({});
  const std::vector<std::string> parts = harness.save_manifest();
  const std::vector<std::string_view> views(parts.begin(), parts.end());
  const TenantManifest manifest = TenantManifest::open_manifest(views).value();
  TenantManifest::Relocation relocation{.unix_clock_offset = -hours(5)};
  for (PageIndex page = 0; page < 16; ++page) relocation.page_map[page] = page;
  CurveEstimator estimator(kMiB);
  Cache moved({.size_pages = 16, .secret = manifest.get_header().secret}, {}, harness.get_arena(),
              harness.get_network(), estimator);
  ASSERT_TRUE(manifest.restore_tenant(moved, estimator, &relocation));
  ASSERT_TRUE(harness.restore_manifest(TenantManifest::save_tenant(moved, estimator)));
  for (const Cache* cache : {&moved, &harness.get_cache()}) {
    const Duration earliest = get_precise_unix_time() - hours(5);
    EXPECT_GE(cache->get_precise_unix_time(), earliest);
    EXPECT_LT(cache->get_precise_unix_time(), earliest + hours(1));
  }
}

TEST(MovedCacheTest, TwoPagesCannotShareOneAndNoneMayBeMissing) {
  CacheHarness harness({});
  const std::vector<std::string> parts = harness.save_manifest();
  const std::vector<std::string_view> views(parts.begin(), parts.end());
  const TenantManifest manifest = TenantManifest::open_manifest(views).value();
  for (const uint32_t page_count : {15, 16}) {
    TenantManifest::Relocation relocation;
    for (PageIndex page = 0; page < page_count; ++page) relocation.page_map[page] = page % 15;
    CurveEstimator estimator(kMiB);
    Cache moved({.size_pages = 16, .secret = manifest.get_header().secret}, {}, harness.get_arena(),
                harness.get_network(), estimator);
    EXPECT_THAT(manifest.restore_tenant(moved, estimator, &relocation).error(),
                HasSubstr("page 15 has no page of its own"));
  }
}

TEST(MovedCacheTest, OnlyTheItemsAtALenderThatDoesNotAnswerAreLost) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 128, .can_move = true});
  TestClient client(harness);
  store_range(client, 0, 3000, 300);
  move_cache(harness, {.lost_lender = 1});
  harness.finish_maintenance();
  const uint64_t lost_count = harness.get_counter(get_removal_counter(Cause::kLenderLost));
  EXPECT_GT(lost_count, 500);
  EXPECT_LT(lost_count, 2000);
  EXPECT_EQ(count_hits(client, 0, 3000, 300), 3000 - lost_count);
  EXPECT_EQ(harness.get_usage().remote_pages, 64);
}

TEST(MovedCacheTest, AReleaseOfRemotePagesEndsAndUnknownPagesAreReturned) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 128, .can_move = true});
  TestClient client(harness);
  store_range(client, 0, 3000, 300);
  harness.get_cache().release_remote_pages(1, 60);
  const uint32_t leased_count = harness.count_leased_pages(1);
  ASSERT_GT(leased_count, 4);
  const std::vector<RemotePage> empty_pages = harness.get_cache().list_empty_remote_pages(1);
  ASSERT_EQ(empty_pages.size(), 1);
  harness.get_cache().drop_remote_pages(2, {&empty_pages[0].page, 1}, Cause::kRecalled);
  move_cache(harness);
  harness.finish_maintenance();
  EXPECT_EQ(harness.count_leased_pages(1), leased_count);
  EXPECT_EQ(harness.count_leased_pages(2), 63);
  EXPECT_EQ(count_hits(client, 0, 3000, 300), 3000);
}

// A copier that has listed the slot can have read it while it held other bytes.
TEST(MovedCacheTest, ASegmentThatReturnsToItsSlotHasAnotherVersion) {
  const PageArena arena(kMinPageBytes, 4);
  ReclamationEpochs epochs(1);
  Log log(Geometry(kMinPageBytes, 4), arena, epochs, std::array<PageIndex, 1>{0}, 1);
  ASSERT_TRUE(log.open_segment({}, 100));
  Segment& segment = *log.try_reserve({}, 100, 100).segment;
  EXPECT_EQ(log.list_local_slots().used_slots.at(0).version.sequence, 0);
  log.close_segment(segment);
  const UsedSlot first = log.list_local_slots().used_slots.at(0);
  EXPECT_NE(first.version.sequence, 0);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(log.move_segment(segment, 0));
    log.reclaim_slots();
  }
  const UsedSlot second = log.list_local_slots().used_slots.at(0);
  EXPECT_EQ(second.slot, first.slot);
  EXPECT_NE(second.version, first.version);
}

TEST(MovedCacheTest, ChangesOutsideTheImageAreRefused) {
  const PageArena arena(kMinPageBytes, 4);
  const std::array<PageIndex, 2> image_pages{3, 1};
  const auto apply_extent = [&](uint32_t position, uint32_t offset) {
    const std::vector<std::pair<uint32_t, std::string>> extents{{offset, "ab"}};
    return SlotCopier::apply_changes(encode_state(std::pair(position, extents)), arena, image_pages);
  };
  EXPECT_TRUE(apply_extent(1, kMinPageBytes - 2));
  EXPECT_EQ(arena.get_page(2)[-1], 'b');
  EXPECT_FALSE(apply_extent(1, kMinPageBytes - 1));
  EXPECT_FALSE(apply_extent(1, UINT32_MAX));
  EXPECT_FALSE(apply_extent(2, 0));
}

}  // namespace
}  // namespace memtide
