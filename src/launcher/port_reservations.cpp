#include "launcher/port_reservations.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/system/descriptor_limit.h"

namespace memtide {
namespace {

bool is_udp_port_in_use(const sockaddr_in& address) {
  const int descriptor = socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const bool is_in_use =
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 &&
      errno == EADDRINUSE;
  close(descriptor);
  return is_in_use;
}

}  // namespace

PortReservations::PortReservations() { raise_descriptor_limit(); }

PortReservations::~PortReservations() {
  for (const int descriptor : descriptors_) close(descriptor);
}

Result<HostPort> PortReservations::reserve_port() {
  while (true) {
    const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) break;
    descriptors_.push_back(descriptor);
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof(address);
    const int enabled = 1;
    // SO_REUSEADDR comes after bind, so that the kernel cannot choose a port that another reservation holds.
    if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), length) != 0 ||
        getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &length) != 0 ||
        setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0) {
      break;
    }
    if (!is_udp_port_in_use(address)) return HostPort{"127.0.0.1", ntohs(address.sin_port)};
  }
  return make_error("cannot reserve a port after {} others: {}", descriptors_.size(), describe_errno());
}

}  // namespace memtide
