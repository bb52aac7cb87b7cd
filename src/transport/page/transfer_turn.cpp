#include "transport/page/transfer_turn.h"

#include <algorithm>

namespace memtide {
namespace {

constexpr Duration kMaxUncongestedWait = std::chrono::milliseconds(10);

TurnFrame make_frame(TurnCommand command, Duration response_delay = {}) {
  const int64_t delay_us = std::min<int64_t>(response_delay / std::chrono::microseconds(1), UINT32_MAX);
  return {.unused = 0,
          .command = static_cast<uint64_t>(command),
          .response_delay_us = static_cast<uint32_t>(delay_us),
          .padding = 0};
}

}  // namespace

std::optional<TurnFrame> TransferTurn::take_frame(bool has_unsent_transfer, bool has_unanswered_transfer,
                                                  TimePoint now) {
  if (state_ == State::kGranted) {
    state_ = State::kBegun;
    return make_frame(TurnCommand::kBegin, now - state_time_);
  }
  if (has_unanswered_transfer) return std::nullopt;
  if (has_unsent_transfer && (state_ == State::kNone || (state_ == State::kUsed && now >= end_time_))) {
    state_ = State::kRequested;
    state_time_ = now;
    return make_frame(TurnCommand::kRequest);
  }
  if (has_unsent_transfer || state_ != State::kUsed) return std::nullopt;
  state_ = State::kNone;
  return make_frame(TurnCommand::kEnd);
}

bool TransferTurn::try_start_transfer(TimePoint now) {
  if (state_ != State::kBegun && (state_ != State::kUsed || now >= end_time_)) return false;
  state_ = State::kUsed;
  return true;
}

bool TransferTurn::apply_reply(TurnReply reply, TimePoint arrival_time) {
  const bool is_long_turn = reply == TurnReply::kManyTransfers;
  const bool has_waited = !is_long_turn && arrival_time - state_time_ > kMaxUncongestedWait;
  if (reply != TurnReply::kWait) {
    state_ = State::kGranted;
    state_time_ = arrival_time;
    end_time_ = is_long_turn ? arrival_time + kLongTurnDuration : TimePoint::min();
  }
  return has_waited;
}

}  // namespace memtide
