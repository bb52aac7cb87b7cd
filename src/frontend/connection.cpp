#include "frontend/connection.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cerrno>
#include <utility>

namespace memtide {
namespace {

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
      session_(context, [this] {
        state_ = Session::State::kYielded;
        const std::function<void()> resume = on_resume_;  // The call may destroy this connection.
        resume();
      }) {}

void Connection::record_events(uint32_t events) {
  has_peer_closed_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_peer_closed_;
  is_writable_ |= (events & (EPOLLOUT | EPOLLHUP | EPOLLERR)) != 0;
}

bool Connection::is_runnable() const {
  if (is_closed() || is_awaiting_remote()) {
    return false;
  }
  return is_sending_ ? is_writable_ : is_readable_ || state_ == Session::State::kYielded;
}

size_t Connection::run_turn(TimePoint now, bool is_memory_scarce) {
  if (is_sending_) {
    const size_t pending_bytes = output_.size();
    send_output(output_);
    return kTurnCost + (pending_bytes - output_.size()) / kBytesPerCostUnit;
  }
  const bool was_buffering = !input_.empty();
  ByteBuffer& input = select_input_buffer();
  if (state_ == Session::State::kNeedsInput && !receive_input(input, is_memory_scarce)) {
    buffers_.input.clear();
    close();
    return kTurnCost;
  }
  ByteBuffer& output = buffers_.output;
  if (!output_.empty()) {
    output.append(output_.get_bytes());
    buffers_.pool.recycle_buffer(output_);
  }
  const size_t input_bytes = input.size();
  const Session::Progress progress = session_.process_requests(input, output, now, get_unix_time());
  const size_t copied_bytes = input_bytes - input.size() + output.size() + progress.work_bytes;
  state_ = progress.state;
  if (progress.request_count > 0 || !was_buffering) {
    progress_time_ = now;
  }
  retain_input(input);
  if (!is_awaiting_remote()) {
    send_output(output);
  }
  if (!output.empty()) {
    output_ = buffers_.pool.take_buffer(output.size());
    output_.append(output.get_bytes());
    output.clear();
  }
  return kTurnCost + progress.request_count + copied_bytes / kBytesPerCostUnit;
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

// Returns false at the end of the stream or on an error.
bool Connection::receive_input(ByteBuffer& input, bool is_memory_scarce) {
  const size_t missing_bytes = session_.get_missing_bytes();
  size_t byte_count = &input == &input_ && missing_bytes > 0 ? missing_bytes + kMinReadBytes : kReadBytes;
  if (is_memory_scarce) {
    byte_count = missing_bytes > 0 ? missing_bytes : kMinReadBytes;
  }
  char* tail = input.reserve_tail(byte_count);
  const ssize_t received_bytes = recv(socket_->get_descriptor(), tail, byte_count, MSG_DONTWAIT);
  if (received_bytes <= 0) {
    is_readable_ = false;
    return received_bytes < 0 && errno == EAGAIN;
  }
  input.commit_tail(tail + received_bytes);
  context_.get_counters().bytes_read.add(received_bytes);
  is_readable_ = std::cmp_equal(received_bytes, byte_count) || has_peer_closed_;
  return true;
}

void Connection::retain_input(ByteBuffer& input) {
  if (input.empty()) {
    if (&input == &input_) {
      buffers_.pool.recycle_buffer(input_);
    }
    return;
  }
  // Space for the whole request is reserved now, so that an admitted request can always complete.
  const size_t missing_bytes = state_ == Session::State::kNeedsInput ? session_.get_missing_bytes() : 0;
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

// Removes what it has sent from `output`.
void Connection::send_output(ByteBuffer& output) {
  if (!output.empty()) {
    const ssize_t sent_bytes = send(socket_->get_descriptor(), output.get_bytes().data(), output.size(),
                                    MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent_bytes < 0 && errno != EAGAIN) {
      output.clear();
      close();
      return;
    }
    if (sent_bytes > 0) {
      output.consume(sent_bytes);
      context_.get_counters().bytes_written.add(sent_bytes);
    }
  }
  is_sending_ = !output.empty();
  is_writable_ = !is_sending_;
  if (!is_sending_) {
    if (&output == &output_) {
      buffers_.pool.recycle_buffer(output_);
    }
    if (state_ == Session::State::kClosed) {
      close();
    }
  }
}

}  // namespace memtide
