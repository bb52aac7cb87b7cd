#include "frontend/stream/forwarded_input.h"

#include <linux/tcp.h>  // The C library's tcp_info lacks tcpi_bytes_received.
#include <netinet/in.h>
#include <sys/socket.h>

namespace memtide {
namespace {

// `get_name` is getsockname or getpeername.
IpAddress get_socket_address(int descriptor, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_storage storage{.ss_family = AF_INET};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t address_bytes = sizeof(storage);
  get_name(descriptor, address, &address_bytes);
  return get_ip_address(*address);
}

}  // namespace

bool ForwardedInput::has_arrived(int descriptor) const {
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return info.tcpi_bytes_received >= byte_count;
}

ClientOrigin find_client_origin(int descriptor, std::span<const uint64_t> hops) {
  if (hops.empty()) return {};
  const IpAddress peer = get_socket_address(descriptor, getpeername);
  const bool is_local = is_loopback(peer) || peer == get_socket_address(descriptor, getsockname);
  return {.hop = hops.back(), .sender_address = peer, .crosses_machines = hops.size() > 1 || !is_local};
}

}  // namespace memtide
