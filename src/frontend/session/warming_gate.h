// Holds one connection's requests back until the tenant's warming source has done its part for them: see
// migration/warming/warmer.h. A request that waits has changed nothing in the cache. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "cache/cache_access.h"
#include "protocol/request.h"

namespace memtide {

// What a run of requests needs of the source. Constant from its submission on, except for `is_done`.
struct WarmingTicket {
  struct KeyNeeds {
    bool needs_copy = false;
    bool needs_invalidation = false;
  };

  absl::flat_hash_map<std::string, KeyNeeds> keys;
  bool needs_flush = false;
  std::function<void()> on_done;  // Follows `is_done`, on any thread.
  std::atomic<bool> is_done{false};
};

// The items that have left `cache` without a write or an expiry, and so can still be at the source.
inline uint64_t count_dropped_items(const Cache& cache) {
  const CacheCounters counters = cache.get_counters();
  uint64_t count = 0;
  for (const Cause cause : {Cause::kEvicted, Cause::kRecalled, Cause::kLenderLost, Cause::kCorrupted})
    count += counters[get_removal_counter(cause)];
  return count;
}

// A tenant's warmer, as the workers see it. Thread-safe, and no method blocks.
class WarmingPort {
 public:
  enum class Need : uint8_t {
    kAll,     // Even a hit needs a ticket, since the cache's items may be outdated.
    kMisses,  // Misses and writes.
    kWrites,  // The source does not answer.
    kNone,    // Warming has ended.
  };

  virtual ~WarmingPort() = default;
  virtual Need get_need() const = 0;
  // False if the source can have an item that the cache lacks, while its count_dropped_items is
  // `dropped_count`.
  virtual bool has_all_items(uint64_t dropped_count) const = 0;
  virtual void submit_ticket(std::shared_ptr<WarmingTicket> ticket) = 0;
};

class ClientChannel;

class WarmingGate {
 public:
  // Returns how many leading requests of the prepared `batch` may execute. If none may, it waits until the
  // channel's `on_wake`.
  size_t admit_requests(const std::shared_ptr<WarmingPort>& port, RequestBatch& batch, CacheAccess& access,
                        ClientChannel& channel);
  bool is_waiting() const { return is_waiting_; }
  // Call when the admitted requests have been executed, or if the tenant has no port.
  void reset() {
    if (ticket_ != nullptr) [[unlikely]]
      *this = {};
  }

 private:
  bool is_admitted(const Request& request, const Operation& operation, WarmingPort::Need need,
                   CacheAccess& access) const;

  std::shared_ptr<WarmingTicket> ticket_;
  std::weak_ptr<WarmingPort> port_;  // Of the ticket.
  bool is_waiting_ = false;
};

// True if the prepared `operation`'s key has an item in either tier. It needs no remote read.
inline bool has_item(CacheAccess& access, const Operation& operation) {
  return !access.would_miss({.opcode = Opcode::kAdd, .key = operation.key, .hash = operation.hash});
}

}  // namespace memtide
