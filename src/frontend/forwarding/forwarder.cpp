#include "frontend/forwarding/forwarder.h"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <boost/asio/use_future.hpp>

#include "base/random.h"
#include "frontend/stream/client_socket.h"

namespace memtide {
namespace {

constexpr size_t kScratchBytes = 128 * kKiB;
constexpr int kDescriptorsPerRelay = 2;
// A close ends its wait after replies in two such intervals: those of the first can precede an outage.
constexpr Duration kReplyInterval = std::chrono::milliseconds(500);
// TCP's backoff after an outage would otherwise let one closed connection hold up the others for minutes.
constexpr int kCloseTimeoutMilliseconds = 10'000;
constexpr Duration kReclaimPollInterval = std::chrono::microseconds(200);
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);
// The size of a listening socket's queue. A flood of connections must not starve the open ones.
constexpr size_t kMaxAcceptsPerPass = 4096;

// The low bits of an epoll tag. The others are a relay's id, or a listening descriptor.
enum class SocketKind : uint8_t { kClient, kUpstream, kListener };
constexpr int kKindBits = 2;

uint64_t make_tag(SocketKind kind, uint64_t id) { return (id << kKindBits) | static_cast<uint64_t>(kind); }

}  // namespace

Forwarder::Forwarder(uint32_t node_hash, Callbacks callbacks)
    : node_hash_(node_hash),
      callbacks_(std::move(callbacks)),
      epoll_(loop_.get_context(), epoll_create1(EPOLL_CLOEXEC)),
      next_hop_(generate_secret()),
      scratch_(kScratchBytes) {
  asio::post(loop_.get_context(), [this] { wait_for_events(); });
}

Forwarder::~Forwarder() {
  loop_.stop();
  callbacks_.reserve_descriptors(-kDescriptorsPerRelay * static_cast<int>(entries_.size()));
}

void Forwarder::start_forwarding(const TenantConfig& config, const ListeningSockets& sockets,
                                 std::vector<SavedRelay> relays) {
  const auto apply = [&] {
    policy_.emplace(config);
    for (SavedRelay& saved : relays) add_relay(std::move(saved));
    for (const auto& socket : std::exchange(sockets_, sockets))
      epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, socket->get_descriptor(), nullptr);
    for (const auto& socket : sockets_) {
      const int descriptor = socket->get_descriptor();
      fcntl(descriptor, F_SETFL, O_NONBLOCK);
      watch_socket(descriptor, make_tag(SocketKind::kListener, descriptor));
    }
    run_pass();
  };
  asio::post(loop_.get_context(), asio::use_future(apply)).get();
}

void Forwarder::start_reclaim() {
  {
    const std::unique_ptr<ThreadPause> pause = pause_thread();
    reclaimed_.emplace();
    for (const auto& [id, entry] : entries_) runnable_ids_.insert(id);
  }
  start_forwarding({}, {}, {});
}

std::vector<ReclaimedClient> Forwarder::finish_reclaim(Duration timeout) {
  for (const TimePoint deadline = Clock::now() + timeout; open_count_ > 0 && Clock::now() < deadline;)
    std::this_thread::sleep_for(kReclaimPollInterval);
  loop_.stop();
  return std::move(*reclaimed_);
}

std::unique_ptr<ThreadPause> Forwarder::pause_thread() {
  auto pause = std::make_unique<ThreadPause>();
  asio::post(loop_.get_context(), pause->make_task());
  pause->wait_for_tasks();
  return pause;
}

std::vector<SavedRelay> Forwarder::save_relays() const {
  std::vector<SavedRelay> relays;
  for (const auto& [id, entry] : entries_) {
    if (std::optional<SavedRelay> saved = entry.relay.save_state()) relays.push_back(std::move(*saved));
  }
  return relays;
}

void Forwarder::add_relay(SavedRelay saved) {
  if (saved.hop == 0) saved.hop = (uint64_t{node_hash_} << kHopShift) | next_hop_++;
  Relay relay(std::move(saved));
  if (!callbacks_.reserve_descriptors(kDescriptorsPerRelay)) {
    ++failed_count_;
    return;
  }
  const uint64_t id = next_id_++;
  const Relay& added = entries_.emplace(id, Entry{std::move(relay)}).first->second.relay;
  ++open_count_;
  if (!watch_socket(added.get_client_descriptor(), make_tag(SocketKind::kClient, id)) ||
      (added.is_connected() &&
       !watch_socket(added.get_upstream_descriptor(), make_tag(SocketKind::kUpstream, id))))
    return remove_relay(id);
  runnable_ids_.insert(id);
}

// A child process may hold a copy of a descriptor, so a socket's events can outlive its id.
void Forwarder::remove_relay(uint64_t id) {
  finish_close(entries_.at(id));
  entries_.erase(id);
  --open_count_;
  callbacks_.reserve_descriptors(-kDescriptorsPerRelay);
}

bool Forwarder::watch_socket(int descriptor, uint64_t tag) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.u64 = tag}};
  return epoll_ctl(epoll_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

bool Forwarder::accept_connections(int listening_descriptor) {
  size_t accept_count = 0;
  for (; accept_count < kMaxAcceptsPerPass; ++accept_count) {
    IpAddress address{};
    const int descriptor = accept_client(listening_descriptor, address);
    if (descriptor < 0 && errno == EAGAIN) return accept_count > 0;
    if (descriptor < 0 && errno == ECONNABORTED) continue;
    if (descriptor < 0) break;
    const bool is_allowed = policy_->allows_address(address);
    if (!is_allowed || entries_.size() >= policy_->get_config().max_connections) {
      ++failed_count_;
      refuse_connection(descriptor, is_allowed ? kTooManyConnectionsLine : kDeniedAddressLine);
      continue;
    }
    configure_client_socket(descriptor);
    ++accepted_count_;
    add_relay({.client = {.descriptor = descriptor, .address = address}});
  }
  // No event follows for the rest of the queue.
  accept_timer_.expires_after(kAcceptRetryInterval);
  accept_timer_.async_wait([this](const ErrorCode& error) {
    if (error) return;
    for (const auto& socket : sockets_) accept_connections(socket->get_descriptor());
    schedule_pass();
  });
  return accept_count > 0;
}

// Afterwards closing_ has each close that arrived before the call, also of a connection that was queued then.
void Forwarder::collect_events() {
  std::array<epoll_event, 256> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  std::set<uint64_t> closed_ids;
  std::set<int> listening_descriptors;
  for (bool has_more = true; has_more;) {
    const int event_count = epoll_wait(epoll_.native_handle(), events.data(), events.size(), 0);
    has_more = event_count < 0 || std::cmp_equal(event_count, events.size());
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      const uint64_t id = event.data.u64 >> kKindBits;
      if (event.data.u64 == make_tag(SocketKind::kListener, id)) {
        const bool is_first = listening_descriptors.insert(static_cast<int>(id)).second;
        has_more |= accept_connections(static_cast<int>(id)) && is_first;
        continue;
      }
      runnable_ids_.insert(id);
      if (event.data.u64 == make_tag(SocketKind::kClient, id) &&
          (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0)
        closed_ids.insert(id);
    }
  }
  for (const uint64_t id : closed_ids) {
    const auto entry = entries_.find(id);
    if (entry == entries_.end() || entry->second.close_number != 0) continue;
    entry->second.close_number = next_close_number_++;
    // The first relay of a chain orders its connection.
    if (!entry->second.relay.follows_other_relay()) closing_[entry->second.close_number] = id;
  }
}

void Forwarder::wait_for_events() {
  epoll_.async_wait(asio::posix::stream_descriptor::wait_read, [this](const ErrorCode&) {
    run_pass();
    wait_for_events();
  });
}

void Forwarder::schedule_pass() {
  if (std::exchange(is_pass_scheduled_, true)) return;
  asio::post(loop_.get_context(), [this] {
    is_pass_scheduled_ = false;
    run_pass();
  });
}

void Forwarder::run_pass() {
  collect_events();
  const std::set<uint64_t> ids = std::exchange(runnable_ids_, {});
  std::vector<Entry*> selecting_entries;
  for (const uint64_t id : ids) {
    const auto entry = entries_.find(id);
    if (entry != entries_.end() && entry->second.relay.select_requests(entry->second.close_number != 0))
      selecting_entries.push_back(&entry->second);
  }
  if (!selecting_entries.empty()) collect_events();
  for (Entry* entry : selecting_entries) entry->barrier_number = next_close_number_;
  for (const uint64_t id : ids) {
    if (const auto entry = entries_.find(id); entry != entries_.end()) run_relay(id, entry->second);
  }
  if (!runnable_ids_.empty()) schedule_pass();
}

void Forwarder::run_relay(uint64_t id, Entry& entry) {
  Relay& relay = entry.relay;
  if (reclaimed_) return reclaim_relay(id, relay);
  bool is_runnable = relay.send_replies(scratch_);
  if (relay.has_ended()) return remove_relay(id);
  if (relay.needs_connect()) {
    ForwardedClient client = relay.start_connect();
    partial_request_count_ += client.session.is_within_request() ? 1 : 0;
    spawn_task(loop_.get_context().get_executor(), connect_relay(id, std::move(client)));
  }
  const uint64_t barrier_number = entry.close_number != 0 ? entry.close_number : entry.barrier_number;
  if (closing_.empty() || closing_.begin()->first >= barrier_number || !relay.has_selected_bytes() ||
      relay.follows_other_relay()) {
    is_runnable |= relay.send_requests(scratch_);
  } else {
    waiting_ids_.insert(id);
  }
  if (relay.has_blocked_replies()) finish_close(entry);
  if (relay.is_connected() && !closing_.empty() && closing_.begin()->second == id &&
      std::exchange(timed_close_number_, entry.close_number) != entry.close_number) {
    setsockopt(relay.get_upstream_descriptor(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kCloseTimeoutMilliseconds,
               sizeof(kCloseTimeoutMilliseconds));
    relay.take_reply_flag();
    start_close_timer(entry.close_number, 0);
  }
  if (is_runnable) runnable_ids_.insert(id);
}

void Forwarder::reclaim_relay(uint64_t id, Relay& relay) {
  std::optional<ReclaimedClient> client = relay.drain_upstream(scratch_);
  if (!client) return;
  reclaimed_->push_back(std::move(*client));
  remove_relay(id);
}

asio::awaitable<void> Forwarder::connect_relay(uint64_t id, ForwardedClient client) {
  co_await asio::post(loop_.get_context(), asio::use_awaitable);  // The pass must not see the result.
  const bool is_within_request = client.session.is_within_request();
  UniqueDescriptor upstream = co_await callbacks_.connect_home(std::move(client));
  if (!upstream || !watch_socket(upstream.get(), make_tag(SocketKind::kUpstream, id))) {
    ++failed_count_;
    upstream = UniqueDescriptor();
  }
  entries_.at(id).relay.finish_connect(std::move(upstream));
  partial_request_count_ -= is_within_request ? 1 : 0;
  runnable_ids_.insert(id);
  schedule_pass();
}

void Forwarder::finish_close(const Entry& entry) {
  if (closing_.erase(entry.close_number) == 0) return;
  runnable_ids_.merge(std::exchange(waiting_ids_, {}));
  if (!closing_.empty()) runnable_ids_.insert(closing_.begin()->second);
}

void Forwarder::start_close_timer(uint64_t close_number, int reply_count) {
  close_timer_.expires_after(kReplyInterval);
  close_timer_.async_wait([this, close_number, reply_count](const ErrorCode& error) {
    const auto close = closing_.find(close_number);
    if (error || close == closing_.end()) return;
    Entry& entry = entries_.at(close->second);
    if (!entry.relay.take_reply_flag()) return start_close_timer(close_number, 0);
    if (reply_count == 0) return start_close_timer(close_number, 1);
    entry.relay.abort_if_unread();
    runnable_ids_.insert(close->second);
    finish_close(entry);
    schedule_pass();
  });
}

}  // namespace memtide
