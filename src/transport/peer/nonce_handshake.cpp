#include "transport/peer/nonce_handshake.h"

#include <openssl/crypto.h>

#include <bit>

#include "base/random.h"

namespace memtide {
namespace {

// None is a prefix of another, and what follows each has a fixed length.
constexpr std::string_view kHelloLabel = "memtide nonce hello";
constexpr std::string_view kWelcomeLabel = "memtide nonce welcome";
constexpr std::string_view kConfirmationLabel = "memtide nonce confirmation";
constexpr std::string_view kCipherLabel = "memtide nonce cipher";
constexpr std::string_view kExportLabel = "memtide nonce export";

HandshakeNonce generate_nonce() { return {generate_secret(), generate_secret()}; }

std::string make_transcript(const NonceHello& hello, const NonceWelcome& welcome) {
  return std::string(get_frame_bytes(hello.body)).append(get_frame_bytes(welcome.body));
}

// Returns the one of `keys` that has produced the earliest of `macs`. A client's primary key is the last to
// be removed.
std::optional<std::string> find_key(const std::vector<std::string>& keys, std::span<const Mac> macs,
                                    MacInput input) {
  for (const Mac& mac : macs) {
    for (const std::string& key : keys) {
      if (CRYPTO_memcmp(mac.data(), compute_mac(key, input).data(), mac.size()) == 0) return key;
    }
  }
  return std::nullopt;
}

AesGcm::Key derive_key(const std::string& cluster_key, std::string_view label, std::string_view transcript,
                       bool is_from_server) {
  const std::string_view sender = is_from_server ? "s" : "c";
  return std::bit_cast<AesGcm::Key>(std::array{compute_mac(cluster_key, {label, sender, "0", transcript}),
                                               compute_mac(cluster_key, {label, sender, "1", transcript})});
}

template <typename Frame>
asio::awaitable<bool> send_frame(TcpSocket& socket, Frame frame) {
  const auto result = co_await asio::async_write(socket, asio::buffer(get_frame_bytes(frame)), kAwait);
  co_return !std::get<ErrorCode>(result);
}

template <typename Frame>
asio::awaitable<std::optional<Frame>> receive_frame(TcpSocket& socket) {
  std::array<char, sizeof(Frame)> bytes{};
  const auto result = co_await asio::async_read(socket, asio::buffer(bytes), kAwait);
  if (std::get<ErrorCode>(result)) co_return std::nullopt;
  co_return load_frame<Frame>(bytes);
}

}  // namespace

NonceSession::Direction::Direction(const std::string& cluster_key, std::string_view transcript,
                                   bool is_from_server)
    : cipher(make_openssl_aes_gcm(derive_key(cluster_key, kCipherLabel, transcript, is_from_server))),
      exported_key(derive_key(cluster_key, kExportLabel, transcript, is_from_server)) {}

AesGcm::Nonce NonceSession::Direction::take_nonce() {
  AesGcm::Nonce nonce{};
  std::ranges::copy(get_frame_bytes(Wire64(message_count++)), nonce.begin());
  return nonce;
}

NonceSession::NonceSession(std::string cluster_key, std::string_view transcript, bool is_server)
    : cluster_key_(std::move(cluster_key)),
      sending_(cluster_key_, transcript, is_server),
      receiving_(cluster_key_, transcript, !is_server) {}

std::string NonceSession::encrypt_message(std::string_view plaintext) {
  std::string ciphertext(plaintext.size() + AesGcm::kTagBytes, '\0');
  sending_.cipher->encrypt_message(0, sending_.take_nonce(), plaintext, ciphertext.data());
  return ciphertext;
}

std::optional<std::string> NonceSession::decrypt_message(std::string_view ciphertext) {
  if (ciphertext.size() < AesGcm::kTagBytes) return std::nullopt;
  std::string plaintext(ciphertext.size() - AesGcm::kTagBytes, '\0');
  if (!receiving_.cipher->decrypt_message(
          0, receiving_.take_nonce(), ciphertext.substr(0, plaintext.size()), [] { return size_t{0}; },
          plaintext.data()))
    return std::nullopt;
  return plaintext;
}

std::shared_ptr<NonceSession> open_client_session(const ClusterKeys& keys, const NonceHello& hello,
                                                  const NonceWelcome& welcome) {
  const std::string transcript = make_transcript(hello, welcome);
  const std::optional<std::string> key =
      find_key(keys.get_keys(), {&welcome.mac, 1}, {kWelcomeLabel, transcript});
  return key ? std::make_shared<NonceSession>(*key, transcript, /*is_server=*/false) : nullptr;
}

asio::awaitable<std::optional<NonceHandshake>> start_nonce_handshake(TcpSocket& socket,
                                                                     const ClusterKeys& keys, Hello hello) {
  NonceHello first{.body = {.nonce = generate_nonce(), .hello = hello}};
  first.macs = keys.compute_macs({kHelloLabel, get_frame_bytes(first.body)});
  co_await send_frame(socket, first);
  const std::optional<NonceWelcome> second = co_await receive_frame<NonceWelcome>(socket);
  if (!second) co_return std::nullopt;
  const std::shared_ptr<NonceSession> session = open_client_session(keys, first, *second);
  if (!session) co_return std::nullopt;
  const Mac confirmation =
      compute_mac(session->get_cluster_key(), {kConfirmationLabel, make_transcript(first, *second)});
  const bool is_sent = co_await send_frame(socket, confirmation);
  if (!is_sent) co_return std::nullopt;
  co_return NonceHandshake{hello, second->body.welcome, session};
}

asio::awaitable<std::optional<NonceHandshake>> answer_nonce_handshake(TcpSocket& socket,
                                                                      const ClusterKeys& keys,
                                                                      Welcome welcome) {
  const std::optional<NonceHello> first = co_await receive_frame<NonceHello>(socket);
  if (!first) co_return std::nullopt;
  const std::optional<std::string> key =
      find_key(keys.get_keys(), first->macs, {kHelloLabel, get_frame_bytes(first->body)});
  if (!key) co_return std::nullopt;
  NonceWelcome second{.body = {.nonce = generate_nonce(), .welcome = welcome}};
  const std::string transcript = make_transcript(*first, second);
  second.mac = compute_mac(*key, {kWelcomeLabel, transcript});
  co_await send_frame(socket, second);
  const std::optional<Mac> confirmation = co_await receive_frame<Mac>(socket);
  if (!confirmation || !find_key({*key}, {&*confirmation, 1}, {kConfirmationLabel, transcript}))
    co_return std::nullopt;
  co_return NonceHandshake{first->body.hello, welcome,
                           std::make_shared<NonceSession>(*key, transcript, /*is_server=*/true)};
}

}  // namespace memtide
