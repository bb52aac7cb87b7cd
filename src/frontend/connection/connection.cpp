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
// Requests for remote items, which are short, are read this far ahead. Large values stay in the kernel.
constexpr size_t kMaxPrefetchedInputBytes = kMiB;
constexpr size_t kSmallBufferBytes = Session::kSmallBufferBytes;
// While memory is scarce, a turn has the budget to execute all that it reads.
constexpr size_t kScarceWorkBytes = 256 * kKiB;
// The most that it then sends at once without reserve_reply_bytes: its output limit, and one more reply.
constexpr size_t kScarceReplyBytes = 2 * kSmallBufferBytes;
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
                       std::function<void()> on_runnable)
    : pacing_waiter_(context.waits,
                     [this] {
                       record_events(EPOLLOUT, Clock::now());
                       on_runnable_();
                     }),
      stream_(std::move(stream)),
      context_(&context.session),
      worker_(&context.worker),
      on_runnable_(std::move(on_runnable)),
      waiter_(context.waits, [this] { end_wait(); }),
      session_(*context_, *this, {[this] { end_wait(); }, waiter_.get_callback()}),
      read_ahead_(*this, session_, context.closes, context.waits,
                  [this] {
                    read_ahead_.update(Clock::now());
                    on_runnable_();
                  }),
      input_bytes_(context_->tenant.buffers, BufferBudget::kInput),
      reply_bytes_(context_->tenant.buffers, BufferBudget::kReplies),
      next_step_bytes_(context_->tenant.buffers, BufferBudget::kInput, waiter_.get_callback()),
      line_bytes_(context_->tenant.buffers, BufferBudget::kOversizedLine, waiter_.get_callback()),
      request_timer_(context_->get_counters().request_states) {
  stream_->set_writable_callback(pacing_waiter_.get_callback());
}

// A hold ends a connection that its client goes on using, and that client must not take a `noreply` delete
// for sent.
Connection::~Connection() {
  if (is_held_ && !is_transferable() && !has_peer_closed()) get_socket().reset_at_close();
}

void Connection::end_wait() {
  if (is_delayed()) state_ = Session::State::kYielded;
  has_prefetch_step_ = false;
  unblock_sender();
  on_runnable_();
}

// The other workers' counts change too often to read them in each turn. So each is taken to have as many
// connections as this one, until the buffers are so full that the count decides.
size_t Connection::get_free_bytes(size_t divisor) const {
  const TenantContext& tenant = context_->tenant;
  const size_t limit_bytes = tenant.buffers.get_max_bytes() / divisor;
  const size_t connection_count =
      tenant.buffers.get_free_bytes(limit_bytes, limit_bytes) == 0
          ? tenant.count_open_connections()
          : context_->get_counters().connections.size() * tenant.worker_counters.size();
  return tenant.buffers.get_free_bytes(limit_bytes,
                                       (connection_count * sizeof(Connection)) + tenant.tls_state_bytes);
}

void Connection::record_events(uint32_t events, TimePoint now) {
  has_urgent_data_ |= (events & EPOLLPRI) != 0;
  has_close_event_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_close_event_;
  if ((events & EPOLLIN) != 0) {
    arrivals_.record_readable(now);
    read_ahead_.record_readable(now);
    has_prefetch_step_ = is_awaiting_remote();
    if ((is_awaiting_remote() || state_ == Session::State::kAwaitsMemory) &&
        session_.needs_backlog_sample(now))
      session_.record_backlog(input_.get_bytes(), now);
  }
  if ((events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0 && !std::exchange(is_writable_, true)) {
    end_line_wait();
    session_.record_client_wait(now);
  }
  unblock_sender();
  if (!can_execute()) read_ahead_.update(now);
}

// A client that sends a whole pipeline or line before it reads would otherwise wait for the server, and the
// server for it.
void Connection::unblock_sender() {
  constexpr size_t kMinBlockingBytes = ClientSocket::kMinBlockingBytes;
  // A window can stay closed for a packet that has been read in part, so any unread byte counts.
  has_line_step_ = !is_writable_ && is_readable_ && session_.is_within_long_line() &&
                   input_.size() < kMaxReadAheadBytes &&
                   input_.get_bytes().find('\n') == std::string_view::npos;
  if (is_writable_ || !has_unsent_limit_ || count_readable_bytes(kMinBlockingBytes) < kMinBlockingBytes)
    return;
  has_unsent_limit_ = false;
  get_socket().set_unsent_limit(false);
}

void Connection::read_rest_of_line() {
  has_line_step_ = false;
  // A line frees its memory only once it is complete, so in turns all would fill the pool and none finish.
  if (!has_line_reservation() &&
      !next_step_bytes_.request(BufferBudget::kInput, kMaxReadBytes, has_begun_line_) &&
      !line_bytes_.request(BufferBudget::kOversizedLine, 1))
    return;
  has_begun_line_ = true;
  if (append_input(kMaxReadBytes) > 0) last_activity_time_ = Clock::now();
  account_buffers();
  end_line_wait();
  unblock_sender();
}

void Connection::end_line_wait() {
  next_step_bytes_.resize(0);
  if (line_bytes_.is_requested()) line_bytes_.resize(0);
}

void Connection::prefetch_items(TimePoint now) {
  has_prefetch_step_ = false;
  if (!is_writable_ || get_free_bytes() == 0 || !session_.may_prefetch(now)) return;
  const auto may_read = [this] { return is_readable_ && input_.size() < kMaxPrefetchedInputBytes; };
  if (may_read()) append_input(kMaxReadBytes);
  has_prefetch_step_ = session_.prefetch_items(input_, now, context_->tenant.cache->get_unix_time()) ||
                       (may_read() && !session_.has_unscanned_input());
}

bool Connection::can_execute() const {
  if (is_delayed() || !is_writable_ || read_ahead_.is_in_round() || is_suspended()) return false;
  return is_readable_ || has_short_write_ || state_ != Session::State::kNeedsInput;
}

RequestState Connection::get_request_state() const {
  if (can_execute()) return RequestState::kWorkerQueue;
  if (is_blocked()) return RequestState::kCacheSlot;
  if (is_awaiting_remote()) return RequestState::kRemoteRead;
  if (state_ == Session::State::kAwaitsWrite || session_.awaits_copy_lock())
    return RequestState::kPendingWrite;
  if (state_ == Session::State::kAwaitsFill) return RequestState::kFill;
  if (next_step_bytes_.is_requested()) return RequestState::kBufferMemory;
  if (state_ == Session::State::kAwaitsMemory) return RequestState::kRemoteWindow;
  if (read_ahead_.is_in_round()) return RequestState::kPendingWrite;
  return is_replying() || !input_.empty() || session_.is_within_long_line() ? RequestState::kClientSocket
                                                                            : RequestState::kIdle;
}

bool Connection::run_turn(TimePoint now, size_t work_bytes) {
  last_activity_time_ = now;
  const uint64_t initial_bytes = count_transferred_bytes();
  const size_t free_bytes = get_free_bytes();
  if (has_short_write_) send_replies(worker_->output, 0);
  is_memory_scarce_ = free_bytes == 0;
  if (!has_failed_ && state_ != Session::State::kClosed && prepare_replies())
    execute_requests(now, work_bytes);
  if (is_writable_ && (is_memory_scarce_ || needs_input())) stream_->cancel_write();
  if (has_failed_ || (state_ == Session::State::kClosed && !has_short_write_)) return false;
  jobs_.add_work(kTurnWorkBytes + count_transferred_bytes() - initial_bytes);
  if (needs_input() && is_writable_ && !session_.has_partial_value() && !session_.is_within_long_line()) {
    jobs_.finish_job();
    if (!std::exchange(has_unsent_limit_, true)) get_socket().set_unsent_limit(true);
  }
  has_begun_line_ &= session_.is_within_long_line();
  release_resources(free_bytes);
  unblock_sender();
  has_prefetch_step_ = is_awaiting_remote() && (is_readable_ || session_.has_unscanned_input());
  if (state_ == Session::State::kAwaitsFill) waiter_.set_deadline(session_.get_fill_deadline());
  if (is_blocked()) context_->tenant.cache->add_waiter(waiter_.make_weak_callback());
  if (is_drained()) read_ahead_.record_idle();
  read_ahead_.update(now);
  return true;
}

bool Connection::prepare_replies() {
  if (is_memory_scarce_ && is_writable_) is_writable_ = stream_->prepare_write(kScarceReplyBytes);
  return is_writable_;
}

void Connection::execute_requests(TimePoint now, size_t work_bytes) {
  const bool is_new_batch = state_ == Session::State::kNeedsInput;
  Session::Limits limits =
      is_memory_scarce_ ? Session::Limits{kScarceWorkBytes, kSmallBufferBytes, kMinReadBytes}
                        : Session::Limits{work_bytes, work_bytes, kMaxReadBytes, now + worker_->slice_length};
  limits.starts_requests = !is_held_ || has_unfinished_requests();
  jobs_.add_work(process_input(now, std::min(limits.input_bytes, work_bytes), limits));
  has_read_remotely_ = is_awaiting_remote() || (has_read_remotely_ && !is_new_batch);
  // One send then takes the replies before and after the remote read. None waits for a second one.
  // A send to a client that has closed can fail, which would end the connection before a write that waits.
  const bool keeps_write = state_ == Session::State::kAwaitsWrite && has_peer_closed() &&
                           output_.size() + worker_->output.size() <= kSmallBufferBytes;
  if ((is_awaiting_remote() && is_new_batch) || keeps_write) {
    retain_replies(worker_->output, 0, worker_->output.size());
  } else {
    send_replies(worker_->output, 0);
  }
}

// A connection keeps what others may wait for only while it runs, or waits for that itself.
void Connection::release_resources(size_t free_bytes) {
  if (!is_writable_ || is_suspended()) {
    if (state_ == Session::State::kAwaitsMemory || is_awaiting_remote() || session_.awaits_copy_lock())
      state_ = Session::State::kYielded;
    session_.release_copy_lock();
  }
  const RequestState state = get_request_state();
  // The pacer serves its queue in order. Without the items, the turn that it grants would only read them
  // again.
  const bool awaits_pacer = stream_->is_paced() && !has_short_write_ && !is_suspended();
  if (state != RequestState::kWorkerQueue && state != RequestState::kRemoteRead &&
      state != RequestState::kRemoteWindow && !awaits_pacer)
    session_.release_remote_memory(free_bytes);
  account_buffers();
  if (!is_delayed() || state != RequestState::kBufferMemory) next_step_bytes_.resize(0);
}

void Connection::account_buffers() {
  const size_t unsent_bytes = has_short_write_ ? output_.capacity() : 0;
  reply_bytes_.resize(unsent_bytes);
  const size_t line_bytes = has_line_reservation() && session_.is_within_long_line() ? input_.capacity() : 0;
  if (has_line_reservation()) line_bytes_.resize(line_bytes);
  input_bytes_.resize(input_.capacity() - line_bytes + output_.capacity() - unsent_bytes +
                      session_.get_buffered_bytes() + stream_->get_buffered_bytes());
}

void Connection::run_read_ahead_step(TimePoint now) {
  if (has_prefetch_step()) {
    prefetch_items(now);
  } else if (read_ahead_.has_step()) {
    read_ahead_.run_step(now);
  } else {
    read_rest_of_line();
  }
  account_buffers();
  jobs_.add_work(kTurnWorkBytes);
}

bool Connection::may_have_backlog(TimePoint now) const {
  return is_writable_ && !is_drained() && (!needs_input() || now - last_activity_time_ < kMaxBacklogGap);
}

// Receives and executes requests until the socket is exhausted or the turn has done enough. Returns the work
// that the socket's byte counts do not show.
size_t Connection::process_input(TimePoint now, size_t read_bytes, const Session::Limits& limits) {
  // Replies that have waited for a remote read are sent before the next requests can start another.
  const bool may_read_again = state_ == Session::State::kNeedsInput && !is_held_;
  const uint64_t initial_bytes = count_transferred_bytes();
  size_t hidden_bytes = 0;
  do {
    ByteBuffer* input = &input_;
    if (state_ == Session::State::kNeedsInput) {
      input =
          receive_input(choose_read_bytes(read_bytes, limits, count_transferred_bytes() == initial_bytes));
      if (input == nullptr) break;
    }
    const Session::Progress progress = session_.process_requests(
        *input, worker_->output, now, context_->tenant.cache->get_unix_time(), limits);
    hidden_bytes += progress.work_bytes;
    if (progress.streamed_value_bytes > 0 || progress.request_count > 0) {
      expects_large_value_ = progress.streamed_value_bytes > kMaxReadBytes / 2;
    }
    retain_input(*input);
    record_progress(progress);
  } while (may_read_again && state_ == Session::State::kNeedsInput && is_readable_ && is_writable_ &&
           !has_failed_ && worker_->output.size() < limits.output_bytes &&
           count_transferred_bytes() - initial_bytes + hidden_bytes + worker_->output.size() <
               limits.work_bytes);
  if (has_ended_ && state_ == Session::State::kNeedsInput) state_ = Session::State::kClosed;
  return hidden_bytes;
}

void Connection::record_progress(const Session::Progress& progress) {
  state_ = progress.state;
  if (progress.request_count > 0) read_ahead_.record_requests();
  const bool needs_input = state_ == Session::State::kNeedsInput;
  if ((needs_input || session_.has_partial_value()) && !input_.empty() && arrivals_.has_waiting_bytes())
    read_ahead_.record_partial_request(
        arrivals_.get_time_of_last_bytes(input_.size() + session_.get_streamed_bytes()));
  if (arrivals_.keep_last_bytes(needs_input ? 0 : input_.size()))
    session_.record_input(arrivals_.get_oldest_time());
}

// The reply waits for the next turn. A client that has closed would answer it with a reset, which discards
// the bytes that its kernel still holds.
bool Connection::execute_login(TimePoint now) {
  if (session_.is_authenticated() || state_ != Session::State::kYielded) return false;
  const Session::Progress progress = session_.process_requests(
      input_, worker_->output, now, context_->tenant.cache->get_unix_time(), {.work_bytes = 1});
  retain_replies(worker_->output, 0, worker_->output.size());
  record_progress(progress);
  if (state_ == Session::State::kNeedsInput) state_ = Session::State::kYielded;
  if (state_ == Session::State::kAwaitsFill) waiter_.set_deadline(session_.get_fill_deadline());
  has_short_write_ |= state_ == Session::State::kClosed && !output_.empty();
  return progress.request_count > 0;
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
         !next_step_bytes_.is_requested() && !session_.has_partial_value() &&
         !session_.has_registered_writes() && !stream_->is_paced();
}

void Connection::set_context(const ConnectionContext& context, TimePoint now) {
  context_ = &context.session;
  worker_ = &context.worker;
  session_.set_context(context.session);
  waiter_.set_queue(context.waits);
  pacing_waiter_.set_queue(context.waits);
  read_ahead_.set_queue(context.waits);
  request_timer_.set_counters(context_->get_counters().request_states, now);
  stream_->get_socket().set_list(context_->get_counters().connections);
}

void Connection::set_held(bool is_held) {
  is_held_ = is_held;
  if (!is_suspended() || is_drained()) return;
  release_resources(get_free_bytes());
  if (is_writable_) stream_->cancel_write();
}

// On another machine, a write could replace the chain before the connection arrives.
bool Connection::has_unfinished_work() const {
  return has_unfinished_requests() || (session_.is_sending_chain() && !context_->tenant.allows_saved_writes);
}

bool Connection::has_unfinished_requests() const {
  return !can_save_state() ||
         (!is_transferable() && (!is_drained() || has_short_write_ || session_.is_within_long_line()));
}

SavedConnection Connection::save_state() const {
  return {.descriptor = get_descriptor(),
          .address = get_peer_address(),
          .accept_index = get_socket().get_accept_index(),
          .session = session_.save_state(),
          .input = std::string(input_.get_bytes()),
          .output = std::string(output_.get_bytes()),
          .arrival_time = get_status().arrival_time.value_or(Clock::now()),
          .activity_time = last_activity_time_,
          .is_closing = state_ == Session::State::kClosed,
          .has_unsent_limit = has_unsent_limit_,
          .hops = hops_};
}

bool Connection::restore_state(const SavedConnection& saved) {
  if (!session_.restore_state(saved.session)) return false;
  last_activity_time_ = saved.activity_time;
  hops_ = saved.hops;
  has_unsent_limit_ = saved.has_unsent_limit;
  has_short_write_ = !saved.output.empty();
  if (has_short_write_) output_.append(saved.output);
  if (!saved.input.empty()) {
    input_.append(saved.input);
    arrivals_.record_read(input_.size(), saved.arrival_time, /*is_socket_empty=*/true);
    read_ahead_.record_read(input_.size(), saved.arrival_time, saved.arrival_time, Clock::now());
    session_.record_read(saved.arrival_time);
  }
  session_.record_input(saved.arrival_time);
  if (!input_.empty() || saved.session.download) state_ = Session::State::kYielded;
  if (saved.is_closing) state_ = Session::State::kClosed;
  account_buffers();
  return true;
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

bool Connection::is_input_pending(const ForwardedInput& input, TimePoint now) const {
  const bool has_arrived = input.has_arrived(get_descriptor());
  if (has_arrived && !input.needs_execution) return false;
  if (is_held_ || is_runnable() || is_in_round()) return true;
  if (!is_writable_) return false;  // Nobody waits for a client that does not read.
  const bool has_unread_bytes = get_socket().count_unread_bytes() > 0;
  if (!is_delayed()) return !has_arrived || has_unread_bytes;
  // The connection registers its writes by then, as far as it reads ahead.
  return (!has_arrived && !has_unread_bytes) ||
         now < get_status().arrival_time.value_or(last_activity_time_) + PauseDetector::kMinPause;
}

bool Connection::is_excluded() const {
  return !stream_->is_admitted_by(*context_->policy) || session_.has_revoked_credential();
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

// A read has the timestamp of its last byte. A window lets a few more bytes through during a long pause, and
// many during the read.
size_t Connection::date_paused_input() {
  const std::optional<Duration> wall_time = get_socket().peek_wall_time();
  if (!wall_time) return SIZE_MAX;
  arrivals_.record_readable(TimePoint(*wall_time - worker_->wall_clock_offset));
  return is_plaintext() ? std::max<size_t>(get_socket().count_unread_bytes(), 1) : SIZE_MAX;
}

size_t Connection::receive_bytes(std::span<char> destination) {
  if (!is_readable_) return 0;
  if (read_ahead_.follows_pause()) [[unlikely]]
    destination = destination.first(std::min(destination.size(), date_paused_input()));
  read_ahead_.prepare_read();
  const auto [result, wall_time, is_truncated] = stream_->read_bytes(destination);
  has_ended_ |= result == 0 || (result < 0 && errno != EAGAIN);
  const size_t received_bytes = std::max<ssize_t>(result, 0);
  const TimePoint now = Clock::now();
  const TimePoint kernel_time =
      wall_time ? std::min(TimePoint(*wall_time - worker_->wall_clock_offset), now) : now;
  const TimePoint last_byte_time =
      received_bytes > 0
          ? read_ahead_.record_read(received_bytes, arrivals_.get_first_time(kernel_time), kernel_time, now)
          : kernel_time;
  arrivals_.record_read(received_bytes, last_byte_time, received_bytes < destination.size() && !is_truncated);
  if (received_bytes > 0) {
    session_.record_read(last_byte_time);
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
  // The writes of a closed connection stay registered until the pacer allows one send. A client that has
  // abandoned them answers it with a reset, and one that has only half-closed then counts as a slow reader.
  const bool awaits_first_send = has_peer_closed() && stream_->is_paced() && !has_sent_since_close_;
  return {.is_delayed = is_delayed(),
          .needs_input = needs_input(),
          .has_blocked_replies = !is_writable_ && !awaits_first_send,
          .has_unread_bytes = is_readable_,
          .has_peer_closed = has_peer_closed(),
          .arrival_time =
              arrivals_.has_waiting_bytes() ? std::optional(arrivals_.get_oldest_time()) : std::nullopt};
}

// Without memory, it reads one command at a time up to kMinReadBytes, and stops at a value that exceeds that.
size_t Connection::choose_read_ahead_bytes() {
  if (session_.is_authenticated() &&
      context_->tenant.pending_writes.get_byte_count() + input_.size() < get_free_bytes(2))
    return kMaxReadBytes;
  const size_t max_bytes = subtract_saturating(kMinReadBytes, input_.size());
  if (max_bytes == 0) return 0;
  const size_t missing_bytes = session_.count_missing_bytes(input_.get_bytes());
  return missing_bytes <= max_bytes ? std::min(missing_bytes + kCommandReadBytes, max_bytes) : 0;
}

size_t Connection::extend_input() {
  if (!is_readable_ || input_.size() >= kMaxReadAheadBytes || state_ == Session::State::kClosed) return 0;
  const size_t max_bytes = choose_read_ahead_bytes();
  const size_t received_bytes = max_bytes > 0 ? append_input(max_bytes) : 0;
  if (received_bytes > 0) get_socket().acknowledge_input();
  return received_bytes;
}

size_t Connection::append_input(size_t max_bytes) {
  char* tail = worker_->input.reserve_tail(max_bytes);
  const size_t received_bytes = receive_bytes({tail, max_bytes});
  if (received_bytes > 0) input_.append({tail, received_bytes});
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
    // A Unix socket refuses the first reply after its client's close, although writes may follow in the
    // input.
    const bool discards_replies = result < 0 && errno == EPIPE && !get_socket().has_timestamps() &&
                                  output_.size() + replies.size() <= kSmallBufferBytes;
    has_failed_ |= result < 0 && errno != EAGAIN && !discards_replies;
    sent_bytes = std::max<ssize_t>(result, 0);
    has_sent_since_close_ |= sent_bytes > 0 && has_peer_closed();
    context_->get_counters().bytes_written.add(sent_bytes);
    if (discards_replies) sent_bytes = output_.size() + replies.size();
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

bool Connection::reserve_reply_bytes(size_t byte_count) {
  return get_free_bytes() > 0 || next_step_bytes_.request(BufferBudget::kReplies, byte_count);
}

}  // namespace memtide
