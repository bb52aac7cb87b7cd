// Evaluates a list of all segments that have remote copies: which of them are worth a replica, and what the
// loss of a lender or a rack would cost. Pure functions.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "cache/remote/remote_tier.h"

namespace memtide {

using LenderTable = std::map<Incarnation, std::shared_ptr<Lender>>;

// The shares of the remote hits that would survive the worst loss of one lender, and of one rack.
struct SurvivalShares {
  double lender = 1;
  double rack = 1;
};

// A segment that has not been read lately counts by its live bytes, with a weight that matters only while no
// remote item is read. `lenders` has the lender of each copy.
SurvivalShares compute_survival_shares(std::span<const SegmentCopies> segments, const LenderTable& lenders);

// Up to `max_count` segments that lack a replica and are worth one, the most valuable first. `expiring_count`
// segments are about to be freed. If the tenant `is_evicting`, those with the earliest deadlines are left
// out. Otherwise compaction frees them and their items live on, so they are left out only if they are all.
std::vector<SegmentCopies> select_candidates(std::vector<SegmentCopies> segments, size_t expiring_count,
                                             bool is_evicting, size_t max_count = SIZE_MAX);

// Assigns unused replica pages to the pages that need a mirror, outside their lender's rack. It subtracts the
// pairs from both tables, which are by lender. `lenders` has all of those.
void match_unused_pages(std::map<Incarnation, uint32_t>& missing_counts,
                        std::map<Incarnation, uint32_t>& unused_counts, const LenderTable& lenders);

}  // namespace memtide
