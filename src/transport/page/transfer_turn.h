// The borrower's side of the turn protocol of page_frames.h, for one connection. Not thread-safe.
#pragma once

#include <optional>

#include "transport/page/page_frames.h"

namespace memtide {

class TransferTurn {
 public:
  // Returns the command that is due. The caller sends it before any further transfer.
  std::optional<TurnFrame> take_frame(bool has_unsent_transfer, bool has_unanswered_transfer, TimePoint now);
  bool try_start_transfer(TimePoint now);

  // Requires is_requested(). Returns true if the lender's queue has kept the request waiting for long.
  bool apply_reply(TurnReply reply, TimePoint arrival_time);
  bool is_requested() const { return state_ == State::kRequested; }

 private:
  enum class State : uint8_t {
    kNone,
    kRequested,
    kGranted,
    kBegun,  // Allows one transfer, however late.
    kUsed,
  };

  State state_ = State::kNone;
  TimePoint state_time_;  // Of the request or the grant.
  TimePoint end_time_;    // Until then, further transfers may start.
};

}  // namespace memtide
