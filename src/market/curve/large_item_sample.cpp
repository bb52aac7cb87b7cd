#include "market/curve/large_item_sample.h"

#include <algorithm>

namespace memtide {
namespace {

// The error is then under 5% of the tenant's size.
constexpr float kKeysPerTenantSize = 512;
constexpr size_t kMaxKeyCount = 3072;

}  // namespace

LargeItemSample::LargeItemSample(uint64_t tenant_bytes)
    : threshold_per_byte_(kKeysPerTenantSize * kSampleSpace / static_cast<float>(tenant_bytes)) {}

void LargeItemSample::apply_event(const KeyEvent& event, uint32_t uniform_threshold) {
  const double threshold = get_threshold(event.item_bytes);
  if (threshold <= std::max(uniform_threshold, get_sample_bits(event.hash))) {
    if (!entries_.empty()) entries_.erase(event.hash);
  } else if (entries_.size() < kMaxKeyCount || entries_.contains(event.hash)) {
    entries_[event.hash] = {.item_bytes = event.item_bytes};
  }
}

double LargeItemSample::correct_curve(TimePoint now, Duration idle_age, uint32_t uniform_threshold,
                                      MissCurve& curve) {
  absl::erase_if(entries_,
                 [&](const auto& element) { return element.second.last_use_time <= now - idle_age; });
  double missing_bytes = 0;
  Duration max_idle_time{};
  for (auto& [hash, entry] : entries_) {
    entry.last_use_time = std::min(entry.last_use_time, now);
    max_idle_time = std::max(max_idle_time, now - entry.last_use_time);
    const double weight = kSampleSpace / std::min<double>(get_threshold(entry.item_bytes), kSampleSpace);
    const double uniform_weight =
        get_sample_bits(hash) < uniform_threshold ? static_cast<double>(kSampleSpace) / uniform_threshold : 0;
    missing_bytes += entry.item_bytes * (weight - uniform_weight);
  }
  if (missing_bytes <= 0) return 0;
  curve.active_bytes += missing_bytes;
  if (curve.unread_write_bytes > 0) curve.unread_write_bytes += missing_bytes;
  if (curve.uniform_unread_write_bytes > 0) curve.uniform_unread_write_bytes += missing_bytes;
  // The missing items are at most max_idle_time old, and push the older ones back.
  const BucketValues idle_seconds = curve.idle_seconds;
  for (size_t bucket = 0; bucket < kBucketCount; ++bucket) {
    const double uniform_bytes = std::max(0.0, curve.get_bucket_start(bucket) - missing_bytes);
    const float shifted_seconds =
        idle_seconds[find_bucket(uniform_bytes / static_cast<double>(curve.tenant_bytes))];
    const auto large_seconds = static_cast<float>(to_seconds(max_idle_time));
    const bool is_large = curve.get_bucket_start(bucket) < missing_bytes;
    curve.idle_seconds[bucket] =
        std::min(idle_seconds[bucket], is_large ? large_seconds : std::max(shifted_seconds, large_seconds));
  }
  return missing_bytes;
}

size_t LargeItemSample::get_memory_bytes() const {
  return entries_.capacity() * (sizeof(decltype(entries_)::value_type) + 1);
}

}  // namespace memtide
