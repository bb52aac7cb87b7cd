// When the latest mutation of each recently written key arrived at the server. It tells whether a write has
// been overtaken: a mutation of its key that arrived later has already been executed.
//
// The table is set-associative. A bucket keeps its keys with the latest arrivals, and one time that bounds
// all others, so an answer can be a false positive but never a false negative. All tenants share it, since
// each seeds its key hashes with a secret of its own.
//
// A bulk load can close its connection with megabytes still in the socket, and other clients then fill the
// table before those are executed. So while a Retention exists, buckets keep their recent keys in lists.
//
// Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "base/clock.h"
#include "base/prefetch.h"

namespace memtide {

class RecentWrites {
 public:
  struct History {
    TimePoint arrival_time;   // Of the key's latest mutation, if the table has the key.
    TimePoint arrival_bound;  // At least that time, also if it has not.
  };

  class Retention {
   public:
    explicit Retention(RecentWrites& writes) : writes_(writes) { ++writes_.retention_count_; }
    ~Retention();
    Retention(const Retention&) = delete;
    Retention& operator=(const Retention&) = delete;

   private:
    RecentWrites& writes_;
  };

  explicit RecentWrites(size_t bucket_count = 16384) : buckets_(bucket_count) {}

  void prefetch_key(uint64_t hash) const { prefetch_for_write(&buckets_[get_bucket_index(hash)]); }
  // Records a mutation, and returns the key's history before it.
  History record_mutation(uint64_t hash, TimePoint arrival_time);

 private:
  static constexpr size_t kKeysPerBucket = 4;

  struct RetainedKey {
    uint32_t fingerprint;
    TimePoint arrival_time;
  };

  struct alignas(kCacheLineBytes) Bucket {
    void lock();
    void unlock() { is_locked.clear(std::memory_order_release); }

    std::atomic_flag is_locked;
    bool has_retained_keys = false;
    std::array<uint32_t, kKeysPerBucket> fingerprints{};
    std::array<TimePoint, kKeysPerBucket> arrival_times{};
    TimePoint displaced_time;  // The latest arrival time that the bucket has dropped.
  };

  // These require the bucket's lock.
  void displace_key(size_t bucket_index, RetainedKey key, TimePoint arrival_time);
  void drop_retained_keys(size_t bucket_index);

  size_t get_bucket_index(uint64_t hash) const { return ((hash >> 32) * buckets_.size()) >> 32; }

  std::vector<Bucket> buckets_;
  std::vector<std::vector<RetainedKey>> retained_keys_{buckets_.size()};  // For each bucket.
  std::atomic<uint32_t> retention_count_{0};
  std::atomic<bool> has_retained_keys_{false};
};

}  // namespace memtide
