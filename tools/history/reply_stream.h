// A connection with buffered reads and a deadline. A returned view is valid until the next call. Not
// thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "tools/client/binary_frame.h"
#include "tools/history/socket.h"

namespace memtide::history {

class ReplyStream {
 public:
  explicit ReplyStream(Socket socket) : socket_(std::move(socket)) {}

  // Calls that need the socket fail once `timeout` has passed from now.
  void set_timeout(Duration timeout) { deadline_ = Clock::now() + timeout; }
  bool has_timed_out() const { return has_timed_out_; }

  // Buffers the replies that arrive meanwhile, since the server may stop reading while they are unread.
  bool send_bytes(std::string_view bytes);

  // Both return nothing if the connection fails first, or if the reply is malformed.
  std::optional<bench::TextReply> read_text_reply();
  std::optional<bench::BinaryFrame> read_binary_reply();
  // After a malformed reply, the bytes from its start. Otherwise empty.
  std::string_view get_malformed_bytes() const { return is_malformed_ ? get_unread() : ""; }

  bool shut_down_sending() const;
  // True if the peer's kernel has acknowledged everything that has been sent.
  bool is_delivered() const;
  // Sends FIN. Returns true if the peer's kernel soon acknowledges it, and so every byte before it.
  bool deliver_close();

 private:
  std::string_view get_unread() const { return {buffer_.data() + begin_, end_ - begin_}; }
  template <typename Reply>
  std::optional<Reply> receive_reply(bench::ParseStatus (*parse)(std::string_view, Reply&));
  // Returns those of the poll `events` that are ready, or 0 after the deadline.
  int wait_for_events(int16_t events);
  bool fill_buffer();
  bool receive_bytes();

  Socket socket_;
  TimePoint deadline_;
  bool has_timed_out_ = false;
  bool is_malformed_ = false;
  std::string buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace memtide::history
