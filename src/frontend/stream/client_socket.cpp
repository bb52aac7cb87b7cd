#include "frontend/stream/client_socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>  // The C library's tcp_info lacks tcpi_min_rtt.
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>

namespace memtide {
namespace {

// The kernel would otherwise take megabytes for each client that does not read.
constexpr int kMaxUnsentBytes = 256 * 1024;

IpAddress get_peer_user(int descriptor) {
  ucred credentials{.uid = static_cast<uid_t>(-1)};
  socklen_t credentials_bytes = sizeof(credentials);
  getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &credentials_bytes);
  return make_user_address(credentials.uid);
}

// Of the kernel's latest tick.
TimePoint read_tick_time() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return TimePoint(to_duration(time));
}

}  // namespace

int accept_client(int listening_descriptor, IpAddress& address) {
  sockaddr_storage storage{};
  auto* peer = reinterpret_cast<sockaddr*>(&storage);
  socklen_t peer_bytes = sizeof(storage);
  const int descriptor = accept4(listening_descriptor, peer, &peer_bytes, SOCK_CLOEXEC);
  if (descriptor >= 0)
    address = peer->sa_family == AF_UNIX ? get_peer_user(descriptor) : get_ip_address(*peer);
  return descriptor;
}

// These fail on a Unix socket, or after a reset, which the first read then finds.
void configure_client_socket(int descriptor) {
  const int is_enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
  setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
}

void refuse_connection(int descriptor, std::string_view line) {
  send(descriptor, line.data(), line.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  close(descriptor);
}

void ClientSocket::configure_listener(int listening_descriptor) {
  const int is_enabled = 1;
  setsockopt(listening_descriptor, SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
  setsockopt(listening_descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentBytes, sizeof(kMaxUnsentBytes));
}

// A preemption between the readings spoils a sample, so the narrowest one counts.
Duration measure_wall_clock_offset() {
  constexpr int kSampleCount = 2;
  Duration offset{};
  Duration min_width = Duration::max();
  TimePoint start = Clock::now();
  for (int index = 0; index < kSampleCount; ++index) {
    const Duration wall_time = std::chrono::system_clock::now().time_since_epoch();
    const TimePoint end = Clock::now();
    if (end - start < min_width) {
      min_width = end - start;
      offset = wall_time - end.time_since_epoch();
    }
    start = end;
  }
  return offset;
}

ClientSocket::Receipt ClientSocket::receive_bytes(std::span<char> destination, int flags) const {
  iovec part{destination.data(), destination.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  // A Unix socket has no timestamps, but its client can pass descriptors. Without a control buffer the kernel
  // closes those, and ends the read at them.
  msghdr message{.msg_iov = &part,
                 .msg_iovlen = 1,
                 .msg_control = &control,
                 .msg_controllen = has_timestamps() ? control.size() : 0};
  Receipt receipt{.byte_count = recvmsg(descriptor_, &message, MSG_DONTWAIT | flags)};
  receipt.is_truncated = (message.msg_flags & MSG_CTRUNC) != 0;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); receipt.byte_count > 0 && header != nullptr) {
    timespec time{};
    std::memcpy(&time, CMSG_DATA(header), sizeof(time));
    receipt.wall_time = to_duration(time);
  }
  return receipt;
}

std::optional<Duration> ClientSocket::peek_wall_time() const {
  char byte = 0;
  return has_timestamps() ? receive_bytes({&byte, 1}, MSG_PEEK).wall_time : std::nullopt;
}

std::string_view ClientSocket::peek_bytes(std::span<char> buffer) const {
  const ssize_t byte_count = recv(descriptor_, buffer.data(), buffer.size(), MSG_PEEK | MSG_DONTWAIT);
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(byte_count, 0))};
}

size_t ClientSocket::count_unread_bytes() const {
  int byte_count = 0;
  return ioctl(descriptor_, FIONREAD, &byte_count) == 0 ? byte_count : 0;
}

bool ClientSocket::has_input() const {
  pollfd request{.fd = descriptor_, .events = POLLIN};
  return poll(&request, 1, 0) > 0;
}

void ClientSocket::acknowledge_input() const {
  const int is_enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
}

ClientSocket::Timing ClientSocket::get_timing() const {
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  const TimePoint start_time = read_tick_time();
  if (getsockopt(descriptor_, IPPROTO_TCP, TCP_INFO, &info, &info_bytes) != 0)
    return {.time_since_receive = Duration::max(), .time_since_send = Duration::max()};
  const Duration time_since_receive = std::chrono::milliseconds(info.tcpi_last_data_recv);
  // These times count the kernel's ticks. The bytes have arrived before the next one, which can be late.
  timespec tick{};
  clock_getres(CLOCK_MONOTONIC_COARSE, &tick);
  return {.time_since_receive = time_since_receive,
          .time_since_send = std::chrono::milliseconds(info.tcpi_last_data_sent),
          .min_round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt),
          .receive_interval = {start_time - time_since_receive,
                               read_tick_time() - time_since_receive + (2 * to_duration(tick))}};
}

ssize_t ClientSocket::send_parts(std::span<iovec> parts) const {
  constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
  if (parts.size() == 1) return send(descriptor_, parts[0].iov_base, parts[0].iov_len, kFlags);
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return sendmsg(descriptor_, &message, kFlags);
}

bool ClientSocket::is_writable() const {
  pollfd request{.fd = descriptor_, .events = POLLOUT};
  return poll(&request, 1, 0) != 0;
}

void ClientSocket::reset_at_close() const {
  int unsent_bytes = 0;
  if (ioctl(descriptor_, SIOCOUTQNSD, &unsent_bytes) != 0 || unsent_bytes > 0) return;
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor_, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

void ClientSocket::set_unsent_limit(bool is_limited) const {
  const int byte_count = is_limited ? kMaxUnsentBytes : INT_MAX;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &byte_count, sizeof(byte_count));
}

}  // namespace memtide
