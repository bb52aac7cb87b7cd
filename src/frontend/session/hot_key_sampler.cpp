#include "frontend/session/hot_key_sampler.h"

#include <algorithm>
#include <functional>
#include <map>

#include "base/random.h"
#include "base/random_engine.h"

namespace memtide {
namespace {

// A key with fewer samples cannot be told from chance, unless every request is sampled.
constexpr uint64_t kMinSampleCount = 3;

// `denominator` is a power of two.
bool draw_one_in(uint64_t denominator) {
  thread_local RandomEngine engine(generate_secret());
  return (engine() & (denominator - 1)) == 0;
}

}  // namespace

HotKeyReport HotKeySampler::make_report(TimePoint now) {
  std::unique_lock lock(mutex_);
  stop_if_due(now);
  if (!is_active()) start_time_ = now;
  end_time_ = now + kTimeout;
  const uint64_t weight = requests_per_sample_;
  const std::vector<std::string> samples = samples_;
  HotKeyReport report{.duration = now - start_time_, .request_count = samples.size() * weight};
  lock.unlock();

  std::map<std::string_view, uint64_t> sample_counts;
  for (const std::string& key : samples) ++sample_counts[key];
  for (const auto& [key, count] : sample_counts) {
    if (weight == 1 || count >= kMinSampleCount) report.entries.push_back({std::string(key), count * weight});
  }
  std::ranges::stable_sort(report.entries, std::greater(), &HotKeyReport::Entry::request_count);
  report.entries.resize(std::min(report.entries.size(), kMaxReportedKeyCount));
  return report;
}

void HotKeySampler::record_request(std::string_view key, TimePoint now) {
  if (now < end_time_.load() && !draw_one_in(requests_per_sample_)) return;
  const std::scoped_lock lock(mutex_);
  stop_if_due(now);
  if (!is_active()) return;
  samples_.emplace_back(key);
  if (samples_.size() < kMaxSampleCount) return;
  std::erase_if(samples_, [](const std::string&) { return draw_one_in(2); });
  requests_per_sample_ = 2 * requests_per_sample_;
}

void HotKeySampler::stop_if_due(TimePoint now) {
  if (now < end_time_.load()) return;
  end_time_ = TimePoint::min();
  requests_per_sample_ = 1;
  samples_ = std::vector<std::string>();
}

}  // namespace memtide
