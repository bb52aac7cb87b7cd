#include "transport/peer/tls_stream.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <stdexcept>
#include <utility>
#include <vector>

namespace memtide {
namespace {

// A ClientHello has about 300 bytes, or 1,500 with a post-quantum key share.
constexpr size_t kMaxClientHelloBytes = 4096;
constexpr std::string_view kNextKeySuffix = "+";

void require_success(bool has_succeeded, std::string_view action) {
  if (!has_succeeded) throw std::runtime_error(fmt::format("OpenSSL cannot {}", action));
}

// Names `key` in the clear.
std::string derive_identity(const std::string& key) {
  const Mac mac = compute_mac(key, {"memtide tls identity"});
  return fmt::format("{:02x}", fmt::join(std::bit_cast<std::array<uint8_t, sizeof(Mac)>>(mac), ""));
}

// Returns the length. OpenSSL's buffer has 256 bytes or more.
unsigned derive_shared_key(const std::string& key, unsigned char* shared_key) {
  std::ranges::copy(compute_mac(key, {"memtide tls key"}), shared_key);
  return sizeof(Mac);
}

}  // namespace

struct TlsStream::Callbacks {
  static TlsStream& get_stream(const SSL* connection) {
    return *static_cast<TlsStream*>(TlsEngine::get_owner(connection));
  }

  static unsigned offer_key(SSL* connection, const char* /*hint*/, char* identity,
                            unsigned max_identity_bytes, unsigned char* shared_key,
                            unsigned /*max_key_bytes*/) {
    const TlsStream& stream = get_stream(connection);
    *fmt::format_to_n(identity, max_identity_bytes - 1, "{}{}", derive_identity(stream.key_),
                      stream.has_next_key_ ? kNextKeySuffix : "")
         .out = '\0';
    return derive_shared_key(stream.key_, shared_key);
  }

  static unsigned find_key(SSL* connection, const char* identity, unsigned char* shared_key,
                           unsigned /*max_key_bytes*/) {
    TlsStream& stream = get_stream(connection);
    stream.has_next_key_ = std::string_view(identity).ends_with(kNextKeySuffix);
    for (const std::string& key : stream.accepted_keys_->get_keys()) {
      if (!std::string_view(identity).starts_with(derive_identity(key))) continue;
      stream.key_ = key;
      return derive_shared_key(key, shared_key);
    }
    stream.has_unknown_key_ = true;
    return 0;
  }

  // It is created once, and lives as long as the process.
  static SSL_CTX* create_context() {
    SSL_CTX* const context = SSL_CTX_new(TLS_method());
    require_success(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                        SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                        SSL_CTX_set_num_tickets(context, 0) == 1,
                    "configure TLS 1.3");
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_client_callback(context, offer_key);
    SSL_CTX_set_psk_server_callback(context, find_key);
    return context;
  }
};

TlsStream::TlsStream(std::string key, bool has_next_key) : key_(std::move(key)), has_next_key_(has_next_key) {
  create_connection();
  // No certificate is trusted, so a server that ignores the key and presents one fails.
  SSL_set_verify(engine_->get_connection(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(engine_->get_connection());
}

void TlsStream::create_connection() {
  static SSL_CTX* const kContext = Callbacks::create_context();
  engine_.emplace(kContext, this);
}

bool TlsStream::is_established() const {
  return engine_ && SSL_is_init_finished(engine_->get_connection()) == 1;
}

// OpenSSL allocates up to 200 KiB for a ClientHello that is only announced. So it gets a whole one, which it
// refuses at once unless its sender has a key.
Result<std::string_view> TlsStream::receive_client_hello(std::string_view ciphertext) {
  first_record_ += ciphertext;
  if (first_record_.size() < SSL3_RT_HEADER_LENGTH + SSL3_HM_HEADER_LENGTH) return std::string_view();
  const auto* header = reinterpret_cast<const unsigned char*>(first_record_.data());
  const size_t record_bytes = boost::endian::load_big_u16(header + SSL3_RT_HEADER_LENGTH - 2);
  const size_t message_bytes = boost::endian::load_big_u24(header + SSL3_RT_HEADER_LENGTH + 1);
  if (header[0] != SSL3_RT_HANDSHAKE || record_bytes > kMaxClientHelloBytes ||
      record_bytes != SSL3_HM_HEADER_LENGTH + message_bytes)
    return make_error("TLS: the first record is not one ClientHello of at most {} bytes",
                      kMaxClientHelloBytes);
  if (first_record_.size() < SSL3_RT_HEADER_LENGTH + record_bytes) return std::string_view();
  create_connection();
  SSL_set_accept_state(engine_->get_connection());
  return decrypt(std::exchange(first_record_, {}));
}

Result<std::string_view> TlsStream::decrypt(std::string_view ciphertext) {
  if (!engine_) return receive_client_hello(ciphertext);
  static thread_local std::vector<char> plaintext;
  // The first record may have begun in an earlier call.
  plaintext.resize(std::max(plaintext.size(), ciphertext.size() + TlsEngine::kMaxRecordBytes));
  engine_->set_input(ciphertext);
  size_t total_bytes = 0;
  ERR_clear_error();
  for (size_t byte_count = 0; SSL_read_ex(engine_->get_connection(), &plaintext[total_bytes],
                                          plaintext.size() - total_bytes, &byte_count) == 1;) {
    total_bytes += byte_count;
    if (engine_->get_input().empty()) return std::string_view(plaintext.data(), total_bytes);
  }
  if (SSL_get_error(engine_->get_connection(), 0) == SSL_ERROR_WANT_READ)
    return std::string_view(plaintext.data(), total_bytes);
  const auto error = ERR_peek_error();
  // This is how a server without a certificate refuses a key.
  if (has_unknown_key_ || ERR_GET_REASON(error) == SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE)
    return make_error("{}", kKeyMismatchMessage);
  return make_error("TLS: {}", TlsEngine::take_error("the peer has closed the connection"));
}

Result<std::string_view> TlsStream::encrypt(std::string_view plaintext) {
  static thread_local std::string ciphertext;
  ciphertext.clear();
  if (!engine_->encrypt(plaintext, ciphertext)) return make_error("TLS: cannot encrypt a record");
  return std::string_view(ciphertext);
}

AesGcm::Key TlsStream::export_sending_key() const {
  return export_key(SSL_is_server(engine_->get_connection()) == 1);
}

AesGcm::Key TlsStream::export_receiving_key() const {
  return export_key(SSL_is_server(engine_->get_connection()) == 0);
}

AesGcm::Key TlsStream::export_key(bool is_from_server) const {
  const std::string_view label = is_from_server ? "EXPORTER-memtide-server" : "EXPORTER-memtide-client";
  AesGcm::Key key{};
  require_success(SSL_export_keying_material(engine_->get_connection(), key.data(), key.size(), label.data(),
                                             label.size(), nullptr, 0, 0) == 1,
                  "export a key");
  return key;
}

}  // namespace memtide
