// Executes one batch of a connection's operations, in order:
//
//   CacheAccess access(cache, worker_index, state, now, unix_now);
//   access.prepare_operations(operations);
//   for each operation:
//     result = access.execute_operation(operation);
//     if (result.status == Status::kNeedsRemoteRead) {
//       access.start_remote_reads(this and all later operations, max_bytes, reader, resume);
//       return;  // `resume` makes a new CacheAccess and continues with this operation.
//     }
//     if (result.status == Status::kWouldBlock) return cache.add_waiter(resume);
//     (or wait for the state's callback: see AccessState::awaits_copy_lock)
//   state.clear();
//
// No method waits. A CacheAccess delays the reuse of pages, so it must not exist across a wait or a system
// call that can block. A worker has at most one at a time. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <memory_resource>
#include <optional>
#include <span>

#include "cache/access_state.h"
#include "cache/cache.h"
#include "cache/command/commands.h"
#include "cache/command/operation.h"
#include "cache/store/eviction_clock.h"
#include "cache/store/writer_kind.h"
#include "market/curve/key_event.h"

namespace memtide {

struct ThreadState;

class CacheAccess {
 public:
  static constexpr Duration kMaxWriteTimeError = std::chrono::milliseconds(10);

  struct ValuePieces {
    // kOk with at least one piece, kNeedsRemoteRead (see start_value_read), kWouldBlock, or kNotFound if the
    // rest of the value is lost.
    Status status = Status::kOk;
    size_t count = 0;
  };

  // A compressed value that is too long for a dictionary, and so can be decompressed at any time.
  struct LargeFrame {
    ValueView stored;
    std::string_view plain;
  };

  // `state` belongs to the connection.
  CacheAccess(Cache& cache, uint32_t worker_index, AccessState& state, TimePoint now, UnixSeconds unix_now);
  ~CacheAccess();
  CacheAccess(const CacheAccess&) = delete;
  CacheAccess& operator=(const CacheAccess&) = delete;

  // For tests of a race that threads hardly ever meet. `hook` must outlive this object. It is called under
  // the key's lock, after a record has reserved its space and before its source is checked.
  void set_reservation_hook(const std::function<void()>* hook) { reservation_hook_ = hook; }

  // Sets each operation's hash and prefetches its index buckets and item. Best with 16 to 64 operations.
  void prepare_operations(std::span<Operation> operations);

  // The result's views are valid until the next call on this object. A value of more than 20 bytes stays
  // valid until remote reads start or the destructor. So does a chain, and beyond that with a ChainReference.
  // If the operation needs the chain's value, all of its remote chunks have been verified.
  OperationResult execute_operation(const Operation& operation);

  // True if the prepared get would miss or return kPendingMarker, without a remote read first. For a get
  // that may create the item, the marker is a hit. It counts as no access.
  bool would_miss(const Operation& operation);
  // When the item of the prepared operation's key got its CAS token, or up to kMaxWriteTimeError later.
  // TimePoint::min() if the item is absent or remote, or if a client has chosen the token. It counts as no
  // access.
  TimePoint find_write_time(const Operation& operation);

  // Does what execute_operation would for the leading `operations` that are plain gets with a local record or
  // a certain miss, in a faster loop. Returns their number, which can be 0. It stops once `results` is full
  // or the hits have `max_bytes` of keys and values. The views are valid as long as a large value is.
  size_t execute_plain_gets(std::span<const Operation> operations, std::span<OperationResult> results,
                            size_t max_bytes);

  // Reads the remote items that the prepared `operations` need in one round trip: the first operation's or
  // the next part of it, and further ones up to `max_bytes` in all. `state` must stay valid and unused until
  // `on_complete` is called.
  void start_remote_reads(std::span<const Operation> operations, size_t max_bytes, PageReader& reader,
                          std::function<void()> on_complete);

  // Fills `pieces` with consecutive parts of a chain's value, starting at `offset`, which is below its size.
  // They are valid as long as a large value is. Works also after the item has been replaced, until it is
  // evicted.
  ValuePieces read_value(Chain& chain, uint32_t offset, std::span<std::string_view> pieces);
  // The one that this object has decompressed last, if any. It is valid as long as a large value is.
  const LargeFrame& get_large_frame() const { return large_frame_; }
  // As read_value, for all of LargeFrame::stored or a copy of it. Sets `plain` with kOk.
  ValuePieces read_large_frame(const ValueView& stored, std::string_view& plain);
  // As start_remote_reads, for the chunks of `chain` from `offset` on.
  void start_value_read(Chain& chain, uint32_t offset, size_t max_bytes, PageReader& reader,
                        std::function<void()> on_complete);

  // Appends up to `byte_count` of the missing bytes to the value of the prepared storage `operation`, and
  // returns their number. Fewer than `byte_count` means kWouldBlock. `fill` writes each piece, under no lock.
  // If it returns false, or chain ids are exhausted, the result is nothing and the partial value is unusable.
  // Each call adds at least one chunk, so callers pass kilobytes at a time.
  std::optional<size_t> append_value(PartialValue& partial_value, const Operation& operation,
                                     size_t byte_count, absl::FunctionRef<bool(std::span<char>)> fill);
  std::optional<size_t> append_value(PartialValue& partial_value, const Operation& operation,
                                     std::string_view bytes);

  // Removes all items, now if `delay` is 0, and otherwise at that time.
  void flush_items(ClientExpiry delay);

 private:
  struct Lookup {
    // In increasing precedence, where several candidates have the key's tag.
    // A kUnreadable item is lost, or need not be read. A kUnavailable one may be readable later.
    enum class State : uint8_t {
      kAbsent,
      kUnreadable,
      kUnavailable,
      kNeedsRead,
      kNeedsLock,
      kExpired,
      kFound
    };

    bool is_found() const { return state == State::kFound; }

    // kUnknown if the item is found, or the index has no trace of it.
    Cause get_cause() const { return state == State::kExpired ? Cause::kExpired : loss_cause; }

    State state = State::kAbsent;
    Cause loss_cause = Cause::kUnknown;  // With kAbsent or kUnreadable.
    bool is_remote = false;
    IndexSlot* slot = nullptr;         // Once the key has been compared.
    IndexEntry entry{};                // Unless kAbsent.
    Lender* lender = nullptr;          // With kUnavailable.
    const char* chain_copy = nullptr;  // The bytes of a compressed chain whose value is needed.
  };

  enum class WriteStatus : uint8_t {
    kDone,
    kRepeat,  // The operation starts again.
    kNeedsSegment,
    kNeedsIndexSlot,
    kNeedsCopy,  // See copy_value.
    kNeedsWait,  // The operation starts again after the next step of maintenance.
    kNeedsRead,  // Of a part of the partial value.
  };

  // One attempt to store an item.
  struct Write {
    const Operation& operation;
    const Lookup& lookup;
    Decision& decision;
    bool may_evict_entry = false;
    bool is_promotion =
        false;            // It stores no new item, and copies a chain although its value stays the same.
    Placement placement;  // With kNeedsSegment.
    uint32_t record_bytes = 0;
  };

  struct RecordRange {
    const char* first;
    uint32_t last_offset;  // Can lie beyond the page, but within the arena's mapping.
  };

  // cache_access_prefetch.cpp
  void prefetch_group(std::span<Operation> operations);
  RecordRange locate_record(Operation& operation, Candidates candidates);

  // cache_access.cpp. The lookups set `item` if their state is kFound.
  Lookup find_item(const Operation& operation, bool is_locked, Item& item);
  IndexEntry find_likely_item(const Operation& operation, Item& item) const;
  bool is_certain_miss(const Operation& operation) const;
  Lookup search_buckets(const Operation& operation, bool is_locked, Item& item);
  Lookup find_item_unlocked(const Operation& operation, Item& item);
  void record_hit(const Operation& operation, const Lookup& lookup, const Item& item);
  void record_miss(const Operation& operation);
  // The miss of a conditional update, or its hit if it has written nothing.
  void record_update(const Operation& operation, const Lookup& lookup, const Decision& decision);
  void record_write(const Operation& operation, const Lookup& lookup, const Decision& decision);
  void count_miss_cause(const Operation& operation, Cause known_cause);
  void record_event(const Operation& operation, KeyEvent::Kind kind, const Item* item, IndexEntry entry,
                    bool is_overwrite = false);
  bool try_plain_get(const Operation& operation, OperationResult& result);
  void decide_command(const Operation& operation, const Lookup& lookup, Decision& decision);
  void execute_command(const Operation& operation, OperationResult& result);
  void finish_command(const Operation& operation, const Lookup& lookup, const Decision& decision);

  // cache_access_compression.cpp
  char* allocate_buffer(size_t byte_count);
  // Executes a storage command whose value may be worth compressing.
  void execute_store(const Operation& operation, OperationResult& result);
  // True if a flush has come since the operation's value was compressed. It is then compressed again, so
  // that the flush leaves no old dictionary in use.
  bool has_flushed_dictionary(const Operation& operation) const;
  // Requires the shard's lock. Returns null if a part of the chain is neither local nor verified.
  const char* copy_chain(const Chain& chain);
  // Gives `item` its plain value. Without `chain_copy`, a chain gets only its plain size. Returns false if
  // the stored bytes are malformed.
  bool decompress_item(const char* chain_copy, Item& item);

  // cache_access_remote.cpp
  void examine_remote_record(const Operation& operation, Lookup& lookup, Item& item);
  // The state of an item that has a remote part which the last round has not verified.
  void examine_unread_part(const Segment& segment, RemoteItems::Outcome outcome, bool is_required,
                           Lookup& lookup);
  // True if `segment` is remote, and its lender can be asked for a read.
  bool can_read(const Segment* segment, bool is_required) const;
  void add_chunk_reads(Chain& chain, uint32_t offset, size_t max_bytes, bool is_required);
  void add_partial_value_reads(const Operation& operation);
  // For a reply that has begun. Returns kWouldBlock, or kNeedsRemoteRead if the lender has just recovered.
  Status wait_for_lender(Lender& lender);
  // Keeps the effect of an operation whose item is unavailable, and which stores nothing. Requires the
  // shard's lock. Returns false if the key must be invalidated instead.
  bool try_defer_update(const Operation& operation, const Lookup& lookup);
  void promote_item(const Operation& operation, const Lookup& lookup, const Item& item);

  // cache_access_chain.cpp. Those up to has_copy_of require the shard's lock.
  void examine_chain(const Operation& operation, Lookup& lookup, Item& item);
  WriteStatus write_chain(Write& write, IndexSlot& slot, IndexEntry entry);
  // True if the operation copies the chain piece by piece, and so needs only its next part.
  static bool streams_chain(const Operation& operation, const Chain& chain) {
    return is_concatenation(operation) && !chain.compression.is_compressed();
  }
  // The bytes from `offset` to the end of `chunk`. Empty unless they are local or verified.
  std::string_view find_piece(const Chain& chain, const Chunk& chunk, uint32_t offset);
  // What the write's copy needs next, if it is incomplete.
  WriteStatus examine_copy(Write& write);
  void set_expiry(Chain& chain, UnixSeconds expiry) const;
  // Ends a write whose streamed value is no longer readable, and changes its decision.
  WriteStatus finish_lost_partial_value(Write& write);
  bool needs_copy_lock(const Operation& operation, const Lookup& lookup) const;
  bool has_copy_of(const Operation& operation, const Decision& decision) const;
  bool try_acquire_copy_lock(const Operation& operation);
  // Continues the state's ValueCopy of the decision's value. Returns kOk, kWouldBlock, kOutOfMemory, or
  // kNotFound if the next part is not at hand.
  Status copy_value(const Operation& operation, const Decision& decision);
  Status copy_part(const Operation& operation, const ValueView& part, uint32_t part_offset);
  bool start_partial_value(PartialValue& partial_value, const Operation& operation);

  // cache_access_write.cpp. All but the last five require the shard's lock.
  WriteStatus write_item(Write& write);
  WriteStatus write_record(Write& write, IndexSlot& slot, IndexEntry entry);
  IndexSlot* find_slot(const Write& write);
  IndexEntry classify_write(const Operation& operation, IndexEntry replaced_entry) const;
  // Returns `entry` after a conditional update has used its item. Unlike a hit, that is no read.
  IndexEntry apply_update(IndexEntry entry) const;
  uint64_t take_cas_token(uint64_t hash);
  void assign_cas_token(const Write& write);
  void commit_entry(const Write& write, IndexSlot& slot, IndexEntry entry);
  // `cause` applies unless the item has expired or is lost.
  void remove_entries(const Operation& operation, const Lookup& lookup, Cause cause);
  WriterKind classify_writer(const Operation& operation) const;
  // Gets what a write lacks. Returns kOk if the operation can be repeated at once.
  Status prepare_retry(Write& write, WriteStatus status);
  // Removes the key, and returns kOutOfMemory.
  Status fail_write(const Operation& operation);

  Cache& cache_;
  ItemStore& store_;
  ThreadState& thread_;
  AccessState& state_;
  RemoteItems& remote_items_;
  const std::function<void()>* reservation_hook_ = nullptr;
  const uint32_t worker_index_;
  uint64_t layout_version_ = 0;  // Of the index when the operations were prepared.
  const TimePoint now_;
  const UnixSeconds unix_now_;
  const EvictionTime time_;
  uint64_t item_count_ = 0;  // Read when it is first needed.
  NumberBuffer number_buffer_{};
  std::optional<std::pmr::monotonic_buffer_resource> buffers_;  // For decompressed values.
  LargeFrame large_frame_;
  uint64_t first_live_sequence_ = 0;  // Of the log, before the current operation's value was compressed.
  IndexEntry written_entry_{};        // By the current operation.
};

}  // namespace memtide
