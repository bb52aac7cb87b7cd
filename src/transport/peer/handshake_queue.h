// Orders the key exchanges of accepted connections. Each takes milliseconds of the control loop, so the loop
// handles its other events, such as lease renewals, between any two. The newest goes first: in an overload,
// the oldest would be answered only after its peer has given up. Runs on one loop.
#pragma once

#include <list>

#include "transport/peer/networking.h"

namespace memtide {

class HandshakeQueue {
 public:
  // Returns true when `socket` has input and may process it, and false if its peer has left, it has been
  // closed, or `deadline` has passed.
  asio::awaitable<bool> wait_for_turn(TcpSocket& socket, TimePoint deadline);

 private:
  asio::awaitable<void> grant_turns();

  std::list<asio::steady_timer*> timers_;  // Of the waiting connections, oldest first. A turn cancels one.
  bool is_granting_ = false;
};

}  // namespace memtide
