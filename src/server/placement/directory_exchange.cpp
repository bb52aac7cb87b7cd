#include "server/placement/directory_exchange.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/this_coro.hpp>
#include <random>

#include "base/random.h"
#include "server/placement/peer_exchange.h"

namespace memtide {
namespace {

constexpr Duration kExchangeTimeout = std::chrono::seconds(5);
constexpr Duration kPollInterval = std::chrono::milliseconds(2);
// For the servers beyond the majority, which make up for one of it that has lost its disk.
constexpr Duration kLaterAnswerTimeout = std::chrono::milliseconds(200);
constexpr size_t kMaxMemberExchangeCount = 16;  // At a time.
// Are asked if this server is a majority by itself.
constexpr size_t kSampledMemberCount = 3;

// The connecting side sends one without entries, and then each side one with them if the digests differ. With
// `confirms_save` from both, the accepting side sends a last one once it has saved them.
struct Summary {
  // Release 0.4.0 has only the first two.
  void visit_state(auto& visit) {
    visit(digest, entries.locations, entries.ports, sender_address, confirms_save, operator_proof, secrets,
          directory_id);
  }

  uint64_t digest = 0;
  DirectoryEntries entries;
  std::string sender_address;  // In the first one.
  bool confirms_save = false;
  std::string operator_proof;  // These two are for offer_secrets.
  ShardSecrets secrets;
  uint64_t directory_id = 0;
};

Summary make_summary(const ShardDirectory& directory, uint64_t peer_digest) {
  Summary summary{
      .digest = directory.get_digest(), .confirms_save = true, .directory_id = directory.get_id()};
  if (summary.digest != peer_digest) summary.entries = directory.list_entries();
  return summary;
}

bool has_operator_key(const Summary& summary, const PeerExchange& exchange, const std::string& key) {
  return key.empty() ||
         is_equal_mac(summary.operator_proof, exchange.compute_proof(key, /*is_sender=*/false));
}

std::string get_local_host(const TcpSocket& socket) {
  ErrorCode error;
  const asio::ip::tcp::endpoint endpoint = socket.local_endpoint(error);
  return error ? "" : format_ip_address(get_ip_address(*endpoint.data()));
}

}  // namespace

asio::awaitable<bool> exchange_directory_with(std::shared_ptr<ShardDirectory> directory,
                                              const PeerConnector& connector, std::string own_address,
                                              std::string peer_address, ExchangeGoal goal) {
  const auto socket = std::make_shared<TcpSocket>(co_await asio::this_coro::executor);
  auto failure = ConnectFailure::kOther;
  const std::optional<PeerSession> session =
      co_await connector.connect_peer(socket, peer_address, Channel::kPlacement, 0, {}, &failure);
  // The server has the cluster key, but another page size or protocol. It can know no move of this one.
  if (!session && failure == ConnectFailure::kOtherIncarnation) {
    directory->record_exchange(peer_address, "", /*is_other_server=*/true);
    co_return true;
  }
  if (!session) co_return false;
  const std::string local_host = get_local_host(*socket);
  PeerExchange exchange(socket, *session, kExchangeTimeout);
  const std::string request = encode_state(Summary{.digest = directory->get_digest(),
                                                   .sender_address = std::move(own_address),
                                                   .confirms_save = goal == ExchangeGoal::kSave});
  co_await exchange.send_message(request);
  const std::optional<Summary> answer = co_await exchange.receive_message<Summary>();
  if (!answer) co_return false;
  directory->merge_entries(answer->entries);
  const std::string update = encode_state(make_summary(*directory, answer->digest));
  const bool is_sent = co_await exchange.send_message(update);
  directory->record_exchange(peer_address, local_host, answer->directory_id != directory->get_id());
  if (goal == ExchangeGoal::kMerge || !answer->confirms_save) co_return is_sent;
  const std::optional<Summary> confirmation = co_await exchange.receive_message<Summary>();
  co_return confirmation.has_value();
}

asio::awaitable<void> offer_secrets(std::shared_ptr<ShardDirectory> directory,
                                    std::shared_ptr<SecretRecovery> recovery, const PeerConnector& connector,
                                    SecretRecovery::Offer offer) {
  const auto socket = std::make_shared<TcpSocket>(co_await asio::this_coro::executor);
  const std::optional<PeerSession> session =
      co_await connector.connect_peer(socket, offer.peer_address, Channel::kPlacement, offer.incarnation);
  if (!session) co_return;
  PeerExchange exchange(socket, *session, kExchangeTimeout);
  const std::string request = encode_state(Summary{.digest = directory->get_digest()});
  co_await exchange.send_message(request);
  const std::optional<Summary> answer = co_await exchange.receive_message<Summary>();
  if (!answer) co_return;
  Summary update = make_summary(*directory, answer->digest);
  if (const std::string key = recovery->get_operator_key(); has_operator_key(*answer, exchange, key)) {
    update.operator_proof = exchange.compute_proof(key, /*is_sender=*/true);
    update.secrets = offer.secrets;
  }
  const std::string message = encode_state(update);
  const bool is_sent = co_await exchange.send_message(message);
  if (is_sent) recovery->finish_offer(offer);
}

asio::awaitable<void> answer_directory_exchange(std::shared_ptr<ShardDirectory> directory,
                                                std::shared_ptr<SecretRecovery> recovery, TcpSocket socket,
                                                PeerSession session) {
  asio::steady_timer timer(socket.get_executor());
  const std::string local_host = get_local_host(socket);
  PeerExchange exchange(std::make_shared<TcpSocket>(std::move(socket)), std::move(session), kExchangeTimeout);
  const std::optional<Summary> request = co_await exchange.receive_message<Summary>();
  if (!request) co_return;
  const std::string operator_key = recovery->get_operator_key();
  Summary summary = make_summary(*directory, request->digest);
  summary.operator_proof = exchange.compute_proof(operator_key, /*is_sender=*/true);
  const std::string answer = encode_state(summary);
  co_await exchange.send_message(answer);
  const std::optional<Summary> update = co_await exchange.receive_message<Summary>();
  if (!update) co_return;
  directory->merge_entries(update->entries);
  directory->record_exchange(request->sender_address, local_host,
                             update->directory_id != directory->get_id());
  for (const auto& [id, secret] : update->secrets) {
    if (has_operator_key(*update, exchange, operator_key) &&
        directory->find_location(id).is_signed_with(secret))
      recovery->add_received_secret(id, secret);
  }
  const std::shared_ptr<ReplacedFile> file = directory->get_file();
  if (!request->confirms_save || !file) co_return;
  std::optional<Result<>> outcome;
  while (!(outcome = file->get_outcome()) && exchange.is_open())
    co_await wait_for_timer(timer, kPollInterval);
  if (!outcome || !*outcome) co_return;
  const std::string confirmation = encode_state(Summary());
  co_await exchange.send_message(confirmation);
}

asio::ip::udp get_peer_protocol(const NodeConfig& node) {
  return node.peer_listen.host.find(':') == std::string::npos ? asio::ip::udp::v4() : asio::ip::udp::v6();
}

// The exchanges of one call of run_round, and their loop.
class DirectoryQuorum::Round {
 public:
  Round(DirectoryQuorum& quorum, const PeerConnector& connector, std::stop_token stop)
      : quorum_(quorum),
        connector_(connector),
        stop_(std::move(stop)),
        resolver_(get_peer_protocol(quorum.peers_.node)) {}

  void start_exchange(const std::string& address) {
    if (!quorum_.has_answered(address)) start_exchange_at(address, address);
  }

  // One name can have the addresses of several seeds, and its first may be this server's.
  void start_seed_exchanges(const std::string& seed) {
    if (quorum_.has_answered(seed)) return;
    start_exchange(seed);
    ++pending_count_;
    asio::co_spawn(context_, resolver_.resolve_address(seed),
                   [this, seed](const std::exception_ptr& exception,
                                const Result<AddressResolver::Endpoints>& endpoints) {
                     --pending_count_;
                     if (exception || !endpoints || endpoints->size() == 1) return;
                     has_shared_seed_name_ = true;
                     for (const AddressResolver::Endpoint& endpoint : *endpoints) {
                       const std::string host = format_ip_address(get_ip_address(*endpoint.data()));
                       start_exchange_at(to_string(HostPort{host, endpoint.port()}), seed);
                     }
                   });
  }

  // Also returns once no exchange is left.
  void run_until(TimePoint deadline, const std::function<bool()>& is_done) {
    context_.restart();
    while (pending_count_ > 0 && !is_done() && !stop_.stop_requested() && Clock::now() < deadline)
      context_.run_one_for(kPollInterval);
  }

  bool is_full() const { return pending_count_ >= kMaxMemberExchangeCount; }
  bool has_shared_seed_name() const { return has_shared_seed_name_; }

 private:
  // An answer at `address` counts for `peer`.
  void start_exchange_at(const std::string& address, const std::string& peer) {
    if (!tried_addresses_.insert(address).second) return;
    ++pending_count_;
    asio::co_spawn(
        context_,
        exchange_directory_with(quorum_.directory_, connector_, to_string(quorum_.peers_.node.peer_advertise),
                                address, quorum_.goal_),
        [this, peer](const std::exception_ptr& exception, bool has_succeeded) {
          --pending_count_;
          if (!exception && has_succeeded) quorum_.answered_addresses_.insert(peer);
        });
  }

  DirectoryQuorum& quorum_;
  const PeerConnector& connector_;
  const std::stop_token stop_;
  AddressResolver resolver_;
  std::set<std::string> tried_addresses_;
  size_t pending_count_ = 0;
  bool has_shared_seed_name_ = false;
  asio::io_context context_{1};  // Its unfinished exchanges end first.
};

bool DirectoryQuorum::run_round(const PeerConnector& connector, const std::stop_token& stop) {
  Round round(*this, connector, stop);
  const TimePoint start_time = Clock::now();
  const std::set<std::string> seeds = list_seeds();
  std::vector<std::string> members = peers_.members.value_or(std::vector<std::string>());
  std::ranges::shuffle(members, std::mt19937_64(generate_secret()));

  const bool needs_no_peer = goal_ == ExchangeGoal::kMerge && has_majority();
  for (const std::string& address : seeds) round.start_seed_exchanges(address);
  for (const std::string& address : peers_.informed_peers) round.start_exchange(address);
  for (size_t index = 0; needs_no_peer && index < std::min(kSampledMemberCount, members.size()); ++index)
    round.start_exchange(members[index]);
  round.run_until(start_time + kConnectTimeout,
                  [&] { return has_majority() && directory_->has_exchanged(); });

  const TimePoint deadline = start_time + kExchangeTimeout;
  for (const std::string& address : members) {
    round.run_until(deadline, [&] { return !round.is_full(); });
    if (round.is_full() || has_majority()) break;
    round.start_exchange(address);
  }
  round.run_until(deadline, [&] { return has_majority(); });
  round.run_until(Clock::now() + kLaterAnswerTimeout, [] { return false; });
  // A seed's own disk may be the one that is lost, so it uses every seed that answers.
  const bool is_seed = std::ranges::any_of(seeds, std::bind_front(&DirectoryQuorum::is_own_address, this));
  round.run_until(start_time + kConnectTimeout, [&] {
    return !round.has_shared_seed_name() &&
           (!is_seed || std::ranges::all_of(seeds, std::bind_front(&DirectoryQuorum::has_answered, this)));
  });
  return has_majority();
}

bool DirectoryQuorum::has_majority() const {
  const auto count_answers = [&](const auto& addresses) -> size_t {
    return std::ranges::count_if(addresses,
                                 [&](const std::string& address) { return has_answered(address); });
  };
  const std::set<std::string> seeds = list_seeds();
  if (seeds.empty() || 2 * count_answers(seeds) > seeds.size()) return true;
  return peers_.members && 2 * (count_answers(*peers_.members) + 1) > peers_.members->size() + 1;
}

std::string DirectoryQuorum::describe_missing_peers() const {
  std::set<std::string> seeds = list_seeds();
  const size_t seed_count = seeds.size();
  std::erase_if(seeds, [&](const std::string& address) { return has_answered(address); });
  return fmt::format("it needs {} of its {} seeds{}, and lacks {}", (seed_count / 2) + 1, seed_count,
                     peers_.members ? " or a majority of the members" : "", fmt::join(seeds, ", "));
}

bool DirectoryQuorum::is_own_address(const std::string& address) const {
  return address == to_string(peers_.node.peer_advertise) || address == to_string(peers_.node.peer_listen);
}

bool DirectoryQuorum::has_answered(const std::string& address) const {
  return is_own_address(address) || answered_addresses_.contains(address) ||
         (goal_ == ExchangeGoal::kMerge && directory_->has_exchanged_with(address));
}

std::set<std::string> DirectoryQuorum::list_seeds() const {
  std::set<std::string> seeds;
  for (const HostPort& seed : peers_.node.seeds) seeds.insert(to_string(seed));
  return seeds;
}

}  // namespace memtide
