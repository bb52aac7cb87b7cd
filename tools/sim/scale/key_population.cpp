#include "tools/sim/scale/key_population.h"

#include <algorithm>
#include <cmath>

namespace memtide::sim::scale {
namespace {

constexpr double kClassGrowthFactor = 1.4;
// The table spans request counts from 1/1,024 to 1,024 times the key count.
constexpr double kFirstRequestsPerKey = 1.0 / 1024;
constexpr double kRowsPerOctave = 16;
constexpr size_t kRowCount = 20 * 16 + 1;

}  // namespace

KeyPopulation::KeyPopulation(double key_count, double alpha)
    : first_request_count_(key_count * kFirstRequestsPerKey) {
  double total_weight = 0;
  for (double first_rank = 0; first_rank < key_count;) {
    const double end_rank = std::min(key_count, std::floor(first_rank * kClassGrowthFactor) + 1);
    const double weight = (end_rank - first_rank) * std::pow((first_rank + end_rank + 1) / 2, -alpha);
    classes_.push_back({end_rank - first_rank, weight});
    total_weight += weight;
    first_rank = end_rank;
  }
  for (RankClass& rank_class : classes_) rank_class.request_share /= total_weight;
  for (size_t row = 0; row < kRowCount; ++row) {
    table_.push_back(
        compute_coverage(first_request_count_ * std::exp2(static_cast<double>(row) / kRowsPerOctave)));
  }
}

KeyPopulation::Coverage KeyPopulation::get_coverage(double request_count) const {
  if (request_count <= first_request_count_) return compute_coverage(request_count);
  const double position = std::log2(request_count / first_request_count_) * kRowsPerOctave;
  const auto row = static_cast<size_t>(position);
  if (row + 1 >= kRowCount) return table_.back();
  const double share = position - static_cast<double>(row);
  return {std::lerp(table_[row].key_count, table_[row + 1].key_count, share),
          std::lerp(table_[row].miss_ratio, table_[row + 1].miss_ratio, share)};
}

KeyPopulation::Coverage KeyPopulation::compute_coverage(double request_count) const {
  Coverage coverage;
  for (const RankClass& rank_class : classes_) {
    const double absent_share = std::exp(-request_count * rank_class.request_share / rank_class.key_count);
    coverage.key_count += rank_class.key_count * (1 - absent_share);
    coverage.miss_ratio += rank_class.request_share * absent_share;
  }
  return coverage;
}

}  // namespace memtide::sim::scale
