// What a connection keeps between the attempts of an operation that has to wait. None of these
// is thread-safe, and none may have contents when the cache is destroyed.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "base/arithmetic.h"
#include "cache/access/copy_lock.h"
#include "cache/command/operation.h"
#include "cache/log/chain.h"
#include "cache/remote/remote_items.h"
#include "cache/store/writer_kind.h"

namespace memtide {

// A value that is written to the log piece by piece, before its operation: see CacheAccess::append_value. If
// it stalls until its chunks are evicted, the operation is refused.
class PartialValue {
 public:
  // A shorter value must be passed as Operation::value, since arithmetic reads no chain.
  static constexpr uint32_t kMinValueBytes = 512;

  PartialValue() = default;
  explicit PartialValue(uint32_t total_bytes) : total_bytes_(total_bytes) {}
  // Continues one that another program has begun.
  PartialValue(ChainReference chain, uint32_t total_bytes, int lifetime_offset)
      : chain_(std::move(chain)), total_bytes_(total_bytes), lifetime_offset_(lifetime_offset) {}

  int get_lifetime_offset() const { return lifetime_offset_; }
  uint32_t get_total_bytes() const { return total_bytes_; }
  uint32_t get_written_bytes() const { return chain_ ? chain_->value_bytes.load() : 0; }
  uint32_t get_missing_bytes() const { return total_bytes_ - get_written_bytes(); }
  // For OperationOptions::streamed_value, once no byte is missing. After the operation has completed, the
  // partial value can only be destroyed or replaced.
  ValueView get_value() const { return {.chain = chain_.get(), .chain_bytes = total_bytes_}; }

 private:
  friend class PartialValueWriter;

  ChainReference chain_;
  uint32_t total_bytes_ = 0;
  int lifetime_offset_ = 0;
  Duration space_wait_{};  // The sum of its waits for slots.
};

// The chain that an operation makes of its value and of the item's, as far as space has allowed.
struct ValueCopy {
  PartialValue partial_value;
  ChainReference source_chain;  // The item's value that it was started from.
  std::string source_bytes;
  uint32_t source_offset = 0;   // In the copy, of the item's value.
  uint32_t operand_offset = 0;  // Likewise, of the operation's.
};

struct WriteState {
  // How much of the item's `chain` the copy has.
  uint32_t count_copied_source_bytes(const Chain& chain) const {
    if (!copy || copy->source_chain != &chain) return 0;
    return subtract_saturating(copy->partial_value.get_written_bytes(), copy->source_offset);
  }
  uint32_t count_copied_operand_bytes() const {
    return copy ? subtract_saturating(copy->partial_value.get_written_bytes(), copy->operand_offset) : 0;
  }

  std::optional<ValueCopy> copy;
  CopyLock copy_lock;
  uint32_t evicted_copy_count = 0;
  std::optional<Duration> wait_start;  // By SlotWaitQueue::get_clock.
  WriteRun write_run;
  bool has_filled = false;  // See AccessState::take_fill_flag.
};

class AccessState {
 public:
  AccessState() : AccessState([] {}) {}
  // `on_copy_lock` is called on any thread. See awaits_copy_lock.
  explicit AccessState(std::function<void()> on_copy_lock)
      : write_state_{.copy_lock = CopyLock(std::move(on_copy_lock))} {}

  // Call at the end of each batch. Cheap if the batch did not wait.
  void clear() {
    remote_items_.clear();
    finish_operation();
  }
  // Forgets the attempts of the current operation.
  void finish_operation() {
    remote_items_.reset_round_count();
    write_state_.copy.reset();
    write_state_.copy_lock.release();
    write_state_.evicted_copy_count = 0;
    write_state_.wait_start.reset();
  }
  // After Status::kWouldBlock: true if `on_copy_lock` ends the wait, and Cache::add_waiter does not.
  bool awaits_copy_lock() const { return write_state_.copy_lock.is_waiting(); }
  // After Status::kWouldBlock: true if the operation waits for space in the log or the index.
  bool awaits_slot() const { return write_state_.wait_start.has_value() && !awaits_copy_lock(); }
  // Lets other connections go first. The next attempt requests the lock again.
  void release_copy_lock() { write_state_.copy_lock.release(); }
  // Frees the buffers of remote reads, which are then repeated if needed.
  void discard_remote_reads() { remote_items_.clear(); }
  // While this is true, no CacheAccess may use the state.
  bool has_pending_reads() const { return remote_items_.has_pending_reads(); }
  // In place of CacheAccess::start_remote_reads, takes over the round that `other` has started for the
  // operation.
  void adopt_remote_reads(AccessState& other, TimePoint now) {
    remote_items_.adopt_round(other.remote_items_, now);
  }
  // While set, only required reads start. Other operations find the remote items that they lack unavailable.
  void set_shedding(bool is_shedding) { is_shedding_ = is_shedding; }
  bool is_shedding() const { return is_shedding_; }
  // True if an absent key has been stored after its miss since the last call.
  bool take_fill_flag() { return std::exchange(write_state_.has_filled, false); }
  // See RemoteItems::renew_wait.
  bool has_waited_for_lender() const { return remote_items_.has_waited(); }
  Duration get_lender_wait_time() const { return remote_items_.get_wait_time(); }
  void renew_lender_wait() { remote_items_.renew_wait(); }
  size_t get_byte_count() const { return remote_items_.get_byte_count(); }

 private:
  friend class CacheAccess;

  RemoteItems remote_items_;
  WriteState write_state_;
  bool is_shedding_ = false;
};

}  // namespace memtide
