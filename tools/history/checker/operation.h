// One recorded request and its reply, for one key.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace memtide::history {

enum class Command : uint8_t {
  kGet,
  kGets,
  kGat,
  kGats,
  kSet,
  kAdd,
  kReplace,
  kAppend,
  kPrepend,
  kCas,
  kIncrement,
  kDecrement,
  kTouch,
  kDelete,
  kFlushAll,
  kVivifyingGet,  // `mg N`, which returns the CAS token.
  kInvalidate,    // `md I`
};

enum class Reply : uint8_t {
  kPending,
  kOk,      // A value, a number, STORED, TOUCHED, DELETED or OK.
  kMiss,    // Of a retrieval, `mg T` included.
  kAbsent,  // NOT_FOUND, or NOT_STORED for any command but add.
  kExists,  // EXISTS, or NOT_STORED for add.
  kServerError,
  kSuppressed,  // Sent with noreply, and a later request on the connection was answered.
  kLost,        // The connection failed. The operation may take effect at any later time, or never.
  kAbandoned,   // The client closed the connection. The request and the close have reached the server's
                // kernel.
};

// The identity of an item's bytes and flags. It is a number, or a sequence of chunks with unique ids.
struct Value {
  uint64_t digest = 0;       // The number, or a polynomial hash of the chunk ids.
  uint32_t chunk_count = 0;  // 0 for a number, and for the empty value that `mg N` creates.
  uint32_t flags = 0;

  bool operator==(const Value&) const = default;
};

// The result has the flags of `first`.
Value concatenate_values(const Value& first, const Value& second);

// No server issues this token.
inline constexpr uint64_t kUnissuedCasToken = UINT64_MAX;

// The flags of a hit of `mg`.
struct RecacheFlags {
  bool is_stale = false;          // X
  bool has_won = false;           // W
  bool has_other_winner = false;  // Z
};

struct Operation {
  Command command = Command::kGet;
  Reply reply = Reply::kPending;
  int32_t ttl_seconds = 0;
  uint32_t connection_id = 0;
  bool allows_outage = false;   // A lender may be suspect.
  bool hides_errors = false;    // Sent with the text protocol's noreply.
  bool is_half_closed = false;  // The client closed its sending half, and then read the reply.
  bool is_large = false;        // Its value is too long for any record of a small tenant.
  bool forbids_loss = false;    // The tenant has space for every item, and no fault.
  bool vivifies = false;        // An append, prepend, incr or decr with the meta flag N.
  bool invalidates = false;     // A cas with the meta flag I.
  uint32_t initial_number = 0;  // The meta flag J.
  std::optional<RecacheFlags> recache_flags = {};
  Value argument;  // The value to write. For incr and decr, `digest` is the delta.
  // The value or number in the reply. For cas, the value that came with `cas_token`.
  Value observed;
  uint64_t cas_token = 0;       // Returned by gets and gats, or sent by cas.
  TimePoint previous_batch_at;  // When the connection's previous batch was sent, or else this one.
  TimePoint invoked_at;
  TimePoint completed_at;
  // If the client retried before it closed: a time at which the server's kernel had the request.
  TimePoint timed_out_at = TimePoint::max();
};

// The command's name in the text protocol, or else in the meta protocol.
std::string_view to_string(Command command);
std::string to_string(const Operation& operation);

inline bool is_unanswered(Reply reply) { return reply == Reply::kLost || reply == Reply::kAbandoned; }

inline bool is_retrieval(Command command) {
  return command <= Command::kGats || command == Command::kVivifyingGet;
}
inline bool is_plain_read(Command command) { return command <= Command::kGets; }
inline bool is_storage(Command command) { return command >= Command::kSet && command <= Command::kCas; }
inline bool is_arithmetic(Command command) {
  return command == Command::kIncrement || command == Command::kDecrement;
}
inline bool is_concatenation(Command command) {
  return command == Command::kAppend || command == Command::kPrepend;
}
// True if the command takes effect whatever the key's item is.
inline bool is_unconditional_write(Command command) {
  return command == Command::kSet || command == Command::kDelete || command == Command::kFlushAll;
}
inline bool returns_cas_token(Command command) {
  return command == Command::kGets || command == Command::kGats || command == Command::kVivifyingGet;
}
inline bool applies_new_ttl(Command command) {
  return command == Command::kGat || command == Command::kGats || command == Command::kTouch;
}

}  // namespace memtide::history
