// Compresses and decompresses one tenant's values, and skips the attempt where it does not pay.
//
// Thread-safe: each thread passes its own index. Workers call it within a read section, and not under a spin
// lock when they compress.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <optional>
#include <string_view>
#include <vector>

#include "base/statistics/single_writer_counter.h"
#include "cache/codec/dictionary_table.h"

namespace memtide {

// Cumulative, over the written values whose size suits a dictionary.
struct WriteTotals {
  uint64_t plain_bytes = 0;
  uint64_t stored_bytes = 0;
};

class ValueCompressor {
 public:
  // `uses_cpu_budget` is false in virtual time.
  ValueCompressor(uint32_t thread_count, bool uses_cpu_budget)
      : threads_(thread_count), uses_cpu_budget_(uses_cpu_budget) {}

  // It starts disabled. Stored values remain readable while it is disabled.
  void set_enabled(bool is_enabled);
  bool is_enabled() const { return is_enabled_.load(std::memory_order_relaxed); }
  void set_max_training_bytes(uint64_t byte_count) { max_training_bytes_ = byte_count; }
  uint64_t get_max_training_bytes() const { return max_training_bytes_; }

  // Returns the stored form, valid until this thread's next compression, or nothing to store `value` as it
  // is.
  std::optional<std::string_view> compress_value(uint32_t thread_index, std::string_view value) {
    return start_attempt(thread_index, value.size()) ? finish_attempt(thread_index, value) : std::nullopt;
  }
  // The two parts of compress_value, for a value that would have to be copied first.
  bool start_attempt(uint32_t thread_index, size_t value_bytes);
  std::optional<std::string_view> finish_attempt(uint32_t thread_index, std::string_view value);
  // True if the active dictionary suits the value and is not the one that `frame` uses.
  bool is_outdated(const ValueFrame& frame) const;
  // Writes frame.plain_bytes bytes. Returns false if the frame is malformed.
  bool decompress_value(const ValueFrame& frame, char* destination) const;

  // The totals of the first `thread_count` threads.
  WriteTotals get_write_totals(uint32_t thread_count) const;
  DictionaryTable& get_dictionaries() { return dictionaries_; }
  const DictionaryTable& get_dictionaries() const { return dictionaries_; }

 private:
  // After a run of incompressible values, more and more are skipped between two attempts.
  struct Backoff {
    uint16_t failure_count = 0;
    uint16_t skip_count = 0;
  };

  struct alignas(kCacheLineBytes) ThreadState {
    SingleWriterCounter<uint64_t> plain_bytes;
    SingleWriterCounter<uint64_t> saved_bytes;
    DictionaryId backoff_dictionary_id = 0;  // A new dictionary ends the backoff.
    std::array<Backoff, std::bit_width(kMaxCompressibleBytes) + 1> backoff_by_size{};
  };

  std::vector<ThreadState> threads_;
  const bool uses_cpu_budget_;
  std::atomic<bool> is_enabled_{false};
  std::atomic<uint64_t> max_training_bytes_{UINT64_MAX};
  DictionaryTable dictionaries_;
};

}  // namespace memtide
