// Counts the memory that one tenant's connections hold, and divides `max_buffered` among its pools. Each pool
// grants reservations in their order while they fit its share, and a larger one when it is the only one.
//
// A turn that leaves nothing in a buffer writes nothing here, and only a wait takes a mutex. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

#include "config/config.h"
#include "frontend/scheduling/turn_queue.h"

namespace memtide {

class BufferBudget {
 public:
  enum Pool : uint32_t {
    kInput,    // And whatever else a connection keeps between turns.
    kReplies,  // That a socket has not taken. Only their clients can free these two pools.
    kLargeRemoteReads,
    // One line at a time, beyond `max_buffered`. Lines that fill kInput could otherwise never be finished.
    kOversizedLine,
    // One for each worker and each level of turn_queue.h, so that small reads never wait for large ones. They
    // also bound the queue that any other read finds on that worker's link to a lender.
    kRemoteReads,
  };

  // One connection's bytes in one pool. One thread uses it at a time.
  class Reservation : public QueueHook {
   public:
    // `on_granted` ends a wait. It runs on any thread, and must not use the budget.
    explicit Reservation(BufferBudget& budget, Pool pool = kInput, std::function<void()> on_granted = {})
        : budget_(budget), on_granted_(std::move(on_granted)), pool_(pool) {}
    ~Reservation() { resize(0); }
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;

    // Also while it waits for them.
    size_t get_byte_count() const { return byte_count_; }
    // True from a `request` that returned false to one that returns true, or to `resize`.
    bool is_requested() const { return is_requested_; }
    // Replaces the reservation. After false, call again after `on_granted`: the first arguments then apply.
    // With `is_first`, it waits ahead of the others.
    bool request(Pool pool, size_t byte_count, bool is_first = false);
    // Replaces it only if the pool has the space at once. Requires !is_requested().
    bool try_replace(Pool pool, size_t byte_count);
    // For memory that is in use already, whatever the share. Ends a wait.
    void resize(size_t byte_count) {
      if (byte_count != byte_count_ || is_requested_) update_size(byte_count);
    }

   private:
    friend class BufferBudget;

    void update_size(size_t byte_count);

    BufferBudget& budget_;
    const std::function<void()> on_granted_;
    size_t byte_count_ = 0;
    Pool pool_;
    bool is_requested_ = false;
  };

  explicit BufferBudget(uint32_t worker_count) : pools_(kRemoteReads + (worker_count * kLevelCount)) {}

  void set_max_bytes(size_t byte_count);
  size_t get_max_bytes() const { return max_bytes_; }
  size_t get_used_bytes() const;
  size_t get_used_bytes(Pool pool) const { return pools_[pool].held_bytes; }
  // The part of `limit_bytes` that is left beside the input, the replies and `connection_bytes`. The latter
  // count for at most three quarters, so that idle connections never make memory scarce.
  size_t get_free_bytes(size_t limit_bytes, size_t connection_bytes) const;
  Pool select_remote_pool(uint32_t worker_index, size_t level, size_t byte_count) const;
  bool has_waiters(Pool pool) const { return pools_[pool].has_waiters; }

 private:
  struct alignas(kCacheLineBytes) PoolState {
    std::atomic<size_t> held_bytes{0};
    std::atomic<bool> has_waiters{false};
    std::mutex mutex;
    IntrusiveQueue<Reservation> waiters;
  };

  size_t get_share_bytes(Pool pool) const;
  // With `may_exceed`, an empty pool takes any size.
  bool try_add_bytes(Pool pool, size_t byte_count, bool may_exceed);
  void release_bytes(Pool pool, size_t byte_count);
  // Requires the pool's mutex.
  void grant_reservations(Pool pool);

  std::atomic<size_t> max_bytes_{TenantConfig().max_buffered_bytes};
  std::vector<PoolState> pools_;
};

}  // namespace memtide
