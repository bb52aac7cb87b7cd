#include "sim/scale/sampled_tenant.h"

#include <absl/container/flat_hash_set.h>
#include <boost/random/poisson_distribution.hpp>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/hash.h"

namespace memtide::sim::scale {
namespace {

constexpr double kWarmUpStepSeconds = 300;
constexpr uint64_t kSpikeKeyOffset = uint64_t{1} << 40;

// Removes up to `count` elements from the end of `pages`, and returns them.
template <typename Page>
std::vector<Page> take_last(std::vector<Page>& pages, size_t count) {
  const auto first = pages.end() - static_cast<ptrdiff_t>(std::min(count, pages.size()));
  std::vector<Page> taken(first, pages.end());
  pages.erase(first, pages.end());
  return taken;
}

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

SampledTenant::SampledTenant(const TenantProfile& profile, size_t shadow_key_limit,
                             double reversal_start_seconds)
    : profile_(profile),
      // Slightly above the rate that the estimator chooses after its first few hundred events.
      sampling_rate_(0.26 * static_cast<double>(shadow_key_limit) * profile.item_bytes / kTenantPages /
                     kPageBytes),
      cache_(profile),
      estimator_(uint64_t{kTenantPages} * kPageBytes, shadow_key_limit, 0),
      random_(profile.seed) {
  samples_.emplace_back(profile.base.keys, sampling_rate_, 0);
  if (profile.spike) samples_.emplace_back(profile.spike->keys, sampling_rate_, kSpikeKeyOffset);
  flow_.set_reversal_start(reversal_start_seconds);
  estimator_.estimate_curve(to_time_point(-kWarmUpSeconds), 0);
  for (int step = 1; step <= kWarmUpSeconds / kWarmUpStepSeconds; ++step) {
    const double seconds = step * kWarmUpStepSeconds;
    send_requests(samples_.front(), kWarmUpStepSeconds * profile.base.gets_per_second);
    estimator_.estimate_curve(to_time_point(seconds - kWarmUpSeconds),
                              static_cast<uint64_t>(seconds * profile.base.gets_per_second));
  }
}

void SampledTenant::advance_to(double seconds) {
  if (seconds == seconds_) return;
  seconds_ = seconds;
  const FluidCache::Totals before = cache_.get_totals();
  cache_.advance_to(seconds);
  send_requests(samples_.front(), cache_.get_totals().base_gets - before.base_gets);
  send_requests(samples_.back(), cache_.get_totals().spike_gets - before.spike_gets);
}

TenantReport SampledTenant::make_report() {
  const FluidCache::Totals& totals = cache_.get_totals();
  CacheCounters counters;
  const auto set_counter = [&](Counter counter, double value) {
    counters.values[static_cast<size_t>(counter)] = static_cast<uint64_t>(value);
  };
  const double get_count =
      (kWarmUpSeconds * profile_.base.gets_per_second) + totals.base_gets + totals.spike_gets;
  set_counter(Counter::kGetHits, get_count - std::floor(totals.misses));
  set_counter(Counter::kGetMisses, totals.misses);
  set_counter(Counter::kStoredBytes, totals.misses * profile_.item_bytes);
  set_counter(Counter::kEvictedBytes, totals.evicted_bytes);

  const auto local_count = static_cast<uint32_t>(local_pages_.size());
  const auto live_bytes = static_cast<uint64_t>(cache_.get_live_bytes());
  const auto free_count =
      static_cast<uint32_t>(((uint64_t{page_count_} * kPageBytes) - live_bytes) / kPageBytes);
  const uint32_t free_remote_count = std::min(free_count, page_count_ - local_count);
  const CacheUsage usage{.local_pages = local_count,
                         .remote_pages = page_count_ - local_count,
                         .free_local_pages = free_count - free_remote_count,
                         .free_remote_pages = free_remote_count,
                         .max_remote_pages = kPageLimit - local_count,
                         .item_count = live_bytes / profile_.item_bytes,
                         .live_bytes = live_bytes};
  return make_tenant_report(estimator_, counters, usage, kPageLimit, to_time_point(seconds_));
}

bool SampledTenant::has_pressure(double seconds) const {
  const double filled_bytes = cache_.get_fill_bytes_per_second() * (seconds - seconds_);
  return filled_bytes >= kPageBytes &&
         cache_.get_live_bytes() + filled_bytes >= (page_count_ - 1.0) * kPageBytes;
}

void SampledTenant::add_local_pages(std::span<const PageIndex> pages) {
  local_pages_.insert(local_pages_.end(), pages.begin(), pages.end());
  apply_page_change(std::ssize(pages));
}

std::vector<PageIndex> SampledTenant::release_local_pages(uint32_t page_count) {
  std::vector<PageIndex> pages = take_last(local_pages_, page_count);
  apply_page_change(-std::ssize(pages));
  return pages;
}

void SampledTenant::add_remote_pages(Incarnation lender, std::span<const LeasedPage> pages) {
  std::vector<LeasedPage>& held = remote_pages_[lender];
  held.insert(held.end(), pages.begin(), pages.end());
  const auto lender_count =
      std::ranges::count_if(remote_pages_, [](const auto& entry) { return !entry.second.empty(); });
  max_lender_count_ = std::max(max_lender_count_, static_cast<uint32_t>(lender_count));
  apply_page_change(std::ssize(pages));
}

std::vector<LeasedPage> SampledTenant::release_remote_pages(Incarnation lender, uint32_t page_count) {
  std::vector<LeasedPage> pages = take_last(remote_pages_[lender], page_count);
  apply_page_change(-std::ssize(pages));
  return pages;
}

void SampledTenant::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages) {
  const absl::flat_hash_set<PageIndex> dropped(pages.begin(), pages.end());
  const size_t dropped_count = std::erase_if(
      remote_pages_[lender], [&](const LeasedPage& page) { return dropped.contains(page.page); });
  apply_page_change(-static_cast<ptrdiff_t>(dropped_count));
}

void SampledTenant::add_to_result(RunResult& result) const {
  result.add_tenant(cache_.get_totals().spike_period_misses, flow_);
  result.max_lender_count = std::max(result.max_lender_count, max_lender_count_);
}

void SampledTenant::send_requests(KeySample& sample, double request_count) {
  if (request_count <= 0) return;
  const auto sample_space = static_cast<uint64_t>(sampling_rate_ * kSampleSpace);
  // std::poisson_distribution calls lgamma, which writes a global variable.
  const double mean_count = request_count * sample.request_share;
  for (int count = mean_count > 0 ? boost::random::poisson_distribution<>(mean_count)(random_) : 0; count > 0;
       --count) {
    const auto [first_key, key_count] = sample.key_ranges[sample.class_distribution(random_)];
    const uint64_t bits = hash_integer(first_key + (random_() % key_count), profile_.seed);
    const uint64_t hash = (bits / kSampleSpace * kSampleSpace) + (hash_integer(bits, 0) % sample_space);
    // A miss and its fill have the same effect on the curve as a hit.
    const std::array<KeyEvent, 2> events{
        {{hash, 0, 0, KeyEvent::Kind::kMiss}, {hash, profile_.item_bytes, 0, KeyEvent::Kind::kStore}}};
    if (estimator_.is_sampled(hash)) estimator_.record_events(events, 1);
  }
}

void SampledTenant::apply_page_change(ptrdiff_t page_delta) {
  page_count_ = static_cast<uint32_t>(page_count_ + page_delta);
  cache_.set_capacity(page_count_);
  flow_.record_change(seconds_, static_cast<double>(page_delta));
}

}  // namespace memtide::sim::scale
