// Turns "host:port" into an endpoint without blocking a loop. Names are cached; an old answer stays in use
// while it is refreshed, so an outage of the name service does not cut off known peers.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "transport/networking.h"

namespace memtide {

// Runs on the control loop.
class AddressResolver {
 public:
  using Callback = std::function<void(Result<asio::ip::udp::endpoint>)>;

  // Answers use `protocol`'s address family, which is that of the peer port.
  AddressResolver(asio::io_context& context, const asio::ip::udp& protocol)
      : protocol_(protocol), resolver_(context) {}

  // Calls `callback` at once for an IP address or a cached name.
  void resolve(const std::string& address, Callback callback);

  // Like resolve, from a coroutine on any loop.
  asio::awaitable<Result<asio::ip::udp::endpoint>> resolve_async(std::string address);

 private:
  struct Entry {
    std::optional<asio::ip::udp::endpoint> endpoint;
    TimePoint refresh_time;
    bool is_resolving = false;
    std::vector<Callback> waiters;
  };

  std::optional<Result<asio::ip::udp::endpoint>> resolve_literal(const std::string& address) const;
  void start_lookup(const std::string& address);
  void finish_lookup(const std::string& address, const Result<asio::ip::udp::endpoint>& result);

  const asio::ip::udp protocol_;
  asio::ip::udp::resolver resolver_;
  absl::flat_hash_map<std::string, Entry> entries_;
};

}  // namespace memtide
