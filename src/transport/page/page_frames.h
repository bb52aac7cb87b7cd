// The page protocol. Replies come in request order.
//
//   read    PageOperation                    ->  `length` bytes, PageStatus
//   write   PageOperation, `length` bytes    ->  PageStatus
//
// The status comes last, so that the lender can stream a long read without pinning the page. Bytes that
// the fence withholds are sent as zeros.
//
// A borrower sends page transfers only during a turn:
//
//   TurnCommand::kRequest  ->  any number of TurnReply::kWait, then another TurnReply, which grants the turn
//   TurnCommand::kBegin    ->  no reply; precedes the turn's first transfer
//   TurnCommand::kEnd      ->  no reply
//
// It sends a command only when all its transfers are answered. A request also ends the previous turn.
#pragma once

#include "base/clock.h"
#include "transport/peer/wire.h"

namespace memtide {

struct PageOperation {
  Wire64 epoch;
  // 0 for a read. For a write, a number that increases over all writes of the borrower's incarnation.
  Wire64 write_sequence;
  Wire32 page;
  Wire32 offset;
  Wire32 length;
};

inline constexpr char kPageStatusOk = 1;
inline constexpr char kPageStatusFenced = 0;

enum class TurnCommand : uint64_t { kRequest = UINT64_MAX - 2, kBegin, kEnd };

// Takes the place of a PageOperation, whose `write_sequence` is never as high as a command.
struct TurnFrame {
  Wire64 unused;
  Wire64 command;
  Wire32 response_delay_us;  // For kBegin, the time since the grant arrived at the borrower's machine.
  Wire64 padding;
};

enum class TurnReply : char {
  kWait = 2,
  kOneTransfer,
  kManyTransfers,  // The borrower may start transfers for kLongTurnDuration.
};

inline constexpr Duration kLongTurnDuration = std::chrono::milliseconds(50);

}  // namespace memtide
