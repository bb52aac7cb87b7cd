#include "admin/control/authorization.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <stdexcept>

namespace memtide {
namespace {

constexpr const char* kNonceHeader = "memtide-nonce";
constexpr const char* kSignatureHeader = "memtide-signature";
constexpr size_t kMaxNonces = 1024;
constexpr auto kNonceLifetime = std::chrono::seconds(30);

// The prefix separates these signatures from every other use of the cluster key.
std::string compute_signature(const HttpRequest& request, std::string_view key) {
  const std::string message =
      fmt::format("memtide admin command 1\n{}\n{}\n{}\n{}", request.get_header(kNonceHeader),
                  request.get_header(kNodeHeader), request.target, request.body);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA256");
  }
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Result<> check_signature(const HttpRequest& request, std::span<const std::string> keys,
                         std::string_view kind) {
  const std::string_view signature = request.get_header(kSignatureHeader);
  if (signature.empty())
    return make_error("this server requires the {} key: pass --key-file or --config", kind);
  for (const std::string& key : keys) {
    const std::string expected = compute_signature(request, key);
    if (signature.size() == expected.size() &&
        CRYPTO_memcmp(signature.data(), expected.data(), expected.size()) == 0)
      return {};
  }
  return make_error("the command is signed with a different {} key", kind);
}

bool has_any_header(const HttpRequest& request, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(names, [&](std::string_view name) { return request.headers.contains(name); });
}

Result<> check_local_caller(const HttpRequest& request, const IpAddress& caller) {
  // A browser sends Origin with every POST, and a script cannot remove it.
  if (has_any_header(request, {"origin", "referer", "sec-fetch-site"}))
    return make_error("a web page cannot send commands");
  if (!is_loopback(caller) || !has_loopback_host(request) ||
      has_any_header(request, {"forwarded", "x-forwarded-for", "x-real-ip", "via"})) {
    return make_error("without a cluster key, commands are accepted only directly on a loopback address");
  }
  return {};
}

}  // namespace

void sign_command(HttpRequest& request, const std::string& nonce, std::string_view key) {
  request.headers[kNonceHeader] = nonce;
  if (!key.empty()) request.headers[kSignatureHeader] = compute_signature(request, key);
}

bool has_loopback_host(const HttpRequest& request) {
  const std::string host(request.get_header("host"));
  Result<HostPort> address = parse_host_port(host);
  if (!address) address = parse_host_port(host + ":80");
  return host.empty() || (address && (is_loopback(address->host) || is_wildcard(address->host)));
}

std::string CommandAuthorizer::issue_nonce(TimePoint now) {
  std::array<unsigned char, 16> bytes{};
  if (RAND_bytes(bytes.data(), bytes.size()) != 1)
    throw std::runtime_error("OpenSSL cannot generate a nonce");
  if (nonces_.size() == kMaxNonces) nonces_.pop_front();
  nonces_.push_back({fmt::format("{:02x}", fmt::join(bytes, "")), now + kNonceLifetime});
  return nonces_.back().value;
}

Result<> CommandAuthorizer::authorize_command(const HttpRequest& request, const IpAddress& caller,
                                              std::span<const std::string> cluster_keys,
                                              const std::string& operator_key, TimePoint now) {
  const bool is_nonce_valid = consume_nonce(request.get_header(kNonceHeader), now);
  Result<> result;
  if (!operator_key.empty()) {
    result = check_signature(request, {&operator_key, 1}, "operator");
  } else {
    result = cluster_keys.empty() ? check_local_caller(request, caller)
                                  : check_signature(request, cluster_keys, "cluster");
  }
  if (result && !is_nonce_valid) return make_error("the command's nonce is missing, expired or already used");
  return result;
}

bool CommandAuthorizer::consume_nonce(std::string_view value, TimePoint now) {
  std::erase_if(nonces_, [&](const Nonce& nonce) { return nonce.expiry <= now; });
  return std::erase_if(nonces_, [&](const Nonce& nonce) { return nonce.value == value; }) > 0;
}

}  // namespace memtide
