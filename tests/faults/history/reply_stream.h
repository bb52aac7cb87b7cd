// Buffered reads of text protocol replies. A returned view is valid until the next call.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tests/support/socket.h"

namespace memtide::history {

class ReplyStream {
 public:
  explicit ReplyStream(Socket socket) : socket_(std::move(socket)) {}

  const Socket& get_socket() const { return socket_; }

  // Both return nothing if the connection fails first. A line excludes its CRLF.
  std::optional<std::string_view> read_line() {
    size_t length = 0;
    while ((length = get_unread().find("\r\n")) == std::string_view::npos) {
      if (!fill_buffer()) return std::nullopt;
    }
    return consume_bytes(length + 2).substr(0, length);
  }

  std::optional<std::string_view> read_bytes(size_t byte_count) {
    while (get_unread().size() < byte_count) {
      if (!fill_buffer()) return std::nullopt;
    }
    return consume_bytes(byte_count);
  }

 private:
  static constexpr size_t kReceiveBytes = 65536;

  std::string_view get_unread() const { return {buffer_.data() + begin_, end_ - begin_}; }

  std::string_view consume_bytes(size_t byte_count) {
    begin_ += byte_count;
    return {buffer_.data() + begin_ - byte_count, byte_count};
  }

  bool fill_buffer() {
    std::char_traits<char>::move(buffer_.data(), buffer_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
    if (buffer_.size() < end_ + kReceiveBytes) buffer_.resize(end_ + kReceiveBytes);
    const size_t received = socket_.receive_some(std::span(buffer_).subspan(end_));
    end_ += received;
    return received > 0;
  }

  Socket socket_;
  std::string buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace memtide::history
