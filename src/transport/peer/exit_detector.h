// Decides whether a peer that refuses connections has exited. A firewall or a proxy can refuse them for a
// running peer, so an exit needs two more signs:
//
// - The peer's control connection has ended with a FIN. The peer receives nothing on it, so its kernel sends
//   one at the exit. A firewall sends only resets.
// - The peer answers no datagram. One behind a TCP proxy that has stopped still does.
//
// Runs on the control loop.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "base/types.h"
#include "transport/peer/address_resolver.h"
#include "transport/peer/cluster_keys.h"
#include "transport/peer/networking.h"

namespace memtide {

class ExitDetector {
 public:
  ExitDetector(asio::io_context& context, AddressResolver& resolver, const ClusterKeys& keys)
      : context_(context), resolver_(resolver), keys_(keys) {}

  void record_control_message(Incarnation peer) { close_times_.erase(peer); }
  // The control connection from `peer` has ended with a FIN.
  void record_control_close(Incarnation peer);

  // Call after `address` has refused a connection. Waits for at most `timeout`.
  asio::awaitable<bool> confirm_exit(Incarnation peer, std::string address, Duration timeout);

 private:
  asio::io_context& context_;
  AddressResolver& resolver_;
  const ClusterKeys& keys_;
  absl::flat_hash_map<Incarnation, TimePoint> close_times_;  // Of the peers that have sent nothing since.
};

}  // namespace memtide
