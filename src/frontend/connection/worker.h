// One worker thread. Its io_context runs timers, the PageReader and posted tasks. Client sockets are in an
// epoll set of their own, nested in the io_context, because Asio's sockets cost an extra system call per
// request and a read buffer per connection. A Scheduler selects the next tenant.
//
// A wakeup through both sets costs a third more than a direct one. So a worker with recent requests, and
// no connection that depends on the io_context, blocks in its own set, and visits the io_context every few
// milliseconds.
//
// Other threads may only call post_task.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <cstdint>
#include <memory>
#include <thread>
#include <utility>

#include "frontend/connection/connection_group.h"
#include "frontend/connection/tenant_endpoint.h"

namespace memtide {

class Worker {
 public:
  Worker(uint32_t index, LoadBalancer& balancer, const PageReaderFactory& make_page_reader);
  // Stops the thread. Requires that the worker has no ConnectionGroup.
  ~Worker();
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;

  uint32_t get_index() const { return index_; }
  boost::asio::io_context& get_io_context() { return io_context_; }
  PageReader& get_page_reader() { return *page_reader_; }
  RequestBatch& get_batch() { return batch_; }
  WorkerState& get_state() { return state_; }

  // Runs `task` on the worker's thread without delay. Tasks run in order.
  template <typename Task>
  void post_task(Task task) {
    boost::asio::post(io_context_, std::move(task));
    interrupt_poll();
  }

  // Reports the events of `descriptor` to `entry` until it is closed or unwatched. Returns false on failure.
  bool watch_socket(int descriptor, ConnectionGroup::Entry& entry);
  // Delivers the pending events now. Posted tasks still interrupt the next poll.
  void unwatch_socket(int descriptor);
  void collect_events() {
    if (!poll_sockets(0)) interrupt_poll();
  }
  void schedule_group(ConnectionGroup& group);

  LoadSample& get_load_sample() { return load_sample_; }
  const LoadBalancer& get_balancer() const { return balancer_; }

  // While connections await a handler of the io_context, the worker returns to it after every slice.
  void record_suspension() { ++suspended_count_; }
  void record_resumption() { --suspended_count_; }

 private:
  void serve_clients();
  // Returns false if post_task interrupted the poll.
  bool poll_sockets(int timeout_milliseconds);
  void interrupt_poll() const;
  // Returns the time at its end.
  TimePoint run_slice();
  void report_usage(TimePoint now);
  void post_service();
  void wait_for_sockets();

  const uint32_t index_;
  LoadBalancer& balancer_;
  boost::asio::io_context io_context_{1};
  boost::asio::posix::stream_descriptor epoll_set_;
  const int interrupt_descriptor_;  // An eventfd in epoll_set_.
  std::unique_ptr<PageReader> page_reader_;
  RequestBatch batch_;
  WorkerState state_;
  Scheduler scheduler_;
  LoadSample load_sample_;
  size_t backlog_slice_count_ = 0;  // Consecutive ones that have left runnable connections.
  Duration distributed_cpu_time_{};
  TimePoint next_report_time_;
  size_t suspended_count_ = 0;
  bool is_service_pending_ = false;  // serve_clients is posted or running.
  bool is_waiting_ = false;
  std::thread thread_;
};

}  // namespace memtide
