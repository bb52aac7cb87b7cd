#include "transport/flow_control/tcp_info.h"

// The tcp_info of <netinet/tcp.h>, which Asio includes, lacks tcpi_min_rtt and conflicts with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace memtide {

Duration get_min_round_trip(int socket_descriptor) {
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  getsockopt(socket_descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

void enable_arrival_times(int socket_descriptor) {
  const int is_enabled = 1;
  setsockopt(socket_descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

TimePoint get_arrival_time(int socket_descriptor) {
  char byte = 0;
  iovec buffer{.iov_base = &byte, .iov_len = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket_descriptor, &message, MSG_PEEK | MSG_DONTWAIT) != 1 ||
      CMSG_FIRSTHDR(&message) == nullptr)
    return Clock::now();
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof(timestamp));
  // The timestamp is of the wall clock, so a step of that clock falsifies one result.
  const Duration age = std::chrono::system_clock::now().time_since_epoch() -
                       std::chrono::seconds(timestamp.tv_sec) - std::chrono::nanoseconds(timestamp.tv_nsec);
  return Clock::now() - std::max(age, Duration::zero());
}

}  // namespace memtide
