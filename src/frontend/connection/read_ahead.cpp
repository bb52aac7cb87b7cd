#include "frontend/connection/read_ahead.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

using std::chrono::milliseconds;

// Bytes that a window has held back arrive within this time of the read that opens it. The connection's
// shortest round trip lacks the queues that a backlog causes, hence the factor.
constexpr int kHeldBytesRoundTrips = 8;
constexpr Duration kMinHeldBytesDelay = milliseconds(1);
constexpr Duration kMaxHeldBytesDelay = milliseconds(20);
constexpr Duration kMinSearchTimeout = milliseconds(40);
// The longest that other clients' writes wait for this client to send or to read.
constexpr Duration kMaxClientWait = std::chrono::seconds(1);

bool is_older_than(const std::optional<TimePoint>& time, Duration age, TimePoint now) {
  return time && now >= *time + age;
}

}  // namespace

ReadAhead::ReadAhead(Source& source, Session& session, CloseMonitor& monitor, WaitQueue& waits,
                     std::function<void()> on_ready)
    : source_(source), session_(session), monitor_(monitor), waiter_(waits, std::move(on_ready)) {}

void ReadAhead::record_read(size_t byte_count, TimePoint arrival_time, TimePoint now) {
  monitor_.record_read(now);
  has_unchecked_input_ = true;
  backlog_bytes_ += byte_count;
  last_read_time_ = now;
  last_arrival_time_ = arrival_time;
}

bool ReadAhead::awaits_round(const Waiter& waiter) {
  if (std::exchange(has_unchecked_input_, false) &&
      monitor_.needs_round(source_.get_socket().get_descriptor(), last_arrival_time_))
    awaited_round_ = monitor_.request_round();
  if (awaited_round_ == 0) return false;
  has_awaited_round_ = true;
  if (&waiter != &waiter_) write_waiter_ = &waiter;
  if (!monitor_.await_round(awaited_round_, waiter.get_callback())) awaited_round_ = 0;
  return awaited_round_ != 0;
}

void ReadAhead::join_round(std::shared_ptr<const CloseMonitor::Round> round, TimePoint now) {
  if (is_in_round()) return;
  participation_ = std::make_unique<Participation>(Participation{.round = std::move(round)});
  has_step_ = true;
  if (!participation_->round->follows_pause) return;
  // The kernel's timestamp of the last read is that of the close, if that has followed the bytes.
  const ClientSocket::Timing timing = source_.get_socket().get_timing();
  participation_->is_overdue =
      timing.time_since_receive >= WriteSequencer::kMinAbandonedDelay ||
      is_older_than(source_.get_status().arrival_time, WriteSequencer::kMinAbandonedDelay, now);
  participation_->held_bytes_delay =
      std::clamp(kHeldBytesRoundTrips * timing.min_round_trip_time, kMinHeldBytesDelay, kMaxHeldBytesDelay);
}

void ReadAhead::update(TimePoint now) {
  has_step_ = is_in_round();
  if (has_step_) return;
  waiter_.cancel_deadline();
  const Source::Status status = source_.get_status();
  limit_client_wait(status, now);
  if (!status.is_delayed || status.has_blocked_replies) return;
  // A connection whose reply needs a remote read may have no input.
  const TimePoint deadline = status.arrival_time.value_or(last_arrival_time_) + PendingWrites::kMinRetryDelay;
  has_step_ = now >= deadline;
  if (!has_step_) waiter_.set_deadline(deadline);
}

void ReadAhead::run_step(TimePoint now) {
  if (is_in_round()) return continue_round(now);
  // The round registers the closed connections first, of whose writes these may be the retries.
  has_step_ = !awaits_round(waiter_);
  if (!has_step_) return;
  // No reply acknowledges the delayed request, so Nagle's algorithm would hold the next ones back for 40 ms.
  source_.get_socket().acknowledge_input();
  const Source::Status status = source_.get_status();
  WriteSequencer::Registration registration;
  registration.arrival_time = status.arrival_time.value_or(last_arrival_time_);
  registration.has_peer_closed = status.has_peer_closed;
  has_step_ = session_.register_writes(source_.get_input(), registration) || source_.extend_input() > 0;
}

void ReadAhead::stop() {
  if (std::exchange(has_awaited_round_, false)) {
    monitor_.cancel_wait(waiter_.get_callback());
    if (write_waiter_ != nullptr) monitor_.cancel_wait(write_waiter_->get_callback());
  }
  waiter_.cancel_deadline();
  participation_.reset();
  has_step_ = false;
}

void ReadAhead::continue_round(TimePoint now) {
  const CloseMonitor::Round& round = *participation_->round;
  std::optional<WriteSequencer::Registration>& registration = participation_->registration;
  if (!registration) {
    if (continue_search(now)) return;
    const Source::Status status = source_.get_status();
    const TimePoint arrival_time = status.arrival_time.value_or(last_arrival_time_);
    // An open connection may still be abandoned. But its newer input may retry a write that the round lacks.
    if (status.has_peer_closed || (is_older_than(status.arrival_time, PendingWrites::kMinRetryDelay, now) &&
                                   last_arrival_time_ < round.start_time && !status.has_blocked_replies)) {
      // Without the kernel's timestamps, arrival times are those of the reads, and the accept order decides.
      registration = {
          {.rank = {round.sequence, !status.has_peer_closed, std::min(arrival_time, round.start_time),
                    source_.get_socket().get_accept_index()},
           .arrival_time = arrival_time,
           .has_peer_closed = status.has_peer_closed,
           .is_unordered = status.has_peer_closed && round.follows_long_pause},
          participation_->is_overdue};
      // No write runs before those of a lower rank are in the table.
      awaited_round_ = round.number;
      has_unchecked_input_ = false;
    }
  }
  if (registration && session_.register_writes(source_.get_input(), *registration)) return;
  if (registration && registration->has_peer_closed)
    monitor_.unwatch_socket(source_.get_socket().get_descriptor());
  participation_.reset();
  update(now);
}

bool ReadAhead::continue_search(TimePoint now) {
  Participation& search = *participation_;
  // A longer interval between steps is a further pause, in which the client's window has stayed closed.
  const Duration interval = now - search.step_time.value_or(search.round->start_time);
  search.step_time = now;
  search.paused_duration += std::max(interval - search.held_bytes_delay, Duration::zero());
  const size_t byte_count = source_.extend_input();
  const Source::Status status = source_.get_status();
  if (status.has_unread_bytes) return byte_count > 0;
  if (status.has_peer_closed) return false;
  const bool is_first_wait =
      !search.search_end && is_older_than(status.arrival_time, PendingWrites::kMinRetryDelay, now);
  if (is_first_wait || backlog_bytes_ >= ClientSocket::kMinBlockingBytes) {
    backlog_bytes_ = 0;
    // A steady sender looks like a backlog that never ends, so the search at most doubles the pause.
    const TimePoint start_time = search.round->start_time;
    const Duration input_age = start_time - status.arrival_time.value_or(start_time);
    const Duration timeout = std::max(input_age, kMinSearchTimeout) + search.paused_duration;
    search.search_end =
        std::min(last_read_time_ + search.held_bytes_delay, start_time + std::min(timeout, kMaxClientWait));
  }
  if (!search.search_end || now >= *search.search_end) return false;
  has_step_ = false;
  waiter_.set_deadline(*search.search_end);
  return true;
}

void ReadAhead::limit_client_wait(const Source::Status& status, TimePoint now) {
  if (!session_.has_registered_writes()) {
    client_deadline_ = TimePoint::max();
    return;
  }
  if (!status.needs_input && !status.has_blocked_replies) return;
  client_deadline_ = std::min(client_deadline_, now + kMaxClientWait);
  if (now < client_deadline_ && (status.has_peer_closed || !status.has_blocked_replies))
    return waiter_.set_deadline(client_deadline_);
  session_.withdraw_writes();
  client_deadline_ = TimePoint::max();
}

}  // namespace memtide
