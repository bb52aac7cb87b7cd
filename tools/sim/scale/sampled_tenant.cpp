#include "tools/sim/scale/sampled_tenant.h"

#include <boost/random/poisson_distribution.hpp>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/hash.h"

namespace memtide::sim::scale {
namespace {

constexpr double kWarmUpStepSeconds = 300;
constexpr uint64_t kSpikeKeyOffset = uint64_t{1} << 40;
constexpr uint64_t kColdKeyOffset = uint64_t{2} << 40;

}  // namespace

SampledTenant::KeySample::KeySample(const KeyPopulation& keys, double sampling_rate, uint64_t key_offset) {
  std::vector<double> weights;
  double sampled_count = 0;
  for (const KeyPopulation::RankClass& rank_class : keys.get_classes()) {
    const auto first_key = static_cast<uint64_t>(std::llround(sampled_count));
    sampled_count += rank_class.key_count * sampling_rate;
    const uint64_t key_count = static_cast<uint64_t>(std::llround(sampled_count)) - first_key;
    key_ranges.emplace_back(key_offset + first_key, key_count);
    weights.push_back(rank_class.request_share * static_cast<double>(key_count) / rank_class.key_count);
    request_share += weights.back();
  }
  class_distribution = {weights.begin(), weights.end()};
}

SampledTenant::SampledTenant(const TenantProfile& profile, size_t shadow_key_limit, const PageFlow& flow)
    : TenantModel(flow),
      profile_(profile),
      // Slightly above the rate that the estimator chooses after its first few hundred events.
      sampling_rate_(0.26 * static_cast<double>(shadow_key_limit) * profile.item_bytes / kTenantPages /
                     kPageBytes),
      cache_(profile),
      estimator_(uint64_t{kTenantPages} * kPageBytes, shadow_key_limit, 0),
      random_(profile.seed) {
  samples_.emplace_back(profile.base.keys, sampling_rate_, 0);
  if (profile.spike) samples_.emplace_back(profile.spike->keys, sampling_rate_, kSpikeKeyOffset);
  estimator_.estimate_curve(to_time_point(-kWarmUpSeconds), 0);
  const double cold_item_count =
      (double{kTenantPages} * kPageBytes / profile.item_bytes) -
      profile.base.keys.get_coverage(kWarmUpSeconds * profile.base.gets_per_second).key_count;
  for (uint64_t key = 0; static_cast<double>(key) < cold_item_count * sampling_rate_; ++key)
    request_key(kColdKeyOffset + key);
  for (int step = 1; step <= kWarmUpSeconds / kWarmUpStepSeconds; ++step) {
    const double seconds = step * kWarmUpStepSeconds;
    send_requests(samples_.front(), kWarmUpStepSeconds * profile.base.gets_per_second);
    estimator_.estimate_curve(to_time_point(seconds - kWarmUpSeconds),
                              static_cast<uint64_t>(seconds * profile.base.gets_per_second));
  }
}

void SampledTenant::serve_traffic() {
  const FluidCache::Totals before = cache_.get_totals();
  cache_.advance_to(get_seconds());
  send_requests(samples_.front(), cache_.get_totals().base_gets - before.base_gets);
  send_requests(samples_.back(), cache_.get_totals().spike_gets - before.spike_gets);
}

TenantReport SampledTenant::make_report() {
  const FluidCache::Totals& totals = cache_.get_totals();
  CacheCounters counters;
  const auto set_counter = [&](Counter counter, double value) {
    counters[counter] = static_cast<uint64_t>(value);
  };
  const double get_count =
      (kWarmUpSeconds * profile_.base.gets_per_second) + totals.base_gets + totals.spike_gets;
  set_counter(Counter::kGetHits, get_count - std::floor(totals.misses));
  set_counter(Counter::kGetMisses, totals.misses);
  set_counter(Counter::kStoredBytes, totals.misses * profile_.item_bytes);
  set_counter(Counter::kEvictedBytes, totals.evicted_bytes);

  const auto live_bytes = static_cast<uint64_t>(cache_.get_live_bytes());
  CacheUsage usage =
      make_usage(static_cast<uint32_t>(((uint64_t{get_page_count()} * kPageBytes) - live_bytes) / kPageBytes),
                 kPageLimit);
  usage.item_count = live_bytes / profile_.item_bytes;
  usage.live_bytes = live_bytes;
  return make_tenant_report(estimator_, counters, usage, kPageLimit, kDefaultIdleAge,
                            to_time_point(get_seconds()));
}

bool SampledTenant::needs_report(double seconds) const {
  const double filled_bytes = cache_.get_fill_bytes_per_second() * (seconds - get_seconds());
  return filled_bytes >= kPageBytes &&
         cache_.get_live_bytes() + filled_bytes >= (get_page_count() - 1.0) * kPageBytes;
}

void SampledTenant::send_requests(KeySample& sample, double request_count) {
  if (request_count <= 0) return;
  // std::poisson_distribution calls lgamma, which writes a global variable.
  const double mean_count = request_count * sample.request_share;
  for (int count = mean_count > 0 ? boost::random::poisson_distribution<>(mean_count)(random_) : 0; count > 0;
       --count) {
    const auto [first_key, key_count] = sample.key_ranges[sample.class_distribution(random_)];
    request_key(first_key + (random_() % key_count));
  }
}

void SampledTenant::request_key(uint64_t key) {
  const auto sample_space = static_cast<uint64_t>(sampling_rate_ * kSampleSpace);
  const uint64_t bits = hash_integer(key, profile_.seed);
  const uint64_t hash = (bits / kSampleSpace * kSampleSpace) + (hash_integer(bits, 0) % sample_space);
  // A miss and its fill have the same effect on the curve as a hit.
  const std::array<KeyEvent, 2> events{
      {{hash, 0, 0, KeyEvent::Kind::kMiss}, {hash, profile_.item_bytes, 0, KeyEvent::Kind::kStore}}};
  if (estimator_.is_sampled(hash)) estimator_.record_events(events, 1);
}

FleetModel make_fleet_model(const Scenario& scenario, size_t shadow_key_limit) {
  FleetModel model{scenario.server_count, kPageBytes, kSpikeStartSeconds, scenario.end_seconds};
  for (const TenantProfile& profile : scenario.tenants) {
    model.tenants.push_back({.server_index = profile.server_index,
                             .settings = {.size_pages = kTenantPages, .floor_pages = kFloorPages},
                             .seed = profile.seed,
                             .make_model = [&profile, shadow_key_limit](const PageFlow& flow) {
                               return std::make_unique<SampledTenant>(profile, shadow_key_limit, flow);
                             }});
  }
  return model;
}

}  // namespace memtide::sim::scale
