// The time since an item's last access, for the meta flag `l`, without a timestamp in the item or the index.
//
// A CAS token that the server chooses encodes the second of the write. A direct-mapped table holds the second
// of the last read of recently read keys. Reads are recorded only once a client has asked for an idle time,
// so other tenants pay neither the memory nor the stores. A read that the table lacks makes the result too
// large.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/mapped_region.h"
#include "base/types.h"

namespace memtide {

class AccessTimes {
 public:
  static constexpr int kCasTokenBits = 48;

  // `secret` is random, so that tokens of an earlier process match no item.
  AccessTimes(uint64_t tenant_bytes, uint32_t worker_count, uint64_t secret);

  // Returns a nonzero token below 2^kCasTokenBits for a write at `now`. The caller may increase it to exceed
  // the key's previous token. Only one thread at a time uses a `worker_index`.
  uint64_t make_cas_token(uint32_t worker_index, UnixSeconds now) {
    Sequence& sequence = sequences_[worker_index];
    if (sequence.second != now) [[unlikely]] {
      start_second(worker_index, now);
    }
    sequence.offset = (sequence.offset + worker_count_) % kTokensPerSecond;
    return sequence.first_token + sequence.offset;
  }

  void record_read(uint64_t key_hash, UnixSeconds now) {
    if (records_reads_.load(std::memory_order_relaxed)) [[unlikely]] {
      record_access(key_hash, now);
    }
  }

  // Call for a write whose CAS token the client chose.
  void record_write(uint64_t key_hash, UnixSeconds now);

  // `cas` is the token of the key's item. Starts the recording of reads.
  uint32_t get_idle_seconds(uint64_t key_hash, uint64_t cas, UnixSeconds now);

 private:
  static constexpr uint64_t kTokensPerSecond = uint64_t{1} << 20;

  // One worker's tokens within one second. The offsets of different workers interleave.
  struct alignas(kCacheLineBytes) Sequence {
    UnixSeconds second = 0;
    uint64_t first_token = 0;
    uint64_t offset = 0;
  };

  void record_access(uint64_t key_hash, UnixSeconds now);
  void start_second(uint32_t worker_index, UnixSeconds now);
  // The time of the first call.
  UnixSeconds get_start_time(UnixSeconds now);
  // The upper half of an entry is that of the key's hash, and the lower half is the time.
  std::atomic_ref<uint64_t> get_entry(uint64_t key_hash) const;

  const uint32_t worker_count_;
  const uint64_t first_token_;  // Of the second `start_time_`.
  std::atomic<UnixSeconds> start_time_{0};
  std::atomic<bool> records_reads_{false};
  std::vector<Sequence> sequences_;
  MappedRegion table_;
};

}  // namespace memtide
