// Turns "host:port" into endpoints without blocking a loop. Names are looked up on short-lived threads, so
// one slow name does not delay the others. An old answer stays in use until a new one arrives, so an outage
// of the name service does not cut off known peers.
//
// Thread-safe. The destructor does not wait for lookups.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "transport/peer/networking.h"

namespace memtide {

class AddressResolver {
 public:
  using Endpoint = asio::ip::udp::endpoint;
  using Endpoints = std::vector<Endpoint>;  // Never empty.
  using Addresses = std::vector<asio::ip::address>;
  // Blocks. It may still run after the resolver has been destroyed.
  using HostLookup = std::function<Result<Addresses>(const std::string& host, const asio::ip::udp& protocol)>;

  // Answers use `protocol`'s address family, which is that of the peer port.
  explicit AddressResolver(const asio::ip::udp& protocol, HostLookup look_up_host = look_up_system_host);
  ~AddressResolver();
  AddressResolver(const AddressResolver&) = delete;
  AddressResolver& operator=(const AddressResolver&) = delete;

  // Starts a lookup thread that stays, so that a later limit on threads stops no lookup. Throws
  // std::system_error.
  void start_resident_thread();
  // Returns nullopt while the first lookup of a name is pending.
  std::optional<Result<Endpoints>> try_resolve(const std::string& address);
  // Waits for that lookup, for about 2 s at most.
  asio::awaitable<Result<Endpoints>> resolve_address(std::string address);
  // Makes `endpoint` the last answer for `address`, so that the next connection tries another one.
  void report_failure(const std::string& address, const Endpoint& endpoint);

 private:
  class HostCache;

  static Result<Addresses> look_up_system_host(const std::string& host, const asio::ip::udp& protocol);

  const asio::ip::udp protocol_;
  const std::shared_ptr<HostCache> hosts_;  // Shared with the lookup threads.
};

}  // namespace memtide
