// The page protocol. Replies come in request order.
//
//   read    PageOperation                    ->  HoldTime, `length` bytes, PageStatus
//   write   PageOperation, `length` bytes    ->  HoldTime, PageStatus
//
// The status comes last, so that the lender can stream a long read without pinning the page. Bytes that
// the fence withholds are sent as zeros.
#pragma once

#include "transport/peer/wire.h"

namespace memtide {

struct PageOperation {
  Wire64 generation;
  // 0 for a read. For a write, a number that increases over all writes of the borrower's incarnation.
  Wire64 write_sequence;
  Wire32 page;
  Wire32 offset;
  Wire32 length;

  bool is_write() const { return write_sequence != 0; }
};

// The microseconds from the request's arrival at the lender's machine to the start of the reply.
using HoldTime = Wire32;

inline constexpr char kPageStatusOk = 1;
inline constexpr char kPageStatusFenced = 0;

}  // namespace memtide
