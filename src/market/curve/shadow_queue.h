// A hash-sampled, byte-weighted recency queue of a tenant's keys, both resident and evicted.
//
// Recency is approximate. Each key records the generation of its last access, and each generation the bytes
// of its keys and the time of its last access, so an access costs one hash lookup and no list update. Old
// generations are merged so that none spans more than a few percent of its distance from the head. The
// sampling rate falls as needed to keep the key count within its limit, and further once the events cost
// measurable time. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "market/curve/key_event.h"
#include "market/curve/miss_curve.h"

namespace memtide {

class ShadowQueue {
 public:
  // These take under 1% of a core.
  static constexpr size_t kEventsPerSecondBudget = 100'000;

  ShadowQueue(uint64_t tenant_bytes, size_t key_limit, size_t events_per_second_budget);

  // Adds the event's class to `counts`. Ignores keys outside the sample.
  void apply_event(const KeyEvent& event, UnixSeconds now, ReuseCounts& counts);
  // Removes all keys. Generation numbers keep increasing.
  void clear();
  // Takes the place of `previous`, whose items are still in the cache.
  void inherit_unread_writes(const ShadowQueue& previous) {
    untracked_write_time_ = previous.find_last_write_time();
  }
  // Dates the accesses since the previous call at `now`. So no item appears older than it is.
  void record_time(TimePoint now);
  // Reuses of keys from generations before `number` count as returns.
  void set_pause_generation(uint32_t number) { pause_generation_ = number; }

  // A key is in the sample if get_sample_bits(hash) is below the threshold.
  uint32_t get_threshold() const { return threshold_; }
  double get_sampling_rate() const { return static_cast<double>(threshold_) / kSampleSpace; }
  uint32_t get_head_generation() const { return generations_.back().first_number; }
  // False if generation `number` is beyond the queue's reach, or from before a restart.
  bool has_generation(uint32_t number) const;
  // False also for a key outside the sample.
  bool is_unread_write(uint64_t hash) const;
  // The estimated bytes of all keys, sampled or not, accessed in generation `number` or later.
  double get_bytes_since(uint32_t number) const;
  // The estimated bytes of the `key_count` most recently used keys, at their mean size if it has fewer.
  double estimate_newest_bytes(uint64_t key_count) const;
  // Sets the curve's idle_seconds, active_bytes and unread_write_bytes. Requires record_time(now).
  void measure_idle_times(TimePoint now, Duration idle_age, MissCurve& curve) const;
  // At the mean item size of the last sweep, or 0 before there was one.
  double get_items_per_tenant_size() const { return items_per_tenant_size_; }
  size_t get_memory_bytes() const;

  void visit_state(auto& visit) {
    visit(tenant_bytes_, key_limit_, events_per_second_budget_, current_second_, current_second_event_count_,
          is_over_budget_, threshold_, sample_weight_, entries_, open_misses_, generations_,
          untracked_write_time_, pause_generation_, items_per_tenant_size_, events_until_sweep_,
          median_expiry_);
  }
  void finish_restore();

 private:
  static constexpr size_t kMinEventsPerSweep = 256;

  // A pair of halves instead of uint64_t, whose alignment would add 4 bytes to each slot.
  using Key = std::pair<uint32_t, uint32_t>;
  struct Entry {
    void visit_state(auto& visit) {
      uint32_t bytes_and_flag = (item_bytes << 1) | (is_unread_write ? 1 : 0);
      visit(generation, bytes_and_flag, expiry);
      item_bytes = bytes_and_flag >> 1;
      is_unread_write = (bytes_and_flag & 1) != 0;
    }

    uint32_t generation;
    uint32_t item_bytes : 31;  // 0 for a deleted or expired key.
    bool is_unread_write : 1;
    UnixSeconds expiry;
  };
  // Covers the numbers from first_number up to the next generation's.
  struct Generation {
    void visit_state(auto& visit) { visit(first_number, sampled_bytes, last_use_time, unread_write_count); }

    uint32_t first_number;
    uint64_t sampled_bytes;
    TimePoint last_use_time = TimePoint::max();  // The default stands for the next record_time.
    uint32_t unread_write_count = 0;
    uint32_t key_count = 0;  // Without the deleted and expired ones. finish_restore derives it.
  };
  struct Position {
    size_t generation_index;
    uint64_t newer_bytes;  // Sampled bytes of all newer generations.
  };

  static Key make_key(uint64_t hash) {
    return {static_cast<uint32_t>(hash), static_cast<uint32_t>(hash >> 32)};
  }
  Position find_position(uint32_t number) const;
  // Of the newest unread write, tracked or not.
  TimePoint find_last_write_time() const;
  void count_event(UnixSeconds now);
  void record_miss(const Key& key);
  // Returns whether the store is a write, and not the fill of a miss.
  bool count_store(const Key& key, uint32_t item_bytes, ReuseCounts& counts);
  void count_reuse(double sampled_distance, bool is_return, ReuseCounts& counts) const;
  static double estimate_distance(const KeyEvent& event, const Entry& entry, const Generation& generation,
                                  uint64_t newer_bytes);
  void move_to_head(uint32_t item_bytes, UnixSeconds expiry, bool is_write, Entry& entry);
  static void remove_from_generation(Entry& entry, Generation& generation);
  void invalidate_entry(Entry& entry);
  void start_generation();
  // Invalidates expired keys, adapts the sampling rate and erases the keys that no longer belong.
  void sweep_entries(UnixSeconds now);
  uint32_t find_oldest_reachable_generation() const;
  void set_sampling_rate(double rate);

  double tenant_bytes_;
  size_t key_limit_;
  size_t events_per_second_budget_;
  UnixSeconds current_second_ = 0;
  size_t current_second_event_count_ = 0;
  bool is_over_budget_ = false;  // In any second so far.
  uint32_t threshold_ = kSampleSpace;
  float sample_weight_ = 1;  // The inverse of the sampling rate.
  absl::flat_hash_map<Key, Entry> entries_;
  // The latest misses that no store has followed, newer half first.
  std::array<absl::flat_hash_set<Key>, 2> open_misses_;
  std::vector<Generation> generations_;  // Oldest first. Never empty.
  // Of the newest unread write that a restart has removed from the queue, and not from the cache.
  TimePoint untracked_write_time_ = TimePoint::min();
  uint32_t pause_generation_ = 0;
  double items_per_tenant_size_ = 0;
  size_t events_until_sweep_ = kMinEventsPerSweep;
  UnixSeconds median_expiry_ = 0;  // Half of the keys of the last sweep have expired by then. 0 is never.
};

}  // namespace memtide
