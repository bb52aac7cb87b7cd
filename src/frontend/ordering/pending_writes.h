// The writes that one tenant's connections have received and that the server has delayed. A write of the same
// key on another connection may be the retry of one of them, and so waits for it. The table is normally
// empty. See journal/pending-writes.md.
//
// Writes are ordered by their Rank, which never decreases within a connection. So the first one can always
// run, and waits cannot deadlock.
//
// A set need not wait for a plain set. It supersedes it: the earlier one counts as stored just before, and
// its connection only replies.
//
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <boost/container/deque.hpp>
#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/types.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

class PendingWrites {
 public:
  // No client is taken to time out sooner. Writes of open connections that arrive within this time of each
  // other run in parallel, so a queue of waiting writes does not serialize the workers.
  static constexpr Duration kMinRetryDelay = std::chrono::milliseconds(5);
  // Of one key's registered writes. It bounds the search for a blocker, which holds the mutex.
  static constexpr size_t kMaxParallelWrites = 256;
  // Of each connection. They have a limit of their own, so that no backlog leaves other clients unordered.
  static constexpr size_t kReservedWriteCount = 64;
  // An upper estimate of the memory of a write whose key has no other.
  static constexpr size_t kBytesPerWrite = 96;

  struct Write {
    uint64_t hash = 0;
    uint64_t request_index = 0;   // Counts the requests of its connection.
    bool is_replacement = false;  // Its result does not depend on the key's value.
    // A plain set, which only such sets precede on its connection. Nothing else can observe that it is
    // skipped.
    bool is_supersedable = false;
  };

  struct Rank {
    auto operator<=>(const Rank&) const = default;

    uint64_t sequence = 0;  // From take_sequence. The other members order the connections of one round.
    bool is_open = false;
    TimePoint arrival_time = TimePoint::min();
    uint64_t accept_index = 0;
    uint64_t queue_number = 0;  // The table sets it, so that no two connections have the same rank.
  };

  // The writes of a connection have begun to arrive within it.
  struct Interval {
    // The times of ArrivalOrder are late, so they cannot be compared with the kernel's.
    bool precedes(const Interval& other) const {
      return is_unix == other.is_unix && end_time < other.start_time;
    }

    TimePoint start_time = TimePoint::min();
    TimePoint end_time = TimePoint::max();
    bool is_unix = false;
  };

  struct Registration {
    Rank rank;
    TimePoint arrival_time;  // Of the connection's oldest unexecuted request.
    bool has_peer_closed = false;
    // Against other unordered writes with the same sequence, the rank is a guess, unless the intervals tell.
    bool is_unordered = false;
    Interval interval;
  };

  enum class Admission : uint8_t {
    kExecute,
    kWait,       // Until `on_wake`.
    kConflict,   // An unordered write of the key has preceded this one, and either is a replacement.
    kSupersede,  // Execute it, and then call finish_superseding_write. The table is locked until then.
    kSkip,       // It has been superseded.
  };

  class Client;

  bool empty() const { return write_count_ == 0; }
  size_t size() const { return write_count_; }
  size_t get_byte_count() const { return write_count_ * kBytesPerWrite; }
  size_t get_reserved_byte_count() const { return reserved_count_ * kBytesPerWrite; }
  uint64_t take_sequence() { return next_sequence_++; }

 private:
  struct Queue;
  // Thousands of connections can have one write each, for which a std::deque takes a block of 512 bytes.
  template <typename Element>
  using CompactDeque =
      boost::container::deque<Element, void,
                              boost::container::deque_options_t<boost::container::block_bytes<128>>>;
  using Waiters = std::multimap<uint64_t, Client*>;  // By the request index that they wait for.

  // Consecutive writes of one connection that have the same rank.
  struct Batch {
    Queue* queue = nullptr;
    Registration registration;
    uint64_t last_request_index = 0;
  };

  // The writes of one key in one batch.
  struct Entry {
    const Rank& get_rank() const { return batch->registration.rank; }

    const Batch* batch;
    uint64_t last_request_index : 61;
    bool is_supersedable : 1;
    bool has_replacement : 1;
    bool has_conflict : 1;
  };

  // The writes of one connection.
  struct Queue {
    uint64_t get_last_sequence() const { return batches.back().registration.rank.sequence; }

    Client* client = nullptr;
    uint64_t number = 0;
    bool has_peer_closed = false;
    CompactDeque<Batch> batches;
    CompactDeque<std::pair<uint64_t, uint64_t>> writes;  // Hashes and request indices.
    Waiters waiters;
    absl::flat_hash_map<uint64_t, uint64_t> superseded_indices;  // By hash, of its last superseded write.
    std::optional<uint64_t> admitted_hash;                       // Of the write that may be executing.
  };

  // These require the mutex.
  Entry& add_entry(const Batch& batch, const Write& write);
  void append_writes(Queue& queue, std::span<const Write> writes, const Registration& registration);
  // The rank of a closed connection precedes the open ones of its round. Moves the only write of such a
  // connection behind those, if one of them has certainly written the key before.
  void reorder_closed_writes(uint64_t hash, const Registration& added);
  // Removes and returns the writes whose rank has a greater sequence. The caller appends them again.
  std::vector<Write> take_writes_after(Queue& queue, uint64_t sequence);
  void remove_first_write(Queue& queue);
  void record_resize(const Queue& queue, size_t previous_write_count);

  alignas(kCacheLineBytes) std::atomic<size_t> write_count_{0};
  std::atomic<size_t> reserved_count_{0};
  alignas(kCacheLineBytes) std::mutex mutex_;
  std::atomic<uint64_t> next_sequence_{1};
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Entry, 1>> entries_;  // Each key's are sorted by rank.
  absl::flat_hash_set<Queue*> queues_;
  uint64_t next_queue_number_ = 0;
};

// One connection. One thread uses it at a time.
class PendingWrites::Client {
 public:
  // `on_wake` ends a wait. It runs on any thread, and must not use the table.
  Client(PendingWrites& table, std::function<void()> on_wake) : table_(table), on_wake_(std::move(on_wake)) {}
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  bool has_writes() const { return queue_ != nullptr; }
  size_t get_write_count() const { return has_writes() ? queue_->writes.size() : 0; }
  // `writes` follow the connection's registered ones, and no unexecuted write lies between. Without any, the
  // call still records a close. A round's rank replaces those that the connection has taken since the round
  // started, which would follow the retries of its writes in that round.
  void add_writes(std::span<const Write> writes, Registration registration);
  // Removes those before `end_request_index`, and wakes their waiters.
  void remove_writes(uint64_t end_request_index);

  // For the connection's next request. `arrival_time` is that of its newest input. `is_set` is true if
  // it stores its value unconditionally.
  Admission admit_write(uint64_t hash, uint64_t request_index, TimePoint arrival_time, bool is_set = false);
  // Takes the arguments of admit_write. Without `has_completed`, it supersedes nothing.
  void finish_superseding_write(uint64_t hash, uint64_t request_index, TimePoint arrival_time,
                                bool has_completed);
  // A flush follows all writes that were registered before its first call. After false, wait for `on_wake`.
  bool admit_flush();
  // For a get that waits for a fill. Returns false if another connection waits for this one. Otherwise the
  // first that does causes `on_wake`.
  bool start_miss_wait();
  // Call before the next attempt of a request.
  void end_wait();

  // Requires has_writes(), and that none precedes `first_request_index`.
  SavedWrites save_writes(uint64_t first_request_index) const;
  // For a new client, whose next request has index 0. Restore all clients of a table before any uses it.
  // Returns false if `saved` is malformed.
  bool restore_writes(const SavedWrites& saved);

 private:
  void create_queue();  // Requires the table's mutex.
  // These require the table's mutex.
  // Returns the number of a key's `entries` that precede the write: all, unless it is registered.
  size_t find_own_entry(std::span<const Entry> entries, uint64_t request_index) const;
  // True if a write of this connection that arrived at `arrival_time` may be the retry of `entry`.
  bool must_follow(const Entry& entry, TimePoint arrival_time) const;
  void wait_for_write(Queue& queue, uint64_t request_index);
  void remove_waiter();

  PendingWrites& table_;
  const std::function<void()> on_wake_;
  bool has_started_wait_ = false;
  uint64_t flush_sequence_ = 0;  // Of a flush that waits, or 0.
  // These change under the table's mutex.
  std::unique_ptr<Queue> queue_;
  Queue* awaited_queue_ = nullptr;
  Waiters::iterator waiter_position_;
  bool is_in_miss_wait_ = false;
};

}  // namespace memtide
