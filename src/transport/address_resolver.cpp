#include "transport/address_resolver.h"

#include "base/address.h"

namespace memtide {
namespace {

using Endpoint = asio::ip::udp::endpoint;

// Short, because a replaced machine may keep its name.
constexpr Duration kRefreshInterval = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr size_t kMaxWaitersPerName = 64;

}  // namespace

// Returns nullopt for a host name.
std::optional<Result<Endpoint>> AddressResolver::resolve_literal(const std::string& address) const {
  const Result<HostPort> parsed = parse_host_port(address);
  if (!parsed) return tl::unexpected(parsed.error());
  const std::optional<IpAddress> bytes = parse_ip_address(parsed->host);
  if (!bytes) return std::nullopt;
  const asio::ip::address_v6 ip(*bytes);
  if (protocol_ == asio::ip::udp::v6()) return Endpoint(ip, parsed->port);
  if (ip.is_v4_mapped()) return Endpoint(asio::ip::make_address_v4(asio::ip::v4_mapped, ip), parsed->port);
  return make_error("{} is an IPv6 address, but peer_listen is an IPv4 address", address);
}

void AddressResolver::resolve(const std::string& address, Callback callback) {
  if (auto literal = resolve_literal(address)) {
    callback(std::move(*literal));
    return;
  }
  Entry& entry = entries_[address];
  if (!entry.is_resolving && Clock::now() >= entry.refresh_time) {
    entry.is_resolving = true;
    start_lookup(address);
  }
  if (entry.endpoint) {
    callback(*entry.endpoint);
    return;
  }
  if (!entry.is_resolving || entry.waiters.size() >= kMaxWaitersPerName) {
    callback(make_error("the host name of {} is not resolved", address));
    return;
  }
  entry.waiters.push_back(std::move(callback));
}

asio::awaitable<Result<Endpoint>> AddressResolver::resolve_async(std::string address) {
  if (auto literal = resolve_literal(address)) co_return std::move(*literal);
  // The control loop gets only the shared state: this coroutine's loop may be destroyed before it answers.
  struct Query {
    std::mutex mutex;
    std::optional<Result<Endpoint>> result;
  };
  const auto query = std::make_shared<Query>();
  asio::post(resolver_.get_executor(), [this, address, query] {
    resolve(address, [query](Result<Endpoint> result) {
      const std::scoped_lock lock(query->mutex);
      query->result = std::move(result);
    });
  });
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (Duration interval = std::chrono::microseconds(100); interval < std::chrono::seconds(1);
       interval *= 2) {
    co_await wait_for_timer(timer, interval);
    const std::scoped_lock lock(query->mutex);
    if (query->result) co_return *query->result;
  }
  co_return make_error("timed out resolving the host name of {}", address);
}

void AddressResolver::start_lookup(const std::string& address) {
  const HostPort parsed = parse_host_port(address).value();
  resolver_.async_resolve(
      protocol_, parsed.host, std::to_string(parsed.port),
      asio::ip::resolver_base::v4_mapped | asio::ip::resolver_base::numeric_service,
      [this, address](const ErrorCode& error, const asio::ip::udp::resolver::results_type& results) {
        if (error) {
          finish_lookup(address, make_error("cannot resolve {}: {}", address, error.message()));
        } else {
          finish_lookup(address, results.begin()->endpoint());
        }
      });
}

void AddressResolver::finish_lookup(const std::string& address, const Result<Endpoint>& result) {
  Entry& entry = entries_[address];
  entry.is_resolving = false;
  entry.refresh_time = Clock::now() + (result ? kRefreshInterval : kRetryInterval);
  if (result) entry.endpoint = *result;
  for (const Callback& waiter : std::exchange(entry.waiters, {})) waiter(result);
}

}  // namespace memtide
