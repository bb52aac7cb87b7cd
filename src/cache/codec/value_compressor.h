// Compresses and decompresses one tenant's values with its dictionaries, and keeps totals of the results.
//
// Thread-safe. Threads other than the one that maintains the dictionaries compress and decompress within a
// read section.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <string_view>

#include "cache/codec/dictionary_table.h"

namespace memtide {

// Of the written values that have been considered for compression.
struct WriteTotals {
  void visit_state(auto& visit) { visit(plain_bytes, stored_bytes); }

  uint64_t plain_bytes = 0;
  uint64_t stored_bytes = 0;
};

using WriteTotalsBySize = std::array<WriteTotals, kSizeClassCount>;

class ValueCompressor {
 public:
  // It starts disabled. Stored values remain readable while it is disabled.
  void set_enabled(bool is_enabled);
  bool is_enabled() const { return is_enabled_.load(std::memory_order_relaxed); }
  void set_max_training_bytes(uint64_t byte_count) { max_training_bytes_ = byte_count; }
  uint64_t get_max_training_bytes() const { return max_training_bytes_; }

  // As encode_frame, with the active dictionary if that suits the value.
  std::optional<std::string_view> compress_value(std::string_view value) const;
  // True if the active dictionary suits the value and is not the one that `frame` uses.
  bool is_outdated(const ValueFrame& frame) const;
  // Writes frame.plain_bytes bytes. Returns false if the frame is malformed.
  bool decompress_value(const ValueFrame& frame, char* destination) const;
  // Likewise, through the process's DecodedValueCache.
  bool decompress_hit(const ValueFrame& frame, char* destination) const;

  void add_write_totals(const WriteTotalsBySize& totals);
  // Cumulative, over the values whose size suits a dictionary.
  WriteTotals get_write_totals() const;
  // What a plain value will take once it is compressed, by the recent values of its size.
  size_t estimate_stored_bytes(size_t value_bytes) const {
    if (value_bytes > kMaxCompressibleBytes) return value_bytes;
    const uint64_t saving = savings_[get_size_class(value_bytes)].load(std::memory_order_relaxed);
    return value_bytes - (value_bytes * saving / kSavingScale);
  }
  // False while those values are older than the ones that are being written, and so can differ from them.
  bool has_current_estimates() const { return has_current_estimates_.load(std::memory_order_relaxed); }
  void set_current_estimates(bool are_current) {
    if (are_current != has_current_estimates()) has_current_estimates_ = are_current;
  }

  DictionaryTable& get_dictionaries() { return dictionaries_; }
  const DictionaryTable& get_dictionaries() const { return dictionaries_; }

  void visit_state(auto& visit) {
    visit(savings_, is_enabled_, max_training_bytes_, dictionaries_, totals_, recent_totals_,
          has_current_estimates_);
  }

 private:
  static constexpr uint32_t kSavingScale = 256;

  // Read by workers.
  std::array<std::atomic<uint8_t>, kSizeClassCount> savings_{};  // In units of 1 / kSavingScale.
  std::atomic<bool> has_current_estimates_{false};
  std::atomic<bool> is_enabled_{false};
  std::atomic<uint64_t> max_training_bytes_{UINT64_MAX};
  DictionaryTable dictionaries_;

  alignas(kCacheLineBytes) mutable std::mutex totals_mutex_;
  WriteTotals totals_;
  WriteTotalsBySize recent_totals_{};
};

}  // namespace memtide
