// The page protocol. Replies come in request order.
//
//   read    PageOperation                    ->  `length` bytes, PageStatus
//   write   PageOperation, `length` bytes    ->  PageStatus
//
// The status comes last, so that the lender can stream a long read without pinning the page. Bytes that
// the fence withholds are sent as zeros.
#pragma once

#include "transport/wire.h"

namespace memtide {

struct PageOperation {
  Wire64 epoch;
  // 0 for a read. For a write, a number that increases over all writes of the borrower's incarnation.
  Wire64 write_sequence;
  Wire32 page;
  Wire32 offset;  // 0 for a write.
  Wire32 length;
};

inline constexpr char kPageStatusOk = 1;
inline constexpr char kPageStatusFenced = 0;

}  // namespace memtide
