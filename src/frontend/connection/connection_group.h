// One tenant's connections on one worker: gives them turns (see turn_queue.h), and closes inactive ones.
//
// One rule frees memory. While the tenant exceeds `max_buffered`, or a connection waits for memory that only
// clients can free, the stalled connections that hold some are closed, the longest stall first.
//
// Used only on the worker's thread, or while that is paused.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>
#include <span>

#include "base/system/listening_socket.h"
#include "frontend/connection/connection.h"
#include "frontend/connection/connection_mover.h"
#include "frontend/connection/group_page_reader.h"
#include "frontend/connection/tenant_endpoint.h"
#include "frontend/scheduling/scheduler.h"
#include "frontend/scheduling/turn_queue.h"

namespace memtide {

class Worker;

class ConnectionGroup : public Scheduler::Task, public std::enable_shared_from_this<ConnectionGroup> {
 public:
  using ActivityHook =
      boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // A connection with its scheduling state. The worker's epoll events point to it. The QueueHook is for
  // buffering_entries_.
  struct Entry : TurnHook, QueueHook {
    Entry(ConnectionGroup& owner, std::unique_ptr<Stream> stream);

    ConnectionGroup* group;
    Connection connection;
    std::list<Entry>::iterator position;
    const int descriptor;
    ActivityHook activity_hook;
    LoadBalancer::Client balancer_client;
  };

  ConnectionGroup(Worker& worker, TenantContext& tenant, CloseMonitor& closes, ConnectionMover& mover,
                  std::shared_ptr<const AccessPolicy> policy);

  void add_connection(std::unique_ptr<Stream> stream);
  void handle_events(Entry& entry, uint32_t events);

  // Runs connections for about WorkerState::slice_length, or twice that in a round, and advances `now`.
  // Returns true if some are still runnable.
  bool run_connections(TimePoint& now);

  // The connections with `closed_descriptors` join `round`. After a pause, so do all that may have a backlog.
  void join_round(const std::shared_ptr<const CloseMonitor::Round>& round,
                  std::span<const int> closed_descriptors);

  // See TenantEndpoint for these.
  void set_held(bool is_held);
  HoldStatus poll_hold();
  void close_idle_tls_connections();
  void freeze_connections() { is_frozen_ = true; }
  void save_connections(std::vector<SavedConnection>& saved) const;
  void restore_connection(std::unique_ptr<Stream> stream, const SavedConnection& saved);

  // Closes the connections that `policy` excludes.
  void update_policy(std::shared_ptr<const AccessPolicy> policy);
  // Closes the connections to addresses that `sockets` do not serve.
  void close_unserved_connections(const ListeningSockets& sockets);
  // See TenantEndpoint for these two.
  void close_forwarded_connections(const OriginPredicate& is_excluded);
  std::vector<uint64_t> find_pending_inputs(const ForwardedInputs& inputs);
  // Closes all connections. `on_closed` is called once their remote reads have completed.
  void close_connections(std::function<void()> on_closed);

 private:
  ConnectionContext get_connection_context();
  // Adds the only element of `source`.
  void attach_connection(std::list<Entry>& source);
  // Returns true if `entry`, which was about to run, now belongs to another worker.
  bool try_move_connection(Entry& entry, TimePoint now);
  // Also records the RequestState of `entry` from `now` on, so it follows each change of that.
  void schedule_connection(Entry& entry, TimePoint now = Clock::now());
  void handle_read_change();
  // Starts turns of `level` for `duration`, and advances `now`.
  void run_level(size_t level, TimePoint& now, Duration duration);
  void run_connection(Entry& entry, TimePoint& now, size_t work_bytes);
  // Call after each turn.
  void record_buffers(Entry& entry);
  // Destroys `entry`.
  void close_connection(Entry& entry);
  void close_connections_if(const std::function<bool(Entry&)>& predicate);
  void close_inactive_connections();
  void arm_timer();

  Worker& worker_;
  GroupPageReader page_reader_;
  SessionContext context_;
  const std::shared_ptr<WaitQueue> waits_;
  CloseMonitor& closes_;
  ConnectionMover& mover_;
  std::list<Entry> entries_;
  absl::flat_hash_map<int, Entry*> open_entries_;  // By descriptor.
  // Includes all that may have a backlog, so that a round visits no idle connection.
  boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, ActivityHook, &Entry::activity_hook>,
                         boost::intrusive::constant_time_size<false>>
      active_entries_;
  TurnQueue<Entry> runnable_entries_;
  IntrusiveQueue<Entry> buffering_entries_;  // In the order of their last turns.
  size_t next_level_ = 0;
  boost::asio::steady_timer timer_;
  bool is_timer_armed_ = false;
  bool is_held_ = false;
  bool is_frozen_ = false;
  std::function<void()> on_closed_;
};

}  // namespace memtide
