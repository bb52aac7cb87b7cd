#include "frontend/connection/connection.h"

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
// A socket with fewer unread bytes has an open receive window, so its client is not held back.
constexpr size_t kMinBlockingBytes = 16 * kKiB;
// The most that a client's kernel is taken to hold back.
constexpr size_t kMaxReadAheadBytes = 8 * kMiB;
// Bytes that a window has held back arrive within this time of the read that opens it.
constexpr Duration kHeldBytesDelay = std::chrono::milliseconds(3);
// The time for which a registered write may wait for the rest of its value.
constexpr Duration kRegisteredValueTimeout = std::chrono::seconds(1);
constexpr Duration kWriteRetryInterval = std::chrono::microseconds(300);

}  // namespace

Connection::Connection(std::unique_ptr<ClientSocket> socket, const SessionContext& context,
                       WorkerState& worker, RemoteWindow& remote_window, Session::Callbacks callbacks,
                       std::function<void()> on_runnable)
    : socket_(std::move(socket)),
      context_(context),
      worker_(worker),
      session_(context, *this, std::move(callbacks)),
      remote_share_(remote_window, std::move(on_runnable)),
      request_timer_(context.get_counters().request_states) {}

void Connection::record_events(uint32_t events) {
  has_close_event_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_close_event_;
  if ((events & EPOLLIN) != 0) arrivals_.record_readable(worker_.poll_time);
  is_writable_ |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
  disable_unsent_limit_if_blocked();
}

// A client that sends a whole pipeline before it reads would otherwise wait for the server, and the server
// for it.
void Connection::disable_unsent_limit_if_blocked() {
  if (is_writable_ || !has_unsent_limit_ || count_readable_bytes(kMinBlockingBytes) < kMinBlockingBytes)
    return;
  has_unsent_limit_ = false;
  socket_->set_unsent_limit(false);
}

bool Connection::is_runnable() const {
  if (is_closed() || is_suspended() || remote_share_.is_waiting() || !is_writable_) return false;
  return is_readable_ || has_short_write_ || state_ != Session::State::kNeedsInput;
}

RequestState Connection::get_request_state() const {
  if (is_runnable()) return RequestState::kWorkerQueue;
  if (is_blocked()) return RequestState::kCacheSlot;
  if (is_awaiting_remote()) return RequestState::kRemoteRead;
  if (state_ == Session::State::kAwaitsWrite || session_.awaits_copy_lock())
    return RequestState::kPendingWrite;
  if (state_ == Session::State::kAwaitsFill) return RequestState::kFill;
  if (remote_share_.is_waiting()) return RequestState::kRemoteWindow;
  return is_replying() || !input_.empty() ? RequestState::kClientSocket : RequestState::kIdle;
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
  const uint64_t initial_bytes = count_transferred_bytes();
  size_t done_bytes = kTurnWorkBytes;
  if (has_short_write_) send_replies(worker_.output, 0);
  if (free_bytes == 0 && is_writable_) is_writable_ = socket_->is_writable();
  if (is_writable_ && !has_failed_ && state_ != Session::State::kClosed) {
    const bool is_scarce = free_bytes == 0;
    done_bytes += process_input(now, {.work_bytes = work_bytes,
                                      .output_bytes = is_scarce ? kSmallBufferBytes : work_bytes,
                                      .input_bytes = is_scarce ? kMinReadBytes : kMaxReadBytes,
                                      .deadline = now + worker_.slice_length});
    if (is_awaiting_remote()) {  // One send then takes the replies before and after the remote read.
      retain_replies(worker_.output, 0, worker_.output.size());
    } else {
      send_replies(worker_.output, 0);
    }
  }
  const bool awaits_client = !is_writable_ || (state_ == Session::State::kNeedsInput && !is_readable_);
  if (!is_writable_ && !has_peer_closed()) session_.withdraw_writes();
  delay_start_ =
      awaits_client && !session_.has_registered_writes() ? TimePoint::max() : std::min(delay_start_, now);
  done_bytes += count_transferred_bytes() - initial_bytes;
  const bool is_idle = state_ == Session::State::kNeedsInput && is_writable_ && !is_readable_ &&
                       !session_.has_partial_value() && !has_long_line();
  jobs_.add_work(done_bytes);
  if (is_idle) jobs_.finish_job();
  if (is_idle && !std::exchange(has_unsent_limit_, true)) socket_->set_unsent_limit(true);
  disable_unsent_limit_if_blocked();
  if (!is_writable_) {  // Other clients' appends must not wait for this one to read.
    if (session_.awaits_copy_lock()) resume();
    session_.release_copy_lock();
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
      const bool uses_minimum_read = expects_large_value_ || session_.has_partial_value();
      input =
          receive_input(uses_minimum_read ? kMinReadBytes : std::min(limits.input_bytes, limits.work_bytes));
      if (input == nullptr) break;
    }
    const Session::Progress progress =
        session_.process_requests(*input, worker_.output, now, get_unix_time(), limits);
    state_ = progress.state;
    hidden_bytes += progress.work_bytes;
    if (progress.streamed_value_bytes > 0 || progress.request_count > 0) {
      expects_large_value_ = progress.streamed_value_bytes > kMaxReadBytes / 2;
    }
    retain_input(*input);
    if (arrivals_.keep_last_bytes(state_ == Session::State::kNeedsInput ? 0 : input_.size()))
      session_.record_input(arrivals_.get_oldest_time());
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
  session_.withdraw_writes();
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
  if (!is_readable_) return 0;
  const auto [result, wall_time] = socket_->receive_bytes(destination);
  has_ended_ |= result == 0 || (result < 0 && errno != EAGAIN);
  const size_t received_bytes = std::max<ssize_t>(result, 0);
  const TimePoint now = Clock::now();
  const TimePoint kernel_time =
      wall_time ? std::min(TimePoint(*wall_time - worker_.wall_clock_offset), now) : now;
  arrivals_.record_read(received_bytes, kernel_time, received_bytes < destination.size());
  if (received_bytes > 0) {
    last_receive_time_ = now;
    request_timer_.record_arrival(kernel_time);
    session_.record_input(arrivals_.get_oldest_time());
  }
  // The end of the stream follows the readable bytes without another event.
  is_readable_ = received_bytes == destination.size() || (has_close_event_ && received_bytes > 0);
  readable_bytes_ = subtract_saturating(readable_bytes_, received_bytes);
  context_.get_counters().bytes_read.add(received_bytes);
  return received_bytes;
}

size_t Connection::read_ahead() {
  const size_t initial_bytes = input_.size();
  const size_t max_tenant_bytes = context_.policy->get_config().max_buffered_bytes / 2;
  while (is_readable_ && input_.size() < kMaxReadAheadBytes &&
         context_.tenant.get_buffered_bytes() + (input_.size() - initial_bytes) < max_tenant_bytes) {
    char* tail = worker_.input.reserve_tail(kMaxReadBytes);
    const size_t received_bytes = receive_bytes({tail, kMaxReadBytes});
    if (received_bytes > 0) input_.append({tail, received_bytes});
  }
  const size_t new_bytes = input_.size() - initial_bytes;
  if (new_bytes > 0) socket_->acknowledge_input();
  if (state_ == Session::State::kNeedsInput && (new_bytes > 0 || has_ended_))
    state_ = Session::State::kYielded;
  unscanned_bytes_ += new_bytes;
  return new_bytes;
}

void Connection::register_writes(TimePoint now, bool is_unordered) {
  if ((!is_writable_ || is_waiting_for_client_input()) &&
      now - last_receive_time_ > kRegisteredValueTimeout) {
    session_.withdraw_writes();
    delay_start_ = TimePoint::max();
    return;
  }
  if (!is_writable_ || session_.awaits_round()) return;
  read_ahead();
  if (!session_.awaits_round()) register_received_writes(is_unordered);
}

void Connection::register_received_writes(bool is_unordered) {
  if (has_peer_closed()) read_ahead();
  delay_start_ = std::min(delay_start_, Clock::now());
  session_.register_writes(input_.get_bytes(), std::exchange(unscanned_bytes_, 0), is_unordered);
}

bool Connection::search_for_close(TimePoint now, bool is_first_call) {
  if (is_first_call) search_end_ = now + kHeldBytesDelay;
  if (read_ahead() >= kSmallBufferBytes) search_end_ = now + kHeldBytesDelay;
  return has_peer_closed() || now >= search_end_;
}

TimePoint Connection::get_deadline() {
  if (is_closed()) return {};
  return state_ == Session::State::kAwaitsFill ? session_.get_fill_deadline()
                                               : Clock::now() + kWriteRetryInterval;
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
    const ssize_t result = socket_->send_parts(parts);
    has_failed_ |= result < 0 && errno != EAGAIN;
    sent_bytes = std::max<ssize_t>(result, 0);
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
