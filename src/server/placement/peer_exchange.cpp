#include "server/placement/peer_exchange.h"

#include <bit>

namespace memtide {
namespace {

constexpr uint32_t kMaxMessageBytes = 16 * kMiB;
constexpr std::string_view kKeyProofLabel = "memtide cluster key proof";

}  // namespace

PeerExchange::PeerExchange(std::shared_ptr<TcpSocket> socket, PeerSession session, Duration timeout)
    : socket_(std::make_shared<std::shared_ptr<TcpSocket>>(std::move(socket))),
      session_(std::move(session)),
      timer_((*socket_)->get_executor()) {
  set_timeout(timeout);
}

void PeerExchange::set_timeout(Duration timeout) {
  socket_ = std::make_shared<std::shared_ptr<TcpSocket>>(*socket_);
  timer_.expires_after(timeout);
  timer_.async_wait([guarded = std::weak_ptr(socket_)](const ErrorCode&) {
    if (const auto unfinished = guarded.lock()) abort_socket(**unfinished);
  });
}

std::string PeerExchange::seal_message(std::string_view message) const {
  const std::string records = session_.tls ? std::string(session_.tls->encrypt(message).value_or(""))
                                           : session_.nonces->encrypt_message(message);
  if (records.empty()) return "";
  const Wire32 byte_count = records.size();
  return std::string(get_frame_bytes(byte_count)).append(records);
}

asio::awaitable<bool> PeerExchange::send_message(std::string_view message) {
  return send_bytes(seal_message(message));
}

asio::awaitable<bool> PeerExchange::send_bytes(std::string bytes) {
  const auto [error, byte_count] = co_await asio::async_write(**socket_, asio::buffer(bytes), kAwait);
  co_return !error && byte_count > 0;
}

asio::awaitable<std::optional<std::string>> PeerExchange::receive_bytes() {
  Wire32 byte_count = 0;
  const auto header =
      co_await asio::async_read(**socket_, asio::buffer(&byte_count, sizeof(byte_count)), kAwait);
  if (std::get<ErrorCode>(header) || byte_count > kMaxMessageBytes) co_return std::nullopt;
  std::string records;
  const auto body = co_await asio::async_read(**socket_, asio::dynamic_buffer(records, byte_count), kAwait);
  if (std::get<ErrorCode>(body)) co_return std::nullopt;
  if (!session_.tls) co_return session_.nonces->decrypt_message(records);
  const Result<std::string_view> message = session_.tls->decrypt(records);
  if (!message) co_return std::nullopt;
  co_return std::string(*message);
}

asio::awaitable<std::optional<std::string>> PeerExchange::receive_rest() {
  std::string bytes;
  const auto result =
      co_await asio::async_read(**socket_, asio::dynamic_buffer(bytes, kMaxMessageBytes), kAwait);
  if (std::get<ErrorCode>(result) != asio::error::eof) co_return std::nullopt;
  co_return bytes;
}

std::string PeerExchange::compute_proof(const std::string& secret, bool is_sender) const {
  const auto key = std::bit_cast<std::array<char, sizeof(AesGcm::Key)>>(
      is_sender ? session_.export_sending_key() : session_.export_receiving_key());
  const Mac mac = compute_mac(secret, {"memtide forwarding", {key.data(), key.size()}});
  return {mac.begin(), mac.end()};
}

MacSet PeerExchange::compute_key_macs(const ClusterKeys& keys) const {
  return keys.compute_macs({kKeyProofLabel, compute_proof("", /*is_sender=*/true)});
}

KeyProof PeerExchange::make_key_proof(const std::optional<MacSet>& peer_macs) const {
  const std::string message = std::string(kKeyProofLabel) + compute_proof("", /*is_sender=*/false);
  if (peer_macs) return {message, *peer_macs};
  const Mac mac = compute_mac(get_cluster_key(), {message});
  return {message, {mac, mac}};
}

}  // namespace memtide
