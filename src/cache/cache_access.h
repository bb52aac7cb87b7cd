// Executes one batch of a connection's operations, in order:
//
//   CacheAccess access(cache, worker_index, remote_items, now, unix_now);
//   access.prepare_operations(operations);
//   for each operation:
//     result = access.execute_operation(operation);
//     if (result.status == Status::kNeedsRemoteRead) {
//       access.start_remote_reads(this and all later operations, reader, resume);
//       return;  // `resume` makes a new CacheAccess and continues with this operation.
//     }
//   remote_items.clear();
//
// A CacheAccess delays the reuse of pages, so it must not exist across a wait or a system call that can
// block. A worker has at most one at a time. Not thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <span>

#include "cache/cache.h"
#include "cache/commands.h"
#include "cache/index_format.h"
#include "cache/operation.h"
#include "cache/remote_items.h"
#include "market/curve/key_event.h"

namespace memtide {

class Candidates;
struct Storage;
struct ThreadState;

// Lets a connection move large values between its socket and the log without a copy. No method may block.
class AccessClient {
 public:
  // The values of earlier results are about to become invalid.
  virtual void release_values() = 0;
  // Fills `destination` with the `unread_value_bytes` of the current operation, or returns false. Called at
  // most once for an operation, under a spin lock.
  virtual bool receive_value(std::span<char> destination) = 0;
  // Called under the key's spin lock for every mutation, whatever its outcome, and possibly more than once.
  // If it returns false, the operation writes no item. A write asks after it has reserved its space, so that
  // a flush either precedes the call or drops the item.
  virtual bool admit_mutation(uint64_t hash) = 0;

 protected:
  ~AccessClient() = default;
};

class CacheAccess {
 public:
  // `remote_items` belongs to the connection. It is default-constructible and has clear().
  CacheAccess(Cache& cache, uint32_t worker_index, RemoteItems& remote_items, TimePoint now,
              UnixSeconds unix_now, AccessClient* client = nullptr);
  ~CacheAccess();
  CacheAccess(const CacheAccess&) = delete;
  CacheAccess& operator=(const CacheAccess&) = delete;

  // Sets each operation's hash and prefetches its index buckets and item. Best with 16 to 64 operations.
  void prepare_operations(std::span<Operation> operations);

  // The result's views are valid until the next call on this object. A value of more than 20 bytes stays
  // valid until AccessClient::release_values, start_remote_reads or the destructor.
  OperationResult execute_operation(const Operation& operation);

  // Does what execute_operation would for the leading `operations` that are plain gets with a local hit or a
  // certain miss, in a faster loop. Returns their number, which can be 0. It stops once `results` is full or
  // the hits have `max_bytes` of keys and values. The views are valid as long as a large value is.
  size_t execute_plain_gets(std::span<const Operation> operations, std::span<OperationResult> results,
                            size_t max_bytes);

  // Reads the remote items that the prepared `operations` need, up to a bound on their bytes, in one round
  // trip. `remote_items` must stay valid and unused until `on_complete` is called.
  void start_remote_reads(std::span<const Operation> operations, PageReader& reader,
                          std::function<void()> on_complete);

  // Removes all items, now if `delay` is 0, and otherwise at that time.
  void flush_items(ClientExpiry delay);

 private:
  struct Lookup {
    // In increasing precedence, where several candidates have the key's tag.
    // A kUnreadable item is lost, or need not be read. A kUnavailable one may be readable later.
    enum class State : uint8_t { kAbsent, kUnreadable, kUnavailable, kNeedsRead, kExpired, kFound };

    bool is_found() const { return state == State::kFound; }

    State state = State::kAbsent;
    bool is_remote = false;
    std::atomic<IndexEntry>* slot = nullptr;  // With kFound and kExpired.
    IndexEntry entry = 0;                     // Unless kAbsent.
  };

  enum class WriteStatus : uint8_t {
    kDone,
    kNeedsPage,
    kNeedsIndexSlot,
    kSourceDropped,
    kReceiveFailed,
    kNotAdmitted
  };

  // What a write may do after waiting has not helped.
  struct WriteLimits {
    bool may_use_spare_page = false;
    bool may_evict_entry = false;
  };

  struct RecordRange {
    const char* first;
    uint32_t last_offset;  // Can lie beyond the page, but within the arena's mapping.
  };

  void prefetch_group(std::span<Operation> operations);
  RecordRange locate_record(const IndexFormat& format, Operation& operation, Candidates candidates);

  // Sets `item` if the lookup's state is kFound.
  Lookup find_item(const Operation& operation, bool may_read_remote, Item& item);
  IndexEntry find_likely_item(const Operation& operation, Item& item) const;
  bool is_certain_miss(const Operation& operation) const;
  Lookup search_buckets(const Operation& operation, bool may_read_remote, Item& item);
  Lookup find_item_unlocked(const Operation& operation, Item& item);
  void examine_remote_candidate(const Operation& operation, bool may_read_remote, Lookup& lookup, Item& item);
  void record_hit(const Operation& operation, const Lookup& lookup, const Item& item);
  void promote_item(const Operation& operation, const Lookup& lookup, const Item& item);
  void record_key_event(const Operation& operation, KeyEvent::Kind kind, const Item* item);
  void add_key_event(const Operation& operation, KeyEvent::Kind kind, const Item* item);

  bool try_plain_get(const Operation& operation, OperationResult& result);
  void execute_command(const Operation& operation, OperationResult& result);
  // Returns kWouldBlock, kNeedsRemoteRead if the lender has just recovered, or kUnavailable.
  Status wait_for_lender(const Lookup& lookup);
  bool admit_mutation(const Operation& operation) {
    return client_ == nullptr || !is_mutation(operation) || client_->admit_mutation(operation.hash);
  }
  void finish_command(const Operation& operation, const Lookup& lookup, const Decision& decision);
  // Must precede the end of the read section.
  void account_replaced_entries();
  bool wait_for_space(const Operation& operation, WriteStatus status, WriteLimits& limits);

  // These require the shard's lock.
  WriteStatus write_item(const Operation& operation, const Lookup& lookup, WriteLimits limits,
                         Decision& decision);
  void remove_entries(const Operation& operation, const Lookup& lookup);

  Cache::Parts& parts_;
  Storage& storage_;
  ThreadState& state_;
  RemoteItems& remote_items_;
  AccessClient* const client_;
  const uint32_t worker_index_;
  uint64_t layout_version_ = 0;  // Of the index when the operations were prepared.
  const TimePoint now_;
  const UnixSeconds unix_now_;
  NumberBuffer number_buffer_{};
  // Overwritten entries whose records are not yet counted as garbage. That takes a cache line from the worker
  // that wrote the record, which a hot key's lock should not wait for.
  std::array<IndexEntry, 32> replaced_entries_;
  size_t replaced_count_ = 0;
};

}  // namespace memtide
