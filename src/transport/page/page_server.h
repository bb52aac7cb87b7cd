// Serves borrowers' page operations on threads that no tenant of this server uses. Item reads and page
// transfers have separate threads, so that a transfer never delays a read.
#pragma once

#include <memory>
#include <mutex>

#include "transport/page/page_request_processor.h"
#include "transport/peer/event_loop.h"
#include "transport/peer/peer_connection.h"

namespace memtide {

class PageServer {
 public:
  // A connection is closed as soon as its key is removed from `keys`.
  PageServer(PageFence& fence, const ClusterKeys& keys, uint32_t read_thread_count,
             EventLoopGroup& transfer_loops);

  // Moves an authenticated connection to its thread. Called on one thread only.
  void add_connection(TcpSocket socket, const PeerSession& session);

  // Thread-safe.
  PageServerCounters get_counters() const;

 private:
  asio::awaitable<void> serve_until_key_removal(std::shared_ptr<TcpSocket> socket, PeerSession session);
  asio::awaitable<void> serve_connection(std::shared_ptr<TcpSocket> shared_socket, PeerSession session);
  void add_counters(const PageServerCounters& counters);

  PageFence& fence_;
  const ClusterKeys& keys_;
  EventLoopGroup& transfer_loops_;
  size_t transfer_connection_count_ = 0;
  size_t read_connection_count_ = 0;
  mutable std::mutex counters_mutex_;
  PageServerCounters counters_;
  EventLoopGroup read_loops_;  // Last, since its threads use the other members.
};

}  // namespace memtide
