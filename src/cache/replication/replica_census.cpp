#include "cache/replication/replica_census.h"

#include <algorithm>
#include <tuple>

namespace memtide {
namespace {

// In reads, for a segment without garbage.
constexpr double kUnreadWeight = 1e-6;

double get_weight(const SegmentCopies& segment) {
  return segment.is_remote ? segment.read_weight + (kUnreadWeight * segment.live_share) : 0;
}

}  // namespace

SurvivalShares compute_survival_shares(std::span<const SegmentCopies> segments, const LenderTable& lenders) {
  double total_weight = 0;
  double unreadable_weight = 0;
  std::map<Incarnation, double> exposed_weights;  // Of the segments that only this lender can serve.
  for (const SegmentCopies& segment : segments) {
    total_weight += get_weight(segment);
    if (segment.readable_count == 0) unreadable_weight += get_weight(segment);
    if (segment.readable_count == 1) exposed_weights[segment.readable_lender] += get_weight(segment);
  }
  if (total_weight == 0) return {};
  double max_lender_weight = 0;
  double max_rack_weight = 0;
  for (const auto& [lender, weight] : exposed_weights) {
    double rack_weight = 0;
    for (const auto& [other, other_weight] : exposed_weights)
      rack_weight += lenders.at(lender)->shares_rack(*lenders.at(other)) ? other_weight : 0;
    max_lender_weight = std::max(max_lender_weight, weight);
    max_rack_weight = std::max(max_rack_weight, rack_weight);
  }
  const auto get_share = [&](double lost_weight) {
    return std::max(0.0, 1 - ((unreadable_weight + lost_weight) / total_weight));
  };
  return {get_share(max_lender_weight), get_share(max_rack_weight)};
}

std::vector<SegmentCopies> select_candidates(std::vector<SegmentCopies> segments, size_t expiring_count,
                                             bool is_evicting, size_t max_count) {
  if (expiring_count >= segments.size()) return {};
  const auto first_lasting = segments.begin() + static_cast<ptrdiff_t>(is_evicting ? expiring_count : 0);
  std::ranges::nth_element(segments, first_lasting, {}, [](const SegmentCopies& segment) {
    return std::pair(segment.deadline, segment.handle.sequence);
  });
  segments.erase(segments.begin(), first_lasting);
  std::erase_if(segments,
                [](const SegmentCopies& segment) { return segment.has_replica || segment.is_leaving; });
  // A clean segment loses nothing yet, and one read in a second says little.
  const auto get_rank = [](const SegmentCopies& segment) {
    return std::tuple(segment.is_remote, static_cast<uint32_t>(segment.read_weight), segment.deadline,
                      segment.handle.sequence);
  };
  if (segments.size() > max_count) {
    std::ranges::nth_element(segments, segments.begin() + static_cast<ptrdiff_t>(max_count), std::greater<>(),
                             get_rank);
    segments.resize(max_count);
  }
  std::ranges::sort(segments, std::greater<>(), get_rank);
  return segments;
}

void match_unused_pages(std::map<Incarnation, uint32_t>& missing_counts,
                        std::map<Incarnation, uint32_t>& unused_counts, const LenderTable& lenders) {
  for (auto& [first_lender, missing_count] : missing_counts) {
    for (auto& [lender, unused_count] : unused_counts) {
      if (lenders.at(lender)->shares_rack(*lenders.at(first_lender))) continue;
      const uint32_t count = std::min(missing_count, unused_count);
      missing_count -= count;
      unused_count -= count;
    }
  }
}

}  // namespace memtide
