#include "frontend/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>
#include <utility>

namespace memtide {
namespace {

// Also bounds the requests that share a round trip to lenders.
constexpr size_t kReadBytes = 128 * kKiB;
// Read beyond a request of known length, so that a read that completes it is short.
constexpr size_t kMinReadBytes = 4 * kKiB;
// Longer leftovers stay in the connection's buffer, where each byte is copied a bounded number of times.
constexpr size_t kMaxMovedInputBytes = 16 * kKiB;

// The system calls of a turn, and copied bytes, relative to one small request.
constexpr size_t kTurnCost = 64;
constexpr size_t kBytesPerCostUnit = 256;

}  // namespace

Connection::Connection(std::unique_ptr<ClientSocket> socket, const SessionContext& context,
                       WorkerBuffers& buffers, std::function<void()> on_resume)
    : socket_(std::move(socket)),
      context_(context),
      buffers_(buffers),
      on_resume_(std::move(on_resume)),
      session_(context, *this, [this] {
        const std::function<void()> callback = on_resume_;  // The call may destroy this connection.
        callback();
      }) {}

void Connection::record_events(uint32_t events) {
  has_peer_closed_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_peer_closed_;
  is_writable_ |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
  if (has_peer_closed_ && !retention_) {
    session_.get_arrival().record_close();
    retention_.emplace(context_.recent_writes);
  }
  if ((events & EPOLLIN) != 0 && (state_ != Session::State::kNeedsInput || is_sending_)) {
    input_event_time_ = std::min(input_event_time_, Clock::now());
  }
}

bool Connection::is_runnable() const {
  if (is_closed() || is_suspended()) {
    return false;
  }
  return is_sending_ ? is_writable_ : is_readable_ || state_ != Session::State::kNeedsInput;
}

size_t Connection::run_turn(TimePoint now, MemoryPressure pressure) {
  const uint64_t written_bytes = context_.get_counters().bytes_written.get_value();
  size_t cost = kTurnCost;
  if (InputArrival& arrival = session_.get_arrival(); !arrival.has_closed()) {
    arrival.record_open_time(buffers_.poll_time);
  }
  if (!is_sending_) {
    if (input_.empty() || state_ == Session::State::kNeedsMemory) {
      progress_time_ = now;
    }
    ByteBuffer& input = select_input_buffer();
    cost += process_input(input, now, pressure);
    retain_input(input);
  }
  if (is_awaiting_remote()) {
    retain_replies(buffers_.output, 0);
  } else {
    send_replies(buffers_.output);
  }
  if (has_failed_ || (state_ == Session::State::kClosed && !is_sending_)) {
    close();
  }
  return cost + (context_.get_counters().bytes_written.get_value() - written_bytes) / kBytesPerCostUnit;
}

// Receives and executes requests until the socket is exhausted or the turn has done enough. Returns the cost.
size_t Connection::process_input(ByteBuffer& input, TimePoint now, MemoryPressure pressure) {
  size_t request_count = 0;
  size_t work_bytes = 0;
  // Replies that have waited for a remote read are sent before the next requests can start another.
  const bool may_read_again = state_ == Session::State::kNeedsInput;
  const SingleWriterCounter<uint64_t>& bytes_read = context_.get_counters().bytes_read;
  const auto count_copied_bytes = [&, initial_bytes = bytes_read.get_value()] {
    return bytes_read.get_value() - initial_bytes + work_bytes;
  };
  do {
    const Arrival arrival =
        state_ == Session::State::kNeedsInput ? receive_input(input, pressure) : Arrival::kInput;
    if (arrival == Arrival::kNothing) {
      break;
    }
    const Session::CallOptions options{.is_restricted = pressure == MemoryPressure::kWorker,
                                       .receives_value = arrival == Arrival::kValueInSocket};
    const size_t input_bytes = input.size();
    const Session::Progress progress =
        session_.process_requests(input, buffers_.output, now, get_unix_time(), options);
    state_ = progress.state;
    request_count += progress.request_count;
    work_bytes += progress.work_bytes;
    if (progress.request_count > 0) {
      progress_time_ = now;
      is_buffering_request_ = false;
      expects_large_request_ = options.receives_value ||
                               input_bytes - input.size() > progress.request_count * kMaxSmallRequestBytes;
    }
  } while (may_read_again && state_ == Session::State::kNeedsInput && is_readable_ && !is_sending_ &&
           !has_failed_ && pressure == MemoryPressure::kNone &&
           request_count < Session::kMaxRequestsPerCall &&
           count_copied_bytes() + buffers_.output.size() < Session::kMaxOutputBytes);
  return request_count + (count_copied_bytes() / kBytesPerCostUnit);
}

void Connection::close() {
  socket_.reset();
  input_.release();
  output_.release();
}

bool Connection::is_excluded() const {
  return !is_closed() &&
         (!context_.policy->allows_address(socket_->get_address()) || session_.has_revoked_credential());
}

ByteBuffer& Connection::select_input_buffer() {
  if (input_.empty()) {
    return buffers_.input;
  }
  if (state_ != Session::State::kNeedsInput ||
      input_.size() + session_.get_missing_bytes() > kMaxMovedInputBytes) {
    return input_;
  }
  buffers_.input.append(input_.get_bytes());
  input_.release();
  return buffers_.input;
}

Connection::Arrival Connection::receive_input(ByteBuffer& input, MemoryPressure pressure) {
  if (has_large_request(input) && !is_buffering_request_) {
    return poll_large_request(pressure);
  }
  const size_t missing_bytes = session_.get_missing_bytes();
  size_t byte_count = &input == &input_ && missing_bytes > 0 ? missing_bytes + kMinReadBytes : kReadBytes;
  if (pressure != MemoryPressure::kNone || (expects_large_request_ && input.empty())) {
    byte_count = missing_bytes > 0 ? missing_bytes : kMinReadBytes;
  }
  char* tail = input.reserve_tail(byte_count);
  const auto [received_bytes, wall_time] = socket_->receive_bytes({tail, byte_count});
  if (received_bytes <= 0) {
    is_readable_ = false;
    if (received_bytes == 0 || errno != EAGAIN) {
      state_ = Session::State::kClosed;
    }
    return Arrival::kNothing;
  }
  input.commit_tail(tail + received_bytes);
  record_arrival(wall_time);
  context_.get_counters().bytes_read.add(received_bytes);
  is_readable_ = std::cmp_equal(received_bytes, byte_count) || has_peer_closed_;
  return Arrival::kInput;
}

void Connection::record_arrival(std::optional<Duration> wall_time) {
  InputArrival& arrival = session_.get_arrival();
  const TimePoint event_time = std::exchange(input_event_time_, TimePoint::max());
  const TimePoint now = Clock::now();
  if (!wall_time) return arrival.record_input(TimePoint(), now);
  const TimePoint time = std::min(TimePoint(*wall_time - buffers_.wall_clock_offset), now);
  TimePoint earliest_time = std::min(time, event_time);
  if (has_peer_closed_) {  // `time` may be that of the close.
    const auto [first_time, last_time] = socket_->get_last_data_interval();
    if (last_time < time) earliest_time = std::min(earliest_time, first_time);
  }
  arrival.record_input(earliest_time, time);
  arrival.record_open_time(arrival.get_arrival_time());
}

// Waits for the socket to hold the rest of the request. A request that is not a plain set, or that the kernel
// reports before it is whole, is received into input_ in later turns.
Connection::Arrival Connection::poll_large_request(MemoryPressure pressure) {
  const size_t missing_bytes = session_.get_missing_bytes();
  const bool is_whole = socket_->count_readable_bytes() >= missing_bytes;
  if (!is_whole && !has_low_water_mark_ && !has_peer_closed_ &&
      socket_->set_low_water_mark(static_cast<int>(missing_bytes))) {
    has_low_water_mark_ = true;
    is_readable_ = false;
    return Arrival::kNothing;
  }
  is_readable_ = true;
  const bool needs_buffer = !is_whole || !session_.has_partial_set();
  if (needs_buffer && pressure == MemoryPressure::kWorker) {
    state_ = Session::State::kNeedsMemory;
    return Arrival::kNothing;
  }
  if (std::exchange(has_low_water_mark_, false) && !socket_->set_low_water_mark(1)) {
    has_failed_ = true;
  }
  is_buffering_request_ = needs_buffer;
  return needs_buffer ? Arrival::kNothing : Arrival::kValueInSocket;
}

bool Connection::receive_value(std::span<char> value, std::span<char> terminator) {
  std::array parts = {iovec{value.data(), value.size()}, iovec{terminator.data(), terminator.size()}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t received_bytes = recvmsg(socket_->get_descriptor(), &message, MSG_DONTWAIT);
  if (std::cmp_not_equal(received_bytes, value.size() + terminator.size())) {
    has_failed_ = true;
    return false;
  }
  context_.get_counters().bytes_read.add(received_bytes);
  return true;
}

void Connection::retain_input(ByteBuffer& input) {
  if (input.empty()) {
    if (&input == &input_) {
      buffers_.pool.recycle_buffer(input_);
    }
    return;
  }
  // Space for a request that is received into input_ is reserved now, so that it can always complete.
  const bool is_in_socket = has_large_request(input) && !is_buffering_request_;
  const size_t missing_bytes =
      state_ == Session::State::kNeedsInput && !is_in_socket ? session_.get_missing_bytes() : 0;
  const size_t reserved_bytes = input.size() + (missing_bytes > 0 ? missing_bytes + kMinReadBytes : 0);
  const bool fits =
      input_.capacity() >= reserved_bytes && input_.capacity() <= 2 * (reserved_bytes + kReadBytes);
  if (&input != &input_ || (state_ == Session::State::kNeedsInput && !fits)) {
    ByteBuffer retained = buffers_.pool.take_buffer(reserved_bytes);
    retained.append(input.get_bytes());
    input.clear();
    buffers_.pool.recycle_buffer(input_);
    input_ = std::move(retained);
  }
}

// Sends output_ and then `replies`, as far as the socket takes them.
void Connection::send_replies(ReplyBuffer& replies) {
  std::vector<iovec>& parts = buffers_.parts;
  parts.clear();
  const auto add_part = [&](std::string_view part) {
    if (!part.empty()) parts.push_back({const_cast<char*>(part.data()), part.size()});
  };
  add_part(output_.get_bytes());
  replies.visit_parts(add_part);
  ssize_t sent_bytes = 0;
  if (is_writable_ && !parts.empty()) {
    constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    sent_bytes = parts.size() == 1
                     ? send(socket_->get_descriptor(), parts[0].iov_base, parts[0].iov_len, kFlags)
                     : sendmsg(socket_->get_descriptor(), &message, kFlags);
    has_failed_ |= sent_bytes < 0 && errno != EAGAIN;
    sent_bytes = std::max<ssize_t>(sent_bytes, 0);
    context_.get_counters().bytes_written.add(sent_bytes);
  }
  retain_replies(replies, sent_bytes);
  is_sending_ = !output_.empty();
  is_writable_ = !is_sending_;
}

// Leaves in output_ what follows the first `sent_bytes` of output_ and `replies`, and clears `replies`.
void Connection::retain_replies(ReplyBuffer& replies, size_t sent_bytes) {
  if (!output_.empty()) {
    const size_t byte_count = std::min(sent_bytes, output_.size());
    output_.consume(byte_count);
    sent_bytes -= byte_count;
    if (output_.empty()) {
      buffers_.pool.recycle_buffer(output_);
    }
  }
  if (sent_bytes < replies.size()) {
    if (output_.empty()) {
      output_ = buffers_.pool.take_buffer(replies.size() - sent_bytes);
    }
    output_.reserve_tail(replies.size() - sent_bytes);
    replies.visit_parts([&](std::string_view part) {
      const size_t byte_count = std::min(sent_bytes, part.size());
      output_.append(part.substr(byte_count));
      sent_bytes -= byte_count;
    });
  }
  replies.clear();
}

}  // namespace memtide
