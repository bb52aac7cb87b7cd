// A single-key cache operation and its result. The text, meta and binary codecs all translate to these,
// so each command's semantics exist once.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <tuple>

#include "base/clock.h"

namespace memtide {

struct Chain;
class IndexSlot;

inline constexpr size_t kMaxKeyBytes = 250;
// The value with which the manual's fill reserves a key. CacheAccess::would_miss takes it for a miss.
inline constexpr std::string_view kPendingMarker{"\0pending", 8};

// A value, in `bytes` or in the first `chain_bytes` of `chain`.
struct ValueView {
  size_t size() const { return chain != nullptr ? chain_bytes : bytes.size(); }

  std::string_view bytes;
  Chain* chain = nullptr;
  uint32_t chain_bytes = 0;
  bool is_compressed = false;  // The bytes are a ValueFrame. Never true outside the cache.
};

// An expiry as clients send it: 0 is never, a negative value has already passed, up to 30 days is
// relative, and anything larger is a Unix time. See resolve_expiry.
using ClientExpiry = int64_t;

enum class Opcode : uint8_t {
  kNone,  // A command that does not use the cache but has a position in a batch.
  kGet,
  kTouch,  // A get that counts as a touch in the statistics. Both apply `new_expiry`.
  kSet,
  kAdd,
  kReplace,
  kAppend,
  kPrepend,
  kIncrement,
  kDecrement,
  kDelete,
};

// What a kGet or a kTouch needs of a remote item besides its expiry, which is at home.
enum class RecordUse : uint8_t {
  kValue,
  kFields,            // All but the value's bytes. A chain has them at home.
  kFieldsIfReadable,  // The flags and the CAS token, which are 0 otherwise.
  kMarks,             // `is_stale` and `has_recache_winner`, which most segments have no record with.
  kNone,
};

// Parameters that plain gets and sets do not have. The letters are the meta protocol's flags.
struct OperationOptions {
  std::optional<uint64_t> expected_cas;           // C, and the `cas` command
  std::optional<uint64_t> new_cas;                // E
  std::optional<ClientExpiry> new_expiry;         // T on get, arithmetic and invalidation; touch and gat
  std::optional<ClientExpiry> autovivify_expiry;  // N: create the item on a miss
  std::optional<int64_t> recache_below_ttl;       // R
  uint64_t delta = 1;                             // D
  uint64_t initial_number = 0;                    // J
  ValueView streamed_value;                       // PartialValue::get_value, in place of Operation::value.
  bool invalidates = false;                       // I: mark stale instead of deleting or refusing
  bool removes_value_only = false;                // x
  bool competes_for_recache = false;              // Set by mg: the caller can be told that it won.
  bool recache_follows_touch = false;             // T precedes R, so R compares the new expiry.
  bool reports_idle_time = false;                 // l, and the `me` command
  RecordUse record_use = RecordUse::kValue;
  bool is_touch_only = false;        // The touch command, which is no retrieval.
  bool skips_access_update = false;  // u, and the `me` command
};

struct Operation {
  // Of a prepared operation. A local record counts as 0.
  uint32_t get_remote_size_bound() const { return likely_slot == nullptr ? read_size_bound : 0; }
  Opcode opcode = Opcode::kNone;
  bool is_result_ignored = false;  // noreply: a delete then does not wait for a silent lender.
  bool is_invalidation =
      false;  // A delete that no client sent, which never waits and `stats` does not count.
  uint32_t client_flags = 0;
  std::string_view key;  // 1 to kMaxKeyBytes bytes.
  std::string_view value;
  ClientExpiry expiry = 0;
  const OperationOptions* options = nullptr;  // Null selects the defaults.
  // Set by CacheAccess::prepare_operations.
  uint64_t hash = 0;
  IndexSlot* likely_slot = nullptr;
  uint32_t read_size_bound = 0;  // Of the item that the operation would have read at that time, or 0.

  ValueView get_value() const {
    return options != nullptr && options->streamed_value.size() > 0 ? options->streamed_value
                                                                    : ValueView{value};
  }
};

// An item's fields. The views point into memory that the item does not own.
struct Item {
  std::string_view key;
  std::string_view value;  // Empty if `chain` is set.
  Chain* chain = nullptr;  // Holds a large value: see CacheAccess::read_value.
  uint64_t cas = 0;
  uint32_t chain_bytes = 0;
  uint32_t client_flags = 0;
  UnixSeconds expiry = 0;  // 0 is never.
  bool is_stale = false;
  bool has_recache_winner = false;
  bool is_compressed = false;  // As in ValueView.

  ValueView get_value() const { return {value, chain, chain_bytes, is_compressed}; }
  void set_value(const ValueView& view) {
    std::tie(value, chain, chain_bytes, is_compressed) =
        std::tie(view.bytes, view.chain, view.chain_bytes, view.is_compressed);
  }
  size_t get_value_bytes() const { return get_value().size(); }
  bool is_expired(UnixSeconds now) const { return has_expired(expiry, now); }
};

// What a dump shows of an item.
struct ListedItem {
  std::string_view key;
  uint64_t cas = 0;
  UnixSeconds expiry = 0;  // 0 is never.
  UnixSeconds access_time = 0;
  uint32_t byte_count = 0;  // Of the key and the uncompressed value.
  bool was_read = false;
};

enum class Status : uint8_t {
  kOk,
  kNotFound,
  kNotStored,  // The precondition of add, replace, append or prepend is false.
  kCasMismatch,
  kNotANumber,
  kTooLarge,         // The key's previous value has been removed, except for add, append and prepend.
  kOutOfMemory,      // The key's previous value has been removed.
  kWouldBlock,       // Nothing has changed. Execute the operation again after Cache::add_waiter's callback.
  kNeedsRemoteRead,  // Nothing has changed. See CacheAccess::start_remote_reads.
};

struct OperationResult {
  Status status = Status::kNotFound;
  bool has_won_recache = false;     // W. `item.has_recache_winner` (Z) is then false.
  bool was_accessed = false;        // h: the item had been read since it was stored.
  bool was_autovivified = false;    // A get or arithmetic created the item.
  bool was_unavailable = false;     // The status does not rest on the item. See decide_without_item.
  UnixSeconds previous_expiry = 0;  // With `new_expiry`, of an item that existed.
  uint32_t idle_seconds = 0;        // With `reports_idle_time`.
  // With kOk, except after a delete: the item as it now is. Arithmetic leaves the number in `value`.
  Item item;
};

}  // namespace memtide
