#include "tests/frontend/tcp_client.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <stdexcept>

namespace memtide {

TcpClient::TcpClient() : descriptor_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  const timeval timeout{.tv_sec = 60};
  const int enabled = 1;
  setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  setsockopt(descriptor_, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
}

TcpClient::TcpClient(uint16_t port) : TcpClient() {
  if (!connect_to(port)) throw std::runtime_error("cannot connect to port " + std::to_string(port));
}

TcpClient::~TcpClient() { close(descriptor_); }

bool TcpClient::connect_to(uint16_t port) const {
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return connect(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool TcpClient::send_bytes(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent_bytes = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent_bytes < 0) return false;
    bytes.remove_prefix(sent_bytes);
  }
  return true;
}

void TcpClient::shut_down_sending() const { shutdown(descriptor_, SHUT_WR); }

std::string TcpClient::receive_until(std::string_view suffix) const {
  std::string bytes;
  std::array<char, 65536> chunk;
  while (suffix.empty() || !bytes.ends_with(suffix)) {
    const ssize_t received_bytes = recv(descriptor_, chunk.data(), chunk.size(), 0);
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
