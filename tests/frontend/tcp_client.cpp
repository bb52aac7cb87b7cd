#include "tests/frontend/tcp_client.h"

#include <arpa/inet.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <stdexcept>

#include "tests/support/wait_until.h"

namespace memtide {

TcpClient::TcpClient() : socket_(Socket::create_tcp(AF_INET, std::chrono::seconds(60))) {}

TcpClient::TcpClient(uint16_t port) : TcpClient() {
  if (!connect_to_port(port)) throw std::runtime_error("cannot connect to port " + std::to_string(port));
}

bool TcpClient::connect_to_port(uint16_t port) const {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  // A pause of the process interrupts each call on a socket that has a timeout.
  return TEMP_FAILURE_RETRY(connect(socket_.get_descriptor(), reinterpret_cast<const sockaddr*>(&address),
                                    sizeof(address))) == 0;
}

void TcpClient::shut_down_sending() const { shutdown(socket_.get_descriptor(), SHUT_WR); }

void TcpClient::send_urgent_byte() const { send(socket_.get_descriptor(), "!", 1, MSG_OOB); }

bool TcpClient::wait_until_acknowledged() const {
  return wait_until([this] {
    int byte_count = 0;
    return ioctl(socket_.get_descriptor(), SIOCOUTQ, &byte_count) == 0 && byte_count == 0;
  });
}

bool TcpClient::wait_until_readable() const {
  char byte = 0;
  return TEMP_FAILURE_RETRY(recv(socket_.get_descriptor(), &byte, 1, MSG_PEEK)) == 1;
}

std::string TcpClient::receive_until(std::string_view suffix) const {
  std::string bytes;
  std::array<char, 65536> chunk;
  while (suffix.empty() || !bytes.ends_with(suffix)) {
    const ssize_t received_bytes =
        TEMP_FAILURE_RETRY(recv(socket_.get_descriptor(), chunk.data(), chunk.size(), 0));
    if (received_bytes < 0 && errno == EAGAIN)
      throw std::runtime_error("receive timeout after: " + bytes.substr(0, 999));
    if (received_bytes <= 0) break;
    bytes.append(chunk.data(), received_bytes);
  }
  return bytes;
}

std::string TcpClient::send_request(std::string_view request, std::string_view reply_suffix) const {
  send_bytes(request);
  return receive_until(reply_suffix);
}

}  // namespace memtide
