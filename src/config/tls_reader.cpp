#include "config/tls_reader.h"

#include <algorithm>
#include <ctime>

#include "crypto/tls_server_context.h"

namespace memtide {
namespace {

// A handshake must fit a new socket's send buffer.
constexpr uint64_t kMaxChainFileBytes = 32 * kKiB;
constexpr uint64_t kMaxAuthorityFileBytes = kMiB;

}  // namespace

std::optional<TlsConfig> read_tls_config(TableReader& reader, const std::filesystem::path& directory,
                                         ConfigFiles& files) {
  if (!reader.has_key("tls_certificate_file") && !reader.has_key("tls_key_file") &&
      !reader.has_key("tls_client_ca_file"))
    return std::nullopt;
  reader.require_keys({"tls_certificate_file", "tls_key_file"});
  TlsConfig tls{.expiry_unix_seconds = INT64_MAX};
  const auto read_pem = [&](std::string_view key, uint64_t max_bytes, std::filesystem::path& path,
                            std::string& contents, const auto& check) {
    reader.read_value(key, contents, [&](const std::string& text) {
      path = directory / text;
      return files.read_text(path, max_bytes).and_then([&](std::string pem) -> Result<std::string> {
        if (const Result<> checked = check(pem); !checked)
          return make_error("{}: {}", path.string(), checked.error());
        return pem;
      });
    });
  };
  const auto record_expiry = [&](int64_t expiry) {
    tls.expiry_unix_seconds = std::min(tls.expiry_unix_seconds, expiry);
  };
  // The settings of a moved tenant have no file to renew, so their expiry must not stop the other tenants.
  const std::optional<int64_t> now = files.reads_disk ? std::optional(std::time(nullptr)) : std::nullopt;
  read_pem("tls_certificate_file", kMaxChainFileBytes, tls.certificate_file, tls.certificate_chain,
           [&](const std::string& pem) { return check_certificate_chain(pem, now).map(record_expiry); });
  read_pem("tls_key_file", kMaxChainFileBytes, tls.key_file, tls.private_key,
           [&](const std::string& pem) { return check_private_key(pem, tls.certificate_chain); });
  read_pem("tls_client_ca_file", kMaxAuthorityFileBytes, tls.client_ca_file, tls.client_authorities,
           [&](const std::string& pem) { return check_authorities(pem, now).map(record_expiry); });
  const Result<> usable =
      TlsServerContext::create(tls.certificate_chain, tls.private_key, tls.client_authorities)
          .and_then([&](const auto& context) { return now ? context->check_handshake() : Result<>(); });
  if (!usable) reader.report_error("tls_certificate_file", "tls_certificate_file: {}", usable.error());
  return tls;
}

}  // namespace memtide
