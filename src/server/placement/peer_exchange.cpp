#include "server/placement/peer_exchange.h"

#include <bit>

namespace memtide {
namespace {

constexpr uint32_t kMaxMessageBytes = 16 * kMiB;

}  // namespace

PeerExchange::PeerExchange(std::shared_ptr<TcpSocket> socket, PeerSession session, Duration timeout)
    : socket_(std::make_shared<std::shared_ptr<TcpSocket>>(std::move(socket))),
      session_(std::move(session)),
      timer_((*socket_)->get_executor(), timeout) {
  timer_.async_wait([guarded = std::weak_ptr(socket_)](const ErrorCode&) {
    if (const auto unfinished = guarded.lock()) abort_socket(**unfinished);
  });
}

std::string PeerExchange::seal_message(std::string_view message) const {
  const Result<std::string_view> records = session_.tls->encrypt(message);
  if (!records) return "";
  const Wire32 byte_count = records->size();
  return std::string(get_frame_bytes(byte_count)).append(*records);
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
      is_sender ? session_.tls->export_sending_key() : session_.tls->export_receiving_key());
  const Mac mac = compute_mac(secret, {"memtide forwarding", {key.data(), key.size()}});
  return {mac.begin(), mac.end()};
}

}  // namespace memtide
