#include "market/curve/shadow_queue.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>
#include <ranges>

#include "serialization/state_error.h"

namespace memtide {
namespace {

// A generation spans at most half of a bucket: of bucket 0 at the head, and otherwise as a share of its
// distance.
constexpr double kHeadGenerationShare = kFirstBucketLimit / 2;
constexpr double kMergedGenerationShare = std::numbers::ln2 / kBucketsPerOctave / 2;

// These bound the table's memory and time. They change the precision of a curve, and not its expectation.
// Beyond the event budget, at most this share of the key limit is spent on one tenant size.
constexpr double kKeyShareOfTenantSize = 0.25;
// A sweep of a full table leaves this share of the key limit.
constexpr double kKeyShareAfterSweep = 0.875;
constexpr size_t kMinKeysForMeanSize = 32;
// A store counts as a write once this share of the key limit in unfilled misses has followed its key's miss.
constexpr double kOpenMissKeyShare = 1.0 / 32;
constexpr uint32_t kMaxItemBytes = INT32_MAX;

double get_reach_factor() { return get_bucket_limit(kBucketCount - 1); }

// Compares generation numbers across wraparound.
bool is_older(uint32_t number, uint32_t other) { return static_cast<int32_t>(number - other) < 0; }

}  // namespace

ShadowQueue::ShadowQueue(uint64_t tenant_bytes, size_t key_limit, size_t events_per_second_budget)
    : tenant_bytes_(static_cast<double>(tenant_bytes)),
      key_limit_(key_limit),
      events_per_second_budget_(events_per_second_budget),
      generations_{{0, 0}} {}

void ShadowQueue::apply_event(const KeyEvent& event, UnixSeconds now, ReuseCounts& counts) {
  using enum KeyEvent::Kind;
  if (get_sample_bits(event.hash) >= threshold_) return;
  count_event(now);
  const Key key = make_key(event.hash);
  const bool is_resident = event.kind == kHit || event.kind == kStore;
  const bool is_write = event.kind == kStore && count_store(key, event.item_bytes, counts);
  if (event.kind == kMiss && !event.is_update) record_miss(key);

  const auto found = entries_.find(key);
  // An unread item counts once, so that a few keys that are written often do not outweigh all others.
  const bool is_counted =
      found != entries_.end() && found->second.is_unread_write && !has_expired(found->second.expiry, now);
  if (is_write && !is_counted) counts.writes += sample_weight_;
  if (found != entries_.end()) {
    Entry& entry = found->second;
    const Position position = find_position(entry.generation);
    Generation& generation = generations_[position.generation_index];
    const bool is_valid = entry.item_bytes > 0 && !has_expired(entry.expiry, now);
    if (event.kind == kMiss && !is_valid) {
      if (!event.is_update) counts.invalidated_misses += sample_weight_;
    } else if (event.kind == kHit || event.kind == kMiss) {
      count_reuse(estimate_distance(event, entry, generation, position.newer_bytes),
                  is_older(entry.generation, pause_generation_), counts);
      if (entry.is_unread_write) counts.read_writes += sample_weight_;
    }
    const uint32_t old_bytes = entry.item_bytes;
    remove_from_generation(entry, generation);
    if (is_resident) move_to_head(event.item_bytes, event.expiry, is_write, entry);
    // A larger cache would have hit, whether or not a store follows.
    if (event.kind == kMiss && is_valid) move_to_head(old_bytes, entry.expiry, false, entry);
  } else {
    if (event.kind == kMiss && !event.is_update) counts.cold_misses += sample_weight_;
    if (event.kind == kStore) {
      counts.new_keys += sample_weight_;
      counts.new_key_bytes += sample_weight_ * static_cast<float>(event.item_bytes);
    }
    if (event.kind == kHit) {
      // The key is older than all that the queue holds.
      const Position oldest = find_position(generations_.front().first_number);
      count_reuse(static_cast<double>(oldest.newer_bytes + generations_.front().sampled_bytes), false,
                  counts);
    }
    if (is_resident) move_to_head(event.item_bytes, event.expiry, is_write, entries_[key]);
  }
  if (--events_until_sweep_ == 0 || entries_.size() >= key_limit_ || has_expired(median_expiry_, now))
    sweep_entries(now);
}

void ShadowQueue::clear() {
  entries_ = {};
  generations_ = {{get_head_generation() + 1, 0}};
  untracked_write_time_ = TimePoint::min();
  events_until_sweep_ = kMinEventsPerSweep;
  median_expiry_ = 0;
  set_sampling_rate(1);
}

void ShadowQueue::record_time(TimePoint now) {
  untracked_write_time_ = std::min(untracked_write_time_, now);
  for (auto generation = generations_.rbegin();
       generation != generations_.rend() && generation->last_use_time > now; ++generation) {
    generation->last_use_time = now;
  }
}

void ShadowQueue::measure_idle_times(TimePoint now, Duration idle_age, MissCurve& curve) const {
  size_t bucket = 0;
  double newer_bytes = 0;
  for (size_t index = generations_.size(); index-- > 0;) {
    const Duration idle_time = now - generations_[index].last_use_time;
    if (idle_time >= idle_age) curve.active_bytes = std::min(curve.active_bytes, newer_bytes);
    newer_bytes += static_cast<double>(generations_[index].sampled_bytes) * sample_weight_;
    if (idle_time < idle_age && generations_[index].unread_write_count > 0)
      curve.unread_write_bytes = newer_bytes;
    // Items that the sample's error puts beyond the queue count as its oldest ones.
    for (; bucket < kBucketCount && (index == 0 || curve.get_bucket_start(bucket) < newer_bytes); ++bucket)
      curve.idle_seconds[bucket] = static_cast<float>(to_seconds(idle_time));
  }
  if (untracked_write_time_ > now - idle_age)
    curve.unread_write_bytes = std::numeric_limits<double>::infinity();
}

bool ShadowQueue::has_generation(uint32_t number) const {
  return !is_older(number, generations_.front().first_number);
}

bool ShadowQueue::is_unread_write(uint64_t hash) const {
  const auto found = entries_.find(make_key(hash));
  return found != entries_.end() && found->second.is_unread_write;
}

double ShadowQueue::get_bytes_since(uint32_t number) const {
  const auto [index, newer_bytes] = find_position(number);
  const Generation& generation = generations_[index];
  double included_share = 1;
  if (index + 1 < generations_.size() && !is_older(number, generation.first_number)) {
    const uint32_t end_number = generations_[index + 1].first_number;
    included_share = static_cast<double>(end_number - number) / (end_number - generation.first_number);
  }
  return (static_cast<double>(newer_bytes) + included_share * static_cast<double>(generation.sampled_bytes)) *
         sample_weight_;
}

double ShadowQueue::estimate_newest_bytes(uint64_t key_count) const {
  const double sampled_count = static_cast<double>(key_count) / sample_weight_;
  double found_count = 0;
  double found_bytes = 0;
  for (const Generation& generation : std::views::reverse(generations_)) {
    if (found_count >= sampled_count) break;
    const double share = std::min(1.0, (sampled_count - found_count) / std::max(1U, generation.key_count));
    found_count += share * generation.key_count;
    found_bytes += share * static_cast<double>(generation.sampled_bytes);
  }
  return found_count > 0 ? found_bytes / found_count * static_cast<double>(key_count) : 0;
}

size_t ShadowQueue::get_memory_bytes() const {
  const size_t slot_bytes = sizeof(decltype(entries_)::value_type) + 1;  // With its control byte.
  return (entries_.capacity() * slot_bytes) + (generations_.capacity() * sizeof(Generation)) +
         ((open_misses_[0].capacity() + open_misses_[1].capacity()) * (sizeof(Key) + 1));
}

ShadowQueue::Position ShadowQueue::find_position(uint32_t number) const {
  Position position{generations_.size() - 1, 0};
  while (position.generation_index > 0 &&
         is_older(number, generations_[position.generation_index].first_number)) {
    position.newer_bytes += generations_[position.generation_index--].sampled_bytes;
  }
  return position;
}

TimePoint ShadowQueue::find_last_write_time() const {
  TimePoint time = untracked_write_time_;
  for (const Generation& generation : generations_) {
    if (generation.unread_write_count > 0) time = std::max(time, generation.last_use_time);
  }
  return time;
}

void ShadowQueue::count_event(UnixSeconds now) {
  if (std::exchange(current_second_, now) != now) current_second_event_count_ = 0;
  if (current_second_event_count_++ != events_per_second_budget_ || is_over_budget_) return;
  is_over_budget_ = true;
  events_until_sweep_ = std::min(events_until_sweep_, kMinEventsPerSweep);
}

void ShadowQueue::record_miss(const Key& key) {
  auto& [newer_misses, older_misses] = open_misses_;
  if (static_cast<double>(newer_misses.size()) >= static_cast<double>(key_limit_) * kOpenMissKeyShare)
    older_misses = std::exchange(newer_misses, {});
  newer_misses.insert(key);
}

bool ShadowQueue::count_store(const Key& key, uint32_t item_bytes, ReuseCounts& counts) {
  counts.stored_bytes += sample_weight_ * static_cast<float>(item_bytes);
  return open_misses_[0].erase(key) + open_misses_[1].erase(key) == 0;
}

void ShadowQueue::count_reuse(double sampled_distance, bool is_return, ReuseCounts& counts) const {
  const double distance = sampled_distance * sample_weight_;
  const size_t bucket = find_bucket(distance / tenant_bytes_);
  if (bucket == kBucketCount) {
    counts.cold_misses += sample_weight_;
  } else if (bucket > 0) {
    counts.reuses[bucket] += sample_weight_;
    if (is_return) counts.returns[bucket] += sample_weight_;
    counts.max_reuse_bytes = std::max(counts.max_reuse_bytes, static_cast<float>(distance));
  }
}

double ShadowQueue::estimate_distance(const KeyEvent& event, const Entry& entry, const Generation& generation,
                                      uint64_t newer_bytes) {
  // The order within a generation is unknown. Hash bits spread its keys evenly over it.
  const double share = (static_cast<uint8_t>((event.hash >> 24) + entry.generation) + 0.5) / 256;
  return static_cast<double>(newer_bytes) + std::lerp(static_cast<double>(entry.item_bytes),
                                                      static_cast<double>(generation.sampled_bytes), share);
}

void ShadowQueue::move_to_head(uint32_t item_bytes, UnixSeconds expiry, bool is_write, Entry& entry) {
  Generation& head = generations_.back();
  entry = Entry{head.first_number, item_bytes & kMaxItemBytes, is_write, expiry};
  head.sampled_bytes += entry.item_bytes;
  head.unread_write_count += is_write ? 1 : 0;
  head.key_count += entry.item_bytes > 0 ? 1 : 0;
  head.last_use_time = TimePoint::max();
  if (static_cast<double>(head.sampled_bytes) * sample_weight_ >= tenant_bytes_ * kHeadGenerationShare) {
    start_generation();
  }
}

void ShadowQueue::remove_from_generation(Entry& entry, Generation& generation) {
  generation.sampled_bytes -= entry.item_bytes;
  generation.unread_write_count -= entry.is_unread_write ? 1 : 0;
  generation.key_count -= entry.item_bytes > 0 ? 1 : 0;
  entry.item_bytes = 0;
  entry.is_unread_write = false;
}

void ShadowQueue::invalidate_entry(Entry& entry) {
  remove_from_generation(entry, generations_[find_position(entry.generation).generation_index]);
}

void ShadowQueue::start_generation() {
  const uint32_t next_number = get_head_generation() + 1;
  const double min_span = tenant_bytes_ * kHeadGenerationShare / sample_weight_;
  // Compacts towards the back, merging each generation into its newer neighbor where both fit one span.
  size_t target = generations_.size() - 1;
  double newer_bytes = 0;
  for (size_t source = target; source-- > 0;) {
    const Generation older = generations_[source];
    Generation& newer = generations_[target];
    const uint64_t merged_bytes = older.sampled_bytes + newer.sampled_bytes;
    if (static_cast<double>(merged_bytes) <= std::max(min_span, newer_bytes * kMergedGenerationShare)) {
      newer = {older.first_number, merged_bytes, newer.last_use_time,
               older.unread_write_count + newer.unread_write_count, older.key_count + newer.key_count};
    } else {
      newer_bytes += static_cast<double>(newer.sampled_bytes);
      generations_[--target] = older;
    }
  }
  generations_.erase(generations_.begin(), generations_.begin() + static_cast<ptrdiff_t>(target));
  generations_.push_back({next_number, 0});
}

uint32_t ShadowQueue::find_oldest_reachable_generation() const {
  const double reach = get_reach_factor() * tenant_bytes_ / sample_weight_;
  size_t index = generations_.size() - 1;
  for (double distance = 0; index > 0; --index) {
    distance += static_cast<double>(generations_[index].sampled_bytes);
    if (distance >= reach) break;
  }
  return generations_[index].first_number;
}

void ShadowQueue::sweep_entries(UnixSeconds now) {
  const uint32_t oldest_number = find_oldest_reachable_generation();
  size_t live_count = 0;
  size_t invalid_count = 0;
  double live_bytes = 0;
  bool has_expiries = false;
  std::vector<UnixSeconds> live_expiries;
  for (auto& [key, entry] : entries_) {
    if (is_older(entry.generation, oldest_number)) continue;
    if (entry.item_bytes > 0 && has_expired(entry.expiry, now)) invalidate_entry(entry);
    ++(entry.item_bytes > 0 ? live_count : invalid_count);
    live_bytes += entry.item_bytes;
    has_expiries |= entry.expiry != 0;
    if (entry.item_bytes > 0 && entry.expiry != 0) live_expiries.push_back(entry.expiry);
  }
  median_expiry_ = 0;
  if (live_count >= kMinKeysForMeanSize && live_expiries.size() > live_count / 2) {
    const auto median = live_expiries.begin() + static_cast<ptrdiff_t>(live_count / 2);
    std::ranges::nth_element(live_expiries, median);
    median_expiry_ = *median;
  }
  const bool erases_invalid = invalid_count > key_limit_ / 4;
  const auto kept_count = static_cast<double>(live_count + (erases_invalid ? 0 : invalid_count));
  const auto key_limit = static_cast<double>(key_limit_);

  double rate = get_sampling_rate();
  if (entries_.size() >= key_limit_ && kept_count > key_limit * kKeyShareAfterSweep) {
    rate *= key_limit * kKeyShareAfterSweep / kept_count;
  }
  if (live_count >= kMinKeysForMeanSize) {
    items_per_tenant_size_ = tenant_bytes_ * static_cast<double>(live_count) / live_bytes;
    // The rate cannot rise in place, since the added keys would look cold. Restart if items have grown much.
    if (4 * rate < std::min(1.0, key_limit / (get_reach_factor() * items_per_tenant_size_))) {
      const TimePoint write_time = find_last_write_time();
      clear();
      untracked_write_time_ = write_time;
      return;
    }
    if (is_over_budget_) rate = std::min(rate, key_limit * kKeyShareOfTenantSize / items_per_tenant_size_);
  }
  set_sampling_rate(rate);

  absl::erase_if(entries_, [&](auto& element) {
    auto& [key, entry] = element;
    if (is_older(entry.generation, oldest_number)) return true;
    if (get_sample_bits(key.first) < threshold_) return erases_invalid && entry.item_bytes == 0;
    invalidate_entry(entry);
    return true;
  });
  std::erase_if(generations_,
                [&](const Generation& old) { return is_older(old.first_number, oldest_number); });
  // Expired keys inflate distances until a sweep finds them.
  events_until_sweep_ =
      std::max(kMinEventsPerSweep, has_expiries ? entries_.size() / 4 : entries_.size() * 4);
}

void ShadowQueue::set_sampling_rate(double rate) {
  threshold_ = std::max(1U, static_cast<uint32_t>(std::lround(rate * kSampleSpace)));
  sample_weight_ = static_cast<float>(1 / get_sampling_rate());
}

void ShadowQueue::finish_restore() {
  require_state(!generations_.empty(), "the shadow queue has no generation");
  for (Generation& generation : generations_) generation.key_count = 0;
  for (const auto& [key, entry] : entries_) {
    if (entry.item_bytes > 0) ++generations_[find_position(entry.generation).generation_index].key_count;
  }
}

}  // namespace memtide
