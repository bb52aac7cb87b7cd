// One tenant's connections on one worker. It runs them round-robin and enforces the tenant's bound on
// buffered bytes:
//
// - Above half of the bound, memory is scarce. Connections that buffer nothing wait, and those
//   that have buffered for kStallTimeout without completing a request are closed.
// - Above seven eighths, a connection whose buffers grow is closed.
//
// It also enforces the worker's budget for buffers (see BufferPool). Above the budget, connections that need
// a large buffer wait in order while others of the group hold one. A client that holds one for kLagTimeout
// without completing a request is lagging: only the tenant's bound counts its buffers. So nobody waits longer
// than that for one buffer of a slow client, or at all for another tenant. Small requests never wait.
//
// Used only on the worker's thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <list>
#include <memory>

#include "frontend/connection.h"

namespace memtide {

class Worker;

// Membership of at most one queue, which ends when the member is destroyed.
using QueueHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element>
using IntrusiveQueue = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

using HolderHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

class ConnectionGroup : public QueueHook, public std::enable_shared_from_this<ConnectionGroup> {
 public:
  // A connection with its scheduling state. The worker's epoll events point to it.
  struct Entry : QueueHook {
    Entry(ConnectionGroup& owner, std::unique_ptr<ClientSocket> socket);

    ConnectionGroup& group;
    Connection connection;
    std::list<Entry>::iterator position;
    size_t accounted_bytes = 0;       // In the tenant's buffered bytes.
    size_t budgeted_bytes = 0;        // In the worker's budget.
    bool holds_large_buffer = false;  // And is not waiting for the budget.
    bool is_lagging = false;          // Until it has emptied a large buffer in time.
    HolderHook holder_hook;
  };

  ConnectionGroup(Worker& worker, TenantContext& tenant, std::shared_ptr<const AccessPolicy> policy);

  void add_connection(std::unique_ptr<ClientSocket> socket);
  void handle_events(Entry& entry, uint32_t events);

  // Runs connections for a bounded time. Returns true if some are still runnable.
  bool run_connections();

  // Closes the connections that `policy` excludes.
  void update_policy(std::shared_ptr<const AccessPolicy> policy);
  // Closes all connections. `on_closed` is called once none awaits a remote read.
  void close_connections(std::function<void()> on_closed);

 private:
  void schedule_connection(Entry& entry);
  void resume_connection(Entry& entry);
  size_t run_first_connection(IntrusiveQueue<Entry>& queue);
  // Records the connection's buffers, or none if it is about to be destroyed.
  void account_buffers(Entry& entry, bool is_destroyed = false);
  void set_budget_share(size_t byte_count);
  bool is_restricted() const;
  bool can_admit_waiter() const { return !waiting_entries_.empty() && !is_restricted(); }
  void mark_lagging_holders();
  void close_stalled_connections();
  // Destroys `entry` unless it awaits a remote read.
  void close_connection(Entry& entry);
  void close_connections_if(const std::function<bool(const Connection&)>& predicate);
  bool exceeds_buffer_bound(uint64_t eighth_count) const;
  void record_eviction();
  void arm_stall_timer();
  void arm_retry_timer();

  Worker& worker_;
  SessionContext context_;
  std::list<Entry> entries_;
  IntrusiveQueue<Entry> runnable_entries_;
  IntrusiveQueue<Entry> deferred_entries_;  // Runnable, but the tenant's memory is scarce.
  IntrusiveQueue<Entry> waiting_entries_;   // For the worker's budget.
  // Entries that hold a large buffer and are not lagging.
  boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, HolderHook, &Entry::holder_hook>,
                         boost::intrusive::constant_time_size<false>>
      holders_;
  size_t budget_share_bytes_ = 0;
  boost::asio::steady_timer stall_timer_;
  boost::asio::steady_timer retry_timer_;
  bool is_stall_timer_armed_ = false;
  bool is_retry_timer_armed_ = false;
  std::function<void()> on_closed_;
};

}  // namespace memtide
