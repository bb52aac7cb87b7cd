#include "frontend/session/connection_list.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <boost/asio/ip/tcp.hpp>

namespace memtide {
namespace {

std::optional<ConnectionDetails> describe_socket(int descriptor) {
  ConnectionDetails details{.descriptor = descriptor};
  boost::asio::ip::tcp::endpoint peer;
  socklen_t peer_bytes = peer.capacity();
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  if (getpeername(descriptor, peer.data(), &peer_bytes) != 0) return std::nullopt;
  ioctl(descriptor, SIOCINQ, &details.unread_bytes);
  if (peer.data()->sa_family == AF_UNIX) return details;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  ioctl(descriptor, SIOCOUTQNSD, &details.unsent_bytes);
  details.peer_address = {format_ip_address(get_ip_address(*peer.data())), peer.port()};
  details.idle_time = std::chrono::milliseconds(info.tcpi_last_data_recv);
  return details;
}

}  // namespace

void ConnectionList::add_socket(int descriptor) {
  const std::scoped_lock lock(mutex_);
  descriptors_.insert(descriptor);
  ++size_;
}

void ConnectionList::remove_socket(int descriptor) {
  const std::scoped_lock lock(mutex_);
  descriptors_.erase(descriptor);
  --size_;
}

// The lock keeps each descriptor open during its system calls, and is released between descriptors.
std::vector<ConnectionDetails> ConnectionList::describe_connections(size_t max_count) const {
  std::vector<ConnectionDetails> connections;
  for (int descriptor = -1; connections.size() < max_count;) {
    const std::scoped_lock lock(mutex_);
    const auto next = descriptors_.upper_bound(descriptor);
    if (next == descriptors_.end()) break;
    descriptor = *next;
    if (auto details = describe_socket(descriptor)) connections.push_back(std::move(*details));
  }
  return connections;
}

}  // namespace memtide
