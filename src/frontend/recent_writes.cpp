#include "frontend/recent_writes.h"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <thread>
#include <utility>

namespace memtide {
namespace {

// A key that has stayed in its bucket for longer is not retained. So ordinary write rates allocate nothing.
constexpr Duration kMaxRetainedAge = std::chrono::seconds(2);
constexpr size_t kMaxRetainedKeysPerBucket = 128;

}  // namespace

RecentWrites::Retention::~Retention() {
  if (--writes_.retention_count_ > 0 || !writes_.has_retained_keys_.exchange(false)) return;
  for (size_t index = 0; index < writes_.buckets_.size(); ++index) {
    const std::scoped_lock lock(writes_.buckets_[index]);
    if (writes_.retention_count_ > 0) {
      writes_.has_retained_keys_ = true;
      return;
    }
    writes_.drop_retained_keys(index);
  }
}

void RecentWrites::Bucket::lock() {
  while (is_locked.test_and_set(std::memory_order_acquire)) std::this_thread::yield();
}

RecentWrites::History RecentWrites::record_mutation(uint64_t hash, TimePoint arrival_time) {
  const size_t bucket_index = get_bucket_index(hash);
  const auto fingerprint = static_cast<uint32_t>(hash);
  Bucket& bucket = buckets_[bucket_index];
  const std::scoped_lock lock(bucket);
  auto& times = bucket.arrival_times;
  size_t index = std::ranges::find(bucket.fingerprints, fingerprint) - bucket.fingerprints.begin();
  TimePoint latest_time = index < kKeysPerBucket ? times[index] : TimePoint();
  if (bucket.has_retained_keys) [[unlikely]] {
    for (const RetainedKey& key : retained_keys_[bucket_index]) {
      if (key.fingerprint == fingerprint) latest_time = std::max(latest_time, key.arrival_time);
    }
  }
  const History history{latest_time, std::max(latest_time, bucket.displaced_time)};
  if (index < kKeysPerBucket) {
    times[index] = std::max(times[index], arrival_time);
    return history;
  }
  index = std::ranges::min_element(times) - times.begin();
  RetainedKey key{fingerprint, arrival_time};
  if (times[index] < arrival_time) {
    std::swap(key.fingerprint, bucket.fingerprints[index]);
    std::swap(key.arrival_time, times[index]);
  }
  displace_key(bucket_index, key, arrival_time);
  return history;
}

void RecentWrites::displace_key(size_t bucket_index, RetainedKey key, TimePoint arrival_time) {
  Bucket& bucket = buckets_[bucket_index];
  if (retention_count_.load(std::memory_order_relaxed) == 0 || key.arrival_time == TimePoint() ||
      arrival_time - key.arrival_time > kMaxRetainedAge) {
    bucket.displaced_time = std::max(bucket.displaced_time, key.arrival_time);
    return;
  }
  if (retained_keys_[bucket_index].size() == kMaxRetainedKeysPerBucket) drop_retained_keys(bucket_index);
  retained_keys_[bucket_index].push_back(key);
  if (!std::exchange(bucket.has_retained_keys, true)) has_retained_keys_ = true;
}

void RecentWrites::drop_retained_keys(size_t bucket_index) {
  Bucket& bucket = buckets_[bucket_index];
  if (!std::exchange(bucket.has_retained_keys, false)) return;
  for (const RetainedKey& key : std::exchange(retained_keys_[bucket_index], {})) {
    bucket.displaced_time = std::max(bucket.displaced_time, key.arrival_time);
  }
}

}  // namespace memtide
