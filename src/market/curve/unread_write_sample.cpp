#include "market/curve/unread_write_sample.h"

#include <algorithm>
#include <limits>

namespace memtide {
namespace {

// Only the oldest write matters, so a full sample skips new ones.
constexpr size_t kMaxKeyCount = 384;

}  // namespace

void UnreadWriteSample::apply_event(const KeyEvent& event, float threshold_per_byte,
                                    const ShadowQueue& queue) {
  if (!entries_.empty()) entries_.erase(event.hash);
  const uint32_t sample_bits = get_sample_bits(event.hash);
  if (event.kind != KeyEvent::Kind::kStore || entries_.size() >= kMaxKeyCount ||
      static_cast<float>(sample_bits) >= static_cast<float>(event.item_bytes) * threshold_per_byte) {
    return;
  }
  // The queue remembers the misses of its keys for longer than the cache does.
  if (sample_bits < queue.get_threshold() ? queue.is_unread_write(event.hash) : !event.follows_miss)
    entries_[event.hash] = {.generation = queue.get_head_generation(), .expiry = event.expiry};
}

void UnreadWriteSample::reset_generations() {
  for (auto& [hash, entry] : entries_) entry.generation.reset();
}

std::optional<double> UnreadWriteSample::measure_distance(TimePoint now, UnixSeconds unix_now,
                                                          Duration idle_age, const ShadowQueue& queue) {
  absl::erase_if(entries_, [&](const auto& element) {
    return element.second.write_time <= now - idle_age || has_expired(element.second.expiry, unix_now);
  });
  std::optional<uint32_t> max_generation_age;
  bool has_untracked_write = false;
  for (auto& [hash, entry] : entries_) {
    entry.write_time = std::min(entry.write_time, now);
    const bool is_in_queue = get_sample_bits(hash) < queue.get_threshold();
    if (entry.generation && queue.has_generation(*entry.generation)) {
      if (is_in_queue) continue;  // Which covers it: any later event of the key has erased this entry.
      max_generation_age =
          std::max(max_generation_age.value_or(0), queue.get_head_generation() - *entry.generation);
    } else if (!is_in_queue || !queue.is_unread_write(hash)) {
      has_untracked_write = true;
    }
  }
  if (has_untracked_write) return std::numeric_limits<double>::infinity();
  if (!max_generation_age) return std::nullopt;
  return queue.get_bytes_since(queue.get_head_generation() - *max_generation_age);
}

size_t UnreadWriteSample::get_memory_bytes() const {
  return entries_.capacity() * (sizeof(decltype(entries_)::value_type) + 1);
}

}  // namespace memtide
