// Decides who may change a server's state through the admin interface.
//
// A caller first fetches a nonce, which is valid for one command. With a key, it then sends an HMAC
// of the nonce and the command. Without one, it must connect from loopback, directly and not from a browser.
#pragma once

#include <deque>
#include <span>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "http/message.h"

namespace memtide {

// Names the server that a request is meant for. Any other server refuses the request.
inline constexpr const char* kNodeHeader = "memtide-node";

// Adds the headers that authorize `request`. `key` is empty for a server without a key.
void sign_command(HttpRequest& request, const std::string& nonce, std::string_view key);

// False for a Host header that names another machine, as it does after DNS rebinding.
bool has_loopback_host(const HttpRequest& request);

// Not thread-safe.
class CommandAuthorizer {
 public:
  std::string issue_nonce(TimePoint now);
  // Consumes the request's nonce, whatever the result. Unless `operator_key` is empty, `cluster_keys` do not
  // count.
  Result<> authorize_command(const HttpRequest& request, const IpAddress& caller,
                             std::span<const std::string> cluster_keys, const std::string& operator_key,
                             TimePoint now);

 private:
  struct Nonce {
    std::string value;
    TimePoint expiry;
  };

  bool consume_nonce(std::string_view value, TimePoint now);

  std::deque<Nonce> nonces_;  // Bounded; oldest first.
};

}  // namespace memtide
