#include "cli/inspection/tenant_connection.h"

#include <absl/strings/ascii.h>
#include <openssl/ssl.h>

#include <memory>

namespace memtide {
namespace {

constexpr size_t kMaxLineBytes = 1024;

}  // namespace

Result<> TenantConnection::connect_to(const HostPort& address, const TlsClientOptions& tls,
                                      Duration timeout) {
  stream_.expires_after(timeout);
  stream_.connect(address.host, std::to_string(address.port));
  if (!stream_) return tl::unexpected(describe_error());
  return tls.ca_file.empty() ? Result<>() : start_tls(address.host, tls);
}

Result<> TenantConnection::start_tls(const std::string& host, const TlsClientOptions& tls) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context || SSL_CTX_load_verify_file(context.get(), tls.ca_file.c_str()) != 1)
    return make_error("cannot load {}: {}", tls.ca_file, describe_error());
  if (!tls.certificate_file.empty() &&
      (SSL_CTX_use_certificate_chain_file(context.get(), tls.certificate_file.c_str()) != 1 ||
       SSL_CTX_use_PrivateKey_file(context.get(), tls.key_file.c_str(), SSL_FILETYPE_PEM) != 1))
    return make_error("cannot load {} with its key: {}", tls.certificate_file, describe_error());
  SSL* const connection = engine_.emplace(context.get()).get_connection();
  SSL_set_verify(connection, SSL_VERIFY_PEER, nullptr);
  if (SSL_set1_host(connection, (tls.server_name.empty() ? host : tls.server_name).c_str()) != 1)
    return make_error("the server's name is invalid");
  while (SSL_connect(connection) != 1) {
    if (exchange_records()) continue;
    const auto verification = SSL_get_verify_result(connection);
    return make_error("TLS: {}", verification == X509_V_OK ? describe_error()
                                                           : X509_verify_cert_error_string(verification));
  }
  return {};
}

bool TenantConnection::exchange_records() {
  if (SSL_want_read(engine_->get_connection()) == 0) return false;
  stream_ << engine_->take_output() << std::flush;
  if (stream_.peek() == EOF) return false;
  ciphertext_.resize(stream_.rdbuf()->in_avail());
  stream_.read(ciphertext_.data(), std::ssize(ciphertext_));
  engine_->set_input(ciphertext_);
  return true;
}

std::string TenantConnection::send_request(std::string_view request) {
  std::string output = engine_ ? engine_->take_output() : std::string(request);
  if (engine_ && !request.empty() && !engine_->encrypt(request, output)) return {};
  stream_ << output << std::flush;
  std::string line;
  for (char byte = 0; byte != '\n'; line += byte) {
    if (line.size() == kMaxLineBytes || (!engine_ && !stream_.get(byte))) return {};
    while (engine_ && SSL_read(engine_->get_connection(), &byte, 1) != 1) {
      if (!exchange_records()) return {};
    }
  }
  absl::StripAsciiWhitespace(&line);
  return line;
}

std::string TenantConnection::describe_error() {
  return TlsEngine::take_error(stream_.error() ? stream_.error().message() : "invalid input");
}

}  // namespace memtide
