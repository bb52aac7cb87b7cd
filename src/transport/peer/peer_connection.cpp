#include "transport/peer/peer_connection.h"

#include "base/log.h"
#include "transport/peer/redundant_connect.h"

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

// The frames of one handshake on one socket. After a failure, each step does nothing.
class HandshakeExchange {
 public:
  HandshakeExchange(TcpSocket& socket, TlsStream& tls) : socket_(socket), tls_(tls) {}

  asio::awaitable<void> establish_tls() {
    apply_input({});
    while (!has_failed() && !tls_.is_established()) co_await exchange_records();
  }

  asio::awaitable<bool> send_frame(std::string frame) {
    if (has_failed()) co_return false;
    if (const Result<std::string_view> records = tls_.encrypt(frame)) {
      output_ += *records;
    } else {
      tls_error_ = records.error();
    }
    co_await send_output();
    co_return !has_failed();
  }

  // The peer sends nothing more until it has the answer.
  template <typename Frame>
  asio::awaitable<std::optional<Frame>> receive_frame() {
    while (!has_failed() && plaintext_.size() < sizeof(Frame)) co_await exchange_records();
    co_return has_failed() ? std::nullopt : std::optional(load_frame<Frame>(plaintext_));
  }

  // One of these is set after a failure.
  const ErrorCode& get_network_error() const { return network_error_; }
  const std::string& get_tls_error() const { return tls_error_; }

 private:
  bool has_failed() const { return network_error_ || !tls_error_.empty(); }

  void apply_input(std::string_view ciphertext) {
    const Result<std::string_view> plaintext = tls_.decrypt(ciphertext);
    output_ += tls_.take_handshake_output();
    if (plaintext) {
      plaintext_ += *plaintext;
    } else {
      tls_error_ = plaintext.error();
      send_available(socket_, output_);  // The alert.
    }
  }

  asio::awaitable<void> send_output() {
    if (output_.empty()) co_return;
    network_error_ = std::get<ErrorCode>(co_await asio::async_write(socket_, asio::buffer(output_), kAwait));
    output_.clear();
  }

  asio::awaitable<void> exchange_records() {
    co_await send_output();
    if (has_failed()) co_return;
    std::array<char, kKiB> input{};
    const auto [error, byte_count] = co_await socket_.async_read_some(asio::buffer(input), kAwait);
    network_error_ = error;
    if (!error) apply_input({input.data(), byte_count});
  }

  TcpSocket& socket_;
  TlsStream& tls_;
  std::string output_;
  std::string plaintext_;
  ErrorCode network_error_;
  std::string tls_error_;
};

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

std::nullopt_t log_failure(const std::string& address, const HandshakeExchange& exchange) {
  return exchange.get_network_error() ? log_unreachable(address, exchange.get_network_error())
                                      : log_refusal(address, exchange.get_tls_error());
}

asio::awaitable<ErrorCode> connect_socket(std::shared_ptr<TcpSocket> socket, asio::ip::tcp::endpoint endpoint,
                                          Duration redundancy_duration) {
  ErrorCode error;
  if (!socket->is_open()) std::ignore = socket->open(endpoint.protocol(), error);
  if (error) co_return error;
  configure_peer_socket(*socket);
  co_return co_await connect_redundantly(socket, endpoint, redundancy_duration);
}

// A client that is refused tries TLS, which logs the cause.
std::optional<PeerSession> finish_nonce_handshake(const std::string& address,
                                                  const std::optional<NonceHandshake>& handshake,
                                                  bool is_server) {
  if (!handshake) return std::nullopt;
  const Channel channel = handshake->hello.channel;
  if (channel != Channel::kForwarding && !is_page_channel(channel)) return std::nullopt;
  if (const Result<> compatible = check_compatible(handshake->hello, handshake->welcome); !compatible)
    return log_refusal(address, compatible.error());
  const PeerIdentity& peer = is_server ? handshake->hello.client : handshake->welcome;
  return PeerSession{channel, peer.incarnation, nullptr, handshake->session};
}

}  // namespace

asio::awaitable<std::optional<PeerSession>> PeerConnector::connect_peer(
    std::shared_ptr<TcpSocket> socket, std::string address, Channel channel, Incarnation incarnation,
    Duration redundancy_duration, ConnectFailure* failure, std::function<bool()> can_start_handshake) const {
  const auto resolved = co_await resolver_.resolve_address(address);
  if (!resolved) co_return log_refusal(address, resolved.error());

  const HandshakeDeadline deadline(socket);
  const asio::ip::tcp::endpoint endpoint(resolved->front().address(), resolved->front().port());
  const Hello hello{.client = identity_, .channel = channel, .server_incarnation = incarnation};
  const std::vector<std::string> keys = keys_.get_keys();
  const auto record_welcome = [&](const Welcome& welcome, TimePoint start_time) {
    record_handshake_duration(Clock::now() - start_time);
    if (failure != nullptr && welcome.incarnation != incarnation)
      *failure = ConnectFailure::kOtherIncarnation;
  };
  bool uses_nonces = is_page_channel(channel);
  for (size_t index = 0;; abort_socket(*socket)) {
    const ErrorCode error = co_await connect_socket(socket, endpoint, redundancy_duration);
    if (error) {
      resolver_.report_failure(address, resolved->front());
      if (failure != nullptr && error == asio::error::connection_refused) *failure = ConnectFailure::kRefused;
      if (failure != nullptr && (error == asio::error::no_descriptors ||
                                 error == boost::system::errc::too_many_files_open_in_system)) {
        *failure = ConnectFailure::kNoLocalDescriptor;
      }
      co_return log_unreachable(address, error);
    }

    if (can_start_handshake && !std::exchange(can_start_handshake, nullptr)()) {
      abort_socket(*socket);
      co_return std::nullopt;
    }

    const TimePoint start_time = Clock::now();
    if (std::exchange(uses_nonces, false)) {
      const std::optional<NonceHandshake> handshake = co_await start_nonce_handshake(*socket, keys_, hello);
      if (!handshake && socket->is_open()) continue;
      if (!handshake) co_return log_unreachable(address, asio::error::operation_aborted);
      record_welcome(handshake->welcome, start_time);
      co_return finish_nonce_handshake(address, handshake, /*is_server=*/false);
    }
    const auto tls = std::make_shared<TlsStream>(keys[index], index + 1 < keys.size());
    HandshakeExchange exchange(*socket, *tls);
    co_await exchange.establish_tls();
    co_await exchange.send_frame(std::string(get_frame_bytes(hello)));
    const std::optional<Welcome> welcome = co_await exchange.receive_frame<Welcome>();
    if (welcome) {
      record_welcome(*welcome, start_time);
      if (const Result<> compatible = check_compatible(hello, *welcome); !compatible)
        co_return log_refusal(address, compatible.error());
      co_return PeerSession{channel, welcome->incarnation, tls};
    }
    if (!tls->has_next_key() || !socket->is_open()) co_return log_failure(address, exchange);
    ++index;
  }
}

asio::awaitable<std::optional<PeerSession>> PeerConnector::connect_with_nonces(
    std::shared_ptr<TcpSocket> socket, std::string address, bool& is_rejected) const {
  const auto resolved = co_await resolver_.resolve_address(address);
  if (!resolved) co_return log_refusal(address, resolved.error());
  const HandshakeDeadline deadline(socket);
  const ErrorCode error =
      co_await connect_socket(socket, {resolved->front().address(), resolved->front().port()}, {});
  if (error) {
    resolver_.report_failure(address, resolved->front());
    co_return log_unreachable(address, error);
  }
  const Hello hello{.client = identity_, .channel = Channel::kForwarding};
  const std::optional<NonceHandshake> handshake = co_await start_nonce_handshake(*socket, keys_, hello);
  is_rejected = !handshake && socket->is_open();
  co_return finish_nonce_handshake(address, handshake, /*is_server=*/false);
}

asio::awaitable<std::optional<PeerSession>> PeerConnector::accept_peer(std::shared_ptr<TcpSocket> socket,
                                                                       HandshakeQueue& queue) const {
  const HandshakeDeadline deadline(socket);
  const std::string address = format_remote_endpoint(*socket);
  configure_peer_socket(*socket);
  char type = 0;
  co_await socket->async_receive(asio::buffer(&type, 1), TcpSocket::message_peek, kAwait);
  if (type == kNonceHelloType) {
    const std::optional<NonceHandshake> handshake =
        co_await answer_nonce_handshake(*socket, keys_, identity_);
    co_return finish_nonce_handshake(address, handshake, /*is_server=*/true);
  }
  const bool has_turn = co_await queue.wait_for_turn(*socket, Clock::now() + kConnectTimeout);
  if (!has_turn) co_return log_unreachable(address, asio::error::operation_aborted);

  const auto tls = std::make_shared<TlsStream>(keys_);
  HandshakeExchange exchange(*socket, *tls);
  const std::optional<Hello> hello = co_await exchange.receive_frame<Hello>();
  if (!hello) co_return tls->has_next_key() ? std::nullopt : log_failure(address, exchange);
  const bool is_sent = co_await exchange.send_frame(std::string(get_frame_bytes(identity_)));
  if (!is_sent) co_return log_failure(address, exchange);
  if (const Result<> compatible = check_compatible(*hello, identity_); !compatible)
    co_return log_refusal(address, compatible.error());
  co_return PeerSession{hello->channel, hello->client.incarnation, tls};
}

std::optional<std::string_view> receive_plaintext(TcpSocket& socket, TlsStream& tls) {
  static thread_local std::vector<char> ciphertext(kMaxReceiveBytes);
  const std::optional<size_t> byte_count = receive_available(socket, ciphertext);
  if (!byte_count) return std::nullopt;
  if (*byte_count == 0) return std::string_view();
  const Result<std::string_view> plaintext = tls.decrypt({ciphertext.data(), *byte_count});
  if (plaintext) return *plaintext;
  log_event(LogLevel::kWarning, "peer_connection_failed", "peer={:?} error={:?}",
            format_remote_endpoint(socket), plaintext.error());
  return std::nullopt;
}

}  // namespace memtide
