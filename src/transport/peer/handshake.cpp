#include "transport/peer/handshake.h"

namespace memtide {

Result<> check_compatible(const Hello& hello, const Welcome& server) {
  const PeerIdentity& client = hello.client;
  if (client.min_version > server.max_version || server.min_version > client.max_version) {
    return make_error(
        "incompatible peer protocol: the connecting server speaks versions {} to {} and the accepting "
        "server {} to {}",
        client.min_version.value(), client.max_version.value(), server.min_version.value(),
        server.max_version.value());
  }
  if (hello.channel < Channel::kControl || hello.channel > Channel::kPlacement)
    return make_error("the accepting server refuses channel {}", static_cast<int>(hello.channel));
  if (client.page_bytes != server.page_bytes) {
    return make_error("page_size differs: {} bytes at the connecting server and {} at the accepting server",
                      client.page_bytes.value(), server.page_bytes.value());
  }
  if (hello.server_incarnation != 0 && hello.server_incarnation != server.incarnation) {
    return make_error("the accepting server has restarted: its incarnation is {:016x}, not {:016x}",
                      server.incarnation.value(), hello.server_incarnation.value());
  }
  return {};
}

}  // namespace memtide
