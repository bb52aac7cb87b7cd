#include "frontend/input_arrival.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// Bytes that were held back arrive within this time of the read that opens the window.
constexpr Duration kBacklogDelay = std::chrono::milliseconds(20);

}  // namespace

Arrival InputArrival::begin_read(ClientSocket& socket) {
  MonitoredSocket& state = socket.get_monitored_state();
  // In this order: a poll that completes meanwhile has either set `unread_poll`, or is not before
  // `next_poll`.
  const PollNumber next_poll = socket.get_monitor().get_next_poll();
  TimePoint empty_time = socket.get_monitor().get_poll_time();
  state.pending_poll = std::min({state.pending_poll.load(), state.unread_poll.load(), next_poll});
  state.pending_end = TimePoint::max();
  if (state.unread_poll != kNoPoll) empty_time = state.empty_time;
  const PollNumber unread_poll = state.unread_poll.exchange(kNoPoll);
  if (is_drained_) {
    burst_bytes_ = 0;
    is_following_backlog_ = empty_time < backlog_end_;
  }
  if (is_drained_ && !is_following_backlog_) {
    arrival_ = {.poll = std::min(unread_poll, next_poll), .previous_request_poll = idle_poll_};
    checkpoint_poll_ = arrival_.poll;
    checkpoint_bytes_ = kMaxHeldBytes;
  } else if (checkpoint_bytes_ == 0) {
    arrival_ = {.poll = checkpoint_poll_};
    checkpoint_poll_ = next_poll;
    checkpoint_bytes_ = socket.count_readable_bytes() + kMaxHeldBytes;
  }
  return arrival_;
}

void InputArrival::end_read(size_t byte_count, bool is_drained) {
  burst_bytes_ += byte_count;
  checkpoint_bytes_ = subtract_saturating<uint64_t>(checkpoint_bytes_, byte_count);
  is_drained_ = is_drained;
  if (is_drained && burst_bytes_ >= kMinBacklogBytes) backlog_end_ = Clock::now() + kBacklogDelay;
}

void InputArrival::end_turn(ClientSocket& socket, PollNumber pending_poll, bool has_replied) {
  MonitoredSocket& state = socket.get_monitored_state();
  if (!is_drained_ || pending_poll != kNoPoll) {
    state.pending_poll = std::min(pending_poll, arrival_.poll);
    return;
  }
  // The kernel of a client that has closed answers a reply with a reset, and drops what it has held back.
  if (has_replied) backlog_end_ = TimePoint();
  idle_poll_ = socket.get_monitor().get_next_poll();
  state.pending_poll = backlog_end_ > socket.get_monitor().get_poll_time() ? arrival_.poll : kNoPoll;
  state.pending_end = backlog_end_;
  // A poll during the last read may have found bytes that the read then took.
  if (state.unread_poll == kNoPoll) return;
  const PollNumber unread_poll = state.unread_poll.exchange(kNoPoll);
  if (socket.count_readable_bytes() > 0) state.unread_poll = unread_poll;
}

}  // namespace memtide
