#include "frontend/connection_group.h"

#include <chrono>
#include <utility>

#include "frontend/worker.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

constexpr Duration kLagTimeout = milliseconds(20);
constexpr Duration kStallTimeout = milliseconds(1000);
constexpr Duration kStallCheckInterval = milliseconds(250);
constexpr Duration kRetryInterval = milliseconds(1);

constexpr uint64_t kScarcityEighths = 4;
constexpr uint64_t kEvictionEighths = 7;

// A tenant adds this fraction of its size to the workers' budgets for buffers.
constexpr uint64_t kTenantBytesPerBudgetByte = 100;

// The cost (see Connection::run_turn) after which the worker turns to other tenants.
constexpr size_t kMaxCostPerRound = 2048;

}  // namespace

ConnectionGroup::Entry::Entry(ConnectionGroup& owner, std::unique_ptr<ClientSocket> socket)
    : group(owner), connection(std::move(socket), owner.context_, owner.worker_.get_buffers(), [this] {
        group.resume_connection(*this);
      }) {}

ConnectionGroup::ConnectionGroup(Worker& worker, TenantContext& tenant,
                                 std::shared_ptr<const AccessPolicy> policy)
    : worker_(worker),
      context_{tenant,
               std::move(policy),
               worker.get_index(),
               worker.get_page_reader(),
               worker.get_batch(),
               worker.get_recent_writes()},
      stall_timer_(worker.get_io_context()),
      retry_timer_(worker.get_io_context()) {}

void ConnectionGroup::add_connection(std::unique_ptr<ClientSocket> socket) {
  const int descriptor = socket->get_descriptor();
  Entry& entry = entries_.emplace_front(*this, std::move(socket));
  entry.position = entries_.begin();
  if (!worker_.watch_socket(descriptor, entry)) {
    close_connection(entry);
  }
}

void ConnectionGroup::handle_events(Entry& entry, uint32_t events) {
  entry.connection.record_events(events);
  schedule_connection(entry);
}

bool ConnectionGroup::run_connections() {
  const auto has_work = [this] { return !runnable_entries_.empty() || can_admit_waiter(); };
  for (size_t cost = 0; cost < kMaxCostPerRound && has_work();) {
    if (can_admit_waiter()) {
      cost += run_first_connection(waiting_entries_);
    }
    if (!runnable_entries_.empty()) {
      cost += run_first_connection(runnable_entries_);
    }
  }
  return has_work();
}

void ConnectionGroup::update_policy(std::shared_ptr<const AccessPolicy> policy) {
  context_.policy = std::move(policy);
  set_budget_share(context_.policy->get_config().size_bytes / kTenantBytesPerBudgetByte /
                   context_.tenant.worker_counters.size());
  close_connections_if([](const Connection& connection) { return connection.is_excluded(); });
}

void ConnectionGroup::close_connections(std::function<void()> on_closed) {
  set_budget_share(0);
  close_connections_if([](const Connection&) { return true; });
  if (entries_.empty()) {
    on_closed();
  } else {
    on_closed_ = std::move(on_closed);
  }
}

void ConnectionGroup::schedule_connection(Entry& entry) {
  if (!entry.is_linked() && entry.connection.is_runnable()) {
    runnable_entries_.push_back(entry);
    worker_.schedule_group(*this);
  }
}

void ConnectionGroup::resume_connection(Entry& entry) {
  if (entry.connection.is_awaiting_remote()) worker_.record_resumption();
  entry.connection.resume();
  if (!entry.connection.is_closed()) {
    schedule_connection(entry);
    return;
  }
  close_connection(entry);
  if (entries_.empty() && on_closed_) {
    std::exchange(on_closed_, nullptr)();
  }
}

size_t ConnectionGroup::run_first_connection(IntrusiveQueue<Entry>& queue) {
  Entry& entry = queue.front();
  queue.pop_front();
  Connection& connection = entry.connection;
  const bool is_scarce = exceeds_buffer_bound(kScarcityEighths);
  const size_t previous_bytes = entry.accounted_bytes;
  if (is_scarce && previous_bytes == 0) {
    deferred_entries_.push_back(entry);
    arm_retry_timer();
    return 1;
  }
  const MemoryPressure tenant_pressure = is_scarce ? MemoryPressure::kTenant : MemoryPressure::kNone;
  const size_t cost =
      connection.run_turn(Clock::now(), is_restricted() ? MemoryPressure::kWorker : tenant_pressure);
  if (connection.is_awaiting_remote()) {
    worker_.record_suspension();
  } else if (connection.is_blocked()) {
    context_.tenant.cache->add_waiter(
        [this, &entry] { worker_.post_task([this, &entry] { resume_connection(entry); }); });
  }
  account_buffers(entry);
  if (entry.accounted_bytes > previous_bytes) {
    arm_stall_timer();
    if (exceeds_buffer_bound(kEvictionEighths)) {
      record_eviction();
      connection.close();
    }
  }
  if (connection.is_closed()) {
    close_connection(entry);
  } else if (connection.needs_memory()) {
    waiting_entries_.push_back(entry);
    arm_retry_timer();
  } else if (connection.is_runnable()) {
    runnable_entries_.push_back(entry);
  }
  return cost;
}

void ConnectionGroup::account_buffers(Entry& entry, bool is_destroyed) {
  const Connection& connection = entry.connection;
  const size_t buffered_bytes = is_destroyed ? 0 : connection.get_buffered_bytes();
  if (buffered_bytes == 0 && entry.accounted_bytes == 0) {
    return;
  }
  context_.get_counters().buffered_bytes.add(buffered_bytes -
                                             std::exchange(entry.accounted_bytes, buffered_bytes));
  const size_t allocated_bytes = is_destroyed ? 0 : connection.get_allocated_bytes();
  const bool is_large = allocated_bytes > Session::kMaxRestrictedBytes && !connection.needs_memory();
  if (std::exchange(entry.holds_large_buffer, is_large) && !is_large) {
    entry.is_lagging = Clock::now() - connection.get_progress_time() > kLagTimeout;
  }
  entry.holder_hook.unlink();
  if (is_large && !entry.is_lagging) {
    holders_.push_back(entry);
  }
  const size_t budgeted_bytes = entry.is_lagging ? 0 : allocated_bytes;
  worker_.get_buffers().pool.update_usage(std::exchange(entry.budgeted_bytes, budgeted_bytes),
                                          budgeted_bytes);
}

void ConnectionGroup::mark_lagging_holders() {
  const TimePoint deadline = Clock::now() - kLagTimeout;
  for (auto position = holders_.begin(); position != holders_.end();) {
    Entry& entry = *position++;
    // A remote read has a timeout of its own, and is not the client's doing.
    if (entry.connection.get_progress_time() < deadline && !entry.is_linked() &&
        !entry.connection.is_awaiting_remote()) {
      entry.is_lagging = true;
      account_buffers(entry);
    }
  }
}

void ConnectionGroup::set_budget_share(size_t byte_count) {
  worker_.get_buffers().pool.update_budget(std::exchange(budget_share_bytes_, byte_count), byte_count);
}

bool ConnectionGroup::is_restricted() const {
  return !holders_.empty() && worker_.get_buffers().pool.is_over_budget();
}

void ConnectionGroup::close_connection(Entry& entry) {
  entry.connection.close();
  const bool is_destroyed = !entry.connection.is_suspended();
  account_buffers(entry, is_destroyed);
  if (is_destroyed) {
    entries_.erase(entry.position);
  }
  if (can_admit_waiter()) {
    worker_.schedule_group(*this);
  }
}

void ConnectionGroup::close_stalled_connections() {
  if (!exceeds_buffer_bound(kScarcityEighths)) {
    return;
  }
  close_connections_if([this, deadline = Clock::now() - kStallTimeout](const Connection& connection) {
    const bool is_stalled = connection.get_buffered_bytes() > 0 && !connection.needs_memory() &&
                            !connection.is_blocked() && connection.get_progress_time() < deadline;
    if (is_stalled) {
      record_eviction();
    }
    return is_stalled;
  });
}

void ConnectionGroup::close_connections_if(const std::function<bool(const Connection&)>& predicate) {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = *position++;
    if (!entry.connection.is_closed() && predicate(entry.connection)) {
      close_connection(entry);
    }
  }
}

// A worker that holds less than its share of one eighth of the bound does not read the other workers'
// counters. Such workers together hold at most the eighth above kEvictionEighths.
bool ConnectionGroup::exceeds_buffer_bound(uint64_t eighth_count) const {
  const uint64_t eighth_bytes = context_.policy->get_config().max_buffered_bytes / 8;
  const uint64_t own_bytes = context_.get_counters().buffered_bytes.get_value();
  return own_bytes * context_.tenant.worker_counters.size() > eighth_bytes &&
         context_.tenant.get_buffered_bytes() > eighth_count * eighth_bytes;
}

void ConnectionGroup::record_eviction() { context_.get_counters().evicted_connections.add(1); }

void ConnectionGroup::arm_stall_timer() {
  if (std::exchange(is_stall_timer_armed_, true)) {
    return;
  }
  stall_timer_.expires_after(kStallCheckInterval);
  stall_timer_.async_wait([this, lifetime = weak_from_this()](const boost::system::error_code&) {
    if (lifetime.expired()) {
      return;
    }
    is_stall_timer_armed_ = false;
    close_stalled_connections();
    mark_lagging_holders();
    if (context_.get_counters().buffered_bytes.get_value() > 0) {
      arm_stall_timer();
    } else {
      worker_.get_buffers().pool.release_buffers();
    }
  });
}

void ConnectionGroup::arm_retry_timer() {
  if (std::exchange(is_retry_timer_armed_, true)) {
    return;
  }
  retry_timer_.expires_after(kRetryInterval);
  worker_.record_suspension();
  retry_timer_.async_wait(
      [this, &worker = worker_, lifetime = weak_from_this()](const boost::system::error_code&) {
        worker.record_resumption();
        if (lifetime.expired()) {
          return;
        }
        is_retry_timer_armed_ = false;
        runnable_entries_.splice(runnable_entries_.begin(), deferred_entries_);
        mark_lagging_holders();
        if (!waiting_entries_.empty()) {
          arm_retry_timer();
        }
        worker_.schedule_group(*this);
      });
}

}  // namespace memtide
