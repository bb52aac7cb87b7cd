#include "cache/replication/replica_census.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace memtide {
namespace {

using testing::ElementsAre;
using testing::Pair;

// Lenders 1 and 2 share a rack.
LenderTable make_lenders() {
  return {{1, std::make_shared<Lender>(1, "", "a")},
          {2, std::make_shared<Lender>(2, "", "a")},
          {3, std::make_shared<Lender>(3, "")},
          {4, std::make_shared<Lender>(4, "")}};
}

SegmentCopies make_segment(float read_weight, uint8_t readable_count, Incarnation lender) {
  return {.read_weight = read_weight,
          .live_share = 1,
          .is_remote = true,
          .readable_count = readable_count,
          .readable_lender = lender};
}

TEST(ReplicaCensusTest, SurvivalSharesAreThoseOfTheWorstLoss) {
  std::vector segments{make_segment(20, 1, 1), make_segment(20, 1, 2), make_segment(25, 1, 3),
                       make_segment(30, 2, 4), make_segment(5, 0, 0),  make_segment(900, 1, 4)};
  segments.back().is_remote = false;
  const SurvivalShares shares = compute_survival_shares(segments, make_lenders());
  EXPECT_NEAR(shares.lender, 0.70, 1e-4);
  EXPECT_NEAR(shares.rack, 0.55, 1e-4);
}

TEST(ReplicaCensusTest, UnreadSegmentsCountByTheirLiveBytes) {
  std::vector segments{make_segment(0, 1, 3), make_segment(0, 2, 4)};
  segments.front().live_share = 0.25;
  EXPECT_NEAR(compute_survival_shares(segments, make_lenders()).lender, 0.8, 1e-4);
  EXPECT_EQ(compute_survival_shares({}, {}).lender, 1);
}

TEST(ReplicaCensusTest, CandidatesAreOrderedByValueAndOutliveTheirCopying) {
  std::vector<SegmentCopies> segments(8, make_segment(0, 1, 1));
  for (SegmentId id = 0; id < segments.size(); ++id) {
    segments[id].handle.id = id;
    segments[id].deadline = id;
  }
  segments[0].read_weight = 100;
  segments[1].read_weight = 10;
  segments[4].has_replica = true;
  segments[6].is_leaving = true;
  segments[7].is_remote = false;
  const auto select_ids = [&](size_t expiring_count, bool is_evicting) {
    std::vector<SegmentId> ids;
    for (const SegmentCopies& segment : select_candidates(segments, expiring_count, is_evicting))
      ids.push_back(segment.handle.id);
    return ids;
  };
  EXPECT_THAT(select_ids(1, /*is_evicting=*/true), ElementsAre(1, 5, 3, 2, 7));
  EXPECT_THAT(select_ids(1, /*is_evicting=*/false), ElementsAre(0, 1, 5, 3, 2, 7));
  EXPECT_THAT(select_ids(100, /*is_evicting=*/false), ElementsAre());
}

TEST(ReplicaCensusTest, AnUnusedPageServesOnlyOtherRacks) {
  std::map<Incarnation, uint32_t> missing_counts{{1, 10}, {3, 4}};
  std::map<Incarnation, uint32_t> unused_counts{{2, 7}, {3, 6}};
  match_unused_pages(missing_counts, unused_counts, make_lenders());
  EXPECT_THAT(missing_counts, ElementsAre(Pair(1, 4), Pair(3, 0)));
  EXPECT_THAT(unused_counts, ElementsAre(Pair(2, 3), Pair(3, 0)));
}

}  // namespace
}  // namespace memtide
