// Follows a bounded sample of keys, whether or not the cache holds them. It measures their reuse by age, and
// simulates an LRU cache of the tenant's capacity on them.
//
// The entries are a log in the order of access, so the LRU's next victim is found by advancing one index. An
// access appends a new entry and removes the old one, and a full log is compacted. An entry stands for
// get_level_weight(level) keys. When sampling rates fall, entries are removed and the rest gain weight; when
// they rise, only new entries are affected. Sums over entries are thus unbiased at all times.
//
// Not thread-safe, except for get_sampler().is_sampled.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <vector>

#include "cache/eviction/access_event.h"
#include "cache/eviction/key_sampler.h"
#include "cache/eviction/regret_detector.h"
#include "cache/eviction/reuse_histogram.h"
#include "cache/eviction/single_read_detector.h"

namespace memtide::eviction {

class ShadowTable {
 public:
  const KeySampler& get_sampler() const { return sampler_; }
  const ReuseHistograms& get_histograms() const { return histograms_; }
  RegretDetector& get_regret_detector() { return regret_detector_; }
  SingleReadDetector& get_single_read_detector() { return single_read_detector_; }
  // The number of epochs, the current one included, from which the LRU holds items.
  int get_lru_lifetime() const;

  void set_time(UnixSeconds now) { now_ = now; }
  void record_event(const AccessEvent& event);
  // Multiplies the histograms' counts by `evidence_share`, and adds one epoch of exposure.
  void advance_epoch(uint64_t capacity_bytes, double evidence_share);
  // Forgets the keys, but not the histograms.
  void remove_all_keys();

  void visit_state(auto& visit) {
    visit(log_, log_indexes_, slot_count_, entry_counts_, epoch_, now_, lru_capacity_bytes_, lru_bytes_,
          lru_tail_index_, sampler_, histograms_, regret_detector_, single_read_detector_);
  }

 private:
  struct Entry {
    bool is_removed() const { return item_bytes == 0; }
    double get_weighted_bytes() const { return item_bytes * get_level_weight(level); }

    void visit_state(auto& visit) {
      uint32_t byte_count = item_bytes;
      uint32_t class_field = item_class;
      uint32_t lru_field = is_in_lru;
      visit(key, expiry, byte_count, class_field, lru_field, epoch, key_level, level);
      item_bytes = byte_count;
      item_class = class_field;
      is_in_lru = lru_field;
    }

    KeyFingerprint key;
    UnixSeconds expiry;
    uint32_t item_bytes : 28;
    uint32_t item_class : kItemClassBits;
    uint32_t is_in_lru : 1;
    uint16_t epoch;
    SampleLevel key_level;
    SampleLevel level;  // At most key_level.
  };
  static_assert(sizeof(Entry) == 16 && kMaxSlotCount <= UINT16_MAX);

  int get_age(const Entry& entry) const { return static_cast<uint16_t>(epoch_ - entry.epoch); }
  AgeBin& get_bin(const Entry& entry);
  bool is_expired(const Entry& entry) const { return has_expired(entry.expiry, now_); }
  // The index is full at 7/8 of its slots, and keeps the keys of removed entries until a compaction.
  size_t get_log_capacity() const { return slot_count_ / 8 * 7; }
  // Leaves enough room that a compaction is rare.
  size_t get_max_entry_count() const { return get_log_capacity() / 8 * 7; }
  size_t count_entries() const;

  void start_interval(Entry entry);
  void end_interval(Entry& entry, bool is_read);
  void remove_entry(Entry& entry);
  void raise_level(Entry& entry, SampleLevel level);
  void evict_from_lru();
  void compact_log();
  void decay_histograms(double evidence_share);
  void raise_sampling_rate();

  std::vector<Entry> log_;
  absl::flat_hash_map<KeyFingerprint, uint16_t> log_indexes_;
  size_t slot_count_ = kMinSlotCount;
  std::array<uint32_t, kSizeBinCount> entry_counts_{};
  uint16_t epoch_ = 0;
  UnixSeconds now_ = 0;

  double lru_capacity_bytes_ = HUGE_VAL;
  double lru_bytes_ = 0;
  size_t lru_tail_index_ = 0;  // No earlier entry is in the LRU.

  KeySampler sampler_;
  ReuseHistograms histograms_;
  RegretDetector regret_detector_;
  SingleReadDetector single_read_detector_;
};

}  // namespace memtide::eviction
