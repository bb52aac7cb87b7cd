#include "tools/history/reply_stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

namespace memtide::history {
namespace {

constexpr size_t kReceiveBytes = 65536;
constexpr auto kCloseTimeout = std::chrono::milliseconds(250);  // Longer than a delayed acknowledgement.
constexpr auto kClosePollInterval = std::chrono::milliseconds(1);

}  // namespace

bool ReplyStream::send_bytes(std::string_view bytes) {
  while (true) {
    const ssize_t sent_bytes =
        send(socket_.get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent_bytes < 0 && errno != EAGAIN) return false;
    bytes.remove_prefix(std::max<ssize_t>(sent_bytes, 0));
    if (bytes.empty()) return true;
    const int events = wait_for_events(POLLIN | POLLOUT);
    if (events == 0 || ((events & POLLIN) != 0 && !receive_bytes())) return false;
  }
}

template <typename Reply>
std::optional<Reply> ReplyStream::receive_reply(bench::ParseStatus (*parse)(std::string_view, Reply&)) {
  for (Reply reply;;) {
    const bench::ParseStatus status = parse(get_unread(), reply);
    if (status == bench::ParseStatus::kComplete) return reply;
    is_malformed_ = status == bench::ParseStatus::kMalformed;
    if (is_malformed_ || !fill_buffer()) return std::nullopt;
  }
}

std::optional<bench::TextReply> ReplyStream::read_text_reply() {
  const auto reply = receive_reply(bench::parse_text_reply);
  if (reply) begin_ += reply->total_bytes;
  return reply;
}

std::optional<bench::BinaryFrame> ReplyStream::read_binary_reply() {
  const auto frame = receive_reply(bench::parse_response_frame);
  if (frame) begin_ += frame->get_total_bytes();
  return frame;
}

bool ReplyStream::shut_down_sending() const { return shutdown(socket_.get_descriptor(), SHUT_WR) == 0; }

bool ReplyStream::is_delivered() const {
  int unacknowledged_bytes = 0;
  return ioctl(socket_.get_descriptor(), SIOCOUTQ, &unacknowledged_bytes) == 0 && unacknowledged_bytes == 0;
}

bool ReplyStream::deliver_close() {
  if (!shut_down_sending()) return false;
  for (set_timeout(kCloseTimeout); Clock::now() < deadline_;
       std::this_thread::sleep_for(kClosePollInterval)) {
    if (is_delivered()) return true;
  }
  return false;
}

int ReplyStream::wait_for_events(int16_t events) {
  pollfd descriptor{.fd = socket_.get_descriptor(), .events = events};
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(deadline_ - Clock::now());
  has_timed_out_ = timeout.count() <= 0 || poll(&descriptor, 1, static_cast<int>(timeout.count())) == 0;
  return descriptor.revents;
}

bool ReplyStream::fill_buffer() { return wait_for_events(POLLIN) != 0 && receive_bytes(); }

bool ReplyStream::receive_bytes() {
  if (begin_ > 0) {
    std::char_traits<char>::move(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  if (buffer_.size() < end_ + kReceiveBytes) buffer_.resize(end_ + kReceiveBytes);
  const size_t received_bytes = socket_.receive_some(std::span(buffer_).subspan(end_));
  end_ += received_bytes;
  return received_bytes > 0;
}

}  // namespace memtide::history
