// One tenant's connections on one worker: gives them turns (see turn_queue.h) and bounds their buffers.
//
// No connection waits for another's memory, since a stalled client would then stall healthy ones. Once the
// group's buffers take a quarter of its share of `max_buffered`, turns leave next to nothing in them instead.
// Only a long retrieval line cannot be handled so: once the tenant has three quarters of `max_buffered`,
// one connection at a time extends one, and while others wait for that, clients that have stalled within a
// retrieval line are closed. While the tenant exceeds `max_buffered`, so are those that have stalled with a
// large buffer or within a request, the longest stall first.
//
// Used only on the worker's thread.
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
#include "frontend/scheduling/counting_page_reader.h"
#include "frontend/scheduling/scheduler.h"
#include "frontend/scheduling/turn_queue.h"

namespace memtide {

class Worker;

class ConnectionGroup : public Scheduler::Task, public std::enable_shared_from_this<ConnectionGroup> {
 public:
  using ActivityHook =
      boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // A connection with its scheduling state. The worker's epoll events point to it. The QueueHook is for
  // line_waiters_.
  struct Entry : TurnHook, QueueHook {
    Entry(ConnectionGroup& owner, std::unique_ptr<Stream> stream);

    ConnectionGroup* group;
    Connection connection;
    std::list<Entry>::iterator position;
    size_t buffered_bytes = 0;  // As the sums include them.
    size_t budgeted_bytes = 0;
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

  // Closes the connections that `policy` excludes.
  void update_policy(std::shared_ptr<const AccessPolicy> policy);
  // Closes the connections to addresses that `sockets` do not serve.
  void close_unserved_connections(const ListeningSockets& sockets);
  // Closes all connections. `on_closed` is called once none awaits a remote read.
  void close_connections(std::function<void()> on_closed);

 private:
  ConnectionContext get_connection_context();
  // Adds the only element of `source`.
  void attach_connection(std::list<Entry>& source);
  // Returns true if `entry`, which was about to run, now belongs to another worker.
  bool try_move_connection(Entry& entry, TimePoint now);
  // Also records the RequestState of `entry` from `now` on, so it follows each change of that.
  void schedule_connection(Entry& entry, TimePoint now = Clock::now());
  void resume_connection(Entry& entry);
  // Starts turns of `level` for `duration`, and advances `now`.
  void run_level(size_t level, TimePoint& now, Duration duration);
  void run_connection(Entry& entry, TimePoint& now, size_t work_bytes);
  uint64_t get_buffer_limit() const;
  bool has_space_for_lines() const;
  bool is_tenant_full() const;
  // Returns false if `entry` has to wait for that.
  bool may_extend_line(Entry& entry);
  void release_long_line_lock(Entry& entry);
  // Records the connection's buffers, or none if it is about to be destroyed or moved.
  void account_buffers(Entry& entry, bool is_leaving = false);
  // Of `max_buffered`.
  size_t get_share_bytes() const;
  // Destroys `entry` unless it awaits a remote read.
  void close_connection(Entry& entry);
  void close_connections_if(const std::function<bool(Entry&)>& predicate);
  bool should_evict(Entry& entry, bool are_lines_waiting, TimePoint now) const;
  void close_inactive_connections();
  void arm_timer();

  Worker& worker_;
  CountingPageReader page_reader_;
  SessionContext context_;
  RemoteWindow remote_window_;
  const std::shared_ptr<WaitQueue> waits_;
  CloseMonitor& closes_;
  ConnectionMover& mover_;
  std::list<Entry> entries_;                       // In the order of their last turns.
  absl::flat_hash_map<int, Entry*> open_entries_;  // By descriptor.
  // Includes all that may have a backlog, so that a round visits no idle connection.
  boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, ActivityHook, &Entry::activity_hook>,
                         boost::intrusive::constant_time_size<false>>
      active_entries_;
  TurnQueue<Entry> runnable_entries_;
  IntrusiveQueue<Entry> line_waiters_;
  Entry* line_owner_ = nullptr;  // May extend its long line although memory is scarce.
  size_t budgeted_bytes_ = 0;
  size_t next_level_ = 0;
  boost::asio::steady_timer timer_;
  std::optional<Duration> timer_interval_;  // While the timer is armed.
  std::function<void()> on_closed_;
};

}  // namespace memtide
