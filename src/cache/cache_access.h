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
// call that can block. A worker has at most one at a time. It holds the read section, and connects the
// classes of cache/access, which do the work. Not thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <optional>
#include <span>

#include "cache/access/access_state.h"
#include "cache/access/read/item_lister.h"
#include "cache/access/read/plain_get_executor.h"
#include "cache/access/read/prefetch.h"
#include "cache/cache.h"
#include "cache/command_executor.h"

namespace memtide {

class CacheAccess {
 public:
  static constexpr Duration kMaxWriteTimeError = std::chrono::milliseconds(10);

  // `state` belongs to the connection.
  CacheAccess(Cache& cache, uint32_t worker_index, AccessState& state, TimePoint now, UnixSeconds unix_now);
  ~CacheAccess();
  CacheAccess(const CacheAccess&) = delete;
  CacheAccess& operator=(const CacheAccess&) = delete;

  // For tests of a race that threads hardly ever meet. `hook` must outlive this object. It is called under
  // the key's lock, after a record has reserved its space and before its source is checked.
  void set_reservation_hook(const std::function<void()>* hook) { writer_.set_reservation_hook(hook); }

  // Sets each operation's hash and prefetches its index buckets and item. Best with 16 to 64 operations.
  void prepare_operations(std::span<Operation> operations, PrefetchScope scope = PrefetchScope::kAllItems) {
    prefetch_operations(context_.store, operations, scope);
  }

  // The result's views are valid until the next call on this object. A value of more than 20 bytes stays
  // valid until remote reads start or the destructor, or is the operation's own. So does a chain, and beyond
  // that with a ChainReference. If the operation needs the chain's value, all of its remote chunks have been
  // verified.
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
  // the next part of it, and further ones up to `max_bytes` in all. `state` must stay unused until
  // `on_complete` is called, which destroying it cancels.
  void start_remote_reads(std::span<const Operation> operations, size_t max_bytes, PageReader& reader,
                          std::function<void()> on_complete);

  // Fills `pieces` with consecutive parts of a chain's value, starting at `offset`, which is below its size.
  // They can include later appends, and are valid as long as a large value is. Works also after the item has
  // been replaced, until it is evicted.
  ValuePieces read_value(Chain& chain, uint32_t offset, std::span<std::string_view> pieces);
  // The one that this object has decompressed last, if any. It is valid as long as a large value is.
  const LargeFrame& get_large_frame() const { return converter_.get_large_frame(); }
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

  // Visits the next few items, and returns kOk, kNeedsRemoteRead, kWouldBlock while a lender is silent, or
  // kNotFound at the end. The keys are valid as long as a large value is. See ItemLister.
  Status list_items(ListingCursor& cursor, ItemLister::Visitor visit) {
    return ItemLister(context_, remote_reader_).list_items(cursor, visit);
  }
  // As start_remote_reads, for the next items of `cursor`.
  void start_listing_reads(const ListingCursor& cursor, size_t max_bytes, PageReader& reader,
                           std::function<void()> on_complete) {
    ItemLister(context_, remote_reader_)
        .start_listing_reads(cursor, max_bytes, reader, std::move(on_complete));
  }

  // Removes all items, now if `delay` is 0, and otherwise at that time.
  void flush_items(ClientExpiry delay);

 private:
  AccessState& state_;
  AccessContext context_;
  RemoteReader remote_reader_{context_};
  ValueConverter converter_{context_};
  ChainReader chain_reader_{context_, remote_reader_, converter_};
  ItemFinder finder_{context_, remote_reader_, chain_reader_};
  AccessRecorder recorder_{context_};
  PartialValueWriter partial_value_writer_{context_};
  ValueCopier copier_{context_, chain_reader_, partial_value_writer_};
  ItemWriter writer_{context_, finder_, copier_};
  PlainGetExecutor plain_get_executor_{context_, finder_, recorder_, converter_};
  CommandExecutor command_executor_{context_, finder_, writer_, copier_, converter_, recorder_};
};

}  // namespace memtide
