#include "frontend/connection.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// Also bounds the requests that share a round trip to lenders.
constexpr size_t kMaxReadBytes = 128 * kKiB;
constexpr size_t kMinReadBytes = 4 * kKiB;
// The system calls of a turn, in copied bytes.
constexpr size_t kTurnWorkBytes = 16 * kKiB;
// A turn ends with the first request that finishes after this time.
constexpr Duration kMaxTurnTime = std::chrono::milliseconds(1);
// A socket with fewer unread bytes has an open receive window, so its client is not held back.
constexpr size_t kMinBlockingBytes = 16 * kKiB;
// A sender that a window has held back delivers kMinLookaheadBytes in each InputArrival::get_backlog_delay.
// It doubles its rate with each round trip, so it needs few of them. Those after a stall are not counted.
constexpr size_t kMinLookaheadBytes = 8 * kKiB;
constexpr uint8_t kMaxLookaheadWaits = 32;

}  // namespace

Connection::Connection(std::unique_ptr<ClientSocket> socket, const SessionContext& context,
                       WorkerState& worker, RemoteWindow& remote_window, Session::Callbacks callbacks,
                       std::function<void()> on_runnable)
    : socket_(std::move(socket)),
      context_(context),
      worker_(worker),
      session_(context, *this, std::move(callbacks)),
      remote_share_(remote_window, std::move(on_runnable)) {}

void Connection::record_events(uint32_t events) {
  has_close_event_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_close_event_;
  is_writable_ |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
  lift_unsent_limit();
}

// A client that sends a whole pipeline before it reads would otherwise wait for the server, and the server
// for it.
void Connection::lift_unsent_limit() {
  if (is_writable_ || !has_unsent_limit_ || count_readable_bytes(kMinBlockingBytes) < kMinBlockingBytes)
    return;
  has_unsent_limit_ = false;
  socket_->set_unsent_limit(false);
}

bool Connection::is_runnable() const {
  if (is_closed() || is_suspended() || remote_share_.is_waiting() || !is_writable_) return false;
  return is_readable_ || has_short_write_ || state_ != Session::State::kNeedsInput;
}

// Unread bytes count, so that a line which must wait for its turn leaves them in the kernel.
bool Connection::has_long_line() {
  if (!is_within_line() || input_.size() < kMinReadBytes) return false;
  if (input_.size() > kSmallBufferBytes) return true;
  const size_t missing_bytes = kSmallBufferBytes + 1 - input_.size();
  if (count_readable_bytes(missing_bytes) < missing_bytes) return false;
  std::array<char, kSmallBufferBytes> buffer{};
  return socket_->peek_bytes({buffer.data(), missing_bytes}).find('\n') == std::string_view::npos;
}

void Connection::run_turn(TimePoint now, size_t work_bytes, size_t free_bytes) {
  last_activity_time_ = now;
  has_replied_ = is_confirmed_open_ = false;
  const uint64_t initial_bytes = count_transferred_bytes();
  size_t done_bytes = kTurnWorkBytes;
  if (has_short_write_) send_replies(worker_.output, 0);
  if (free_bytes == 0 && is_writable_) is_writable_ = socket_->is_writable();
  if (lookahead_.phase ==
      Lookahead::Phase::kRunning) {  // Each attempt of the waiting write would leave its record in the log.
    read_ahead(work_bytes);
  } else if (is_writable_ && !has_failed_ && state_ != Session::State::kClosed) {
    const bool is_scarce = free_bytes == 0;
    done_bytes += process_input(now, {.work_bytes = work_bytes,
                                      .output_bytes = is_scarce ? kSmallBufferBytes : work_bytes,
                                      .input_bytes = is_scarce ? kMinReadBytes : kMaxReadBytes,
                                      .deadline = now + kMaxTurnTime});
    if (is_awaiting_remote()) {  // One send then takes the replies before and after the remote read.
      retain_replies(worker_.output, 0, worker_.output.size());
    } else {
      send_replies(worker_.output, 0);
    }
    if (state_ == Session::State::kNeedsPeerState) read_ahead(work_bytes);
  }
  arrival_.end_turn(*socket_, session_.get_pending_poll(), has_replied_);
  done_bytes += count_transferred_bytes() - initial_bytes;
  const bool is_idle = state_ == Session::State::kNeedsInput && is_writable_ && !is_readable_ &&
                       !session_.has_upload() && !has_long_line();
  jobs_.add_work(done_bytes);
  if (is_idle) jobs_.finish_job();
  if (is_idle && !std::exchange(has_unsent_limit_, true)) socket_->set_unsent_limit(true);
  lift_unsent_limit();
  if (!is_writable_) {  // Other clients' appends must not wait for this one to read.
    if (session_.awaits_copy_lease()) resume();
    session_.release_copy_lease();
  }
  update_remote_share(free_bytes);
  if (has_failed_ || (state_ == Session::State::kClosed && !has_short_write_)) close();
}

// Receives and executes requests until the socket is exhausted or the turn has done enough. Returns the work
// that the socket's byte counts do not show.
size_t Connection::process_input(TimePoint now, const Session::Limits& limits) {
  // Replies that have waited for a remote read are sent before the next requests can start another.
  const bool may_read_again = state_ == Session::State::kNeedsInput;
  const uint64_t initial_bytes = count_transferred_bytes();
  size_t hidden_bytes = 0;
  do {
    ByteBuffer* input = &input_;
    if (state_ == Session::State::kNeedsInput) {
      // The session receives most of a large value by itself.
      const bool reads_little = expects_large_value_ || session_.has_upload();
      input = receive_input(reads_little ? kMinReadBytes : std::min(limits.input_bytes, limits.work_bytes));
      if (input == nullptr) break;
    }
    const Session::Progress progress =
        session_.process_requests(*input, worker_.output, now, get_unix_time(), limits);
    state_ = progress.state;
    hidden_bytes += progress.work_bytes;
    arrival_.add_requests(progress.request_count + progress.unexecuted_count);
    if (progress.upload_bytes > 0 || progress.request_count > 0) {
      expects_large_value_ = progress.upload_bytes > kMaxReadBytes / 2;
    }
    retain_input(*input);
  } while (may_read_again && state_ == Session::State::kNeedsInput && is_readable_ && is_writable_ &&
           !has_failed_ && worker_.output.size() < limits.output_bytes &&
           (limits.input_bytes == kMaxReadBytes || !has_long_line()) &&
           count_transferred_bytes() - initial_bytes + hidden_bytes + worker_.output.size() <
               limits.work_bytes);
  if (has_ended_ && state_ == Session::State::kNeedsInput) state_ = Session::State::kClosed;
  return hidden_bytes;
}

// By all connections of the group.
uint64_t Connection::count_transferred_bytes() const {
  const WorkerCounters& counters = context_.get_counters();
  return counters.bytes_read.get_value() + counters.bytes_written.get_value();
}

void Connection::close() {
  socket_.reset();
  input_.release();
  output_.release();
  if (!is_awaiting_remote()) remote_share_.release_bytes();
}

// Turns do not show all activity: the kernel sends replies by itself, and after a pause of the server it has
// events that the worker has not seen yet.
bool Connection::is_inactive_for(Duration duration, TimePoint now) {
  if (now - last_activity_time_ < duration) return false;
  const bool is_ready = is_writable_ ? socket_->count_readable_bytes() > 0 : socket_->is_writable();
  last_activity_time_ = is_ready ? now : std::max(last_activity_time_, now - socket_->get_idle_time());
  return now - last_activity_time_ >= duration;
}

bool Connection::is_excluded() const {
  return !is_closed() &&
         (!context_.policy->allows_address(socket_->get_address()) || session_.has_revoked_credential());
}

// A short leftover joins the new bytes in the worker's buffer. A long one stays, so that each of its bytes is
// copied a bounded number of times.
ByteBuffer* Connection::receive_input(size_t max_bytes) {
  ByteBuffer& shared = worker_.input;
  const bool moves_input = input_.size() <= kSmallBufferBytes;
  if (moves_input && !input_.empty()) shared.append(input_.get_bytes());
  char* tail = shared.reserve_tail(max_bytes);
  const size_t received_bytes = receive_bytes({tail, max_bytes});
  if (received_bytes == 0) {
    shared.clear();
    return nullptr;
  }
  if (!moves_input) {
    input_.append({tail, received_bytes});
    return &input_;
  }
  input_.release();
  shared.commit_tail(tail + received_bytes);
  return &shared;
}

void Connection::retain_input(ByteBuffer& input) {
  if (&input == &input_ ? input_.capacity() <= 2 * input_.size() : input.empty()) return;
  ByteBuffer retained;
  if (!input.empty()) retained.append(input.get_bytes());
  input.clear();
  input_ = std::move(retained);
}

size_t Connection::count_readable_bytes(size_t max_bytes) {
  if (!is_readable_) return 0;
  if (readable_bytes_ < max_bytes) readable_bytes_ = socket_->count_readable_bytes();
  return std::min(readable_bytes_, max_bytes);
}

size_t Connection::receive_bytes(std::span<char> destination) {
  Arrival arrival;
  TimePoint arrival_time;
  const size_t received_bytes = read_socket(destination, arrival, arrival_time);
  if (received_bytes == 0) return 0;
  session_.record_input(arrival, arrival_time);
  lookahead_ = {};
  is_confirmed_open_ = false;
  return received_bytes;
}

size_t Connection::read_socket(std::span<char> destination, Arrival& arrival, TimePoint& arrival_time) {
  if (!is_readable_) return 0;
  arrival = arrival_.begin_read(*socket_, session_.get_pending_poll() != kNoPoll);
  const auto [result, wall_time] = socket_->receive_bytes(destination);
  has_ended_ |= result == 0 || (result < 0 && errno != EAGAIN);
  const size_t received_bytes = std::max<ssize_t>(result, 0);
  const TimePoint now = Clock::now();
  arrival_time = wall_time ? std::min(TimePoint(*wall_time - worker_.wall_clock_offset), now) : now;
  arrival_.end_read(*socket_, received_bytes, received_bytes < destination.size(), now - arrival_time);
  // The end of the stream follows the readable bytes without another event.
  is_readable_ = received_bytes == destination.size() || (has_close_event_ && received_bytes > 0);
  readable_bytes_ = subtract_saturating(readable_bytes_, received_bytes);
  context_.get_counters().bytes_read.add(received_bytes);
  return received_bytes;
}

Connection::PeerState Connection::get_peer_state() const {
  if (has_ended_ || has_failed_ || socket_->get_monitored_state().has_closed) return PeerState::kClosed;
  if (lookahead_.phase == Lookahead::Phase::kExhausted || is_confirmed_open_) return PeerState::kOpen;
  const bool has_unread_bytes = is_readable_ || socket_->get_monitored_state().unread_poll != kNoPoll;
  return has_unread_bytes || arrival_.has_backlog() || arrival_.has_pipeline(context_.batch.size())
             ? PeerState::kUnknown
             : PeerState::kOpen;
}

bool Connection::detect_close() {
  if (!socket_->has_peer_closed()) return false;
  socket_->get_monitored_state().has_closed = true;
  return true;
}

bool Connection::confirm_open() {
  socket_->acknowledge_input();
  if (detect_close()) return false;
  const size_t unread_bytes = socket_->count_readable_bytes();
  is_confirmed_open_ = lookahead_.phase == Lookahead::Phase::kDrained
                           ? unread_bytes < InputArrival::kMinBacklogBytes
                           : !arrival_.has_backlog(unread_bytes);
  return is_confirmed_open_;
}

// Reads the rest of a backlog into input_, since the client's close can arrive only after it. The client
// counts as open once its bytes slow down, or exceed what its kernel can have held back. After a stall, a
// pause within a request is taken for the network's: see InputArrival.
void Connection::read_ahead(size_t max_bytes) {
  // The write history does not reduce this space: a lookahead that ends early admits abandoned writes.
  const auto has_space = [&] {
    return lookahead_.remaining_bytes > 0 &&
           context_.tenant.get_buffered_bytes() < context_.policy->get_config().max_buffered_bytes / 2;
  };
  using Phase = Lookahead::Phase;
  if (lookahead_.phase == Phase::kNone)
    lookahead_.remaining_bytes = socket_->count_readable_bytes() + InputArrival::kMaxHeldBytes;
  if (std::exchange(lookahead_.phase, Phase::kRunning) != Phase::kRunning) lookahead_.has_waited = false;
  is_readable_ = true;
  size_t turn_bytes = 0;
  // Once the close has arrived, the rest stays in the kernel, which leaves the space to other lookaheads.
  while (is_readable_ && !detect_close() && has_space() && turn_bytes < max_bytes) {
    Arrival arrival;
    TimePoint arrival_time;
    char* tail = worker_.input.reserve_tail(kMaxReadBytes);
    const size_t received_bytes = read_socket({tail, kMaxReadBytes}, arrival, arrival_time);
    input_.append({tail, received_bytes});
    turn_bytes += received_bytes;
    lookahead_.received_bytes += received_bytes;
    lookahead_.remaining_bytes = subtract_saturating(lookahead_.remaining_bytes, received_bytes);
  }
  const bool has_slowed =
      !is_readable_ && lookahead_.has_waited && lookahead_.received_bytes < kMinLookaheadBytes;
  const bool is_delayed = expects_delayed_bytes(turn_bytes);
  if (has_slowed && !is_delayed) {
    lookahead_.phase = Phase::kDrained;
  } else if (get_peer_state() == PeerState::kClosed || !has_space() ||
             lookahead_.wait_count == kMaxLookaheadWaits) {
    lookahead_.phase = Phase::kExhausted;
  }
  if (lookahead_.phase != Phase::kRunning || is_readable_) {
    state_ = Session::State::kYielded;
  } else {
    state_ = Session::State::kNeedsPeerState;
    if (turn_bytes > 0) socket_->acknowledge_input();
    if (has_slowed || arrival_.is_after_stall()) {
      session_.release_copy_lease();  // Other clients' appends must not wait for this one's network.
    } else {
      ++lookahead_.wait_count;
    }
    lookahead_.has_waited = true;
    lookahead_.received_bytes = 0;
  }
}

bool Connection::expects_delayed_bytes(size_t new_bytes) {
  const bool is_after_stall = arrival_.is_after_stall();
  std::optional<RequestScanner>& scanner = lookahead_.scanner;
  if (!scanner && is_after_stall) scanner.emplace(session_.get_decoder(), input_.size() - new_bytes);
  if (scanner) scanner->scan_input(input_.get_bytes(), new_bytes, context_.batch);
  return is_after_stall && scanner->has_incomplete_request();
}

TimePoint Connection::get_deadline() {
  if (is_closed()) return {};
  return state_ == Session::State::kAwaitsFill ? session_.get_fill_deadline()
                                               : Clock::now() + arrival_.get_backlog_delay(*socket_);
}

// Sends output_ and then `replies`, as far as the socket takes them.
size_t Connection::send_replies(ReplyBuffer& replies, size_t repeatable_bytes) {
  std::vector<iovec>& parts = worker_.parts;
  parts.clear();
  const auto add_part = [&](std::string_view part) {
    if (!part.empty()) parts.push_back({const_cast<char*>(part.data()), part.size()});
  };
  add_part(output_.get_bytes());
  replies.visit_parts(add_part);
  if (parts.empty()) return 0;
  size_t sent_bytes = 0;
  if (is_writable_) {
    arrival_.begin_reply(*socket_, context_.batch.size());
    const ssize_t result = socket_->send_parts(parts);
    has_failed_ |= result < 0 && errno != EAGAIN;
    sent_bytes = std::max<ssize_t>(result, 0);
    has_replied_ |= sent_bytes > 0;
    context_.get_counters().bytes_written.add(sent_bytes);
  }
  is_writable_ = sent_bytes == output_.size() + replies.size();
  const size_t sent_output_bytes = std::min(sent_bytes, output_.size());
  if (sent_output_bytes > 0) {
    output_.consume(sent_output_bytes);
    if (output_.empty()) output_.release();
  }
  sent_bytes -= sent_output_bytes;
  const size_t dropped_bytes = std::min(repeatable_bytes, replies.size() - sent_bytes);
  retain_replies(replies, sent_bytes, replies.size() - dropped_bytes);
  has_short_write_ = !output_.empty();
  return dropped_bytes;
}

// Appends that range of `replies` to output_, and clears `replies`.
void Connection::retain_replies(ReplyBuffer& replies, size_t first_offset, size_t end_offset) {
  if (first_offset < end_offset) {
    output_.reserve_tail(end_offset - first_offset);
    size_t offset = 0;
    replies.visit_parts([&](std::string_view part) {
      const size_t first = std::clamp(first_offset, offset, offset + part.size());
      output_.append(
          part.substr(first - offset, std::clamp(end_offset, first, offset + part.size()) - first));
      offset += part.size();
    });
  }
  replies.clear();
}

bool Connection::reserve_remote_bytes(size_t byte_count, bool repeats_request) {
  if (repeats_request && remote_share_.is_held()) return true;
  return is_writable_ && remote_share_.try_acquire_bytes(jobs_.get_level(byte_count), byte_count);
}

// A connection keeps its share only while nothing but the server delays it.
void Connection::update_remote_share(size_t free_bytes) {
  if (remote_share_.is_waiting() && is_writable_) return;
  if (is_awaiting_remote() || is_runnable()) {
    remote_share_.shrink_to(session_.get_needed_remote_bytes());
    return;
  }
  if (session_.get_remote_bytes() > free_bytes) session_.drop_remote_items();
  remote_share_.release_bytes();
}

}  // namespace memtide
