#include "cache/eviction/shadow_table.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace memtide::eviction {
namespace {

// Smaller counts are set to zero, which avoids denormal numbers and frees the histograms of vanished groups.
constexpr float kNegligibleCount = 1e-3;

}  // namespace

int ShadowTable::get_lru_lifetime() const {
  return lru_tail_index_ == log_.size() ? 1 : get_age(log_[lru_tail_index_]) + 1;
}

void ShadowTable::record_event(const AccessEvent& event) {
  using Kind = AccessEvent::Kind;
  Entry next{.key = get_fingerprint(event.hash),
             .expiry = event.expiry,
             .item_bytes = event.item_bytes,
             .item_class = event.item_class,
             .is_in_lru = 1,
             .epoch = epoch_,
             .key_level = get_key_level(event.hash)};
  if (const auto found = log_indexes_.find(next.key);
      found != log_indexes_.end() && !log_[found->second].is_removed()) {
    Entry& entry = log_[found->second];
    const bool is_read = event.kind == Kind::kHit || (event.kind == Kind::kMiss && !is_expired(entry));
    if (is_read) {
      regret_detector_.record_get(event.kind == Kind::kHit, entry.is_in_lru, get_level_weight(entry.level));
      single_read_detector_.record_read(entry.item_class, get_age(entry), get_level_weight(entry.level));
    }
    if (is_read && event.kind == Kind::kMiss) {
      // No set may follow, so continue as if a longer lifetime had made this a hit.
      next = entry;
      next.item_class = classify_hit(entry.item_class, entry.epoch != epoch_);
      next.epoch = epoch_;
    }
    end_interval(entry, is_read);
  }
  if (!next.is_removed()) start_interval(next);
  evict_from_lru();
}

void ShadowTable::advance_epoch(uint64_t capacity_bytes, double evidence_share) {
  ++epoch_;
  lru_capacity_bytes_ = static_cast<double>(capacity_bytes);
  slot_count_ =
      std::clamp(std::bit_floor(capacity_bytes / kCapacityBytesPerSlot), kMinSlotCount, kMaxSlotCount);
  decay_histograms(evidence_share);
  for (Entry& entry : log_) {
    if (entry.is_removed()) continue;
    const int age = get_age(entry);
    if (age == kMaxLifetime) {
      remove_entry(entry);
    } else if (age > kEpochsPerTurnover && std::has_single_bit(static_cast<unsigned>(age)) &&
               !entry.is_in_lru) {
      // Each doubling of the age then takes equally many entries.
      raise_level(entry, entry.level + kLevelsPerHalving);
    }
    if (entry.is_removed()) continue;
    AgeBin& bin = get_bin(entry);
    bin.exposure_count += 1;
    bin.exposure_bytes += entry.item_bytes;
    if (is_expired(entry)) {
      end_interval(entry, /*is_read=*/false);
    } else {
      bin.current_bytes += static_cast<float>(entry.get_weighted_bytes());
    }
  }
  evict_from_lru();
  raise_sampling_rate();
}

void ShadowTable::remove_all_keys() {
  for (Entry& entry : log_) {
    if (!entry.is_removed()) remove_entry(entry);
  }
  compact_log();
}

AgeBin& ShadowTable::get_bin(const Entry& entry) {
  return histograms_[get_group_index(entry.item_class, entry.item_bytes)][get_age_bin(get_age(entry))];
}

size_t ShadowTable::count_entries() const { return std::reduce(entry_counts_.begin(), entry_counts_.end()); }

void ShadowTable::start_interval(Entry entry) {
  const int size_bin = get_size_bin(entry.item_bytes);
  if (log_.size() >= get_log_capacity()) compact_log();
  entry.level = sampler_.get_level(size_bin);
  if (entry.key_level < entry.level) return;

  single_read_detector_.record_write(entry.item_class, get_level_weight(entry.level));
  log_indexes_[entry.key] = log_.size();
  log_.push_back(entry);
  ++entry_counts_[size_bin];
  sampler_.add_followed_key(entry.key);
  if (entry.is_in_lru) lru_bytes_ += entry.get_weighted_bytes();
  AgeBin& bin = get_bin(entry);
  bin.exposure_count += 1;
  bin.exposure_bytes += entry.item_bytes;
}

void ShadowTable::end_interval(Entry& entry, bool is_read) {
  AgeBin& bin = get_bin(entry);
  bin.end_count += 1;
  if (is_read) bin.read_count += 1;
  remove_entry(entry);
}

void ShadowTable::remove_entry(Entry& entry) {
  if (entry.is_in_lru) lru_bytes_ -= entry.get_weighted_bytes();
  --entry_counts_[get_size_bin(entry.item_bytes)];
  entry.item_bytes = 0;
  entry.is_in_lru = 0;
}

void ShadowTable::raise_level(Entry& entry, SampleLevel level) {
  if (entry.key_level < level) return remove_entry(entry);
  if (entry.is_in_lru)
    lru_bytes_ += (entry.item_bytes * get_level_weight(level)) - entry.get_weighted_bytes();
  entry.level = level;
}

// Also advances lru_tail_index_ to the LRU's oldest entry.
void ShadowTable::evict_from_lru() {
  for (; lru_tail_index_ < log_.size(); ++lru_tail_index_) {
    Entry& entry = log_[lru_tail_index_];
    if (!entry.is_in_lru) continue;
    if (lru_bytes_ <= lru_capacity_bytes_) break;
    lru_bytes_ -= entry.get_weighted_bytes();
    entry.is_in_lru = 0;
  }
}

void ShadowTable::compact_log() {
  for (Entry& entry : log_) {
    if (!entry.is_removed() && is_expired(entry)) end_interval(entry, /*is_read=*/false);
  }
  while (count_entries() > get_max_entry_count()) {
    const auto size_bin = static_cast<int>(std::ranges::max_element(entry_counts_) - entry_counts_.begin());
    const SampleLevel level = sampler_.get_level(size_bin) + 1;
    sampler_.set_level(size_bin, level);
    for (Entry& entry : log_) {
      if (!entry.is_removed() && get_size_bin(entry.item_bytes) == size_bin && entry.level < level) {
        raise_level(entry, level);
      }
    }
  }
  std::erase_if(log_, std::mem_fn(&Entry::is_removed));
  if (log_.capacity() > get_log_capacity()) log_.shrink_to_fit();
  log_.reserve(get_log_capacity());

  log_indexes_.clear();
  log_indexes_.reserve(get_log_capacity());
  for (size_t index = 0; index < log_.size(); ++index) log_indexes_.emplace(log_[index].key, index);
  sampler_.set_followed_keys(log_ | std::views::transform(&Entry::key));
  lru_tail_index_ = 0;
  evict_from_lru();
}

void ShadowTable::decay_histograms(double evidence_share) {
  const auto decay_count = [evidence_share](float count) {
    return count < kNegligibleCount ? 0 : static_cast<float>(count * evidence_share);
  };
  absl::erase_if(histograms_, [&](auto& group_and_histogram) {
    bool is_empty = true;
    for (AgeBin& bin : group_and_histogram.second) {
      bin = bin.exposure_count < kNegligibleCount
                ? AgeBin{}
                : AgeBin{decay_count(bin.exposure_count), decay_count(bin.exposure_bytes),
                         decay_count(bin.end_count), decay_count(bin.read_count)};
      is_empty &= bin.exposure_count == 0;
    }
    return is_empty;
  });
}

// Raises the rate of each size bin whose entries would then still fit in an equal share of the table.
void ShadowTable::raise_sampling_rate() {
  const size_t largest_count = std::ranges::max(entry_counts_);
  const double growth = get_level_weight(1);
  const bool is_below_entry_limit =
      static_cast<double>(count_entries()) * growth < static_cast<double>(get_max_entry_count());
  for (int size_bin = 0; size_bin < kSizeBinCount; ++size_bin) {
    const SampleLevel level = sampler_.get_level(size_bin);
    if (level > 0 && (is_below_entry_limit ||
                      entry_counts_[size_bin] * growth * growth < static_cast<double>(largest_count))) {
      sampler_.set_level(size_bin, level - 1);
    }
  }
}

}  // namespace memtide::eviction
