// Copies of values for one training, at most one for each key. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/types.h"
#include "cache/codec/mapped_allocator.h"

namespace memtide {

class SampleSet {
 public:
  // A string counts once for each key, so many prefixes teach more than a few whole values.
  static constexpr size_t kMaxSampleBytes = 16 * kKiB;

  explicit SampleSet(size_t max_bytes) : max_bytes_(max_bytes) {
    bytes_.reserve(max_bytes + kMaxSampleBytes);
  }
  SampleSet(const SampleSet&) = delete;
  SampleSet& operator=(const SampleSet&) = delete;

  // Ignored if the set is full or has a value of this key. The set is also full once it is out of memory.
  void add_sample(uint64_t key_hash, std::string_view value) {
    value = value.substr(0, kMaxSampleBytes);
    try {
      if (is_full() || !key_hashes_.insert(key_hash).second) return;
      samples_.emplace_back(bytes_.data() + bytes_.size(), value.size());
    } catch (const std::bad_alloc&) {
      max_bytes_ = 0;
      return;
    }
    bytes_.insert(bytes_.end(), value.begin(), value.end());
  }

  bool is_full() const { return bytes_.size() >= max_bytes_; }
  std::span<const std::string_view> get_samples() const { return samples_; }

 private:
  size_t max_bytes_;
  MappedVector<char> bytes_;  // Never reallocated.
  MappedVector<std::string_view> samples_;
  MappedHashSet key_hashes_;
};

}  // namespace memtide
