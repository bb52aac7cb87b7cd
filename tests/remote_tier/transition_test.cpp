// A segment changes its state while a job or a command is using it.
#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "cache/cleaner/directory_cleaner.h"
#include "cache/maintainer/directory_scan.h"
#include "market/curve/curve_estimator.h"
#include "tools/sim/cache/fake_network.h"

namespace memtide {
namespace {

constexpr uint32_t kPageBytes = 16 * kKiB;
constexpr uint32_t kPageCount = 16;
constexpr PageIndex kLeasedPage = 0;
constexpr Placement kPlacement{.kind = SegmentKind::kOverflow};

std::vector<PageIndex> list_local_pages() {
  std::vector<PageIndex> pages(kPageCount);
  std::iota(pages.begin(), pages.end(), 0);
  return pages;
}

class TransitionTest : public testing::Test {
 protected:
  TransitionTest() {
    lender_->set_lease_deadline(TimePoint::max());
    const RemotePage page{lender_, kLeasedPage, 1};
    tier_.add_remote_pages({&page, 1});
  }

  // Appends the record of `key` to the open overflow segment. Returns its entry.
  IndexEntry append_record(std::string_view key) {
    const Item item{.key = key, .value = "value"};
    const uint32_t byte_count = Record::get_encoded_size(item, item.value.size()) + kSealTagBytes;
    EXPECT_TRUE(log_.open_segment(kPlacement, byte_count));
    const Reservation space = log_.try_reserve(kPlacement, byte_count, byte_count);
    Record::encode_item(space.address, item, {});
    return IndexEntry::make_for_record(space.segment->id, space.offset, byte_count);
  }

  // Appends the only chunk of an unindexed chain likewise.
  ChainReference append_chain() {
    constexpr uint32_t kValueBytes = 100;
    constexpr uint32_t kByteCount = kChunkHeaderBytes + kValueBytes + kSealTagBytes;
    ChainReference chain = store_.create_chain("chain", store_.hash_key("chain"));
    const Reservation space = log_.try_reserve(kPlacement, kByteCount, kByteCount);
    Record::encode_chunk(space.address, chain->id, 0, kValueBytes);
    space.segment->has_chunk = true;
    chain->chunks = {{space.segment->sequence, space.segment->id, space.offset, 0, kValueBytes}};
    return chain;
  }

  void upload_segment(Segment& segment) {
    log_.close_segment(segment);
    ASSERT_TRUE(tier_.try_start_upload(tier_.try_reserve_upload({}), segment, state_.sealer, {}));
    network_.deliver_transfer();
    tier_.finish_transfers({});
    ASSERT_TRUE(segment.is_clean());
  }

  PageArena arena_{kPageBytes, kPageCount};
  CurveEstimator estimator_{uint64_t{kPageBytes} * kPageCount};
  FakeNetwork network_{1};
  std::shared_ptr<Lender> lender_ = std::make_shared<Lender>(1, "lender");
  ItemStore store_{{.size_pages = kPageCount}, list_local_pages(), arena_, estimator_};
  Log& log_ = store_.get_log();
  ThreadState& state_ = store_.get_maintenance_state();
  RemoteTier tier_{store_.get_geometry(), store_.get_options(), log_, network_};
};

// The job has found the segment live. An entry that outlasted it would refer to the next segment with its id.
TEST_F(TransitionTest, ARecallDuringAReviewLeavesNoEntry) {
  const IndexEntry entry = append_record("key");
  const uint64_t hash = store_.hash_key("key");
  store_.insert_entry(*store_.get_index().find_empty_slot(hash), hash, entry, state_);
  const ChainReference chain = append_chain();
  Segment& segment = log_.get_segment(entry.segment);
  upload_segment(segment);
  ASSERT_TRUE(tier_.try_drop_local_copy(segment, {}));

  tier_.drop_remote_pages(1, {&kLeasedPage, 1}, Cause::kRecalled, [](const Segment&) {});
  PinnedChains pinned_chains;
  review_directory({store_, tier_, pinned_chains, state_}, {}, segment);
  LostSegments lost_segments(store_);
  ASSERT_TRUE(lost_segments.try_add_segment(segment));
  ASSERT_EQ(lost_segments.run_step(state_), MaintenanceStatus::kWorking);
  EXPECT_EQ(store_.get_index().find_slot(hash, entry), nullptr);
}

// A get that still found the local copy would apply the expiry from before the touch.
TEST_F(TransitionTest, ATouchInTheDirectoryHidesTheLocalCopy) {
  for (int round = 0; round < 500 && !HasFailure(); ++round) {
    const IndexEntry entry = append_record("key");
    Segment& segment = log_.get_segment(entry.segment);
    upload_segment(segment);
    {
      const std::jthread dropper([&] { EXPECT_TRUE(tier_.try_drop_local_copy(segment, {})); });
      while (!store_.try_set_expiry(entry, 1) && !HasFailure()) {
      }
      EXPECT_EQ(log_.get_address(segment.id), nullptr);
    }
    tier_.free_segment(segment);
    log_.take_changes();
    log_.reclaim_slots();
  }
}

}  // namespace
}  // namespace memtide
