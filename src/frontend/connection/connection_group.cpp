#include "frontend/connection/connection_group.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/prefetch.h"
#include "frontend/connection/worker.h"

namespace memtide {
namespace {

constexpr Duration kStallTimeout = std::chrono::seconds(1);
// A client's reads show only when its kernel reopens the window, which can take 256 KiB of them. This allows
// for 50 KB/s.
constexpr Duration kWindowReadTime = std::chrono::seconds(5);
constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
// Closing a connection that holds no more would free less than the connection itself takes.
constexpr size_t kMaxIgnoredBytes = kKiB;

// After this time a level starts no further turn, even in a longer slice.
constexpr Duration kMaxLevelTime = std::chrono::microseconds(250);
// The connections of a level share this work in each pass over them, within the bounds of a turn.
constexpr size_t kWorkBytesPerPass = 16 * kMiB;
constexpr size_t kMinTurnBytes = 32 * kKiB;

}  // namespace

ConnectionGroup::Entry::Entry(ConnectionGroup& owner, std::unique_ptr<Stream> stream)
    : group(&owner),
      connection(std::move(stream), owner.get_connection_context(),
                 [this] { group->schedule_connection(*this); }),
      descriptor(connection.get_descriptor()),
      balancer_client(owner.worker_.get_balancer().make_client()) {}

ConnectionGroup::ConnectionGroup(Worker& worker, TenantContext& tenant, CloseMonitor& closes,
                                 ConnectionMover& mover, std::shared_ptr<const AccessPolicy> policy)
    : Task(tenant.worker_counters[worker.get_index()].cpu_nanoseconds),
      worker_(worker),
      page_reader_(worker.get_page_reader(), tenant.worker_counters[worker.get_index()].remote_read_bytes,
                   [this] { handle_read_change(); }),
      context_{tenant, std::move(policy), worker.get_index(), page_reader_, worker.get_batch()},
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
  return {context_, worker_.get_state(), *waits_, closes_};
}

// The socket reports its state again, which schedules the connection.
void ConnectionGroup::attach_connection(std::list<Entry>& source) {
  Entry& entry = source.front();
  entries_.splice(entries_.end(), source);
  entry.position = std::prev(entries_.end());
  open_entries_[entry.descriptor] = &entry;
  entry.connection.set_held(is_held_);
  record_buffers(entry);
  if (!worker_.watch_socket(entry.descriptor, entry)) close_connection(entry);
  arm_timer();
}

bool ConnectionGroup::try_move_connection(Entry& entry, TimePoint now) {
  if (!worker_.get_balancer().may_move(worker_.get_index(), entry.balancer_client) ||
      !entry.connection.is_movable())
    return false;
  return mover_.try_move(worker_.get_index(), entry.balancer_client, now, [&](ConnectionGroup& target) {
    worker_.unwatch_socket(entry.descriptor);
    entry.activity_hook.unlink();
    open_entries_.erase(entry.descriptor);
    entry.QueueHook::unlink();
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
  // With thousands of active connections, a turn would otherwise miss the cache on each line of `entry`.
  prefetch_range(&entry, 0, sizeof(entry));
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

void ConnectionGroup::set_held(bool is_held) {
  is_held_ = is_held;
  is_frozen_ &= is_held;
  const TimePoint now = Clock::now();
  for (Entry& entry : entries_) {
    entry.connection.set_held(is_held);
    schedule_connection(entry, now);
  }
}

HoldStatus ConnectionGroup::poll_hold() {
  worker_.collect_events();
  HoldStatus status;
  for (Entry& entry : entries_) {
    Connection& connection = entry.connection;
    connection.set_held(true);  // It may have been granted a lock or memory since.
    if (connection.has_unfinished_work())
      ++(connection.can_save_state() ? status.busy_tls_count : status.busy_count);
  }
  return status;
}

void ConnectionGroup::close_idle_tls_connections() {
  close_connections_if([](const Entry& entry) {
    return !entry.connection.is_transferable() && !entry.connection.has_unfinished_work();
  });
}

void ConnectionGroup::save_connections(std::vector<SavedConnection>& saved) const {
  for (const Entry& entry : entries_) {
    if (entry.connection.is_transferable()) saved.push_back(entry.connection.save_state());
  }
}

void ConnectionGroup::restore_connection(std::unique_ptr<Stream> stream, const SavedConnection& saved) {
  std::list<Entry> added;
  Connection& connection = added.emplace_back(*this, std::move(stream)).connection;
  if (!connection.restore_state(saved) || connection.is_excluded())
    return context_.get_counters().evicted_connections.add(1);
  attach_connection(added);
}

void ConnectionGroup::update_policy(std::shared_ptr<const AccessPolicy> policy) {
  context_.policy = std::move(policy);
  close_connections_if([](const Entry& entry) { return entry.connection.is_excluded(); });
  arm_timer();
}

void ConnectionGroup::close_unserved_connections(const ListeningSockets& sockets) {
  close_connections_if([&](const Entry& entry) {
    const Connection& connection = entry.connection;
    return connection.get_origin().is_forwarded()
               ? sockets.empty()
               : !serves_local_address(sockets, connection.get_descriptor());
  });
}

void ConnectionGroup::close_forwarded_connections(const OriginPredicate& is_excluded) {
  close_connections_if([&](const Entry& entry) {
    return entry.connection.get_origin().is_forwarded() && is_excluded(entry.connection.get_origin());
  });
}

std::vector<uint64_t> ConnectionGroup::find_pending_inputs(const ForwardedInputs& inputs) {
  const TimePoint now = Clock::now();
  std::vector<uint64_t> hops;
  for (const Entry& entry : entries_) {
    const auto input = inputs.find(entry.connection.get_origin().hop);
    if (input != inputs.end() && entry.connection.is_input_pending(input->second, now))
      hops.push_back(input->first);
  }
  return hops;
}

void ConnectionGroup::close_connections(std::function<void()> on_closed) {
  close_connections_if([](const Entry&) { return true; });
  if (!page_reader_.has_pending_reads()) {
    on_closed();
  } else {
    on_closed_ = std::move(on_closed);
  }
}

void ConnectionGroup::schedule_connection(Entry& entry, TimePoint now) {
  entry.connection.get_request_timer().enter_state(entry.connection.get_request_state(), now);
  if (entry.TurnHook::is_linked() || !entry.connection.is_runnable()) return;
  runnable_entries_.push_element(
      entry, entry.connection.is_in_round() ? kRoundLevel : entry.connection.get_queue_level());
  worker_.schedule_group(*this);
}

void ConnectionGroup::handle_read_change() {
  if (page_reader_.has_pending_reads()) return worker_.record_suspension();
  worker_.record_resumption();
  if (on_closed_) std::exchange(on_closed_, nullptr)();
}

void ConnectionGroup::run_connection(Entry& entry, TimePoint& now, size_t work_bytes) {
  if (is_frozen_) [[unlikely]]
    return;  // set_held schedules it again.
  Connection& connection = entry.connection;
  const TimePoint start_time = now;
  bool is_open = true;
  if (connection.has_read_ahead_step()) {
    connection.run_read_ahead_step(now);
  } else if (connection.is_runnable() && !try_move_connection(entry, now)) {
    connection.get_request_timer().enter_state(RequestState::kExecuting, now);
    is_open = connection.run_turn(now, work_bytes);
  } else {
    return;  // Its step has been cancelled, or it has moved.
  }
  now = Clock::now();
  entry.balancer_client.load.add_run_time(now - start_time, now);
  worker_.get_load_sample().add_turn(now - start_time);
  if (!is_open) return close_connection(entry);
  worker_.get_load_sample().needs_all_workers |= connection.is_awaiting_remote() || connection.is_blocked();
  if (connection.is_drained()) entry.activity_hook.unlink();
  record_buffers(entry);
  schedule_connection(entry, now);
}

void ConnectionGroup::record_buffers(Entry& entry) {
  entry.QueueHook::unlink();
  if (entry.connection.get_buffered_bytes() <= kMaxIgnoredBytes) return;
  buffering_entries_.push_back(entry);
  arm_timer();
}

void ConnectionGroup::close_connection(Entry& entry) {
  // close() leaves the socket in the epoll set while another thread refers to it, as an epoll_wait of the
  // CloseMonitor does. Its next event would then point to the destroyed entry.
  worker_.unwatch_socket(entry.descriptor);
  runnable_entries_.remove_element(entry);
  open_entries_.erase(entry.descriptor);
  entries_.erase(entry.position);
}

void ConnectionGroup::close_connections_if(const std::function<bool(Entry&)>& predicate) {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = *position++;
    if (predicate(entry)) close_connection(entry);
  }
}

void ConnectionGroup::close_inactive_connections() {
  const TimePoint now = Clock::now();
  const auto close_if_inactive = [&](Entry& entry, Duration timeout, bool awaits_window,
                                     SingleWriterCounter<uint64_t>& counter) {
    if (awaits_window && entry.connection.is_replying()) timeout += kWindowReadTime;
    if (!entry.connection.is_waiting_for_client() || !entry.connection.is_inactive_for(timeout, now)) return;
    counter.add(1);
    close_connection(entry);
  };
  const BufferBudget& budget = context_.tenant.buffers;
  for (auto position = buffering_entries_.begin(); position != buffering_entries_.end();) {
    const bool is_full = budget.has_waiters(BufferBudget::kReplies) ||
                         context_.tenant.get_buffered_bytes() >
                             budget.get_max_bytes() + budget.get_used_bytes(BufferBudget::kOversizedLine);
    if (!is_full && !budget.has_waiters(BufferBudget::kInput)) break;
    close_if_inactive(*position++, kStallTimeout, !is_full, context_.get_counters().evicted_connections);
  }
  const std::optional<Duration> idle_timeout = context_.policy->get_config().idle_timeout;
  for (auto position = entries_.begin(); idle_timeout && position != entries_.end();)
    close_if_inactive(*position++, *idle_timeout, /*awaits_window=*/true,
                      context_.get_counters().idle_connections);
}

void ConnectionGroup::join_round(const std::shared_ptr<const CloseMonitor::Round>& round,
                                 std::span<const int> closed_descriptors) {
  worker_.collect_events();
  const TimePoint now = Clock::now();
  const auto add_participant = [&](Entry& entry) {
    entry.connection.join_round(round);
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
  if (is_timer_armed_ || entries_.empty() ||
      (buffering_entries_.empty() && !context_.policy->get_config().idle_timeout))
    return;
  is_timer_armed_ = true;
  timer_.expires_after(kCheckInterval);
  timer_.async_wait([this, lifetime = weak_from_this()](const boost::system::error_code& error) {
    if (error || lifetime.expired()) return;
    is_timer_armed_ = false;
    close_inactive_connections();
    arm_timer();
  });
}

}  // namespace memtide
