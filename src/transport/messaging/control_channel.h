// Best-effort delivery of control messages to peer addresses. Each direction has its own connection, which
// the sender opens on demand and after a reset. Messages that are queued on a failed connection are dropped.
//
// Runs on the control loop.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>

#include "transport/peer/exit_detector.h"
#include "transport/peer/peer_connection.h"

namespace memtide {

class ControlChannel {
 public:
  using Handler = std::function<void(Incarnation sender, std::string_view message)>;

  ControlChannel(asio::io_context& context, const PeerConnector& connector, const ClusterKeys& keys,
                 ExitDetector& exit_detector, Handler on_message)
      : context_(context),
        connector_(connector),
        keys_(keys),
        exit_detector_(exit_detector),
        on_message_(std::move(on_message)) {}

  void send_message(const std::string& address, std::string message);
  // True while a message has been neither handed to the kernel nor dropped.
  bool has_unsent_messages() const;

  // Receives on an accepted connection until it ends.
  asio::awaitable<void> receive_messages(TcpSocket socket, PeerSession session);

 private:
  struct Link;

  asio::awaitable<void> run_link(std::string address, std::shared_ptr<Link> link);
  asio::awaitable<void> send_queued_messages(std::shared_ptr<Link> link, PeerSession session);

  asio::io_context& context_;
  const PeerConnector& connector_;
  const ClusterKeys& keys_;
  ExitDetector& exit_detector_;
  const Handler on_message_;
  absl::flat_hash_map<std::string, std::shared_ptr<Link>> links_;  // By address.
};

}  // namespace memtide
