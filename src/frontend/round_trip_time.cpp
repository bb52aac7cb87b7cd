// The C library's tcp_info lacks these fields, and its header conflicts with the kernel's.
#include "frontend/round_trip_time.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace memtide {
namespace {

tcp_info get_tcp_info(int descriptor) {
  tcp_info info{.tcpi_min_rtt = UINT32_MAX};
  socklen_t info_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return info;
}

}  // namespace

Duration get_min_round_trip_time(int descriptor) {
  return std::chrono::microseconds(get_tcp_info(descriptor).tcpi_min_rtt);
}

uint32_t count_received_segments(int descriptor) { return get_tcp_info(descriptor).tcpi_data_segs_in; }

uint32_t count_queued_connections(int descriptor) { return get_tcp_info(descriptor).tcpi_unacked; }

}  // namespace memtide
