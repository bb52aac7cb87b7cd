#include "frontend/forwarding/forwarder.h"

#include <fcntl.h>
#include <sys/epoll.h>

#include <array>
#include <boost/asio/use_future.hpp>

#include "base/log.h"
#include "base/random.h"
#include "frontend/stream/client_socket.h"

namespace memtide {
namespace {

constexpr size_t kScratchBytes = 128 * kKiB;
constexpr int kDescriptorsPerRelay = 2;
constexpr Duration kReclaimPollInterval = std::chrono::microseconds(200);
constexpr Duration kAcceptRetryInterval = std::chrono::milliseconds(100);
constexpr Duration kHeartbeatInterval = std::chrono::seconds(1);
// A query that fails sooner has been refused. Otherwise the home is paused or cut off.
constexpr Duration kMinSilence = std::chrono::seconds(1);
// Input that has arrived within this time counts as arriving now.
constexpr Duration kMaxDatingError = DeliveryQueue::kMinDelay / 2;
constexpr int kMaxSelectionRounds = 3;
// The size of a listening socket's queue. A flood of connections must not starve the open ones.
constexpr size_t kMaxAcceptsPerPass = 4096;
// Below the home's limit of unauthenticated connections. Idle clients get half.
constexpr size_t kMaxConnectCount = 64;

constexpr uint32_t kReadEvents = EPOLLIN | EPOLLPRI | EPOLLRDHUP | EPOLLET;

// The low bits of an epoll tag. The others are a relay's id, or a listening descriptor.
enum class SocketKind : uint8_t { kClient, kUpstream, kListener };
constexpr int kKindBits = 2;

uint64_t make_tag(SocketKind kind, uint64_t id) { return (id << kKindBits) | static_cast<uint64_t>(kind); }

}  // namespace

Forwarder::Forwarder(uint32_t node_hash, std::unique_ptr<HomeClient> home,
                     DescriptorCallback reserve_descriptors)
    : node_hash_(node_hash),
      home_client_(std::move(home)),
      reserve_descriptors_(std::move(reserve_descriptors)),
      epoll_(loop_.get_context(), epoll_create1(EPOLL_CLOEXEC)),
      next_hop_(generate_secret()),
      deliveries_([this](uint64_t id) { send_requests(id, entries_.at(id)); }),
      scratch_(kScratchBytes) {
  asio::post(loop_.get_context(), [this] { wait_for_events(); });
}

Forwarder::~Forwarder() {
  loop_.stop();
  home_client_->close_sockets();
  reserve_descriptors_(-kDescriptorsPerRelay * static_cast<int>(entries_.size()));
}

void Forwarder::start_forwarding(const TenantConfig& config, const ListeningSockets& sockets,
                                 std::vector<SavedRelay> relays) {
  const auto apply = [&] {
    max_unadmitted_count_ = config.max_connections;
    if (!relays.empty()) pass_time_ = TimePoint();  // Their input has waited for an unknown time.
    for (SavedRelay& saved : relays) add_relay(std::move(saved));
    for (const auto& socket : std::exchange(sockets_, sockets))
      epoll_ctl(epoll_.native_handle(), EPOLL_CTL_DEL, socket->get_descriptor(), nullptr);
    for (const auto& socket : sockets_) {
      const int descriptor = socket->get_descriptor();
      fcntl(descriptor, F_SETFL, O_NONBLOCK);
      ClientSocket::configure_listener(descriptor);
      watch_socket(descriptor, make_tag(SocketKind::kListener, descriptor), kReadEvents, EPOLL_CTL_ADD);
    }
    run_pass();
  };
  asio::post(loop_.get_context(), asio::use_future(apply)).get();
}

void Forwarder::handle_key_change() {
  asio::post(loop_.get_context(), [this] {
    const bool is_trusted = home_client_->verify_home();
    for (auto& [id, entry] : entries_) {
      if (is_trusted || !entry.relay.is_connected()) continue;
      entry.relay.abort();
      runnable_ids_.insert(id);
    }
    heartbeat_time_ = TimePoint();
    run_pass();
  });
}

void Forwarder::start_return(uint64_t hop, uint64_t move_count, std::function<void(bool)> on_started) {
  asio::post(loop_.get_context(), [this, hop, move_count, on_started = std::move(on_started)] {
    const auto id = ids_by_hop_.find(hop);
    Entry* const entry = id == ids_by_hop_.end() ? nullptr : &entries_.at(id->second);
    if (entry == nullptr || entry->return_state != ReturnState::kNone) return on_started(false);
    entry->return_state = ReturnState::kStarted;
    // The first return can precede the first connection to the next home.
    if (!home_ || move_count > home_->move_count) record_home({.move_count = move_count});
    runnable_ids_.insert(id->second);
    schedule_pass();
    on_started(true);
  });
}

void Forwarder::finish_return(uint64_t hop, std::optional<ForwardedClient> returned) {
  asio::post(loop_.get_context(), [this, hop, returned = std::move(returned)]() mutable {
    const auto id = ids_by_hop_.find(hop);
    if (id == ids_by_hop_.end()) return;
    Entry& entry = entries_.at(id->second);
    entry.return_state = ReturnState::kFinished;
    entry.returned = std::move(returned);
    runnable_ids_.insert(id->second);
    schedule_pass();
  });
}

void Forwarder::start_reclaim() {
  {
    const std::unique_ptr<ThreadPause> pause = pause_thread();
    reclaimed_.emplace();
    for (const auto& [id, entry] : entries_) runnable_ids_.insert(id);
  }
  start_forwarding({}, {}, {});
}

std::vector<SavedConnection> Forwarder::finish_reclaim(Duration timeout) {
  // The timeout is for a server that returns nothing, so each connection that is back restarts it.
  TimePoint deadline = Clock::now() + timeout;
  for (uint64_t count = open_count_; count > 0 && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kReclaimPollInterval);
    if (const uint64_t previous_count = std::exchange(count, open_count_); count < previous_count)
      deadline = Clock::now() + timeout;
  }
  loop_.stop();
  collect_events();
  for (SavedConnection& client : *reclaimed_) {
    const auto time = reclaimed_input_times_.find(client.accept_index);
    client.arrival_time = time == reclaimed_input_times_.end() ? Clock::now() : time->second;
  }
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
    if (entry.return_state != ReturnState::kNone) continue;
    if (std::optional<SavedRelay> saved = entry.relay.save_state()) relays.push_back(std::move(*saved));
  }
  return relays;
}

uint64_t Forwarder::add_relay(SavedRelay saved) {
  if (saved.hop == 0) saved.hop = (uint64_t{node_hash_} << kHopShift) | next_hop_++;
  Relay relay(std::move(saved));
  if (!reserve_descriptors_(kDescriptorsPerRelay)) {
    ++failed_count_;
    log_event(LogLevel::kWarning, "forwarding_failed", "error={:?}", "too few descriptors; raise ulimit -n");
    return 0;
  }
  const uint64_t id = next_id_++;
  Entry& entry = entries_.emplace(id, Entry{std::move(relay)}).first->second;
  Relay& added = entry.relay;
  ids_by_hop_[added.get_hop()] = id;
  ++open_count_;
  update_admission(entry);
  if (!added.follows_other_relay())
    deliveries_.add_relay(id, added);  // The first relay of a chain orders it.
  if (!watch_socket(added.get_client_descriptor(), make_tag(SocketKind::kClient, id), kReadEvents,
                    EPOLL_CTL_ADD) ||
      (added.is_connected() &&
       !watch_socket(added.get_upstream_descriptor(), make_tag(SocketKind::kUpstream, id),
                     kReadEvents | EPOLLOUT, EPOLL_CTL_ADD))) {
    remove_relay(id);
    return 0;
  }
  if (added.is_connected()) entry.home_endpoint = get_remote_endpoint(added.get_upstream_descriptor());
  if (added.has_unreleased_input()) mark_readable(id, entry);
  runnable_ids_.insert(id);
  return id;
}

// A child process may hold a copy of a descriptor, so a socket's events can outlive its id.
void Forwarder::remove_relay(uint64_t id) {
  const Entry& entry = entries_.at(id);
  admitted_count_ -= entry.is_admitted ? 1 : 0;
  partial_request_count_ -= entry.has_partial_request ? 1 : 0;
  ids_by_hop_.erase(entry.relay.get_hop());
  deliveries_.remove_relay(id);
  for (std::set<uint64_t>* ids : {&urgent_ids_, &idle_ids_, &postponed_ids_}) ids->erase(id);
  entries_.erase(id);
  --open_count_;
  reserve_descriptors_(-kDescriptorsPerRelay);
}

void Forwarder::update_admission(Entry& entry) {
  admitted_count_ -= std::exchange(entry.is_admitted, entry.relay.is_connected()) ? 1 : 0;
  admitted_count_ += entry.is_admitted ? 1 : 0;
  const bool may_return = entry.is_admitted ? entry.is_returning : entry.relay.follows_other_relay();
  const bool had_partial_request =
      std::exchange(entry.has_partial_request, entry.relay.is_within_request() || may_return);
  partial_request_count_ += (entry.has_partial_request ? 1 : 0) - (had_partial_request ? 1 : 0);
}

bool Forwarder::watch_socket(int descriptor, uint64_t tag, uint32_t events, int operation) {
  epoll_event event{.events = events, .data = {.u64 = tag}};
  return epoll_ctl(epoll_.native_handle(), operation, descriptor, &event) == 0;
}

bool Forwarder::accept_connections(int listening_descriptor) {
  size_t accept_count = 0;
  for (; accept_count < kMaxAcceptsPerPass; ++accept_count) {
    IpAddress address{};
    const int descriptor = accept_client(listening_descriptor, address);
    if (descriptor < 0 && errno == EAGAIN) return accept_count > 0;
    if (descriptor < 0 && errno == ECONNABORTED) continue;
    if (descriptor < 0) break;
    if (entries_.size() - admitted_count_ >= max_unadmitted_count_) {
      ++failed_count_;
      refuse_connection(descriptor, kTooManyConnectionsLine);
      continue;
    }
    configure_client_socket(descriptor);
    ++accepted_count_;
    const uint64_t id = add_relay({.client = {.descriptor = descriptor, .address = address}});
    // The first connection has caused the listener's event, whose position dates it.
    if (id != 0 && accept_count == 0) mark_readable(id, entries_.at(id));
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

void Forwarder::mark_readable(uint64_t id, Entry& entry) {
  if (!std::exchange(entry.is_readable, true)) readable_ids_.push_back(id);
}

// Afterwards the entries have each close that arrived before the call, also of a connection that was queued.
void Forwarder::collect_events() {
  std::array<epoll_event, 256> events;  // NOLINT(cppcoreguidelines-pro-type-member-init)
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
      const bool is_client = event.data.u64 == make_tag(SocketKind::kClient, id);
      if (reclaimed_ && is_client && (event.events & EPOLLIN) != 0)
        reclaimed_input_times_.try_emplace(id, Clock::now());
      const auto entry = entries_.find(id);
      if (entry == entries_.end()) continue;
      if (!is_client || event.events != EPOLLIN) runnable_ids_.insert(id);
      if (!is_client || event.events == EPOLLOUT) continue;
      if ((event.events & EPOLLPRI) != 0) entry->second.relay.record_urgent_data();
      entry->second.has_client_closed |= (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
      mark_readable(id, entry->second);
    }
  }
}

// Selected bytes may have arrived after the events were collected, and then follow later events: a close, or
// any input if this thread was paused in between.
void Forwarder::select_requests(TimePoint start_time) {
  std::vector<DeliveryQueue::Selection> selections;
  std::map<uint64_t, size_t> indexes;
  bool selects_open = true;
  for (int round = 1; !readable_ids_.empty(); ++round) {
    for (const uint64_t id : std::exchange(readable_ids_, {})) {
      const auto entry = entries_.find(id);
      if (entry == entries_.end()) continue;
      if (!selects_open && !entry->second.has_client_closed) {
        readable_ids_.push_back(id);
      } else if (auto selection = select_relay(id, entry->second, start_time)) {
        const auto [index, is_new] = indexes.try_emplace(id, selections.size());
        if (is_new) selections.emplace_back();
        selection->requests.byte_count += selections[index->second].requests.byte_count;
        selections[index->second] = *selection;
      }
    }
    if (!selects_open || selections.empty()) break;
    collect_events();
    selects_open = round < kMaxSelectionRounds && Clock::now() >= pass_time_ + kMaxDatingError;
  }
  deliveries_.add_selections(std::move(selections), start_time);
}

std::optional<DeliveryQueue::Selection> Forwarder::select_relay(uint64_t id, Entry& entry,
                                                                TimePoint start_time) {
  Relay& relay = entry.relay;
  entry.is_readable = false;
  // Such bytes would still be in the kernel of a direct client. send_requests marks the relay again.
  if (relay.has_blocked_requests() && !entry.has_client_closed) {
    entry.was_throttled = true;
    return std::nullopt;
  }
  const bool was_throttled = std::exchange(entry.was_throttled, false);
  const Relay::Requests requests = relay.select_requests(entry.has_client_closed, scratch_);
  if (requests.byte_count == 0 && !requests.has_end && !relay.has_unreleased_input()) return std::nullopt;
  if (!relay.is_connected()) runnable_ids_.insert(id);
  if (relay.follows_other_relay()) {
    relay.release_requests(requests);
    runnable_ids_.insert(id);
    return std::nullopt;
  }
  const TimePoint now = Clock::now();
  if (was_throttled || now < start_time + kMaxDatingError) return {{id, requests, now}};
  if (const auto timing = relay.get_client_timing())
    return {{id, requests, std::max(now - timing->time_since_receive, start_time), timing->is_single_packet}};
  return {{id, requests, now < start_time + DeliveryQueue::kMinDelay ? std::optional(now) : std::nullopt}};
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
  const TimePoint previous_time = std::exchange(pass_time_, Clock::now());
  collect_events();
  if (!reclaimed_) select_requests(previous_time);
  for (const uint64_t id : std::exchange(runnable_ids_, {})) {
    if (const auto entry = entries_.find(id); entry != entries_.end()) run_relay(id, entry->second);
  }
  if (reclaimed_) return;
  deliveries_.release_requests(pass_time_);
  start_connects();
  start_query();
  arm_timer();
  if (!runnable_ids_.empty() || !readable_ids_.empty()) schedule_pass();
}

void Forwarder::run_relay(uint64_t id, Entry& entry) {
  if (reclaimed_ || entry.return_state != ReturnState::kNone) return drain_relay(id, entry);
  Relay& relay = entry.relay;
  if (relay.send_replies(scratch_)) runnable_ids_.insert(id);
  if (relay.has_ended()) return remove_relay(id);
  // Otherwise each read of a Unix client would cause an event, and falsify the order of the events.
  if (std::exchange(entry.watches_writes, relay.has_blocked_replies()) != relay.has_blocked_replies()) {
    watch_socket(relay.get_client_descriptor(), make_tag(SocketKind::kClient, id),
                 entry.watches_writes ? kReadEvents | EPOLLOUT : kReadEvents, EPOLL_CTL_MOD);
  }
  if (relay.has_blocked_requests()) send_requests(id, entry);
  if (!relay.needs_connect()) return;
  if (relay.has_requests()) {
    urgent_ids_.insert(id);
    idle_ids_.erase(id);
    postponed_ids_.erase(id);
  } else if (!postponed_ids_.contains(id)) {
    idle_ids_.insert(id);
  }
}

void Forwarder::send_requests(uint64_t id, Entry& entry) {
  if (entry.return_state != ReturnState::kNone) return;
  deliveries_.record_send(id, entry.relay.send_requests(scratch_));
  if (!entry.relay.is_connected()) runnable_ids_.insert(id);
  if (!entry.relay.has_blocked_requests() && (entry.was_throttled || entry.relay.has_urgent_data()))
    mark_readable(id, entry);
}

void Forwarder::drain_relay(uint64_t id, Entry& entry) {
  if (!entry.relay.drain_upstream(scratch_) || entry.return_state == ReturnState::kStarted) return;
  entry.relay.splice_upstream(std::exchange(entry.returned, std::nullopt));
  if (reclaimed_) {
    if (const auto time = deliveries_.find_arrival_time(id)) reclaimed_input_times_[id] = *time;
    reclaimed_->push_back(entry.relay.release_client());
    reclaimed_->back().accept_index = id;
    return remove_relay(id);
  }
  entry.return_state = ReturnState::kNone;
  update_admission(entry);
  deliveries_.record_return(id);
  if (entry.was_throttled) mark_readable(id, entry);
  runnable_ids_.insert(id);
}

void Forwarder::start_connects() {
  while (true) {
    const bool is_urgent = !urgent_ids_.empty();
    std::set<uint64_t>& ids = is_urgent ? urgent_ids_ : idle_ids_;
    if (ids.empty() || connect_count_ >= (is_urgent ? kMaxConnectCount : kMaxConnectCount / 2)) return;
    const uint64_t id = ids.extract(ids.begin()).value();
    Relay& relay = entries_.at(id).relay;
    if (!relay.needs_connect()) continue;
    ++connect_count_;
    spawn_task(loop_.get_context().get_executor(), connect_relay(id, relay.start_connect()));
  }
}

asio::awaitable<void> Forwarder::connect_relay(uint64_t id, ForwardedClient client) {
  co_await asio::post(loop_.get_context(), asio::use_awaitable);  // The pass must not see the result.
  const uint64_t end_id = next_id_;
  HomeClient::Admission admission = co_await home_client_->connect_client(std::move(client));
  --connect_count_;
  schedule_pass();
  runnable_ids_.insert(id);
  Entry& entry = entries_.at(id);
  if (!admission.upstream || !watch_socket(admission.upstream.get(), make_tag(SocketKind::kUpstream, id),
                                           kReadEvents | EPOLLOUT, EPOLL_CTL_ADD)) {
    entry.relay.finish_connect(UniqueDescriptor());
    // Those that have waited through an attempt without any answer share it, so timeouts do not add up.
    fail_connect(id, entry);
    while (admission.is_unreachable && !urgent_ids_.empty() && *urgent_ids_.begin() < end_id) {
      const uint64_t waiting_id = urgent_ids_.extract(urgent_ids_.begin()).value();
      fail_connect(waiting_id, entries_.at(waiting_id));
    }
    co_return;
  }
  if (!entry.relay.follows_other_relay()) record_home(admission.home);
  entry.relay.finish_connect(std::move(admission.upstream));
  entry.is_returning = admission.is_return;
  if (admission.is_denied) {
    ++failed_count_;
    entry.relay.abort(kDeniedAddressLine);
  }
  update_admission(entry);
  if (admission.is_denied || entry.relay.follows_other_relay()) co_return;
  entry.home_endpoint = admission.home.endpoint;
  if (entry.home_endpoint != home_->endpoint) deliveries_.record_former_home(id);
  deliveries_.record_connect(id);
}

// A client without requests has noticed nothing, and waits for the home's next answer.
void Forwarder::fail_connect(uint64_t id, Entry& entry) {
  runnable_ids_.insert(id);
  if (!entry.relay.has_requests() && !entry.relay.follows_other_relay()) {
    postponed_ids_.insert(id);
    return;
  }
  ++failed_count_;
  entry.relay.abort();
}

void Forwarder::record_home(const HomeClient::Home& home) {
  if (home_ && home.move_count < home_->move_count) return;
  const std::optional<HomeClient::Home> previous = std::exchange(home_, home);
  if (previous && previous->endpoint == home.endpoint) return;
  for (const auto& [id, entry] : entries_) {
    if (entry.relay.is_connected() && entry.home_endpoint != home.endpoint)
      deliveries_.record_former_home(id);
  }
}

void Forwarder::start_query() {
  if (is_querying_ || entries_.empty()) return;
  std::vector<ForwardedInput> inputs = deliveries_.start_query(pass_time_);
  if (inputs.empty() && pass_time_ < heartbeat_time_) return;
  is_querying_ = true;
  heartbeat_time_ = pass_time_ + kHeartbeatInterval;
  spawn_task(loop_.get_context().get_executor(), query_home(std::move(inputs)));
}

asio::awaitable<void> Forwarder::query_home(std::vector<ForwardedInput> inputs) {
  co_await asio::post(loop_.get_context(), asio::use_awaitable);
  const TimePoint start_time = Clock::now();
  const HomeClient::Answer answer = co_await home_client_->query_inputs(std::move(inputs));
  is_querying_ = false;
  if (answer.home) {
    record_home(*answer.home);
    runnable_ids_.merge(std::exchange(postponed_ids_, {}));
  }
  deliveries_.set_has_queries(answer.is_supported ||
                              (!answer.home && Clock::now() >= start_time + kMinSilence));
  deliveries_.finish_query(answer.pending_hops);
  schedule_pass();
}

// An earlier deadline stays, since its pass arms the timer again.
void Forwarder::arm_timer() {
  std::optional<TimePoint> deadline = deliveries_.get_check_time();
  if (!entries_.empty() && !is_querying_)
    deadline = std::min(deadline.value_or(heartbeat_time_), heartbeat_time_);
  if (!deadline || (timer_deadline_ && *timer_deadline_ <= *deadline)) return;
  timer_deadline_ = deadline;
  pass_timer_.expires_at(*deadline);
  pass_timer_.async_wait([this](const ErrorCode& error) {
    if (error) return;
    timer_deadline_.reset();
    run_pass();
  });
}

}  // namespace memtide
