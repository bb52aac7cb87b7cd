#include "transport/peer/networking.h"

#include <netinet/tcp.h>

#include <cstring>

namespace memtide {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kKeepaliveProbeCount = 3;
// TCP_RTO_MIN_US. With the default of 200 ms, a lost retransmission outlasts the read timeout. Kernels
// that lack the option keep that default.
constexpr int kMinRetransmissionTimeoutOption = 45;
constexpr int kMinRetransmissionTimeoutMicroseconds = 20'000;

// Supported options fail only on a connection that has already ended, which its next operation reports.
template <typename Socket>
void set_tcp_option(Socket& socket, int name, int value) {
  setsockopt(socket.native_handle(), IPPROTO_TCP, name, &value, sizeof(value));
}

tcp_info get_tcp_info(TcpSocket& socket) {
  tcp_info info{};
  socklen_t length = sizeof(info);
  getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return info;
}

std::optional<size_t> to_transferred_bytes(ssize_t result) {
  if (result > 0) return static_cast<size_t>(result);
  if (result < 0 && errno == EAGAIN) return 0;
  return std::nullopt;
}

TimePoint get_arrival_time(const msghdr& message) {
  const cmsghdr* const header = CMSG_FIRSTHDR(&message);
  if (header == nullptr) return Clock::now();
  timespec timestamp{};
  std::memcpy(&timestamp, CMSG_DATA(header), sizeof(timestamp));
  // The timestamp is of the wall clock, so a step of that clock falsifies one result.
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - to_duration(timestamp);
  return Clock::now() - std::max(age, Duration::zero());
}

}  // namespace

void spawn_task(const asio::any_io_executor& executor, asio::awaitable<void> task) {
  asio::co_spawn(executor, std::move(task), [](const std::exception_ptr& exception) {
    if (exception) std::rethrow_exception(exception);
  });
}

asio::awaitable<bool> wait_for_timer(asio::steady_timer& timer, Duration duration) {
  timer.expires_after(duration);
  const auto [error] = co_await timer.async_wait(kAwait);
  co_return !error;
}

void configure_peer_socket(TcpSocket& socket) {
  const int is_enabled = 1;
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_KEEPALIVE, &is_enabled, sizeof(is_enabled));
  set_tcp_option(socket, TCP_NODELAY, 1);
  set_tcp_option(socket, kMinRetransmissionTimeoutOption, kMinRetransmissionTimeoutMicroseconds);
  set_tcp_option(socket, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_tcp_option(socket, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_tcp_option(socket, TCP_KEEPCNT, kKeepaliveProbeCount);
}

void configure_peer_acceptor(asio::ip::tcp::acceptor& acceptor) {
  set_tcp_option(acceptor, kMinRetransmissionTimeoutOption, kMinRetransmissionTimeoutMicroseconds);
}

void set_acknowledgement_timeout(TcpSocket& socket, Duration timeout) {
  set_tcp_option(socket, TCP_USER_TIMEOUT, static_cast<int>(timeout / std::chrono::milliseconds(1)));
}

void abort_socket(TcpSocket& socket) {
  if (!socket.is_open()) return;
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
  socket.close();
}

bool is_connected(const TcpSocket& socket) {
  ErrorCode error;
  socket.remote_endpoint(error);
  return !error;
}

bool has_received_fin(TcpSocket& socket) { return get_tcp_info(socket).tcpi_state == TCP_CLOSE_WAIT; }

bool is_retransmitting(TcpSocket& socket) { return get_tcp_info(socket).tcpi_retransmits > 0; }

bool has_reset_error(TcpSocket& socket) {
  int error = 0;
  socklen_t length = sizeof(error);
  getsockopt(socket.native_handle(), SOL_SOCKET, SO_ERROR, &error, &length);
  return error == ECONNRESET || error == ECONNABORTED;
}

void enable_arrival_times(TcpSocket& socket) {
  const int is_enabled = 1;
  setsockopt(socket.native_handle(), SOL_SOCKET, SO_TIMESTAMPNS, &is_enabled, sizeof(is_enabled));
}

std::optional<size_t> receive_available(TcpSocket& socket, std::span<char> buffer, TimePoint* arrival_time,
                                        std::span<char> second_buffer) {
  std::array parts{iovec{buffer.data(), buffer.size()}, iovec{second_buffer.data(), second_buffer.size()}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{.msg_iov = parts.data(),
                 .msg_iovlen = parts.size(),
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const std::optional<size_t> byte_count =
      to_transferred_bytes(recvmsg(socket.native_handle(), &message, MSG_DONTWAIT));
  if (arrival_time != nullptr && byte_count > 0) *arrival_time = get_arrival_time(message);
  return byte_count;
}

std::optional<size_t> send_available(TcpSocket& socket, std::span<const char> bytes,
                                     std::span<const char> later_bytes) {
  std::array parts{iovec{const_cast<char*>(bytes.data()), bytes.size()},
                   iovec{const_cast<char*>(later_bytes.data()), later_bytes.size()}};
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  return to_transferred_bytes(sendmsg(socket.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL));
}

asio::ip::tcp::endpoint get_remote_endpoint(int descriptor) {
  asio::ip::tcp::endpoint endpoint;
  auto endpoint_bytes = static_cast<socklen_t>(endpoint.capacity());
  const bool is_known =
      getpeername(descriptor, endpoint.data(), &endpoint_bytes) == 0 && endpoint.data()->sa_family != AF_UNIX;
  return is_known ? endpoint : asio::ip::tcp::endpoint();
}

std::string format_remote_endpoint(const TcpSocket& socket) {
  ErrorCode error;
  const auto endpoint = socket.remote_endpoint(error);
  return error ? "unknown" : format_endpoint(endpoint);
}

}  // namespace memtide
