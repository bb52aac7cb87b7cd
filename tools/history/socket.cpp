#include "tools/history/socket.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

namespace memtide {

Socket::~Socket() {
  if (descriptor_ >= 0) close(descriptor_);
}

Socket Socket::create_tcp(int address_family, Duration timeout) {
  const int64_t microseconds = timeout / std::chrono::microseconds(1);
  const timeval limit{.tv_sec = microseconds / 1'000'000, .tv_usec = microseconds % 1'000'000};
  Socket result(socket(address_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  setsockopt(result.descriptor_, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof(limit));
  setsockopt(result.descriptor_, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof(limit));
  result.disable_nagle();
  return result;
}

Result<Socket> Socket::connect_tcp(const HostPort& address, Duration timeout) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error =
          getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list)) {
    return make_error("cannot resolve {}: {}", address.host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, &freeaddrinfo);
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    Socket result = create_tcp(entry->ai_family, timeout);
    if (connect(result.descriptor_, entry->ai_addr, entry->ai_addrlen) == 0) return result;
  }
  return make_error("cannot connect to {}: {}", to_string(address), describe_errno());
}

void Socket::disable_nagle() const {
  const int enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
}

bool Socket::send_all(std::string_view bytes) const {
  while (!bytes.empty()) {
    const ssize_t sent = TEMP_FAILURE_RETRY(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    if (sent < 0) return false;
    bytes.remove_prefix(static_cast<size_t>(sent));
  }
  return true;
}

size_t Socket::receive_some(std::span<char> buffer) const {
  const ssize_t received = TEMP_FAILURE_RETRY(recv(descriptor_, buffer.data(), buffer.size(), 0));
  return static_cast<size_t>(std::max<ssize_t>(received, 0));
}

}  // namespace memtide
