#include "transport/peer/address_resolver.h"

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <random>
#include <thread>
#include <unordered_map>

#include "base/log.h"
#include "base/random.h"
#include "base/system/address.h"

namespace memtide {
namespace {

// Short, because a replaced machine may keep its name. A name is refreshed only when it is used.
constexpr Duration kRefreshInterval = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::seconds(1);
constexpr size_t kMaxLookupThreads = 8;
// A datagram goes to each address of its destination. A name with more has a random sample after each lookup.
constexpr size_t kMaxAddresses = 8;
// The wait for a first lookup polls, so that a lookup thread never refers to a loop that may be destroyed.
constexpr Duration kMinPollInterval = std::chrono::microseconds(250);
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(1024);

}  // namespace

class AddressResolver::HostCache : public std::enable_shared_from_this<HostCache> {
 public:
  HostCache(const asio::ip::udp& protocol, HostLookup look_up_host)
      : protocol_(protocol), look_up_host_(std::move(look_up_host)) {}

  std::optional<Result<Addresses>> find_address(const std::string& host) {
    const std::scoped_lock lock(mutex_);
    Entry& entry = entries_[host];
    if (Clock::now() >= entry.refresh_time) {
      entry.refresh_time = TimePoint::max();
      queue_.push_back(host);
      queue_changed_.notify_one();
    }
    if (thread_count_ < std::min(queue_.size() + busy_thread_count_, kMaxLookupThreads))
      start_lookup_thread();
    return entry.answer;
  }

  void demote_address(const std::string& host, const asio::ip::address& address) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(host);
    if (entry == entries_.end() || !entry->second.answer || !*entry->second.answer) return;
    std::ranges::stable_partition(**entry->second.answer,
                                  [&](const auto& other) { return other != address; });
  }

  void start_resident_thread() {
    const std::scoped_lock lock(mutex_);
    std::thread([cache = shared_from_this()] { cache->look_up_queued_hosts(/*is_resident=*/true); }).detach();
    ++thread_count_;
  }

  void stop_resident_thread() {
    const std::scoped_lock lock(mutex_);
    is_stopped_ = true;
    queue_changed_.notify_one();
  }

 private:
  struct Entry {
    std::optional<Result<Addresses>> answer;
    TimePoint refresh_time;  // The maximum during a lookup.
  };

  // Requires the mutex. If the system refuses a thread, the next use of any name tries again.
  void start_lookup_thread() {
    try {
      std::thread([cache = shared_from_this()] {
        cache->look_up_queued_hosts(/*is_resident=*/false);
      }).detach();
      ++thread_count_;
    } catch (const std::system_error& error) {
      log_event(LogLevel::kWarning, "thread_not_started", "purpose={:?} error={:?}", "name lookup",
                error.what());
    }
  }

  void look_up_queued_hosts(bool is_resident) {
    std::unique_lock lock(mutex_);
    while (true) {
      queue_changed_.wait(lock, [&] { return !queue_.empty() || !is_resident || is_stopped_; });
      if (queue_.empty()) break;
      const std::string host = std::move(queue_.front());
      queue_.pop_front();
      ++busy_thread_count_;
      lock.unlock();
      Result<Addresses> answer = look_up_host_(host, protocol_);
      lock.lock();
      --busy_thread_count_;
      Entry& entry = entries_[host];
      entry.refresh_time = Clock::now() + (answer ? kRefreshInterval : kRetryInterval);
      const bool has_addresses = entry.answer && *entry.answer;
      // An unchanged answer keeps the order that failures have given it.
      if (!has_addresses || (answer && !std::ranges::is_permutation(*answer, **entry.answer)))
        entry.answer = std::move(answer);
    }
    --thread_count_;
  }

  const asio::ip::udp protocol_;
  const HostLookup look_up_host_;
  std::mutex mutex_;
  std::unordered_map<std::string, Entry> entries_;
  std::deque<std::string> queue_;
  std::condition_variable queue_changed_;
  bool is_stopped_ = false;
  size_t thread_count_ = 0;
  size_t busy_thread_count_ = 0;  // Those that have taken a host from queue_.
};

AddressResolver::AddressResolver(const asio::ip::udp& protocol, HostLookup look_up_host)
    : protocol_(protocol), hosts_(std::make_shared<HostCache>(protocol, std::move(look_up_host))) {}

AddressResolver::~AddressResolver() { hosts_->stop_resident_thread(); }

void AddressResolver::start_resident_thread() { hosts_->start_resident_thread(); }

std::optional<Result<AddressResolver::Endpoints>> AddressResolver::try_resolve(const std::string& address) {
  const Result<HostPort> parsed = parse_host_port(address);
  if (!parsed) return tl::unexpected(parsed.error());
  if (const std::optional<IpAddress> bytes = parse_ip_address(parsed->host)) {
    const asio::ip::address_v6 ip(*bytes);
    if (protocol_ == asio::ip::udp::v6()) return Endpoints{Endpoint(ip, parsed->port)};
    if (ip.is_v4_mapped())
      return Endpoints{Endpoint(asio::ip::make_address_v4(asio::ip::v4_mapped, ip), parsed->port)};
    return make_error("{} is an IPv6 address, but peer_listen is an IPv4 address", address);
  }
  const std::optional<Result<Addresses>> answer = hosts_->find_address(parsed->host);
  if (!answer) return std::nullopt;
  return answer->map([&](const Addresses& addresses) {
    Endpoints endpoints;
    for (const asio::ip::address& ip : addresses) endpoints.emplace_back(ip, parsed->port);
    return endpoints;
  });
}

void AddressResolver::report_failure(const std::string& address, const Endpoint& endpoint) {
  if (const Result<HostPort> parsed = parse_host_port(address))
    hosts_->demote_address(parsed->host, endpoint.address());
}

asio::awaitable<Result<AddressResolver::Endpoints>> AddressResolver::resolve_address(std::string address) {
  asio::steady_timer timer(co_await asio::this_coro::executor);
  for (Duration interval = kMinPollInterval;; interval *= 2) {
    if (std::optional<Result<Endpoints>> answer = try_resolve(address)) co_return std::move(*answer);
    if (interval > kMaxPollInterval) co_return make_error("timed out resolving the host name of {}", address);
    co_await wait_for_timer(timer, interval);
  }
}

Result<AddressResolver::Addresses> AddressResolver::look_up_system_host(const std::string& host,
                                                                        const asio::ip::udp& protocol) {
  asio::io_context context;
  ErrorCode error;
  const auto results = asio::ip::udp::resolver(context).resolve(
      protocol, host, "", asio::ip::resolver_base::v4_mapped | asio::ip::resolver_base::all_matching, error);
  if (error) return make_error("cannot resolve {}: {}", host, error.message());
  Addresses addresses;
  for (const auto& result : results) {
    if (std::ranges::count(addresses, result.endpoint().address()) == 0)
      addresses.push_back(result.endpoint().address());
  }
  if (addresses.size() > kMaxAddresses) {
    std::ranges::shuffle(addresses, std::mt19937_64(generate_secret()));
    addresses.resize(kMaxAddresses);
  }
  return addresses;
}

}  // namespace memtide
