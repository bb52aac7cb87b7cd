#include "frontend/input_arrival.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "frontend/round_trip_time.h"

namespace memtide {
namespace {

// The shortest round trip lacks the queues that a backlog causes.
constexpr int kRoundTripsPerBacklogDelay = 8;
constexpr Duration kMinBacklogDelay = std::chrono::milliseconds(1);  // For a sender that paces its segments.
constexpr Duration kMaxBacklogDelay = std::chrono::milliseconds(20);
constexpr Duration kMinStallTime = std::chrono::milliseconds(10);  // Below any practical timeout of a client.
// Linux retransmits a lost segment after 0.2 s, and again after 0.6 s.
constexpr Duration kMaxRetransmissionDelay = std::chrono::seconds(1);
// Held-back bytes are cut into packets regardless of their requests. One short batch is then rare, and this
// many show a client that sends its requests as it makes them.
constexpr uint8_t kMaxShortBatchCount = 3;

}  // namespace

Arrival InputArrival::begin_read(ClientSocket& socket, bool has_pending_request) {
  MonitoredSocket& state = socket.get_monitored_state();
  // In this order: a poll that completes meanwhile has either set `unread_poll`, or is not before
  // `next_poll`.
  const PollNumber next_poll = socket.get_monitor().get_next_poll();
  state.pending_poll = std::min({state.pending_poll.load(), state.unread_poll.load(), next_poll});
  state.pending_end = TimePoint::max();
  // After `pending_end`, so that no date is inherited that a poll has already taken for finished.
  const TimePoint empty_time = state.get_empty_time(socket.get_monitor().get_poll_time());
  const PollNumber unread_poll = state.unread_poll.exchange(kNoPoll);
  if (is_drained_) {
    burst_bytes_ = burst_request_count_ = 0;
    is_following_backlog_ = empty_time < get_backlog_end(has_pending_request);
    continues_stalled_request_ = has_pending_request && empty_time < stall_recovery_end_;
  }
  if (!std::exchange(is_following_pipeline_, false) && is_drained_ && !is_following_backlog_) {
    arrival_ = {.poll = std::max(std::min(unread_poll, next_poll), state.drained_poll + 1),
                .previous_request_poll = idle_poll_};
    checkpoint_poll_ = arrival_.poll;
    checkpoint_bytes_ = kMaxHeldBytes;
  } else if (checkpoint_bytes_ == 0) {
    arrival_ = {.poll = checkpoint_poll_};
    checkpoint_poll_ = next_poll;
    checkpoint_bytes_ = socket.count_readable_bytes() + kMaxHeldBytes;
  }
  started_poll_ = socket.get_monitor().get_started_poll();
  return arrival_;
}

void InputArrival::end_read(ClientSocket& socket, size_t byte_count, bool is_drained, Duration queue_time) {
  has_unfinished_read_ |= byte_count > 0;
  needs_probe_ = is_drained && (needs_probe_ || byte_count > 0 || !is_drained_);
  total_bytes_ += byte_count;
  burst_bytes_ += byte_count;
  has_delayed_batch_ |= queue_time >= kMinBacklogDelay;
  checkpoint_bytes_ = subtract_saturating<uint64_t>(checkpoint_bytes_, byte_count);
  is_drained_ = is_drained;
  if (is_drained) {
    if (byte_count > 0) ++read_segment_count_;
    const PollNumber poll = socket.get_monitor().get_started_poll();
    MonitoredSocket& state = socket.get_monitored_state();
    state.drained_poll = poll == started_poll_ || socket.count_readable_bytes() == 0 ? poll : started_poll_;
    // A poll during the read may have found bytes that the read then took.
    if (state.unread_poll != kNoPoll) {
      const PollNumber unread_poll = state.unread_poll.exchange(kNoPoll);
      if (socket.count_readable_bytes() > 0) state.unread_poll = unread_poll;
    }
  }
  const bool is_backlog = burst_bytes_ >= kMinBacklogBytes;
  if (is_drained && (is_backlog || (continues_stalled_request_ && burst_bytes_ > 0)))
    backlog_end_ = Clock::now() + get_backlog_delay(socket);
  if (is_backlog && queue_time >= kMinStallTime) {
    stall_recovery_end_ = Clock::now() + kMaxRetransmissionDelay;
    short_batch_count_ = 0;
  }
}

void InputArrival::end_batch(bool has_replied) {
  const uint64_t request_count = std::exchange(batch_request_count_, 0);
  if (!std::exchange(has_delayed_batch_, false) && request_count == 1 && has_replied) backlog_end_ = {};
  if (stall_recovery_end_ == TimePoint() || request_count == 0 || request_count >= kMinPipelineRequests)
    return;
  if (++short_batch_count_ == kMaxShortBatchCount) stall_recovery_end_ = {};
}

// A client can close and reconnect before a worker has woken up. The write on its second connection is then
// known to be later only if the first counts from its arrival, and not from its execution.
PollNumber InputArrival::get_input_end_poll(ClientSocket& socket) const {
  return total_bytes_ <= socket.get_monitored_state().initial_bytes ? socket.get_writer_id().first_poll + 1
                                                                    : kNoPoll;
}

Duration InputArrival::get_backlog_delay(const ClientSocket& socket) {
  if (backlog_delay_ == Duration::zero()) {
    backlog_delay_ = std::clamp(kRoundTripsPerBacklogDelay * get_min_round_trip_time(socket.get_descriptor()),
                                kMinBacklogDelay, kMaxBacklogDelay);
  }
  return backlog_delay_;
}

// The reply would acknowledge the pipeline too, but the bytes that follow a reply may be the answer to it.
void InputArrival::begin_reply(const ClientSocket& socket, size_t batch_size) {
  if (has_pipeline() || batch_size >= kMinPipelineRequests) probe_held_bytes(socket, true);
  if (has_backlog() && !has_delayed_batch_) has_delayed_batch_ = socket.count_readable_bytes() > 0;
}

void InputArrival::probe_held_bytes(const ClientSocket& socket, bool has_reply) {
  if (!std::exchange(needs_probe_, false)) return;
  const uint32_t segment_count = count_received_segments(socket.get_descriptor());
  const bool may_fill_window = segment_count - read_segment_count_ >= kMinPipelineSegments;
  if (may_fill_window || !has_reply) socket.acknowledge_input();
  const bool has_unread_bytes = socket.count_readable_bytes() > 0;
  is_following_pipeline_ = may_fill_window && has_unread_bytes;
  if (!has_unread_bytes) read_segment_count_ = segment_count;
}

void InputArrival::end_turn(ClientSocket& socket, PollNumber pending_poll, bool has_replied) {
  MonitoredSocket& state = socket.get_monitored_state();
  // Only in the turn of the read: the bytes that arrive while its requests are executed were not held back.
  if (has_pipeline()) probe_held_bytes(socket, has_replied);
  needs_probe_ = false;
  // Nagle's algorithm holds even the second of two requests back, so one without a reply is acknowledged too.
  if (pending_poll == kNoPoll && std::exchange(has_unfinished_read_, false) && is_drained_ && !has_replied)
    socket.acknowledge_input();
  if (!is_drained_ || is_following_pipeline_ || pending_poll != kNoPoll) {
    state.pending_poll = std::min(pending_poll, arrival_.poll);
    return;
  }
  end_batch(has_replied);
  idle_poll_ = socket.get_monitor().get_next_poll();
  state.pending_poll =
      backlog_end_ > state.get_empty_time(socket.get_monitor().get_poll_time()) ? arrival_.poll : kNoPoll;
  state.pending_end = backlog_end_;
}

}  // namespace memtide
