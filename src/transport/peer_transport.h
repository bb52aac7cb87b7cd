// Everything that a server sends and receives on its peer port, TCP and UDP: control messages, gossip
// datagrams, and page operations in both directions.
//
// Unless stated otherwise, methods and callbacks run on the thread of the control loop. Destroy the
// transport after that loop has stopped permanently, and before the loop's io_context.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/statistics/lender_event.h"
#include "base/system/address.h"
#include "base/system/thread_pause.h"
#include "memory/page_arena.h"
#include "memory/page_io.h"
#include "migration/handover/envelope.h"
#include "transport/flow_control/page_io_settings.h"
#include "transport/page/borrower_counters.h"
#include "transport/page/page_fence.h"
#include "transport/page/page_request_processor.h"
#include "transport/peer/peer_listener.h"

namespace memtide {

struct TransportOptions {
  HostPort listen;  // Port 0 selects a free port.
  Incarnation incarnation = 0;
  std::vector<std::string> cluster_keys;  // None, one or two.
  uint32_t thread_count =
      1;                    // For the item reads of borrowers, and as many for transfers in both directions.
  uint64_t pool_bytes = 0;  // At the start. A larger pool allows more transfer buffers.
  const SavedTransport* saved = nullptr;  // If set, the transport continues from it, with its sockets.
  // `sender` is authenticated.
  std::function<void(Incarnation sender, std::string_view message)> on_message = [](auto, auto) {};
  std::function<void(std::string_view payload)> on_datagram = [](auto) {};
  std::function<void(Incarnation lender, LenderEvent event)> on_lender_event = [](auto, auto) {};
};

class PeerTransport {
 public:
  // Fails if the peer port cannot be bound. `arena` outlives the transport.
  static Result<std::unique_ptr<PeerTransport>> open(boost::asio::io_context& control_loop,
                                                     const PageArena& arena, const TransportOptions& options);
  ~PeerTransport();
  PeerTransport(const PeerTransport&) = delete;
  PeerTransport& operator=(const PeerTransport&) = delete;

  // Both are best effort, and never call back before they return. `address` is "host:port".
  void send_message(const std::string& address, std::string message);
  void send_datagram(const std::string& address, std::string payload);
  bool has_unsent_messages() const;
  // For the channels from kMove on. Connections of a channel without a handler are closed.
  void set_channel_handler(Channel channel, PeerListener::Handler handler);

  // The following methods are thread-safe.

  uint16_t get_port() const;
  const PeerConnector& get_connector() const;
  // Control connections that were authenticated with a removed key end with their next message.
  void replace_cluster_keys(std::vector<std::string> keys);
  PageIoSettings& get_page_io_settings();
  PageFence& get_fence();
  PageTransfer& get_page_transfer();
  // Destroy the reader after `worker_loop` has stopped, and before the transport.
  std::unique_ptr<PageReader> create_page_reader(boost::asio::io_context& worker_loop);
  PageServerCounters get_page_server_counters() const;
  const BorrowerCounters& get_borrower_counters() const;
  // Holds the page transfers of both directions until the result is destroyed.
  [[nodiscard]] std::unique_ptr<ThreadPause> pause_transfers();
  // Requires that those and the control loop are paused.
  SavedTransport save_state() const;

 private:
  struct Parts;
  explicit PeerTransport(std::unique_ptr<Parts> parts);

  std::unique_ptr<Parts> parts_;
};

}  // namespace memtide
