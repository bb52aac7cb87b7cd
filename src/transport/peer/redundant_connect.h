// A TCP connect that does not wait the second after which the kernel repeats a lost SYN.
#pragma once

#include <memory>

#include "transport/peer/networking.h"

namespace memtide {

// Connects the open `socket`, on whose loop this runs. For the first `duration` without an answer, a second
// socket sends a new SYN every 10 ms, and replaces `socket` if it connects first. The first attempt is never
// restarted, so a long round trip still succeeds. Only its errors are returned. Closing `socket` cancels
// both.
asio::awaitable<ErrorCode> connect_redundantly(std::shared_ptr<TcpSocket> socket,
                                               asio::ip::tcp::endpoint endpoint, Duration duration);

}  // namespace memtide
