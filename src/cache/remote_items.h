// The remote records that one connection has read for its current batch. A record is found by its log
// position, so a result is used only while the index still refers to that very record. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "memory/page_io.h"

namespace memtide {

class RemoteItems {
 public:
  // Called at the end of each batch, and cheap if the batch read nothing.
  void clear() {
    round_count_ = 0;
    if (!reads_.empty()) discard_reads();
  }

  size_t get_byte_count() const { return 2 * total_bytes_ + reads_.capacity() * sizeof(PageRead); }

  // The remaining methods are for the cache.

  // Starts the next round trip: discards the earlier results.
  void start_round();
  // The round trips since an operation last completed.
  uint32_t get_round_count() const { return round_count_; }
  void reset_round_count() { round_count_ = 0; }

  bool is_full() const { return total_bytes_ >= kMaxRoundBytes; }
  void add_read(uint64_t position, const PageRead& read);
  // Gives each read its destination.
  std::span<PageRead> allocate_destinations();

  // Returns null if `position` was not requested.
  const PageRead* find_read(uint64_t position);
  // Space for the plaintext of a result of find_read.
  char* get_plaintext_buffer(const PageRead& read) const { return read.destination + total_bytes_; }

 private:
  static constexpr size_t kMaxRoundBytes = 2 * kMiB;
  static constexpr size_t kInitialReadCapacity = 24;

  void discard_reads();

  std::vector<PageRead> reads_;
  std::vector<uint64_t> positions_;
  std::unique_ptr<char[]> buffer_;
  size_t total_bytes_ = 0;
  size_t search_start_ = 0;  // Operations look up their records in the order of the reads.
  uint32_t round_count_ = 0;
};

}  // namespace memtide
