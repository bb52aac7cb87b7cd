// What a restored tenant keeps. tests/cache/model_test.cpp restores it under faults, where a miss is allowed.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <random>

#include "serialization/checked_state.h"
#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using ::testing::HasSubstr;

void upgrade_cache(CacheHarness& harness) {
  const Result<> restored = harness.restore_manifest(harness.save_manifest());
  ASSERT_TRUE(restored) << restored.error();
}

class UpgradeAtAnyStepTest : public testing::TestWithParam<uint64_t> {};

// The index grows, segments are compacted and uploaded, and pages of both tiers are released meanwhile.
TEST_P(UpgradeAtAnyStepTest, NoItemThatFitsIsLost) {
  constexpr uint32_t kKeyCount = 2000;
  CacheHarness harness({.local_pages = 64, .remote_pages = 256, .seed = GetParam()});
  TestClient client(harness);
  std::mt19937_64 random(GetParam());
  std::map<std::string, std::string> values;
  for (uint32_t step = 0; step < 8000; ++step) {
    const std::string key = make_key(random() % kKeyCount);
    const std::string& value = values[key] = make_value(step, random() % (step % 50 == 0 ? 9000 : 900));
    ASSERT_EQ(client.execute_operation({.opcode = Opcode::kSet, .key = key, .value = value}).status,
              Status::kOk);
    harness.run_maintenance_step();
    if (random() % 2 == 0) harness.get_network().deliver_transfer();
    if (random() % 40 == 0) upgrade_cache(harness);
    if (step % 100 == 0) harness.advance_time(std::chrono::milliseconds(100));
    if (step == 3000) harness.release_local_pages(24);
    if (step == 5000) harness.get_cache().release_remote_pages(1, 100);
  }
  harness.finish_maintenance();
  for (const auto& [key, value] : values) ASSERT_EQ(client.get(key), value) << key;
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 500);
  EXPECT_EQ(harness.get_released_local_count(), 24);
  EXPECT_EQ(harness.count_leased_pages(1), 28);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UpgradeAtAnyStepTest, testing::Range<uint64_t>(1, 5));

TEST(TenantManifestTest, TablesOfSeveralPartsAreRestored) {
  CacheHarness harness({.local_pages = 1000, .remote_pages = 5000});
  TestClient client(harness);
  store_range(client, 0, 10'000, 8000);
  EXPECT_GE(harness.save_manifest().size(), 7);
  upgrade_cache(harness);
  EXPECT_EQ(harness.get_usage().item_count, 10'000);
  EXPECT_EQ(count_hits(client, 0, 10'000, 8000), 10'000);
}

TEST(TenantManifestTest, RestoringDoesNotAccessTheArena) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 32});
  TestClient client(harness);
  store_range(client, 0, 1000, 300);
  const std::vector<std::string> manifest = harness.save_manifest();
  const PageArena& arena = harness.get_arena();
  const size_t byte_count = size_t{arena.get_max_page_count()} * arena.get_page_bytes();
  ASSERT_EQ(mprotect(arena.get_page(0), byte_count, PROT_NONE), 0);
  EXPECT_TRUE(harness.restore_manifest(manifest));
  ASSERT_EQ(mprotect(arena.get_page(0), byte_count, PROT_READ | PROT_WRITE), 0);
  EXPECT_EQ(count_hits(client, 0, 1000, 300), 1000);
}

TEST(TenantManifestTest, ExpiriesAndADelayedFlushStillTakeEffect) {
  CacheHarness harness({});
  TestClient client(harness);
  store_range(client, 0, 100, 300, /*expiry=*/5);
  store_range(client, 100, 100, 300);
  client.flush_items(/*delay=*/20);
  upgrade_cache(harness);
  harness.advance_time(std::chrono::seconds(10));
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().item_count, 100);
  harness.advance_time(std::chrono::seconds(10));
  EXPECT_EQ(count_hits(client, 0, 200, 300), 0);
}

// The clock stands still, so only the saved token orders these writes.
TEST(TenantManifestTest, CasTokensKeepIncreasing) {
  CacheHarness harness({});
  TestClient client(harness);
  const auto store_item = [&] {
    return client.execute_operation({.opcode = Opcode::kSet, .key = "key"}).cas;
  };
  uint64_t token = 0;
  for (int count = 0; count < 100; ++count) token = store_item();
  upgrade_cache(harness);
  EXPECT_GT(store_item(), token);
}

// Two holders of one manifest give their next segments the same sequences, and so the same nonces.
TEST(TenantManifestTest, EachHolderEncryptsNewSegmentsUnderItsOwnKey) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 64});
  TestClient client(harness);
  store_range(client, 0, 1000, 300);
  const std::vector<std::string> manifest = harness.save_manifest();
  char* const arena = harness.get_arena().get_page(0);
  const std::string pages(arena, harness.get_arena().get_page(16));
  const auto read_leased_pages = [&] {
    std::string bytes(size_t{32} * kMinPageBytes, '\0');
    for (const auto& [address, page] : harness.get_network().copy_pages()) {
      if (address.first == 1) page.copy(&bytes.at(size_t{address.second} * kMinPageBytes), page.size());
    }
    return bytes;
  };
  std::vector<std::string> contents{read_leased_pages()};
  for (int holder = 0; holder < 2; ++holder) {
    pages.copy(arena, pages.size());
    ASSERT_TRUE(harness.restore_manifest(manifest));
    store_range(client, 1000, 1000, 300);
    contents.push_back(read_leased_pages());
  }
  size_t written_count = 0;
  size_t repeated_count = 0;
  for (size_t index = 0; index < contents[0].size(); ++index) {
    if (contents[1][index] == contents[0][index]) continue;
    ++written_count;
    repeated_count += contents[1][index] == contents[2][index] ? 1 : 0;
  }
  EXPECT_GT(written_count, 100'000);
  EXPECT_LT(repeated_count, written_count / 10);
}

TEST(TenantManifestTest, TheCurveContinues) {
  const auto estimate_miss_ratio = [](bool has_upgrade) {
    CacheHarness harness({.local_pages = 64});
    TestClient client(harness);
    harness.get_estimator().estimate_curve(harness.get_time(), 0);
    store_range(client, 0, 5000, 300);  // Too many for the tenant.
    harness.advance_time(std::chrono::seconds(1));
    harness.get_estimator().estimate_curve(harness.get_time(), 0);
    if (has_upgrade) upgrade_cache(harness);
    count_hits(client, 0, 5000, 300);
    harness.advance_time(std::chrono::seconds(1));
    return harness.get_estimator().estimate_curve(harness.get_time(), 5000)->get_miss_ratio(4 * kMiB);
  };
  EXPECT_LT(estimate_miss_ratio(true), 0.1);
  EXPECT_EQ(estimate_miss_ratio(true), estimate_miss_ratio(false));
}

TEST(TenantManifestTest, ADamagedIncompleteOrLaterManifestIsRefusedWithItsCause) {
  CacheHarness harness({.local_pages = 16, .remote_pages = 32});
  TestClient client(harness);
  store_range(client, 0, 100, 3000);
  const std::vector<std::string> manifest = harness.save_manifest();
  const auto get_error = [&](const std::vector<std::string>& parts) {
    const Result<> restored = harness.restore_manifest(parts);
    return restored ? "" : restored.error();
  };
  for (size_t index = 0; index < manifest.size(); ++index) {
    std::vector<std::string> parts = manifest;
    parts[index][parts[index].size() / 2] ^= 1;
    EXPECT_THAT(get_error(parts), HasSubstr("checksum"));
    parts[index] = append_state_trailer(std::string(verify_state_trailer(manifest[index])), 1000);
    EXPECT_THAT(get_error(parts), HasSubstr("format version 1000"));
    parts[index] = append_state_trailer("");
    EXPECT_TRUE(index == 1 || !get_error(parts).empty()) << index;  // The estimator can start anew.
  }
  EXPECT_THAT(get_error({manifest.begin(), manifest.end() - 1}), HasSubstr("parts for"));
  EXPECT_THAT(get_error(CacheHarness({.local_pages = 32}).save_manifest()), HasSubstr("is for 32 pages"));

  std::vector<std::string> mixed = manifest;
  store_range(client, 0, 10, 3000);
  mixed[2] = harness.save_manifest()[2];  // Segments of another moment.
  EXPECT_THAT(get_error(mixed), testing::AnyOf(HasSubstr("segment"), HasSubstr("elements")));
  EXPECT_EQ(count_hits(client, 0, 100, 3000), 100);
}

}  // namespace
}  // namespace memtide
