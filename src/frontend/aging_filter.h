// A Bloom filter of the keys that one shard of a WriteHistory has no space for, with the polls of their
// writes.
//
// A Bloom filter cannot remove keys. So this one has two halves. They fill evenly until one is loaded and has
// keys that no pending request needs. That one then gets no more keys, and is freed once none of its keys is
// needed.
//
// Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "frontend/arrival_monitor.h"

namespace memtide {

class AgingFilter {
 public:
  // `pending_poll` dates the oldest pending request. An empty half takes half of `max_bits`.
  void add_key(uint64_t key, PollNumber poll, PollNumber pending_poll, size_t max_bits);
  // False only if `key` has not been added with `first_poll` or a later one, or has been dropped.
  bool may_contain_key(uint64_t key, PollNumber first_poll) const;
  // Frees each half whose keys all precede `pending_poll`. Returns their latest poll, or 0.
  PollNumber drop_old_keys(PollNumber pending_poll);
  size_t get_byte_count() const { return (halves_[0].bits.size() + halves_[1].bits.size()) / 8; }

 private:
  struct Half {
    std::vector<bool> bits;
    size_t key_count = 0;
    PollNumber first_poll = kNoPoll;
    PollNumber last_poll = 0;
  };

  Half& select_half(PollNumber pending_poll);

  std::array<Half, 2> halves_;
};

}  // namespace memtide
