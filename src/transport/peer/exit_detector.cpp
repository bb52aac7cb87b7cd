#include "transport/peer/exit_detector.h"

#include <memory>

#include "transport/peer/datagram_codec.h"

namespace memtide {
namespace {

// Longer than any lease.
constexpr Duration kCloseRetention = std::chrono::seconds(60);

}  // namespace

void ExitDetector::record_control_close(Incarnation peer) {
  const TimePoint now = Clock::now();
  absl::erase_if(close_times_, [&](const auto& entry) { return now - entry.second > kCloseRetention; });
  close_times_[peer] = now;
}

asio::awaitable<bool> ExitDetector::confirm_exit(Incarnation peer, std::string address, Duration timeout) {
  const auto endpoints = resolver_.try_resolve(address);
  // With several addresses, the peer may listen on another one.
  if (!close_times_.contains(peer) || !endpoints || !*endpoints || (*endpoints)->size() > 1) co_return false;

  // A running peer answers a datagram without its token. A connected socket also reports a closed port.
  asio::ip::udp::socket socket(context_);
  ErrorCode error;
  if (socket.connect((*endpoints)->front(), error)) co_return false;
  socket.send(asio::buffer(DatagramCodec(keys_).encode_payload(0, {})), 0, error);
  if (error) co_return false;
  const auto timer = std::make_shared<asio::steady_timer>(context_);
  socket.async_wait(asio::ip::udp::socket::wait_read, [timer](const ErrorCode&) { timer->cancel(); });
  co_await wait_for_timer(*timer, timeout);
  char byte = 0;
  const bool has_answered = recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT) >= 0;
  co_return !has_answered && close_times_.contains(peer);
}

}  // namespace memtide
