#include "server/placement/shard_directory.h"

#include <boost/asio/this_coro.hpp>

#include "base/hash.h"
#include "base/random.h"

namespace memtide {
namespace {

constexpr Duration kExchangeTimeout = std::chrono::seconds(5);
// For the other seeds, one of which may know more than the first.
constexpr Duration kLaterAnswerTimeout = std::chrono::milliseconds(200);
// Their message stays below the limit of a PeerExchange.
constexpr size_t kMaxLocationCount = 16'384;
constexpr size_t kMaxLocationBytes = 900;

}  // namespace

// The connecting side sends one without locations, and then each side one with them if the digests differ.
struct ShardDirectory::Summary {
  void visit_state(auto& visit) { visit(digest, locations); }

  uint64_t digest = 0;
  std::vector<ShardLocation> locations;
};

void ShardDirectory::merge_location(const ShardLocation& location) {
  const std::string bytes = encode_state(location);
  const std::scoped_lock lock(mutex_);
  if (const auto known = locations_.find(location.id); known != locations_.end()) {
    if (!location.is_newer_than(known->second)) return;
    digest_ ^= hash_bytes(encode_state(known->second), 0);
  } else if (location.move_count == 0 || bytes.size() > kMaxLocationBytes ||
             locations_.size() == kMaxLocationCount) {
    return;
  }
  locations_[location.id] = location;
  digest_ ^= hash_bytes(bytes, 0);
}

ShardLocation ShardDirectory::find_location(const ShardId& id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = locations_.find(id);
  return entry == locations_.end() ? ShardLocation{.id = id} : entry->second;
}

std::vector<ShardLocation> ShardDirectory::list_locations() const {
  const std::scoped_lock lock(mutex_);
  std::vector<ShardLocation> locations;
  locations.reserve(locations_.size());
  for (const auto& [id, location] : locations_) locations.push_back(location);
  return locations;
}

uint64_t ShardDirectory::get_digest() const {
  const std::scoped_lock lock(mutex_);
  return digest_;
}

ShardDirectory::Summary ShardDirectory::make_summary(uint64_t peer_digest) const {
  Summary summary{.digest = get_digest()};
  if (summary.digest != peer_digest) summary.locations = list_locations();
  return summary;
}

void ShardDirectory::merge_summary(const Summary& summary) {
  for (const ShardLocation& location : summary.locations) merge_location(location);
  has_exchanged_ = true;
}

asio::awaitable<void> ShardDirectory::exchange_with(const PeerConnector& connector, std::string address) {
  const auto socket = std::make_shared<TcpSocket>(co_await asio::this_coro::executor);
  const std::optional<PeerSession> session =
      co_await connector.connect_peer(socket, address, Channel::kPlacement, 0);
  if (!session) co_return;
  PeerExchange exchange(socket, *session, kExchangeTimeout);
  const Summary request{.digest = get_digest()};
  co_await exchange.send_message(encode_state(request));
  const std::optional<Summary> answer = co_await exchange.receive_message<Summary>();
  if (!answer) co_return;
  merge_summary(*answer);
  const std::string update = encode_state(make_summary(answer->digest));
  co_await exchange.send_message(update);
}

asio::awaitable<void> ShardDirectory::answer_exchange(TcpSocket socket, PeerSession session) {
  PeerExchange exchange(std::make_shared<TcpSocket>(std::move(socket)), std::move(session), kExchangeTimeout);
  const std::optional<Summary> request = co_await exchange.receive_message<Summary>();
  if (!request) co_return;
  const std::string answer = encode_state(make_summary(request->digest));
  co_await exchange.send_message(answer);
  const std::optional<Summary> update = co_await exchange.receive_message<Summary>();
  if (update) merge_summary(*update);
}

void ShardDirectory::fetch_locations(const NodeConfig& node, const std::vector<std::string>& addresses) {
  if (addresses.empty()) return;
  const ClusterKeys keys(node.cluster_keys);
  AddressResolver resolver(node.peer_listen.host.find(':') == std::string::npos ? asio::ip::udp::v4()
                                                                                : asio::ip::udp::v6());
  const PeerConnector connector({.incarnation = generate_secret(), .page_bytes = node.page_bytes}, keys,
                                resolver);
  asio::io_context context(1);
  for (const std::string& address : addresses)
    spawn_task(context.get_executor(), exchange_with(connector, address));
  const TimePoint deadline = Clock::now() + kConnectTimeout;
  while (!has_exchanged_ && context.run_one_until(deadline) > 0) continue;
  if (has_exchanged_) context.run_for(kLaterAnswerTimeout);
}

}  // namespace memtide
