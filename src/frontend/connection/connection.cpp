#include "frontend/connection/connection.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

constexpr size_t kMaxReadBytes = 128 * kKiB;
// The requests of one read share a round trip to lenders, and must include all that arrived during the last.
constexpr size_t kMaxReadBytesAfterRemoteRead = kMiB;
constexpr size_t kMinReadBytes = 4 * kKiB;
// Enough for a storage command with the longest key.
constexpr size_t kCommandReadBytes = 384;
// The system calls of a turn, in copied bytes.
constexpr size_t kTurnWorkBytes = 16 * kKiB;
// The most that a client's kernel is taken to hold back.
constexpr size_t kMaxReadAheadBytes = 8 * kMiB;
// Unread bytes can wait for this long after the connection has emptied its socket.
constexpr Duration kMaxBacklogGap = std::chrono::milliseconds(20);

}  // namespace

Connection::Connection(std::unique_ptr<Stream> stream, const ConnectionContext& context,
                       std::function<void()> on_remote_complete, std::function<void()> on_runnable)
    : pacing_waiter_(context.waits,
                     [this] {
                       if (is_closed()) return;
                       record_events(EPOLLOUT, Clock::now());
                       on_runnable_();
                     }),
      stream_(std::move(stream)),
      context_(&context.session),
      worker_(&context.worker),
      on_runnable_(std::move(on_runnable)),
      waiter_(context.waits,
              [this] {
                if (!awaits_wakeup() || is_closed()) return;
                resume();
                on_runnable_();
              }),
      session_(*context_, *this, {std::move(on_remote_complete), waiter_.get_callback()}),
      read_ahead_(*this, session_, context.closes, context.waits,
                  [this] {
                    if (is_closed()) return;
                    read_ahead_.update(Clock::now());
                    on_runnable_();
                  }),
      remote_share_(context.remote_window, on_runnable_),
      request_timer_(context_->get_counters().request_states) {
  stream_->set_writable_callback(pacing_waiter_.get_callback());
}

size_t Connection::get_buffer_budget(size_t limit_bytes, size_t connection_count) {
  return limit_bytes - std::min(connection_count * sizeof(Connection), limit_bytes / 2);
}

void Connection::record_events(uint32_t events, TimePoint now) {
  has_urgent_data_ |= (events & EPOLLPRI) != 0;
  has_close_event_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_close_event_;
  if ((events & EPOLLIN) != 0) {
    arrivals_.record_readable(now);
    if ((is_awaiting_remote() || remote_share_.is_waiting()) && session_.needs_backlog_sample(now))
      session_.record_backlog(input_.get_bytes(), now);
  }
  is_writable_ |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
  disable_unsent_limit_if_blocked();
  if (!can_execute()) read_ahead_.update(now);
}

// A client that sends a whole pipeline before it reads would otherwise wait for the server, and the server
// for it.
void Connection::disable_unsent_limit_if_blocked() {
  constexpr size_t kMinBlockingBytes = ClientSocket::kMinBlockingBytes;
  if (is_writable_ || !has_unsent_limit_ || count_readable_bytes(kMinBlockingBytes) < kMinBlockingBytes)
    return;
  has_unsent_limit_ = false;
  get_socket().set_unsent_limit(false);
}

bool Connection::can_execute() const {
  if (is_closed() || is_delayed() || !is_writable_ || read_ahead_.is_in_round()) return false;
  return is_readable_ || has_short_write_ || state_ != Session::State::kNeedsInput;
}

RequestState Connection::get_request_state() const {
  if (can_execute()) return RequestState::kWorkerQueue;
  if (is_blocked()) return RequestState::kCacheSlot;
  if (is_awaiting_remote()) return RequestState::kRemoteRead;
  if (state_ == Session::State::kAwaitsWrite || session_.awaits_copy_lock())
    return RequestState::kPendingWrite;
  if (state_ == Session::State::kAwaitsFill) return RequestState::kFill;
  if (remote_share_.is_waiting()) return RequestState::kRemoteWindow;
  if (read_ahead_.is_in_round()) return RequestState::kPendingWrite;
  return is_replying() || !input_.empty() ? RequestState::kClientSocket : RequestState::kIdle;
}

// Unread bytes count, so that a line which must wait for its turn leaves them in the kernel.
bool Connection::has_long_line() {
  if (!is_within_line() || input_.size() < kMinReadBytes) return false;
  if (input_.size() > kSmallBufferBytes) return true;
  const size_t missing_bytes = kSmallBufferBytes + 1 - input_.size();
  if (count_readable_bytes(missing_bytes) < missing_bytes) return false;
  std::array<char, kSmallBufferBytes> buffer{};
  return stream_->peek_bytes({buffer.data(), missing_bytes}).find('\n') == std::string_view::npos;
}

void Connection::run_turn(TimePoint now, size_t work_bytes, size_t free_bytes) {
  last_activity_time_ = now;
  const uint64_t initial_bytes = count_transferred_bytes();
  size_t done_bytes = kTurnWorkBytes;
  if (has_short_write_) send_replies(worker_->output, 0);
  if (free_bytes == 0 && is_writable_) is_writable_ = get_socket().is_writable();
  if (is_writable_ && !has_failed_ && state_ != Session::State::kClosed) {
    const bool is_scarce = free_bytes == 0;
    const bool is_new_batch = state_ == Session::State::kNeedsInput;
    const size_t read_bytes = has_read_remotely_
                                  ? std::clamp(free_bytes / 4, kMaxReadBytes, kMaxReadBytesAfterRemoteRead)
                                  : kMaxReadBytes;
    done_bytes += process_input(now, is_scarce ? kMinReadBytes : std::min(read_bytes, work_bytes),
                                {.work_bytes = work_bytes,
                                 .output_bytes = is_scarce ? kSmallBufferBytes : work_bytes,
                                 .input_bytes = is_scarce ? kMinReadBytes : kMaxReadBytes,
                                 .deadline = now + worker_->slice_length});
    has_read_remotely_ =
        is_awaiting_remote() || state_ == Session::State::kDeferred || (has_read_remotely_ && !is_new_batch);
    // One send then takes the replies before and after the remote read. None waits for a second one.
    if (is_awaiting_remote() && is_new_batch) {
      retain_replies(worker_->output, 0, worker_->output.size());
    } else {
      send_replies(worker_->output, 0);
    }
  }
  done_bytes += count_transferred_bytes() - initial_bytes;
  const bool is_idle = state_ == Session::State::kNeedsInput && is_writable_ && !is_readable_ &&
                       !session_.has_partial_value() && !has_long_line();
  jobs_.add_work(done_bytes);
  if (is_idle) jobs_.finish_job();
  if (is_idle && !std::exchange(has_unsent_limit_, true)) get_socket().set_unsent_limit(true);
  disable_unsent_limit_if_blocked();
  if (!is_writable_) {  // Other clients' appends must not wait for this one to read.
    if (session_.awaits_copy_lock()) resume();
    session_.release_copy_lock();
  }
  update_remote_share(free_bytes);
  if (has_failed_ || (state_ == Session::State::kClosed && !has_short_write_)) return close();
  if (state_ == Session::State::kAwaitsFill) waiter_.set_deadline(session_.get_fill_deadline());
  if (is_blocked()) context_->tenant.cache->add_waiter(waiter_.make_weak_callback());
  if (is_drained()) read_ahead_.record_idle();
  read_ahead_.update(now);
}

void Connection::run_read_ahead_step(TimePoint now) {
  read_ahead_.run_step(now);
  jobs_.add_work(kTurnWorkBytes);
}

bool Connection::may_have_backlog(TimePoint now) const {
  return is_writable_ && !is_drained() && (!needs_input() || now - last_activity_time_ < kMaxBacklogGap);
}

// Receives and executes requests until the socket is exhausted or the turn has done enough. Returns the work
// that the socket's byte counts do not show.
size_t Connection::process_input(TimePoint now, size_t read_bytes, const Session::Limits& limits) {
  // Replies that have waited for a remote read are sent before the next requests can start another.
  const bool may_read_again = state_ == Session::State::kNeedsInput;
  const uint64_t initial_bytes = count_transferred_bytes();
  size_t hidden_bytes = 0;
  do {
    ByteBuffer* input = &input_;
    if (state_ == Session::State::kNeedsInput) {
      input =
          receive_input(choose_read_bytes(read_bytes, limits, count_transferred_bytes() == initial_bytes));
      if (input == nullptr) break;
    }
    const Session::Progress progress =
        session_.process_requests(*input, worker_->output, now, get_unix_time(), limits);
    state_ = progress.state;
    hidden_bytes += progress.work_bytes;
    if (progress.streamed_value_bytes > 0 || progress.request_count > 0) {
      expects_large_value_ = progress.streamed_value_bytes > kMaxReadBytes / 2;
    }
    retain_input(*input);
    if (arrivals_.keep_last_bytes(state_ == Session::State::kNeedsInput ? 0 : input_.size()))
      session_.record_input(arrivals_.get_oldest_time());
  } while (may_read_again && state_ == Session::State::kNeedsInput && is_readable_ && is_writable_ &&
           !has_failed_ && worker_->output.size() < limits.output_bytes &&
           (limits.input_bytes == kMaxReadBytes || !has_long_line()) &&
           count_transferred_bytes() - initial_bytes + hidden_bytes + worker_->output.size() <
               limits.work_bytes);
  if (has_ended_ && state_ == Session::State::kNeedsInput) state_ = Session::State::kClosed;
  return hidden_bytes;
}

// The session receives most of a large value by itself. While memory is scarce, a turn starts with the
// command alone, so that a value which has to wait for cache space stays in the kernel.
size_t Connection::choose_read_bytes(size_t max_bytes, const Session::Limits& limits,
                                     bool is_first_read) const {
  const bool is_scarce = limits.input_bytes < kMaxReadBytes;
  if (is_scarce && is_first_read && !has_read_remotely_) return kCommandReadBytes;
  return expects_large_value_ || session_.has_partial_value() ? kMinReadBytes : max_bytes;
}

// By all connections of the group.
uint64_t Connection::count_transferred_bytes() const {
  const WorkerCounters& counters = context_->get_counters();
  return counters.bytes_read.get_value() + counters.bytes_written.get_value();
}

bool Connection::is_movable() const {
  return state_ == Session::State::kNeedsInput && can_execute() && !has_short_write_ && !has_peer_closed() &&
         !session_.has_partial_value() && !session_.has_registered_writes() && !stream_->is_paced();
}

void Connection::set_context(const ConnectionContext& context, TimePoint now) {
  context_ = &context.session;
  worker_ = &context.worker;
  session_.set_context(context.session);
  waiter_.set_queue(context.waits);
  pacing_waiter_.set_queue(context.waits);
  read_ahead_.set_queue(context.waits);
  remote_share_.set_window(context.remote_window);
  request_timer_.set_counters(context_->get_counters().request_states, now);
  stream_->get_socket().set_tenant_count(context_->get_counters().open_connections);
}

void Connection::close() {
  stream_.reset();
  session_.withdraw_writes();
  read_ahead_.stop();
  waiter_.cancel_deadline();
  input_.release();
  output_.release();
  if (!is_awaiting_remote()) remote_share_.release_bytes();
}

// Turns do not show all activity: the kernel sends replies by itself, and after a pause of the server it has
// events that the worker has not seen yet.
bool Connection::is_inactive_for(Duration duration, TimePoint now) {
  if (now - last_activity_time_ < duration) return false;
  const bool is_ready = is_writable_ ? get_socket().count_unread_bytes() > 0 : get_socket().is_writable();
  const ClientSocket::Timing timing = is_ready ? ClientSocket::Timing() : get_socket().get_timing();
  last_activity_time_ =
      std::max(last_activity_time_, now - std::min(timing.time_since_receive, timing.time_since_send));
  return now - last_activity_time_ >= duration;
}

bool Connection::is_excluded() const {
  return !is_closed() && (!stream_->is_admitted_by(*context_->policy) || session_.has_revoked_credential());
}

// A short leftover joins the new bytes in the worker's buffer. A long one stays, so that each of its bytes is
// copied a bounded number of times.
ByteBuffer* Connection::receive_input(size_t max_bytes) {
  ByteBuffer& shared = worker_->input;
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
  if (readable_bytes_ < max_bytes) readable_bytes_ = stream_->count_readable_bytes(max_bytes);
  return std::min(readable_bytes_, max_bytes);
}

size_t Connection::receive_bytes(std::span<char> destination) {
  if (!is_readable_) return 0;
  const auto [result, wall_time, is_truncated] = stream_->read_bytes(destination);
  has_ended_ |= result == 0 || (result < 0 && errno != EAGAIN);
  const size_t received_bytes = std::max<ssize_t>(result, 0);
  const TimePoint now = Clock::now();
  const TimePoint kernel_time =
      wall_time ? std::min(TimePoint(*wall_time - worker_->wall_clock_offset), now) : now;
  arrivals_.record_read(received_bytes, kernel_time, received_bytes < destination.size() && !is_truncated);
  if (received_bytes > 0) {
    read_ahead_.record_read(received_bytes, kernel_time, now);
    session_.record_read(kernel_time);
    request_timer_.record_arrival(kernel_time);
    session_.record_input(arrivals_.get_oldest_time());
  }
  // The end of the stream follows the readable bytes without another event.
  is_readable_ = received_bytes == destination.size() || is_truncated ||
                 ((has_close_event_ || has_urgent_data_) && received_bytes > 0);
  readable_bytes_ = subtract_saturating(readable_bytes_, received_bytes);
  context_->get_counters().bytes_read.add(received_bytes);
  return received_bytes;
}

ReadAhead::Source::Status Connection::get_status() const {
  return {.is_delayed = is_delayed(),
          .needs_input = needs_input(),
          .has_blocked_replies = !is_writable_,
          .has_unread_bytes = is_readable_,
          .has_peer_closed = has_peer_closed(),
          .arrival_time =
              arrivals_.has_waiting_bytes() ? std::optional(arrivals_.get_oldest_time()) : std::nullopt};
}

// Without memory, it reads one command at a time up to kMinReadBytes, and stops at a value that exceeds that.
size_t Connection::choose_read_ahead_bytes() {
  const TenantContext& tenant = context_->tenant;
  const size_t limit_bytes = get_buffer_budget(context_->policy->get_config().max_buffered_bytes / 2,
                                               tenant.count_open_connections());
  if (session_.is_authenticated() && tenant.get_buffered_bytes() + input_.size() < limit_bytes)
    return kMaxReadBytes;
  const size_t max_bytes = subtract_saturating(kMinReadBytes, input_.size());
  if (max_bytes == 0) return 0;
  const size_t missing_bytes = session_.count_missing_bytes(input_.get_bytes());
  return missing_bytes <= max_bytes ? std::min(missing_bytes + kCommandReadBytes, max_bytes) : 0;
}

size_t Connection::extend_input() {
  if (!is_readable_ || input_.size() >= kMaxReadAheadBytes || state_ == Session::State::kClosed) return 0;
  const size_t max_bytes = choose_read_ahead_bytes();
  if (max_bytes == 0) return 0;
  char* tail = worker_->input.reserve_tail(max_bytes);
  const size_t received_bytes = receive_bytes({tail, max_bytes});
  if (received_bytes > 0) {
    input_.append({tail, received_bytes});
    get_socket().acknowledge_input();
  }
  if (state_ == Session::State::kNeedsInput && (received_bytes > 0 || has_ended_))
    state_ = Session::State::kYielded;
  return received_bytes;
}

// Sends output_ and then `replies`, as far as the socket takes them.
size_t Connection::send_replies(ReplyBuffer& replies, size_t repeatable_bytes) {
  std::vector<iovec>& parts = worker_->parts;
  parts.clear();
  const auto add_part = [&](std::string_view part) {
    if (!part.empty()) parts.push_back({const_cast<char*>(part.data()), part.size()});
  };
  add_part(output_.get_bytes());
  replies.visit_parts(add_part);
  if (parts.empty() && !stream_->has_unsent_bytes()) return 0;
  size_t sent_bytes = 0;
  if (is_writable_) {
    const ssize_t result = stream_->write_parts(parts);
    has_failed_ |= result < 0 && errno != EAGAIN;
    sent_bytes = std::max<ssize_t>(result, 0);
    context_->get_counters().bytes_written.add(sent_bytes);
  }
  is_writable_ = sent_bytes == output_.size() + replies.size() && !stream_->has_unsent_bytes();
  const size_t sent_output_bytes = std::min(sent_bytes, output_.size());
  if (sent_output_bytes > 0) {
    output_.consume(sent_output_bytes);
    if (output_.empty()) output_.release();
  }
  sent_bytes -= sent_output_bytes;
  const size_t dropped_bytes = std::min(repeatable_bytes, replies.size() - sent_bytes);
  retain_replies(replies, sent_bytes, replies.size() - dropped_bytes);
  has_short_write_ = !output_.empty() || stream_->has_unsent_bytes();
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
