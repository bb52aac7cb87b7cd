#include "transport/peer/peer_connection.h"

#include "base/log.h"

namespace memtide {
namespace {

// Closes a socket that is still in its handshake after kConnectTimeout.
class HandshakeDeadline {
 public:
  explicit HandshakeDeadline(const std::shared_ptr<TcpSocket>& socket)
      : socket_(std::make_shared<std::shared_ptr<TcpSocket>>(socket)),
        timer_(socket->get_executor(), kConnectTimeout) {
    timer_.async_wait([guarded = std::weak_ptr(socket_)](const ErrorCode&) {
      if (const auto unfinished = guarded.lock()) abort_socket(**unfinished);
    });
  }

 private:
  // Expires with this object, so a handler that is already queued cannot close an established connection.
  std::shared_ptr<std::shared_ptr<TcpSocket>> socket_;
  asio::steady_timer timer_;
};

template <typename Frame>
asio::awaitable<ErrorCode> send_frame(TcpSocket& socket, const Frame& frame) {
  co_return std::get<ErrorCode>(
      co_await asio::async_write(socket, asio::buffer(&frame, sizeof(frame)), kAwait));
}

template <typename Frame>
asio::awaitable<ErrorCode> receive_frame(TcpSocket& socket, Frame& frame) {
  co_return std::get<ErrorCode>(
      co_await asio::async_read(socket, asio::buffer(&frame, sizeof(frame)), kAwait));
}

// Failures of the network are routine, and the tracker reports their consequences.
std::nullopt_t log_unreachable(const std::string& address, const ErrorCode& error) {
  log_event(LogLevel::kDebug, "peer_unreachable", "peer={:?} error={:?}", address,
            error == asio::error::operation_aborted ? "timed out" : error.message());
  return std::nullopt;
}

std::nullopt_t log_refusal(const std::string& address, const std::string& error) {
  log_event(LogLevel::kWarning, "peer_handshake_failed", "peer={:?} error={:?}", address, error);
  return std::nullopt;
}

}  // namespace

asio::awaitable<std::optional<PeerSession>> PeerConnector::connect_peer(std::shared_ptr<TcpSocket> socket,
                                                                        std::string address, Channel channel,
                                                                        Incarnation incarnation) const {
  const auto resolved = co_await resolver_.resolve_address(address);
  if (!resolved) co_return log_refusal(address, resolved.error());

  const HandshakeDeadline deadline(socket);
  const asio::ip::tcp::endpoint endpoint(resolved->front().address(), resolved->front().port());
  auto [error] = co_await socket->async_connect(endpoint, kAwait);
  if (error) {
    resolver_.report_failure(address, resolved->front());
    co_return log_unreachable(address, error);
  }
  configure_peer_socket(*socket);

  ClientHandshake handshake(identity_, channel, incarnation);
  Challenge challenge{};
  error = co_await send_frame(*socket, handshake.get_hello());
  if (!error) error = co_await receive_frame(*socket, challenge);
  if (error) co_return log_unreachable(address, error);
  const Result<MacSet> proofs = handshake.answer_challenge(challenge);
  if (!proofs) co_return log_refusal(address, proofs.error());

  Outcome outcome{};
  error = co_await send_frame(*socket, *proofs);
  if (!error) error = co_await receive_frame(*socket, outcome);
  if (error) co_return log_unreachable(address, error);
  Result<PeerSession> session = handshake.check_outcome(outcome);
  if (!session) co_return log_refusal(address, session.error());
  co_return std::move(*session);
}

asio::awaitable<std::optional<PeerSession>> accept_handshake(std::shared_ptr<TcpSocket> socket,
                                                             PeerIdentity identity) {
  const HandshakeDeadline deadline(socket);
  const std::string address = format_remote_endpoint(*socket);
  configure_peer_socket(*socket);

  Hello hello{};
  ErrorCode error = co_await receive_frame(*socket, hello);
  if (error) co_return log_unreachable(address, error);
  const ServerHandshake handshake(identity, hello);
  error = co_await send_frame(*socket, handshake.get_challenge());
  if (const Result<> compatible = handshake.check_hello(); !compatible)
    co_return log_refusal(address, compatible.error());

  MacSet proofs{};
  if (!error) error = co_await receive_frame(*socket, proofs);
  if (error) co_return log_unreachable(address, error);
  Outcome outcome{};
  Result<PeerSession> session = handshake.check_proofs(proofs, outcome);
  error = co_await send_frame(*socket, outcome);
  if (!session) co_return log_refusal(address, session.error());
  if (error) co_return log_unreachable(address, error);
  co_return std::move(*session);
}

}  // namespace memtide
