// When an item was written and last accessed, without a timestamp in the item or the index.
//
// A CAS token that the server chooses encodes the time of the write. For the meta flag `l`, a direct-mapped
// table holds the second of the last read of recently read keys. Reads are recorded only once a client has
// asked for an idle time, so other tenants pay neither the memory nor the stores. A read that the table lacks
// makes the result too large.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "base/system/mapped_region.h"
#include "base/types.h"

namespace memtide {

class AccessTimes {
 public:
  static constexpr int kCasTokenBits = 48;
  // The tokens of a burst of writes run ahead of the clock by at most this, and then repeat for other keys.
  static constexpr Duration kMaxLead = std::chrono::milliseconds(8);

  // `secret` is random, so that tokens of an earlier process match no item.
  AccessTimes(uint64_t tenant_bytes, uint32_t worker_count, uint64_t secret);

  // Returns a nonzero token below 2^kCasTokenBits for a write at `now`. The caller may increase it to exceed
  // the key's previous token. Only one thread at a time uses a `worker_index`.
  uint64_t make_cas_token(uint32_t worker_index, TimePoint now) {
    Sequence& sequence = sequences_[worker_index];
    sequence.token += token_step_;
    if (sequence.time != now || sequence.token > sequence.max_token) advance_sequence(worker_index, now);
    return sequence.token;
  }
  // Returns nothing for a token that a client has chosen.
  std::optional<TimePoint> get_write_time(uint64_t cas, TimePoint now);

  void record_read(uint64_t key_hash, UnixSeconds now) {
    if (records_reads_.load(std::memory_order_relaxed)) [[unlikely]] {
      record_access(key_hash, now);
    }
  }

  // Call for a write whose CAS token the client chose.
  void record_write(uint64_t key_hash, TimePoint now, UnixSeconds unix_now);

  // `cas` is the token of the key's item. Starts the recording of reads.
  uint32_t get_idle_seconds(uint64_t key_hash, uint64_t cas, TimePoint now, UnixSeconds unix_now);

  // Without the table of reads, whose size follows the tenant's.
  void visit_state(auto& visit) { visit(start_time_, records_reads_); }

 private:
  // The tokens of different workers interleave.
  struct alignas(kCacheLineBytes) Sequence {
    TimePoint time = TimePoint::min();  // Of the latest token.
    uint64_t token = 0;
    uint64_t max_token = 0;  // At `time`.
  };

  void record_access(uint64_t key_hash, UnixSeconds now);
  void advance_sequence(uint32_t worker_index, TimePoint now);
  // The time of the first call.
  TimePoint get_start_time(TimePoint now);
  // The upper half of an entry is that of the key's hash, and the lower half is the time.
  std::atomic_ref<uint64_t> get_entry(uint64_t key_hash) const;

  const uint64_t token_step_;   // A power of two.
  const uint64_t first_token_;  // At `start_time_`.
  std::atomic<TimePoint> start_time_{TimePoint::min()};
  std::atomic<bool> records_reads_{false};
  std::vector<Sequence> sequences_;
  MappedRegion table_;
};

}  // namespace memtide
