#include "server/placement/directory_service.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <thread>

#include "base/log.h"
#include "base/random.h"
#include "server/placement/initial_placement.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

// A changed directory is exchanged once a second for this long, and afterwards at this interval.
constexpr Duration kExchangeInterval = std::chrono::seconds(10);
// Between the attempts to catch up, unless a server joins or starts an exchange itself.
constexpr Duration kMinCatchUpInterval = std::chrono::milliseconds(50);
constexpr Duration kMaxCatchUpInterval = std::chrono::seconds(3);
constexpr Duration kCatchUpPollInterval = std::chrono::milliseconds(10);
constexpr Duration kWaitLogInterval = std::chrono::seconds(10);
// A move's majority gets further attempts for this long.
constexpr Duration kReplicationRetryTime = std::chrono::seconds(3);
constexpr Duration kReplicationRetryInterval = std::chrono::milliseconds(200);

bool try_round(DirectoryQuorum& quorum, const PeerConnector& connector, const std::stop_token& stop) {
  try {
    return quorum.run_round(connector, stop);
  } catch (const boost::system::system_error& error) {  // The system refused a descriptor.
    log_event(LogLevel::kError, "placement_failed", "action={:?} error={:?}", "ask the seeds", error.what());
    return false;
  }
}

}  // namespace

std::vector<MemberSnapshot> list_other_members(ControlLoop& control) {
  std::vector<MemberSnapshot> members =
      control.run_task([](const Context& context) { return context.tracker.get_members(); });
  members.erase(members.begin());
  return members;
}

DirectoryService::DirectoryService(ControlLoop& control, std::shared_ptr<ShardDirectory> directory)
    : control_(control),
      connector_(
          *control.run_task([](const Context& context) { return &context.transport.get_connector(); })),
      directory_(std::move(directory)) {}

bool DirectoryService::wait_for_majority(const std::function<NodeConfig()>& get_node,
                                         const std::optional<std::vector<std::string>>& members,
                                         const std::stop_token& stop) const {
  const auto count_members = [&] {
    return std::ranges::count_if(list_other_members(control_), &MemberSnapshot::is_member);
  };
  TimePoint log_time = Clock::now() + kMaxCatchUpInterval;
  for (Duration interval = kMinCatchUpInterval; !stop.stop_requested();
       interval = std::min(2 * interval, kMaxCatchUpInterval)) {
    const auto member_count = count_members();
    DirectoryQuorum quorum(directory_, {get_node(), members}, ExchangeGoal::kMerge);
    if (try_round(quorum, connector_, stop)) return true;
    for (const TimePoint deadline = Clock::now() + interval;
         !quorum.has_majority() && !stop.stop_requested() && Clock::now() < deadline &&
         count_members() <= member_count;)
      std::this_thread::sleep_for(kCatchUpPollInterval);
    if (quorum.has_majority() || Clock::now() < log_time) continue;
    log_time = Clock::now() + kWaitLogInterval;
    log_event(LogLevel::kWarning, "waiting_for_seeds", "cause={:?} action={:?}",
              "the server opens its tenants' ports once it knows which shards have moved; " +
                  quorum.describe_missing_peers(),
              "start them, correct `seeds` and reload, or run `memtide reload --force` if no shard has left");
  }
  return false;
}

Result<> DirectoryService::replicate_directory(const NodeConfig& node) const {
  std::vector<std::string> members;
  for (const MemberSnapshot& member : list_other_members(control_))
    members.push_back(member.node.peer_address);
  DirectoryQuorum quorum(directory_, {node, std::move(members)}, ExchangeGoal::kSave);
  for (const TimePoint deadline = Clock::now() + kReplicationRetryTime; !try_round(quorum, connector_, {});
       std::this_thread::sleep_for(kReplicationRetryInterval)) {
    if (Clock::now() >= deadline)
      return make_error("too few servers have saved the move: {}", quorum.describe_missing_peers());
  }
  return {};
}

void DirectoryService::start_answering() {
  control_.run_task([&](const Context& context) {
    context.transport.set_channel_handler(Channel::kPlacement, [directory = directory_, recovery = recovery_](
                                                                   TcpSocket socket, PeerSession session) {
      const auto executor = socket.get_executor();
      spawn_task(executor,
                 answer_directory_exchange(directory, recovery, std::move(socket), std::move(session)));
    });
  });
}

void DirectoryService::announce_directory(const NodeConfig& node, const PlacementRecords& records) {
  const std::vector<std::string> homes = list_known_homes(records);
  std::set<std::string> addresses(homes.begin(), homes.end());
  for (const HostPort& seed : node.seeds) addresses.insert(to_string(seed));
  addresses.erase(to_string(node.peer_advertise));
  addresses.erase(to_string(node.peer_listen));
  for (const std::string& address : addresses) start_exchange(node, address);
}

void DirectoryService::start_due_exchanges(const NodeConfig& node, const PlacementRecords& records,
                                           TimePoint now) {
  exchange_with_random_member(node, now);
  if (std::ranges::none_of(records.placements, [](const auto& entry) { return entry.second.is_forwarded(); }))
    return;
  for (const SecretRecovery::Offer& offer :
       recovery_->list_due_offers(records, list_other_members(control_), now))
    spawn_task(control_.get_io_context().get_executor(),
               offer_secrets(directory_, recovery_, connector_, offer));
}

void DirectoryService::exchange_with_random_member(const NodeConfig& node, TimePoint now) {
  if (const uint64_t digest = directory_->get_digest(); std::exchange(digest_, digest) != digest)
    change_time_ = now;
  const bool has_exchanged = directory_->has_exchanged();
  if (has_exchanged && digest_ == 0) return;
  if (now < next_exchange_time_ && (!has_exchanged || now >= change_time_ + kExchangeInterval)) return;
  std::vector<MemberSnapshot> members = list_other_members(control_);
  std::erase_if(members, [&](const MemberSnapshot& member) {
    return !member.is_member() || member.node.page_bytes != node.page_bytes;
  });
  if (members.empty()) return;
  // Retries back off, since their handshakes could keep overloaded peers from finishing any in time.
  retry_interval_ = std::min(2 * retry_interval_, kExchangeInterval);
  next_exchange_time_ = now + (has_exchanged ? kExchangeInterval : retry_interval_);
  start_exchange(node, members[generate_secret() % members.size()].node.peer_address);
}

void DirectoryService::start_exchange(const NodeConfig& node, const std::string& address) {
  asio::co_spawn(control_.get_io_context(),
                 exchange_directory_with(directory_, connector_, to_string(node.peer_advertise), address,
                                         ExchangeGoal::kMerge),
                 asio::detached);
}

}  // namespace memtide
