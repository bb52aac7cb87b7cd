// Free loopback ports that stay free until a child listens on them, and across the child's restarts.
//
// Each port is held by a TCP socket that is bound but not listening. The kernel then assigns the port to no
// other socket, while a listener that sets SO_REUSEADDR can still bind it by number. Not thread-safe.
#pragma once

#include <vector>

#include "base/result.h"
#include "base/system/address.h"

namespace memtide {

class PortReservations {
 public:
  // Raises the soft limit on open files, since each reservation holds a descriptor.
  PortReservations();
  ~PortReservations();
  PortReservations(const PortReservations&) = delete;
  PortReservations& operator=(const PortReservations&) = delete;

  // Returns an address on 127.0.0.1 whose port is free for TCP and for UDP.
  Result<HostPort> reserve_port();

 private:
  std::vector<int> descriptors_;
};

}  // namespace memtide
