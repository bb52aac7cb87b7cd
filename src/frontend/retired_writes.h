// The writes that have left one shard of a WriteHistory, since no pending request is that old. A request that
// the network still delays can be. They are appended, and rarely searched, so they need no index.
//
// Not thread-safe.
#pragma once

#include <chrono>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.h"
#include "frontend/arrival_monitor.h"

namespace memtide {

class RetiredWrites {
 public:
  static constexpr Duration kRetentionTime = RecentPolls::kMaxAge;
  // Stands for several connections, and for descriptors of this value or higher.
  static constexpr uint16_t kUnknownWriter = UINT16_MAX;

  struct Write {
    uint32_t key = 0;  // A part of its hash.
    PollNumber poll = 0;
    uint32_t descriptor = kUnknownWriter;  // Of its connection.
  };

  // Adds `writes`, which it sorts, and drops the oldest beyond `max_bytes`. Repeated writes of a key drop
  // no other key while the distinct keys take less than about half of that.
  void add_writes(std::span<Write> writes, size_t max_bytes, TimePoint now);
  // Records that writes of unknown keys, up to `poll`, have been dropped. They were executed before `time`.
  void record_dropped_writes(PollNumber poll, TimePoint time);
  // False only if no write of `key` under `first_poll` or later has been added or dropped in the last
  // kRetentionTime. Dropped writes before `first_recent_poll` are older than that, whenever they were added.
  // The writes of `own_descriptor` do not count. Its connection must have had it since `first_poll`.
  bool may_contain_write(uint32_t key, PollNumber first_poll, TimePoint now, PollNumber first_recent_poll = 0,
                         uint32_t own_descriptor = kUnknownWriter) const;
  size_t get_byte_count() const { return byte_count_; }

 private:
  struct PackedWrite {
    uint32_t key = 0;
    uint16_t age = 0;  // See Block::get_poll.
    uint16_t descriptor = kUnknownWriter;
  };

  struct Block {
    size_t get_byte_count() const { return sizeof(Block) + (writes.size() * sizeof(PackedWrite)); }
    // Rounding makes a write later, never earlier.
    PollNumber get_poll(const PackedWrite& write) const {
      return last_poll - (PollNumber{write.age} << age_shift);
    }

    PollNumber last_poll = 0;
    int age_shift = 0;
    TimePoint time;
    std::vector<PackedWrite> writes;
  };

  // Removes each write whose key has one in a newer block, under the same poll or a later one.
  void remove_repeated_writes();
  void record_dropped_write(PollNumber poll, uint16_t descriptor);

  std::vector<Block> blocks_;  // The oldest first.
  size_t byte_count_ = 0;
  size_t added_bytes_ = 0;  // Since remove_repeated_writes.
  PollNumber dropped_poll_ = 0;
  uint16_t dropped_descriptor_ = kUnknownWriter;  // Of a write under `dropped_poll_`.
  PollNumber other_dropped_poll_ = 0;             // No dropped write of another descriptor is later.
  TimePoint dropped_end_;  // Until this time, the dropped writes can overtake a request.
};

}  // namespace memtide
