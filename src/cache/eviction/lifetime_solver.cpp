#include "cache/eviction/lifetime_solver.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>

namespace memtide::eviction {
namespace {

// The bisection's range, in hits for each byte and epoch.
constexpr double kMinPrice = 1e-13;
constexpr double kMaxPrice = 1;

// Replaces an exposure of zero, which gives an unbounded variance.
constexpr float kMinExposureCount = 1e-6;

// What a lifetime gives for each interval, relative to LRU's lifetime.
struct Candidate {
  int lifetime = 0;
  double hit_count = 0;
  double byte_epochs = 0;
  // The standard error of hit_count, divided by the square root of the price. It assumes that the ages
  // between the two lifetimes just earn their price, so an age without samples has a large error.
  double error = 0;
  double current_bytes = 0;  // Of the whole group.
};

struct Group {
  GroupIndex index = 0;
  std::vector<Candidate> candidates;
  Candidate lru_candidate;
};

double get_mean_item_bytes(const ReuseHistogram& histogram) {
  double count = kMinExposureCount;
  double bytes = 0;
  for (const AgeBin& bin : histogram) {
    count += bin.exposure_count;
    bytes += bin.exposure_bytes;
  }
  return bytes / count;
}

// Too few reads at a great age would end the lifetime of items that cost almost nothing. So a bin beyond
// `lru_lifetime` that falls short of the trend is pulled towards it, and the trend continues for one doubling
// of the age beyond the last sample. The trend is a read rate that is inversely proportional to age. It
// weighs no more than the reads beyond `lru_lifetime` that it continues, so it cannot invent a reason to
// leave LRU.
ReuseHistogram extrapolate_reads(ReuseHistogram histogram, int lru_lifetime) {
  double read_rate = 0;
  double late_read_count = 0;
  int empty_count = 0;
  for (int age_bin = get_age_bin(lru_lifetime - 1) + 1; age_bin < kAgeBinCount; ++age_bin) {
    AgeBin& bin = histogram[age_bin];
    if (bin.exposure_count == 0 && ++empty_count > kAgeBinsPerDoubling) break;
    const double age_ratio = static_cast<double>(get_first_age(age_bin)) / get_first_age(age_bin + 1);
    const auto trend_count = static_cast<float>(std::min(kTrendReadCount, late_read_count));
    late_read_count = (late_read_count * age_ratio) + bin.read_count;
    if (trend_count > 0 && bin.read_count <= read_rate * bin.exposure_count) {
      bin.exposure_count += static_cast<float>(trend_count / (read_rate * age_ratio));
      bin.read_count += trend_count;
      bin.end_count += trend_count;
    }
    read_rate = bin.read_count / std::max(bin.exposure_count, kMinExposureCount);
  }
  return histogram;
}

// A life table: integrates the survival function over the bins, within which the hazard is constant.
Group list_candidates(GroupIndex index, const ReuseHistogram& samples, int lru_lifetime) {
  const double item_bytes = get_mean_item_bytes(samples);
  const ReuseHistogram histogram = extrapolate_reads(samples, lru_lifetime);
  Group group{.index = index, .lru_candidate = {.lifetime = lru_lifetime}};
  Candidate total;  // Its `error` is a variance.
  Candidate lru_total;
  double survival = 1;
  for (int age_bin = 0; age_bin < kAgeBinCount; ++age_bin) {
    const AgeBin& bin = histogram[age_bin];
    if (bin.exposure_count == 0 && total.lifetime >= lru_lifetime) break;
    const double exposure_count = std::max({bin.exposure_count, bin.end_count, kMinExposureCount});
    const double hazard = bin.end_count / exposure_count;
    const int end_age = get_first_age(age_bin + 1);
    const int bin_width = end_age - total.lifetime;
    while (total.lifetime < end_age) {
      const int lifetime = total.lifetime < lru_lifetime ? std::min(lru_lifetime, end_age) : end_age;
      const double width = lifetime - total.lifetime;
      const double end_probability = 1 - std::pow(1 - hazard, width);
      const double epoch_count = survival * (end_probability > 0 ? end_probability / hazard : width);
      total.lifetime = lifetime;
      total.hit_count += epoch_count * bin.read_count / exposure_count;
      // On average, an interval ends in the middle of its last epoch.
      total.byte_epochs += epoch_count * (1 - (hazard / 2)) * item_bytes;
      total.error += epoch_count * epoch_count * item_bytes / (exposure_count * width / bin_width);
      total.current_bytes += bin.current_bytes * width / bin_width;
      survival *= 1 - end_probability;
      group.candidates.push_back(total);
      if (lifetime == lru_lifetime) lru_total = total;
    }
  }
  for (Candidate& candidate : group.candidates) {
    candidate.hit_count -= lru_total.hit_count;
    candidate.byte_epochs -= lru_total.byte_epochs;
    candidate.error = std::sqrt(std::abs(candidate.error - lru_total.error));
    candidate.current_bytes -= lru_total.current_bytes;
  }
  return group;
}

const Candidate& choose_candidate(const Group& group, double price) {
  const double error_weight = kLifetimeConfidence * std::sqrt(price);
  const Candidate* best = &group.lru_candidate;
  double best_gain = 0;
  for (const Candidate& candidate : group.candidates) {
    const double gain =
        candidate.hit_count - (price * candidate.byte_epochs) - (error_weight * candidate.error);
    if (gain > best_gain) {
      best = &candidate;
      best_gain = gain;
    }
  }
  return *best;
}

// Relative to LRU.
double count_excess_bytes(const std::vector<Group>& groups, double price) {
  double bytes = 0;
  for (const Group& group : groups) bytes += choose_candidate(group, price).current_bytes;
  return bytes;
}

}  // namespace

LifetimePlan plan_lifetimes(const ReuseHistograms& histograms, int lru_lifetime) {
  std::vector<Group> groups;
  // In the order of their indexes, so that rounding does not depend on the order of the hash table.
  for (GroupIndex index = 0; index < kGroupCount; ++index) {
    if (const auto found = histograms.find(index); found != histograms.end()) {
      groups.push_back(list_candidates(index, found->second, lru_lifetime));
    }
  }
  const double lane_factor = std::pow(1 + kLanePriceSpread, 1.0 / kLaneCount);
  double low_price = kMinPrice;
  double high_price = kMaxPrice;
  while (high_price > low_price * lane_factor) {
    const double price = std::sqrt(low_price * high_price);
    (count_excess_bytes(groups, price) > 0 ? low_price : high_price) = price;
  }

  // All lanes fit at high_price or more. Move the most expensive lane to the cheap end for as long as they
  // do.
  std::deque<double> lane_bytes;
  for (int lane = 0; lane < kLaneCount; ++lane) {
    lane_bytes.push_back(count_excess_bytes(groups, high_price * std::pow(lane_factor, lane)));
  }
  double first_price = high_price;
  for (int step = 0; step < kLaneCount; ++step) {
    lane_bytes.pop_back();
    lane_bytes.push_front(count_excess_bytes(groups, first_price / lane_factor));
    if (std::accumulate(lane_bytes.begin(), lane_bytes.end(), 0.0) > 0) break;
    first_price /= lane_factor;
  }

  LifetimePlan plan;
  for (const Group& group : groups) {
    GroupLifetimes& planned = plan.emplace_back(GroupLifetimes{group.index});
    double price = first_price;
    for (int& lifetime : planned.lifetimes) {
      lifetime = choose_candidate(group, price).lifetime;
      price *= lane_factor;
    }
  }
  return plan;
}

}  // namespace memtide::eviction
