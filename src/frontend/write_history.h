// Who has last written each recently written key of one tenant, and under which poll of its ArrivalMonitor.
// It tells whether a write may have been overtaken: another connection's write of its key, or a flush, has
// been executed and may have been sent later.
//
// It keeps every key that has been written since the oldest pending request arrived, and at least the last
// 16,000 or so. Beyond its memory limit it moves the oldest to a Bloom filter, whose keys overtake any write
// that is as old. The filter's false positives grow with its keys. Keys that no pending request needs go to
// RetiredWrites.
//
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>

#include "base/prefetch.h"
#include "base/types.h"
#include "frontend/aging_filter.h"
#include "frontend/arrival_monitor.h"
#include "frontend/retired_writes.h"

namespace memtide {

// The date of a request.
struct Arrival {
  PollNumber poll = kNoPoll;  // Its first byte arrived after all earlier polls.
  // The first poll after its connection's previous requests. The network may have delayed it since then.
  PollNumber previous_request_poll = kNoPoll;
};

// A connection. Descriptors are reused, but not within one poll.
struct WriterId {
  uint32_t descriptor = UINT32_MAX;  // The default is no connection's.
  PollNumber first_poll = kNoPoll;
};

// A request that is being executed.
struct WriteOrigin {
  WriterId writer;
  Arrival arrival;
  PollNumber poll = 0;  // One that started after the whole request had arrived.
};

// Updates do not overtake one another.
enum class WriteKind : uint8_t { kReplacement, kUpdate };

class WriteHistory {
 public:
  // The latest time at which another connection may have written.
  enum class Overlap : uint8_t { kNone, kSincePreviousRequest, kSinceArrival };

  static constexpr UnixSeconds kNoFlush = UINT32_MAX;

  explicit WriteHistory(ArrivalMonitor& monitor) : monitor_(monitor) {}

  // A lower limit applies to each part of the table when that is next full.
  void set_max_bytes(uint64_t byte_count) { max_bytes_ = byte_count; }

  // Beyond the smallest tables, which are part of the server's fixed overhead.
  uint64_t get_extra_bytes() const { return extra_bytes_; }

  // The caller serializes these two for each key, or records a write before it takes effect.
  Overlap find_overlap(uint64_t hash, WriteKind kind, const WriteOrigin& origin);
  void record_write(uint64_t hash, WriteKind kind, const WriteOrigin& origin);
  // Call after find_overlap has returned kNone. True if a write that has left the table may make that
  // kSincePreviousRequest. It takes about a microsecond after a long pause of the connection.
  bool has_retired_overlap(uint64_t hash, const WriteOrigin& origin);

  // Precedes the execution of a flush for `due_time`, which replaces any delayed one.
  void record_flush(const WriteOrigin& origin, UnixSeconds due_time, UnixSeconds now);
  // Of the delayed flush, or kNoFlush.
  UnixSeconds get_flush_due_time() const { return flush_due_time_; }
  // A delayed flush overtakes the requests that have arrived before the first call at or after its due time.
  // Polls the monitor if the flush is due.
  void record_due_flush(UnixSeconds now);

 private:
  static constexpr int kShardBits = 8;
  static constexpr size_t kMinSlotCount = 256;

  struct LastWrite {
    PollNumber poll = 0;
    uint32_t descriptor = UINT32_MAX;
    Overlap overlap = Overlap::kNone;  // Of the writer, with those before it.
  };

  // A packed LastWrite. Its key is 43 bits of the hash and the WriteKind.
  struct Entry {
    static constexpr uint32_t kMaxDescriptor = (1U << 20) - 1;  // It also stands for all higher ones.
    static constexpr uint32_t kPollMask = (1U << 30) - 1;

    static Entry make_for_key(uint64_t hash, WriteKind kind);
    bool operator==(const Entry& other) const {
      return key_low == other.key_low && key_high == other.key_high;
    }
    uint64_t get_key() const { return (uint64_t{key_high} << 32) | key_low; }
    // After 2^30 polls, the result's poll is too late, and never too early.
    LastWrite unpack_write(PollNumber next_poll) const;

    uint32_t key_low = 0;
    uint32_t key_high : 12 = 0;
    mutable uint32_t descriptor : 20 = 0;
    mutable uint32_t poll : 30 = 0;
    mutable uint32_t overlap : 2 = 0;
  };

  struct EntryHasher {
    size_t operator()(const Entry& entry) const { return entry.get_key(); }
  };

  struct alignas(kCacheLineBytes) Shard {
    uint64_t get_extra_bytes() const {
      return ((slot_count - kMinSlotCount) * (sizeof(Entry) + 1)) + filter.get_byte_count() +
             retired_writes.get_byte_count();
    }

    std::mutex mutex;
    absl::flat_hash_set<Entry, EntryHasher> entries;
    size_t slot_count = kMinSlotCount;
    PollNumber rebuild_poll = 0;
    PollNumber dropped_poll = 0;  // The latest of any entry that has been dropped.
    AgingFilter filter;
    RetiredWrites retired_writes;
  };

  static Overlap compute_overlap(const LastWrite& last_write, const WriteOrigin& origin);
  static LastWrite merge_write(const LastWrite& last_write, const WriteOrigin& origin);
  Shard& get_shard(uint64_t hash) { return shards_[hash >> (64 - kShardBits)]; }
  // Drops old entries, and resizes the table for the others. Requires the shard's mutex.
  void rebuild_shard(Shard& shard);
  // Takes entries that leave the table. Requires the shard's mutex.
  void retire_entries(Shard& shard, std::span<const Entry> entries, PollNumber pending_poll);
  // Requires the flush mutex.
  void store_flush(const WriteOrigin& origin);

  ArrivalMonitor& monitor_;
  std::atomic<uint64_t> max_bytes_{64 * kMiB};
  std::atomic<uint64_t> extra_bytes_{0};
  std::array<Shard, size_t{1} << kShardBits> shards_;
  std::mutex flush_mutex_;
  LastWrite last_flush_;
  std::atomic<PollNumber> flush_poll_{0};  // That of last_flush_.
  std::atomic<UnixSeconds> flush_due_time_{kNoFlush};
};

}  // namespace memtide
