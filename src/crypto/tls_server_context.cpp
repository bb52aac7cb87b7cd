#include "crypto/tls_server_context.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cstring>
#include <ctime>
#include <vector>

#include "crypto/tls_engine.h"

namespace memtide {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

// Keys of 2,048 bits with RSA and 224 with elliptic curves, and no SHA-1.
constexpr int kMinSecurityLevel = 2;
constexpr int kMinSecurityBits = 112;
// With the longest chain, the handshake must still fit a new socket's send buffer.
constexpr int kMaxAuthorityNameBytes = 8192;
constexpr long kMaxClientChainBytes = 16384;
constexpr long kTicketLifetimeSeconds = 7200;
// A certificate that was issued a moment ago can seem to be from the future.
constexpr int64_t kMaxClockSkewSeconds = 300;

std::unique_ptr<BIO, decltype(&BIO_free)> open_text(std::string_view text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

// OpenSSL would otherwise prompt on the terminal.
int refuse_passphrase(char* /*buffer*/, int /*buffer_bytes*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

// Also counts the BEGIN lines that OpenSSL silently skips: with a prefix of spaces or of a byte order mark,
// or with another label, such as TRUSTED CERTIFICATE.
size_t count_certificate_headers(std::string_view text) {
  size_t header_count = 0;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    line = absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF"));
    if (absl::StartsWith(line, "-----BEGIN ") && absl::EndsWith(line, " CERTIFICATE-----")) ++header_count;
  }
  return header_count;
}

Result<std::vector<Certificate>> parse_certificates(std::string_view text) {
  const auto source = open_text(text);
  std::vector<Certificate> certificates;
  ERR_clear_error();
  while (X509* certificate = PEM_read_bio_X509(source.get(), nullptr, refuse_passphrase, nullptr))
    certificates.emplace_back(certificate, X509_free);
  const bool has_ended = text.empty() || ERR_GET_REASON(ERR_peek_error()) == PEM_R_NO_START_LINE;
  const std::string cause = TlsEngine::take_error("unknown cause");
  if (!has_ended) return make_error("certificate {} is malformed: {}", certificates.size() + 1, cause);
  if (certificates.empty())
    return make_error("no certificate found: expected PEM, with -----BEGIN CERTIFICATE-----");
  if (const size_t header_count = count_certificate_headers(text); certificates.size() < header_count)
    return make_error(
        "only {} of {} certificates are readable: each must start with the line -----BEGIN CERTIFICATE-----, "
        "without indentation or a byte order mark",
        certificates.size(), header_count);
  return certificates;
}

Result<PrivateKey> parse_private_key(std::string_view text) {
  PrivateKey key(PEM_read_bio_PrivateKey(open_text(text).get(), nullptr, refuse_passphrase, nullptr),
                 EVP_PKEY_free);
  ERR_clear_error();
  if (key) return key;
  if (text.find("ENCRYPTED") != std::string_view::npos)
    return make_error("the private key has a passphrase: remove it with `openssl pkey`");
  return make_error("no valid private key found: expected PEM, with -----BEGIN PRIVATE KEY-----");
}

int64_t to_unix_seconds(const ASN1_TIME* time) {
  std::tm fields{};
  return ASN1_TIME_to_tm(time, &fields) == 1 ? timegm(&fields) : 0;
}

std::string format_subject(const X509* certificate) {
  std::array<char, 256> subject{};
  X509_NAME_oneline(X509_get_subject_name(certificate), subject.data(), subject.size());
  return subject.data();
}

// Returns the expiry.
Result<int64_t> check_validity(const X509* certificate, std::optional<int64_t> now) {
  const int64_t start = to_unix_seconds(X509_get0_notBefore(certificate));
  const int64_t expiry = to_unix_seconds(X509_get0_notAfter(certificate));
  if (!now || (*now <= expiry && start <= *now + kMaxClockSkewSeconds)) return expiry;
  return make_error(R"(the certificate "{}" {} {:%F %T} UTC)", format_subject(certificate),
                    now > expiry ? "expired on" : "is not valid before",
                    fmt::gmtime(now > expiry ? expiry : start));
}

// Returns the expiry.
Result<int64_t> check_authority(const X509* certificate, std::optional<int64_t> now) {
  if (now && EVP_PKEY_get_security_bits(X509_get0_pubkey(certificate)) < kMinSecurityBits) {
    ERR_clear_error();
    return make_error(R"(the key of the certificate "{}" is weaker than RSA 2048)",
                      format_subject(certificate));
  }
  return check_validity(certificate, now);
}

// A client with several certificates selects one by these names. Without any, it may send each.
bool announce_authorities(SSL_CTX* context, const std::vector<Certificate>& authorities) {
  STACK_OF(X509_NAME)* const names = sk_X509_NAME_new_null();
  SSL_CTX_set_client_CA_list(context, names);
  int total_bytes = 0;
  for (const Certificate& certificate : authorities) {
    // The file may also have a client's own certificate, which that client selects by its issuer.
    const X509_NAME* name = X509_check_ca(certificate.get()) != 0 ? X509_get_subject_name(certificate.get())
                                                                  : X509_get_issuer_name(certificate.get());
    total_bytes += static_cast<int>(sizeof(uint16_t)) + i2d_X509_NAME(name, nullptr);
    X509_NAME* const copy = X509_NAME_dup(name);
    if (copy == nullptr || sk_X509_NAME_push(names, copy) <= 0) {
      X509_NAME_free(copy);
      return false;
    }
  }
  if (total_bytes > kMaxAuthorityNameBytes) SSL_CTX_set_client_CA_list(context, nullptr);
  return true;
}

TlsServerContext::AuthorityDigest compute_authority_digest(const X509* certificate) {
  TlsServerContext::AuthorityDigest digest{};
  X509_pubkey_digest(certificate, EVP_sha256(), digest.data(), nullptr);
  return digest;
}

// A ticket lacks the client's chain, so the session records this of it.
struct VerifiedChain {
  TlsServerContext::AuthorityDigest authority{};
  int64_t expiry = INT64_MAX;  // The first of its certificates, in Unix seconds.
};

std::optional<VerifiedChain> get_verified_chain(SSL_SESSION* session) {
  void* bytes = nullptr;
  size_t byte_count = 0;
  SSL_SESSION_get0_ticket_appdata(session, &bytes, &byte_count);
  VerifiedChain chain;
  if (byte_count != sizeof(chain)) return std::nullopt;
  std::memcpy(&chain, bytes, sizeof(chain));
  return chain;
}

int verify_client(X509_STORE_CTX* store, void* /*argument*/) {
  if (X509_verify_cert(store) != 1) return 0;
  const STACK_OF(X509)* certificates = X509_STORE_CTX_get0_chain(store);
  const int count = sk_X509_num(certificates);
  VerifiedChain chain{.authority = compute_authority_digest(sk_X509_value(certificates, count - 1))};
  for (int index = 0; index < count; ++index)
    chain.expiry =
        std::min(chain.expiry, to_unix_seconds(X509_get0_notAfter(sk_X509_value(certificates, index))));
  const auto* connection =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
  return SSL_SESSION_set1_ticket_appdata(SSL_get_session(connection), &chain, sizeof(chain));
}

// Each resumption yields a new ticket, with which a client would otherwise outlast its certificates.
SSL_TICKET_RETURN check_ticket(SSL* /*connection*/, SSL_SESSION* session, const unsigned char* /*key_name*/,
                               size_t /*key_name_bytes*/, SSL_TICKET_STATUS status, void* /*argument*/) {
  if (status != SSL_TICKET_SUCCESS && status != SSL_TICKET_SUCCESS_RENEW)
    return SSL_TICKET_RETURN_IGNORE_RENEW;
  const std::optional<VerifiedChain> chain = get_verified_chain(session);
  if (SSL_SESSION_get0_peer(session) != nullptr && (!chain || std::time(nullptr) > chain->expiry))
    return SSL_TICKET_RETURN_IGNORE_RENEW;
  return status == SSL_TICKET_SUCCESS ? SSL_TICKET_RETURN_USE : SSL_TICKET_RETURN_USE_RENEW;
}

bool configure_protocol(SSL_CTX* context) {
  SSL_CTX_set_security_level(context, std::max(SSL_CTX_get_security_level(context), kMinSecurityLevel));
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_COMPRESSION |
                                   SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_timeout(context, kTicketLifetimeSeconds);
  SSL_CTX_set_max_cert_list(context, kMaxClientChainBytes);
  return SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(
             context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256") == 1 &&
         SSL_CTX_set_cipher_list(context, "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20") == 1 &&
         SSL_CTX_set_num_tickets(context, 1) == 1 &&
         SSL_CTX_set_session_ticket_cb(context, nullptr, check_ticket, nullptr) == 1;
}

tl::unexpected<std::string> make_refusal(std::string_view subject) {
  return make_error("OpenSSL refuses {}: {}", subject, TlsEngine::take_error("unknown cause"));
}

}  // namespace

Result<int64_t> check_certificate_chain(std::string_view chain, std::optional<int64_t> now) {
  return parse_certificates(chain).and_then(
      [&](const std::vector<Certificate>& certificates) -> Result<int64_t> {
        int64_t first_expiry = INT64_MAX;
        for (const Certificate& certificate : certificates) {
          Result<int64_t> expiry = check_validity(certificate.get(), now);
          if (!expiry) return expiry;
          first_expiry = std::min(first_expiry, *expiry);
        }
        return first_expiry;
      });
}

Result<int64_t> check_authorities(std::string_view authorities, std::optional<int64_t> now) {
  return parse_certificates(authorities).and_then([&](const std::vector<Certificate>& certificates) {
    Result<int64_t> first_expiry = check_authority(certificates.front().get(), now);
    for (const Certificate& certificate : certificates) {
      if (const Result<int64_t> expiry = check_authority(certificate.get(), now))
        first_expiry = std::min(first_expiry.value_or(INT64_MAX), *expiry);
    }
    return first_expiry;
  });
}

Result<> check_private_key(std::string_view key, std::string_view chain) {
  const Result<PrivateKey> parsed_key = parse_private_key(key);
  if (!parsed_key) return tl::unexpected(parsed_key.error());
  return parse_certificates(chain).and_then([&](const std::vector<Certificate>& certificates) -> Result<> {
    const bool is_matching = X509_check_private_key(certificates.front().get(), parsed_key->get()) == 1;
    ERR_clear_error();
    if (!is_matching) return make_error("the private key does not match the first certificate of the chain");
    return {};
  });
}

Result<std::shared_ptr<const TlsServerContext>> TlsServerContext::create(
    std::string_view chain, std::string_view key, std::string_view client_authorities) {
  auto server = std::make_shared<TlsServerContext>();
  server->context_.reset(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!server->context_ || !configure_protocol(server->context_.get()))
    return make_refusal("the TLS settings");
  return server->use_certificate(chain, key)
      .and_then([&] {
        return client_authorities.empty() ? Result<>()
                                          : server->require_client_certificates(client_authorities);
      })
      .and_then([&] { return server->restrict_sessions(chain, client_authorities); })
      .map([&]() -> std::shared_ptr<const TlsServerContext> { return server; });
}

Result<> TlsServerContext::use_certificate(std::string_view chain, std::string_view key) {
  const Result<std::vector<Certificate>> certificates = parse_certificates(chain);
  if (!certificates) return tl::unexpected(certificates.error());
  const Result<PrivateKey> parsed_key = parse_private_key(key);
  if (!parsed_key) return tl::unexpected(parsed_key.error());
  if (SSL_CTX_use_cert_and_key(context_.get(), certificates->front().get(), parsed_key->get(), nullptr, 0) !=
      1)
    return make_refusal("the certificate");
  for (size_t index = 1; index < certificates->size(); ++index) {
    if (SSL_CTX_add1_chain_cert(context_.get(), (*certificates)[index].get()) != 1)
      return make_refusal(fmt::format("certificate {} of the chain", index + 1));
  }
  return {};
}

Result<> TlsServerContext::require_client_certificates(std::string_view authorities) {
  const Result<std::vector<Certificate>> certificates = parse_certificates(authorities);
  if (!certificates) return tl::unexpected(certificates.error());
  X509_STORE* const store = SSL_CTX_get_cert_store(context_.get());
  for (const Certificate& certificate : *certificates) {
    if (X509_STORE_add_cert(store, certificate.get()) != 1) return make_refusal("a client authority");
    authorities_.insert(compute_authority_digest(certificate.get()));
  }
  if (!announce_authorities(context_.get(), *certificates)) return make_refusal("the authorities' names");
  // An intermediate authority can be trusted without its root, and so without the root's other clients.
  X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context_.get(), verify_client, nullptr);
  return {};
}

// Inherited ticket keys must not admit the clients of other certificates.
Result<> TlsServerContext::restrict_sessions(std::string_view chain, std::string_view authorities) {
  const std::string text = fmt::format("{}:{}{}", chain.size(), chain, authorities);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  if (SSL_CTX_set_session_id_context(context_.get(), digest.data(), digest.size()) != 1)
    return make_refusal("the session context");
  return {};
}

std::string TlsServerContext::get_ticket_keys() const {
  std::string keys(SSL_CTX_get_tlsext_ticket_keys(context_.get(), nullptr, 0), '\0');
  SSL_CTX_get_tlsext_ticket_keys(context_.get(), keys.data(), std::ssize(keys));
  return keys;
}

void TlsServerContext::set_ticket_keys(std::string keys) const {
  if (keys.size() == get_ticket_keys().size())
    SSL_CTX_set_tlsext_ticket_keys(context_.get(), keys.data(), std::ssize(keys));
}

Result<> TlsServerContext::check_handshake() const {
  const std::shared_ptr<SSL_CTX> client_context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!client_context) return make_refusal("a client's settings");
  TlsEngine client(client_context.get());
  SSL_connect(client.get_connection());
  const std::string hello = client.take_output();
  TlsEngine server(context_.get());
  server.set_input(hello);
  ERR_clear_error();
  if (SSL_get_error(server.get_connection(), SSL_accept(server.get_connection())) == SSL_ERROR_WANT_READ)
    return {};
  return make_error("no client can use the certificate ({}): use a key of RSA, P-256, P-384 or Ed25519",
                    TlsEngine::take_error("unknown cause"));
}

std::optional<TlsServerContext::AuthorityDigest> TlsServerContext::get_authority(const SSL* connection) {
  const std::optional<VerifiedChain> chain = get_verified_chain(SSL_get_session(connection));
  return chain ? std::optional(chain->authority) : std::nullopt;
}

}  // namespace memtide
