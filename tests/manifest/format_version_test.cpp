// Every program reads the states of all earlier format versions. A failure here means that a change has
// broken upgrades from a release: keep the old layout readable, and never replace the saved state.
#include <gtest/gtest.h>
#include <zstd.h>

#include <filesystem>
#include <fstream>
#include <set>

#include "serialization/checked_state.h"
#include "serialization/state_codec.h"
#include "tests/manifest/sample_states.h"

namespace memtide {
namespace {

struct SavedSample {
  void visit_state(auto& visit) { visit(manifest, arena, leased_pages, seconds, trackers); }

  std::vector<std::string> manifest;
  std::string arena;
  std::map<std::pair<Incarnation, PageIndex>, std::string> leased_pages;
  int64_t seconds = 0;  // Of the harness's clock.
  std::array<SampleTracker, 2> trackers;
};

std::filesystem::path get_sample_path(uint32_t version) {
  return fmt::format("{}/version_{}.state.zst", MEMTIDE_STATE_DIRECTORY, version);
}

SavedSample make_sample() {
  CacheHarness harness(kSampleTenant);
  store_sample_items(harness);
  const PageArena& arena = harness.get_arena();
  return {.manifest = harness.save_manifest(),
          .arena = {arena.get_page(0), arena.get_page(arena.get_max_page_count())},
          .leased_pages = harness.get_network().copy_pages(),
          .seconds = harness.get_time().time_since_epoch() / std::chrono::seconds(1),
          .trackers = {make_sample_tracker(0), make_sample_tracker(1)}};
}

SavedSample load_sample(uint32_t version) {
  const std::string file = (std::ostringstream() << std::ifstream(get_sample_path(version)).rdbuf()).str();
  std::string bytes(ZSTD_getFrameContentSize(file.data(), file.size()), '\0');
  EXPECT_EQ(ZSTD_decompress(bytes.data(), bytes.size(), file.data(), file.size()), bytes.size());
  SavedSample sample;
  read_state(bytes, sample);
  return sample;
}

void restore_sample(const SavedSample& sample, CacheHarness& harness) {
  harness.advance_time(std::chrono::seconds(sample.seconds));
  sample.arena.copy(harness.get_arena().get_page(0), sample.arena.size());
  FakeNetwork& network = harness.get_network();
  for (const auto& [address, bytes] : sample.leased_pages) {
    const auto length = static_cast<uint32_t>(bytes.size());
    const TransferBuffer buffer = network.try_reserve_buffer(length);
    bytes.copy(buffer.get(), length);
    network.start_write({{harness.get_lender(address.first).shared_from_this(), address.second}, 0, length},
                        buffer, [](bool) {});
    network.deliver_transfer();
  }
  const Result<> restored = harness.restore_manifest(sample.manifest);
  ASSERT_TRUE(restored) << restored.error();
}

class FormatVersionTest : public testing::TestWithParam<uint32_t> {};

TEST_P(FormatVersionTest, EveryItemIsRead) {
  CacheHarness harness(kSampleTenant);
  ASSERT_NO_FATAL_FAILURE(restore_sample(load_sample(GetParam()), harness));
  EXPECT_EQ(harness.get_counter(Counter::kSetCommands), kSampleItemCount);
  EXPECT_GT(harness.get_counter(Counter::kDemotedBytes), 0);
  EXPECT_GT(harness.get_usage().dictionary_count, 0);
  EXPECT_GT(harness.get_usage().compression_saved_bytes, 0);
  TestClient client(harness);
  std::set<std::pair<bool, bool>> kinds;  // Whether each was remote, and a chain.
  for (uint32_t index = 0; index < kSampleItemCount; ++index) {
    const SampleItem item(index);
    const uint64_t remote_count = harness.get_counter(Counter::kRemoteHits);
    const Reply reply = client.execute_operation({.opcode = Opcode::kGet, .key = item.key});
    ASSERT_EQ(std::tie(reply.value, reply.client_flags, reply.expiry),
              std::tie(item.value, item.client_flags, item.expiry))
        << item.key;
    kinds.emplace(harness.get_counter(Counter::kRemoteHits) > remote_count, index % 50 == 0);
  }
  EXPECT_EQ(kinds.size(), 4);
}

// Without a remote read, only the directory's digest finds a remote item's entry.
TEST_P(FormatVersionTest, EveryItemCanBeDeletedAndEveryPageReleased) {
  CacheHarness harness(kSampleTenant);
  ASSERT_NO_FATAL_FAILURE(restore_sample(load_sample(GetParam()), harness));
  TestClient client(harness);
  for (uint32_t index = 0; index < kSampleItemCount; ++index)
    EXPECT_EQ(client.execute_operation({.opcode = Opcode::kDelete, .key = SampleItem(index).key}).status,
              Status::kOk);
  for (const Incarnation lender : {1, 2}) harness.get_cache().release_remote_pages(lender, UINT32_MAX);
  harness.advance_time(std::chrono::seconds(2));
  harness.finish_maintenance();
  const CacheUsage usage = harness.get_usage();
  EXPECT_EQ(usage.item_count + usage.live_bytes + usage.remote_pages, 0);
}

TEST_P(FormatVersionTest, LeasesAndReservationsAreRead) {
  const SavedSample sample = load_sample(GetParam());
  std::vector<StatusSnapshot> statuses;
  for (const SampleTracker& saved : sample.trackers) {
    const std::unique_ptr<Tracker> tracker = saved.restore_tracker();
    ASSERT_NE(tracker, nullptr);
    tracker->run_tick(saved.time);
    statuses.push_back(tracker->get_status(saved.time));
    EXPECT_EQ(statuses.back().member_count, 2);
    EXPECT_EQ(statuses.back().total_pages, 40);
  }
  const TenantSnapshot& borrower = statuses[0].tenants.at(0);
  EXPECT_EQ(borrower.settings.name, "shop");
  EXPECT_EQ(borrower.reserved_pages, 50);
  EXPECT_GE(borrower.remote_pages, 10);
  EXPECT_EQ(statuses[1].lent_pages, borrower.remote_pages);
}

INSTANTIATE_TEST_SUITE_P(Versions, FormatVersionTest, testing::Range(1U, kStateFormatVersion + 1));

// Run it once for a new version, with --gtest_also_run_disabled_tests.
TEST(SampleWriter, DISABLED_SaveTheStateOfThisVersion) {
  ASSERT_FALSE(std::filesystem::exists(get_sample_path(kStateFormatVersion)));
  const std::string bytes = encode_state(make_sample());
  std::string file(ZSTD_compressBound(bytes.size()), '\0');
  file.resize(ZSTD_compress(file.data(), file.size(), bytes.data(), bytes.size(), ZSTD_maxCLevel()));
  ASSERT_TRUE(std::ofstream(get_sample_path(kStateFormatVersion)) << file);
}

}  // namespace
}  // namespace memtide
