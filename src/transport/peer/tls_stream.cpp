#include "transport/peer/tls_stream.h"

#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <stdexcept>
#include <vector>

namespace memtide {
namespace {

constexpr size_t kMaxRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// RFC 8446 allows AES-GCM about 2^24.5 records under one key.
constexpr uint64_t kMaxRecordsPerKey = uint64_t{1} << 23;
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
  static TlsStream& get_stream(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

  static int read_input(BIO* bio, char* destination, size_t max_bytes, size_t* byte_count) {
    std::string_view& input = get_stream(bio).input_;
    *byte_count = input.copy(destination, max_bytes);
    input.remove_prefix(*byte_count);
    BIO_clear_retry_flags(bio);
    if (*byte_count == 0) BIO_set_retry_read(bio);
    return *byte_count > 0 ? 1 : 0;
  }

  static int write_output(BIO* bio, const char* source, size_t source_bytes, size_t* byte_count) {
    get_stream(bio).output_->append(source, source_bytes);
    *byte_count = source_bytes;
    return 1;
  }

  static unsigned offer_key(SSL* connection, const char* /*hint*/, char* identity,
                            unsigned max_identity_bytes, unsigned char* shared_key,
                            unsigned /*max_key_bytes*/) {
    const TlsStream& stream = get_stream(SSL_get_rbio(connection));
    *fmt::format_to_n(identity, max_identity_bytes - 1, "{}{}", derive_identity(stream.key_),
                      stream.has_next_key_ ? kNextKeySuffix : "")
         .out = '\0';
    return derive_shared_key(stream.key_, shared_key);
  }

  static unsigned find_key(SSL* connection, const char* identity, unsigned char* shared_key,
                           unsigned /*max_key_bytes*/) {
    TlsStream& stream = get_stream(SSL_get_rbio(connection));
    stream.has_next_key_ = std::string_view(identity).ends_with(kNextKeySuffix);
    for (const std::string& key : stream.accepted_keys_->get_keys()) {
      if (!std::string_view(identity).starts_with(derive_identity(key))) continue;
      stream.key_ = key;
      return derive_shared_key(key, shared_key);
    }
    stream.has_unknown_key_ = true;
    return 0;
  }

  // Both are created once, and live as long as the process.
  static SSL_CTX* create_context() {
    SSL_CTX* const context = SSL_CTX_new(TLS_method());
    require_success(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
                        SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
                        SSL_CTX_set_num_tickets(context, 0) == 1,
                    "configure TLS 1.3");
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_psk_client_callback(context, offer_key);
    SSL_CTX_set_psk_server_callback(context, find_key);
    return context;
  }

  static BIO_METHOD* create_bio_method() {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "memtide");
    require_success(method != nullptr, "allocate a BIO method");
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }
};

TlsStream::TlsStream(std::string key, bool has_next_key) : key_(std::move(key)), has_next_key_(has_next_key) {
  create_connection();
  // No certificate is trusted, so a server that ignores the key and presents one fails.
  SSL_set_verify(connection_, SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(connection_);
}

TlsStream::~TlsStream() { SSL_free(connection_); }

void TlsStream::create_connection() {
  static SSL_CTX* const kContext = Callbacks::create_context();
  static const BIO_METHOD* const kBioMethod = Callbacks::create_bio_method();
  connection_ = SSL_new(kContext);
  BIO* const bio = BIO_new(kBioMethod);
  require_success(connection_ != nullptr && bio != nullptr, "allocate a TLS connection");
  BIO_set_data(bio, this);
  SSL_set_bio(connection_, bio, bio);
}

bool TlsStream::is_established() const {
  return connection_ != nullptr && SSL_is_init_finished(connection_) == 1;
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
  SSL_set_accept_state(connection_);
  return decrypt(std::exchange(first_record_, {}));
}

Result<std::string_view> TlsStream::decrypt(std::string_view ciphertext) {
  if (connection_ == nullptr) return receive_client_hello(ciphertext);
  static thread_local std::vector<char> plaintext;
  // The first record may have begun in an earlier call.
  plaintext.resize(std::max(plaintext.size(), ciphertext.size() + kMaxRecordBytes));
  input_ = ciphertext;
  size_t total_bytes = 0;
  ERR_clear_error();
  for (size_t byte_count = 0;
       SSL_read_ex(connection_, &plaintext[total_bytes], plaintext.size() - total_bytes, &byte_count) == 1;) {
    total_bytes += byte_count;
    if (input_.empty()) return std::string_view(plaintext.data(), total_bytes);
  }
  if (SSL_get_error(connection_, 0) == SSL_ERROR_WANT_READ)
    return std::string_view(plaintext.data(), total_bytes);
  const auto error = ERR_peek_error();
  // This is how a server without a certificate refuses a key.
  if (has_unknown_key_ || ERR_GET_REASON(error) == SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE)
    return make_error("{}", kKeyMismatchMessage);
  const char* const reason = ERR_reason_error_string(error);
  return make_error("TLS: {}", reason != nullptr ? reason : "the peer has closed the connection");
}

Result<std::string_view> TlsStream::encrypt(std::string_view plaintext) {
  static thread_local std::string ciphertext;
  ciphertext.clear();
  output_ = &ciphertext;
  record_count_ += 1 + (plaintext.size() / kMaxRecordBytes);
  if (record_count_ > kMaxRecordsPerKey && SSL_key_update(connection_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
    record_count_ = 0;
  size_t byte_count = 0;
  const bool has_succeeded = SSL_write_ex(connection_, plaintext.data(), plaintext.size(), &byte_count) == 1;
  output_ = &handshake_output_;
  if (!has_succeeded) return make_error("TLS: cannot encrypt a record");
  return std::string_view(ciphertext);
}

AesGcm::Key TlsStream::export_sending_key() const { return export_key(SSL_is_server(connection_) == 1); }

AesGcm::Key TlsStream::export_receiving_key() const { return export_key(SSL_is_server(connection_) == 0); }

AesGcm::Key TlsStream::export_key(bool is_from_server) const {
  const std::string_view label = is_from_server ? "EXPORTER-memtide-server" : "EXPORTER-memtide-client";
  AesGcm::Key key{};
  require_success(SSL_export_keying_material(connection_, key.data(), key.size(), label.data(), label.size(),
                                             nullptr, 0, 0) == 1,
                  "export a key");
  return key;
}

}  // namespace memtide
