// The page protocol. After the handshake, each direction is a stream of batches (see batch_codec.h) of these
// entries. Replies come in request order.
//
//   read    PageOperation                    ->  PageReply and payload, once or more
//   write   PageOperation, `length` bytes    ->  PageReply
//
// A long read is answered in parts, so that the lender pins no page. Bytes that the fence withholds are sent
// as zeros, so a read without a lease measures the link. Every other payload byte belongs to a sealed record.
#pragma once

#include "base/types.h"
#include "transport/peer/wire.h"

namespace memtide {

// For a shorter payload, a copy costs less than another system call.
inline constexpr size_t kMinDirectPayloadBytes = 32 * kKiB;

struct PageOperation {
  Wire64 generation;
  // 0 for a read. For a write, a number that increases over all writes of the borrower's incarnation.
  Wire64 write_sequence;
  Wire32 page;
  Wire32 offset;
  Wire32 length;

  bool is_write() const { return write_sequence != 0; }
  uint32_t get_payload_bytes() const { return is_write() ? length.value() : 0; }
};

// The status of a read's last part covers all parts.
enum class PageStatus : uint8_t { kFenced, kOk, kPartial };

struct PageReply {
  // The microseconds from the request's arrival at the lender's machine to the start of this reply.
  Wire32 hold_time;
  Wire32 length;
  PageStatus status;

  uint32_t get_payload_bytes() const { return length; }
};

}  // namespace memtide
