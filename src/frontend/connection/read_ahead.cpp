#include "frontend/connection/read_ahead.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"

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
// A binary client can ask for the version and the mechanisms first. More would let anyone prolong a round.
constexpr uint8_t kMaxLoginRequests = 4;

bool is_older_than(const std::optional<TimePoint>& time, Duration age, TimePoint now) {
  return time && now >= *time + age;
}

}  // namespace

ReadAhead::ReadAhead(Source& source, Session& session, CloseMonitor& monitor, WaitQueue& waits,
                     std::function<void()> on_ready)
    : source_(source), session_(session), monitor_(monitor), waiter_(waits, std::move(on_ready)) {}

void ReadAhead::prepare_read() {
  if (!source_.get_socket().has_timestamps()) monitor_.get_arrival_order().collect_events();
}

TimePoint ReadAhead::record_read(size_t byte_count, TimePoint first_time, TimePoint arrival_time,
                                 TimePoint now) {
  monitor_.record_read(now);
  has_unchecked_input_ = true;
  backlog_bytes_ += byte_count;
  last_read_time_ = now;
  last_arrival_time_ = arrival_time;
  const ClientSocket& socket = source_.get_socket();
  if (socket.has_timestamps()) {
    times_.record_read(byte_count, first_time, arrival_time);
    return arrival_time;
  }
  const ArrivalOrder::Times times =
      monitor_.get_arrival_order().take_times(socket.get_descriptor(), times_.is_idle());
  times_.record_read(byte_count, times);
  return times.last_time;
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

void ReadAhead::join_round(std::shared_ptr<const CloseMonitor::Round> round) {
  if (is_in_round()) return;
  participation_ = std::make_unique<Participation>(Participation{.round = std::move(round)});
  has_step_ = true;
  if (!participation_->round->follows_pause) return;
  const ClientSocket::Timing timing = source_.get_socket().get_timing();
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
  const std::optional<WriteSequencer::Registration>& registration = participation_->registration;
  if (!registration) {
    const bool is_searching = continue_search(now);
    if (participation_->login_request_count < kMaxLoginRequests && source_.execute_login(now)) {
      ++participation_->login_request_count;
      has_step_ = true;
      return;
    }
    if (is_searching) return;
    make_registration(now);
  }
  if (registration &&
      session_.register_writes(source_.get_input().substr(0, participation_->input_bytes), *registration))
    return;
  if (registration && registration->has_peer_closed)
    monitor_.unwatch_socket(source_.get_socket().get_descriptor());
  participation_.reset();
  update(now);
}

void ReadAhead::make_registration(TimePoint now) {
  const CloseMonitor::Round& round = *participation_->round;
  Source::Status status = source_.get_status();
  const ClientSocket& socket = source_.get_socket();
  const std::optional<TimePoint> partial_time = times_.get_partial_request_time();
  const std::optional<TimePoint> waiting_time = partial_time ? partial_time : status.arrival_time;
  TimePoint arrival_time = waiting_time.value_or(last_arrival_time_);
  size_t newer_bytes = 0;
  // A connection that has sent since the round's start was open then, and its close belongs to the next
  // round.
  if (status.has_peer_closed && socket.has_timestamps())
    status.has_peer_closed = estimate_write_time({arrival_time, last_arrival_time_}).time < round.start_time;
  if (!status.has_peer_closed) {
    // An open connection may still be abandoned. On a Unix socket, its input can be as old as the pause.
    if (!socket.has_timestamps()) arrival_time = TimePoint::min();
    if (waiting_time.value_or(TimePoint::max()) >= round.start_time || status.has_blocked_replies ||
        status.needs_input || now < arrival_time + PendingWrites::kMinRetryDelay)
      return;
    // But the requests that have begun since the round's start may retry a write that the round lacks.
    newer_bytes = source_.count_bytes_since(round.start_time);
  }
  const std::string_view input = source_.get_input();
  const size_t first_request_bytes = session_.measure_first_request(input);
  participation_->input_bytes = std::max(subtract_saturating(input.size(), newer_bytes),
                                         times_.is_request_start_dated() ? first_request_bytes : 0);
  const InputTimes::Estimate estimate = estimate_write_time(
      {arrival_time, last_arrival_time_, first_request_bytes == input.size(), source_.is_plaintext()});
  // ArrivalOrder shows only that input has arrived before the end of a pause, and not how long before.
  const auto is_overdue = [&](const Pause& pause) {
    const bool is_at_end = !pause.is_idle && estimate.time < pause.end_time + PauseDetector::kMinPause;
    const TimePoint time = !socket.has_timestamps() && is_at_end ? pause.start_time : estimate.time;
    return pause.get_delay(time) >= WriteSequencer::kMinAbandonedDelay;
  };
  participation_->registration = {
      .rank = {round.sequence, !status.has_peer_closed, estimate.time, socket.get_accept_index()},
      .arrival_time = arrival_time,
      .has_peer_closed = status.has_peer_closed,
      .is_unordered =
          status.has_peer_closed && round.follows_pause && std::ranges::any_of(round.pauses, is_overdue),
      .interval = estimate.interval};
  // No write runs before those of a lower rank are in the table.
  awaited_round_ = round.number;
  has_unchecked_input_ &= newer_bytes > 0;
}

InputTimes::Estimate ReadAhead::estimate_write_time(const InputTimes::Input& input) {
  const ClientSocket& socket = source_.get_socket();
  if (!socket.has_timestamps()) {
    prepare_read();
    return times_.estimate_unix_time(input, monitor_.get_arrival_order().take_times(socket.get_descriptor()));
  }
  // Without a pause, a close follows its bytes by less than the resolution of that interval.
  const PendingWrites::Interval data_interval =
      participation_->round->follows_pause ? socket.get_timing().receive_interval : PendingWrites::Interval();
  return times_.estimate_tcp_time(input, data_interval);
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
