// Serves borrowers' page operations on threads that no tenant of this server uses. Item reads and page
// transfers have separate threads, so that a transfer never delays a read.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "transport/page/page_request_processor.h"
#include "transport/page/transfer_scheduler.h"
#include "transport/peer/event_loop.h"
#include "transport/peer/handshake.h"
#include "transport/peer/networking.h"

namespace memtide {

class PageServer {
 public:
  // Up to `read_thread_count` threads are started as connections arrive. `scheduler` runs on `transfer_loop`.
  PageServer(PageFence& fence, uint32_t read_thread_count, EventLoop& transfer_loop,
             TransferScheduler& scheduler);
  ~PageServer();
  PageServer(const PageServer&) = delete;
  PageServer& operator=(const PageServer&) = delete;

  // Moves an authenticated connection to its thread. Called on one thread only.
  void add_connection(TcpSocket socket, const PeerSession& session);

  // Thread-safe.
  PageServerCounters get_counters() const;

 private:
  using ClientPointer = TransferScheduler::ClientPointer;

  asio::awaitable<void> serve_connection(TcpSocket socket, Incarnation borrower, bool has_turns);
  // Returns when the connection must be closed. `client` is null on a connection without turns.
  asio::awaitable<void> serve_requests(TcpSocket& socket, Incarnation borrower, ClientPointer client);
  void add_counters(const PageServerCounters& counters);

  PageFence& fence_;
  EventLoop& transfer_loop_;
  TransferScheduler& scheduler_;
  std::vector<std::unique_ptr<EventLoop>> read_loops_;
  size_t read_connection_count_ = 0;
  mutable std::mutex counters_mutex_;
  PageServerCounters counters_;
};

}  // namespace memtide
