// A blocking TCP client on loopback. Every call has a timeout.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tools/history/socket.h"

namespace memtide {

class TcpClient {
 public:
  // Creates the socket without connecting it.
  TcpClient();
  // Throws std::runtime_error if the connection is refused.
  explicit TcpClient(uint16_t port);

  bool connect_to_port(uint16_t port) const;
  // Returns false if the connection has failed.
  bool send_bytes(std::string_view bytes) const { return socket_.send_all(bytes); }
  void send_urgent_byte() const;
  void shut_down_sending() const;
  // Returns true once the server's kernel has everything that has been sent, including a close.
  bool wait_until_acknowledged() const;
  // Waits for a byte without consuming it. Returns false after a timeout or the end of the stream.
  bool wait_until_readable() const;
  // Reads until the bytes end with `suffix`, or until the stream ends. Throws on a timeout.
  std::string receive_until(std::string_view suffix) const;
  std::string receive_until_closed() const { return receive_until({}); }
  std::string send_request(std::string_view request, std::string_view reply_suffix = "\r\n") const;

 private:
  Socket socket_;
};

}  // namespace memtide
