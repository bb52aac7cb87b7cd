#include "frontend/connection/connection_group.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/arithmetic.h"
#include "frontend/connection/worker.h"

namespace memtide {
namespace {

constexpr Duration kStallTimeout = std::chrono::seconds(1);
// A client's reads show only when its kernel reopens the window, which can take 256 KiB of them. This allows
// for 50 KB/s.
constexpr Duration kWindowReadTime = std::chrono::seconds(5);
constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kFullCheckInterval =
    std::chrono::milliseconds(10);  // From three quarters of `max_buffered`.
// While the tenant exceeds `max_buffered`, this stall within a longer request can close a connection. Long
// lines are bounded by their turns.
constexpr Duration kIncompleteRequestTimeout = std::chrono::milliseconds(250);
constexpr size_t kMaxKeptRequestBytes = kKiB;

// After this time a level starts no further turn, even in a longer slice.
constexpr Duration kMaxLevelTime = std::chrono::microseconds(250);
// The connections of a level share this work in each pass over them, within the bounds of a turn.
constexpr size_t kWorkBytesPerPass = 16 * kMiB;
constexpr size_t kMinTurnBytes = 32 * kKiB;

}  // namespace

ConnectionGroup::Entry::Entry(ConnectionGroup& owner, std::unique_ptr<Stream> stream)
    : group(&owner),
      connection(
          std::move(stream), owner.get_connection_context(), [this] { group->resume_connection(*this); },
          [this] { group->schedule_connection(*this); }),
      descriptor(connection.get_descriptor()),
      balancer_client(owner.worker_.get_balancer().make_client()) {}

ConnectionGroup::ConnectionGroup(Worker& worker, TenantContext& tenant, CloseMonitor& closes,
                                 ConnectionMover& mover, std::shared_ptr<const AccessPolicy> policy)
    : Task(tenant.worker_counters[worker.get_index()].cpu_nanoseconds),
      worker_(worker),
      page_reader_(worker.get_page_reader(), tenant.worker_counters[worker.get_index()].remote_read_bytes),
      context_{tenant, std::move(policy), worker.get_index(), page_reader_, worker.get_batch()},
      remote_window_(tenant.large_reads,
                     [this] {
                       worker_.post_task([lifetime = weak_from_this()] {
                         if (const auto group = lifetime.lock()) group->remote_window_.grant_waiting_shares();
                       });
                     }),
      waits_(std::make_shared<WaitQueue>(worker)),
      closes_(closes),
      mover_(mover),
      timer_(worker.get_io_context()) {}

void ConnectionGroup::add_connection(std::unique_ptr<Stream> stream) {
  std::list<Entry> added;
  added.emplace_back(*this, std::move(stream));
  attach_connection(added);
}

ConnectionContext ConnectionGroup::get_connection_context() {
  return {context_, worker_.get_state(), remote_window_, *waits_, closes_};
}

// The socket reports its state again, which schedules the connection.
void ConnectionGroup::attach_connection(std::list<Entry>& source) {
  Entry& entry = source.front();
  entries_.splice(entries_.end(), source);
  entry.position = std::prev(entries_.end());
  open_entries_[entry.descriptor] = &entry;
  account_buffers(entry);
  if (!worker_.watch_socket(entry.descriptor, entry)) close_connection(entry);
  arm_timer();
}

bool ConnectionGroup::try_move_connection(Entry& entry, TimePoint now) {
  if (!worker_.get_balancer().may_move(worker_.get_index(), entry.balancer_client) ||
      !entry.connection.is_movable() || &entry == line_owner_)
    return false;
  return mover_.try_move(worker_.get_index(), entry.balancer_client, now, [&](ConnectionGroup& target) {
    worker_.unwatch_socket(entry.descriptor);
    entry.activity_hook.unlink();
    open_entries_.erase(entry.descriptor);
    account_buffers(entry, /*is_leaving=*/true);
    context_.get_counters().moved_connections.add(1);
    entry.group = &target;
    entry.connection.set_context(target.get_connection_context(), now);
    closes_.update_connection({target.worker_.get_index(), entry.descriptor});
    std::list<Entry> moved;
    moved.splice(moved.end(), entries_, entry.position);
    target.worker_.post_task(
        [&target, moved = std::move(moved)]() mutable { target.attach_connection(moved); });
  });
}

void ConnectionGroup::handle_events(Entry& entry, uint32_t events) {
  const TimePoint now = worker_.get_state().poll_time;
  entry.connection.record_events(events, now);
  if (!entry.activity_hook.is_linked()) active_entries_.push_back(entry);
  schedule_connection(entry, now);
}

bool ConnectionGroup::run_connections(TimePoint& now) {
  const TimePoint start_time = now;
  const Duration level_time = std::min(worker_.get_state().slice_length, kMaxLevelTime);
  for (size_t count = 0; count < kLevelCount; ++count) {
    const size_t level = next_level_++ % kLevelCount;
    if (runnable_entries_.get_size(level) == 0) continue;
    run_level(level, now, level_time);
    break;
  }
  run_level(kRoundLevel, now, std::max(level_time, now - start_time));
  return !runnable_entries_.empty();
}

void ConnectionGroup::run_level(size_t level, TimePoint& now, Duration duration) {
  const TimePoint end = now + duration;
  while (now < end && runnable_entries_.get_size(level) > 0) {
    const size_t work_bytes = std::clamp(kWorkBytesPerPass / runnable_entries_.get_size(level), kMinTurnBytes,
                                         Session::Limits().work_bytes);
    run_connection(runnable_entries_.pop_element(level), now, work_bytes);
  }
}

void ConnectionGroup::update_policy(std::shared_ptr<const AccessPolicy> policy) {
  context_.policy = std::move(policy);
  close_connections_if([](const Entry& entry) { return entry.connection.is_excluded(); });
  arm_timer();
}

void ConnectionGroup::close_unserved_connections(const ListeningSockets& sockets) {
  close_connections_if(
      [&](const Entry& entry) { return !serves_local_address(sockets, entry.connection.get_descriptor()); });
}

void ConnectionGroup::close_connections(std::function<void()> on_closed) {
  close_connections_if([](const Entry&) { return true; });
  if (entries_.empty()) {
    on_closed();
  } else {
    on_closed_ = std::move(on_closed);
  }
}

void ConnectionGroup::schedule_connection(Entry& entry, TimePoint now) {
  entry.connection.get_request_timer().enter_state(
      entry.QueueHook::is_linked() ? RequestState::kBufferMemory : entry.connection.get_request_state(), now);
  if (!entry.TurnHook::is_linked() && (entry.QueueHook::is_linked() ? entry.connection.has_read_ahead_step()
                                                                    : entry.connection.is_runnable())) {
    runnable_entries_.push_element(
        entry, entry.connection.is_in_round() ? kRoundLevel : entry.connection.get_queue_level());
    worker_.schedule_group(*this);
  }
}

void ConnectionGroup::resume_connection(Entry& entry) {
  worker_.record_resumption();
  entry.connection.resume();
  if (!entry.connection.is_closed()) {
    schedule_connection(entry);
    return;
  }
  close_connection(entry);
  if (entries_.empty() && on_closed_) std::exchange(on_closed_, nullptr)();
}

void ConnectionGroup::run_connection(Entry& entry, TimePoint& now, size_t work_bytes) {
  Connection& connection = entry.connection;
  if (connection.has_read_ahead_step()) {
    connection.run_read_ahead_step(now);
    now = Clock::now();
    account_buffers(entry);
    return schedule_connection(entry, now);
  }
  // A step may have been cancelled since the entry was scheduled.
  if (!connection.is_runnable() || entry.QueueHook::is_linked()) return;
  if (try_move_connection(entry, now)) return;
  if (connection.has_long_line() && !may_extend_line(entry)) return schedule_connection(entry, now);
  entries_.splice(entries_.end(), entries_, entry.position);
  connection.get_request_timer().enter_state(RequestState::kExecuting, now);
  const size_t free_bytes = subtract_saturating(
      Connection::get_buffer_budget(get_share_bytes() / 4, entries_.size()), budgeted_bytes_);
  connection.run_turn(now, work_bytes, free_bytes);
  const TimePoint start_time = std::exchange(now, Clock::now());
  entry.balancer_client.load.add_run_time(now - start_time, now);
  worker_.get_load_sample().add_turn(now - start_time);
  worker_.get_load_sample().needs_all_workers |=
      free_bytes == 0 || connection.is_awaiting_remote() || connection.is_blocked();
  if (connection.is_awaiting_remote()) worker_.record_suspension();
  if (connection.is_closed()) return close_connection(entry);
  if (connection.is_drained()) entry.activity_hook.unlink();
  account_buffers(entry);
  if (entry.budgeted_bytes <= Connection::kSmallBufferBytes &&
      (connection.is_replying() || !connection.has_long_line()))
    release_long_line_lock(entry);
  schedule_connection(entry, now);
}

uint64_t ConnectionGroup::get_buffer_limit() const {
  return context_.policy->get_config().max_buffered_bytes;
}

bool ConnectionGroup::has_space_for_lines() const {
  return context_.tenant.get_buffered_bytes() < get_buffer_limit() / 4 * 3;
}

bool ConnectionGroup::is_tenant_full() const {
  return context_.tenant.get_buffered_bytes() > get_buffer_limit();
}

bool ConnectionGroup::may_extend_line(Entry& entry) {
  if (line_owner_ == &entry || has_space_for_lines()) return true;
  if (line_owner_ != nullptr) {
    line_waiters_.push_back(entry);
    return false;
  }
  line_owner_ = &entry;
  return true;
}

void ConnectionGroup::release_long_line_lock(Entry& entry) {
  if (line_owner_ != &entry) return;
  line_owner_ = line_waiters_.empty() ? nullptr : &line_waiters_.front();
  if (line_owner_ == nullptr) return;
  line_waiters_.pop_front();
  schedule_connection(*line_owner_);
}

void ConnectionGroup::account_buffers(Entry& entry, bool is_leaving) {
  const size_t buffered_bytes = is_leaving ? 0 : entry.connection.get_buffered_bytes();
  if (buffered_bytes == 0 && entry.buffered_bytes == 0) return;
  context_.get_counters().buffered_bytes.add(buffered_bytes -
                                             std::exchange(entry.buffered_bytes, buffered_bytes));
  const size_t budgeted_bytes = is_leaving ? 0 : entry.connection.get_budgeted_bytes();
  budgeted_bytes_ += budgeted_bytes - std::exchange(entry.budgeted_bytes, budgeted_bytes);
  arm_timer();
}

size_t ConnectionGroup::get_share_bytes() const {
  return get_buffer_limit() / context_.tenant.worker_counters.size();
}

void ConnectionGroup::close_connection(Entry& entry) {
  runnable_entries_.remove_element(entry);
  entry.QueueHook::unlink();
  entry.activity_hook.unlink();
  // A connection that awaits a remote read comes here again, when another may have its descriptor.
  if (const auto position = open_entries_.find(entry.descriptor);
      position != open_entries_.end() && position->second == &entry)
    open_entries_.erase(position);
  entry.connection.close();
  release_long_line_lock(entry);
  const bool is_destroyed = !entry.connection.is_awaiting_remote();
  account_buffers(entry, is_destroyed);
  if (is_destroyed) entries_.erase(entry.position);
}

void ConnectionGroup::close_connections_if(const std::function<bool(Entry&)>& predicate) {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = *position++;
    if (!entry.connection.is_closed() && predicate(entry)) close_connection(entry);
  }
}

bool ConnectionGroup::should_evict(Entry& entry, bool are_lines_waiting, TimePoint now) const {
  Connection& connection = entry.connection;
  if (are_lines_waiting && connection.is_within_line() &&
      connection.get_incomplete_request_bytes() > kMaxKeptRequestBytes &&
      connection.is_inactive_for(kStallTimeout, now))
    return true;
  if (entry.budgeted_bytes <= Connection::kSmallBufferBytes) {
    return connection.get_incomplete_request_bytes() > kMaxKeptRequestBytes && is_tenant_full() &&
           connection.is_inactive_for(kIncompleteRequestTimeout, now);
  }
  return ((&entry == line_owner_ && !line_waiters_.empty()) || is_tenant_full()) &&
         connection.is_inactive_for(kStallTimeout, now);
}

void ConnectionGroup::close_inactive_connections() {
  // Other workers may have freed memory.
  while (!line_waiters_.empty() && has_space_for_lines()) {
    Entry& waiter = line_waiters_.front();
    line_waiters_.pop_front();
    schedule_connection(waiter);
  }
  const TenantConfig& config = context_.policy->get_config();
  context_.get_counters().has_line_waiters = !line_waiters_.empty();
  // Holds for the whole pass. If the closing stopped at three quarters, each check would admit only one line.
  const bool are_lines_waiting =
      !has_space_for_lines() &&
      std::ranges::any_of(context_.tenant.worker_counters, &WorkerCounters::has_line_waiters);
  if (!config.idle_timeout && !are_lines_waiting && !is_tenant_full()) return;
  close_connections_if([&, now = Clock::now()](Entry& entry) {
    if (!entry.connection.is_waiting_for_client()) return false;
    if (config.idle_timeout &&
        entry.connection.is_inactive_for(
            *config.idle_timeout + (entry.connection.is_replying() ? kWindowReadTime : Duration::zero()),
            now)) {
      context_.get_counters().idle_connections.add(1);
      return true;
    }
    const bool is_evicted = should_evict(entry, are_lines_waiting, now);
    if (is_evicted) context_.get_counters().evicted_connections.add(1);
    return is_evicted;
  });
}

void ConnectionGroup::join_round(const std::shared_ptr<const CloseMonitor::Round>& round,
                                 std::span<const int> closed_descriptors) {
  worker_.collect_events();
  const TimePoint now = Clock::now();
  const auto add_participant = [&](Entry& entry) {
    entry.connection.join_round(round, now);
    runnable_entries_.remove_element(entry);
    schedule_connection(entry, now);
  };
  for (const int descriptor : closed_descriptors) {
    // The connection may have ended since, and another may have its descriptor.
    const auto position = open_entries_.find(descriptor);
    if (position != open_entries_.end() && position->second->connection.has_peer_closed())
      add_participant(*position->second);
  }
  if (!round->follows_pause) return;
  active_entries_.remove_if([&](const Entry& entry) { return !entry.connection.may_have_backlog(now); });
  for (Entry& entry : active_entries_) add_participant(entry);
}

void ConnectionGroup::arm_timer() {
  if (entries_.empty() || (budgeted_bytes_ == 0 && !context_.policy->get_config().idle_timeout)) return;
  // The first test saves reading the other workers' counters.
  const bool is_urgent = budgeted_bytes_ > get_share_bytes() / 4 && !has_space_for_lines();
  const Duration interval = is_urgent ? kFullCheckInterval : kCheckInterval;
  if (timer_interval_ && *timer_interval_ <= interval) return;
  timer_interval_ = interval;
  timer_.expires_after(interval);
  timer_.async_wait([this, lifetime = weak_from_this()](const boost::system::error_code& error) {
    if (error || lifetime.expired()) return;
    timer_interval_.reset();
    close_inactive_connections();
    arm_timer();
  });
}

}  // namespace memtide
