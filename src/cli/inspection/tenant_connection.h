// A blocking connection to a tenant's port, plain or TLS, that reads replies line by line. Not thread-safe.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "cli/common/commands.h"
#include "crypto/tls_engine.h"

namespace memtide {

class TenantConnection {
 public:
  // `timeout` covers the connection's whole life. With `tls.ca_file`, it verifies the server's certificate.
  Result<> connect_to(const HostPort& address, const TlsClientOptions& tls, Duration timeout);
  // Returns the next line of the replies without its end, or an empty one after an error.
  std::string send_request(std::string_view request);
  std::string describe_error();

 private:
  Result<> start_tls(const std::string& host, const TlsClientOptions& tls);
  // Sends the engine's output, and gives it more input. Returns false if it has failed instead of needing
  // that.
  bool exchange_records();

  boost::asio::ip::tcp::iostream stream_;
  std::optional<TlsEngine> engine_;
  std::string ciphertext_;
};

}  // namespace memtide
