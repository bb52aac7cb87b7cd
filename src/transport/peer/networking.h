// The Asio vocabulary of the transport's implementation.
#pragma once

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/awaitable.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <exception>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/result.h"

namespace memtide {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using TcpSocket = asio::ip::tcp::socket;

// The least time between two connection attempts for one purpose. TCP repeats a lost SYN only after a second.
inline constexpr Duration kSynInterval = std::chrono::milliseconds(10);

// Makes an operation awaitable with its error code as a value.
inline constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);

// Starts `task`. An exception from it leaves io_context::run.
void spawn_task(const asio::any_io_executor& executor, asio::awaitable<void> task);

// Returns false if the timer was canceled.
asio::awaitable<bool> wait_for_timer(asio::steady_timer& timer, Duration duration);

// Sets what every peer connection needs: no Nagle delay, and keepalives that remove the
// connection of a vanished peer. Call it before connect, since TCP derives the first retransmission timeouts
// from the minimum that was set when it exchanged the SYNs.
void configure_peer_socket(TcpSocket& socket);
// Sets that minimum for the connections that `acceptor` will accept.
void configure_peer_acceptor(asio::ip::tcp::acceptor& acceptor);

// Makes the kernel reset the connection if sent data stays unacknowledged for `timeout`.
void set_acknowledgement_timeout(TcpSocket& socket, Duration timeout);

// Closes with a reset, which discards unsent data.
void abort_socket(TcpSocket& socket);

// True from the answer to its SYN on, also before the handler of its connect has run.
bool is_connected(const TcpSocket& socket);
// True if the peer has ended the connection with a FIN, and not with a reset.
bool has_received_fin(TcpSocket& socket);
// True if a segment has timed out, and is still unacknowledged.
bool is_retransmitting(TcpSocket& socket);
// True if the connection has ended with a reset, and not with a FIN or a timeout. Clears the socket's error.
bool has_reset_error(TcpSocket& socket);

// Makes the kernel record when each segment arrives.
void enable_arrival_times(TcpSocket& socket);

// Receives without waiting. Returns 0 if nothing has arrived, and nullopt if the connection has ended. Sets
// `arrival_time` to that of the last byte, or to the current time if the kernel has no record of it.
// `second_buffer` takes what exceeds `buffer`.
std::optional<size_t> receive_available(TcpSocket& socket, std::span<char> buffer,
                                        TimePoint* arrival_time = nullptr,
                                        std::span<char> second_buffer = {});
// Sends without waiting. Returns the number of bytes sent, or nullopt if the
// connection has ended.
std::optional<size_t> send_available(TcpSocket& socket, std::span<const char> bytes,
                                     std::span<const char> later_bytes = {});

template <typename Endpoint>
std::string format_endpoint(const Endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return endpoint.address().is_v6() ? fmt::format("[{}]:{}", host, endpoint.port())
                                    : fmt::format("{}:{}", host, endpoint.port());
}

std::string format_remote_endpoint(const TcpSocket& socket);
// Unspecified unless the socket is a connected TCP socket.
asio::ip::tcp::endpoint get_remote_endpoint(int descriptor);

}  // namespace memtide
