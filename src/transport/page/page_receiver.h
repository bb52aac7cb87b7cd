// Receives on a page connection. Headers and short payloads arrive in a buffer of the thread, and the rest of
// a long payload at its destination, which saves a copy.
#pragma once

#include <optional>
#include <span>

#include "base/types.h"
#include "transport/page/page_frames.h"
#include "transport/peer/networking.h"

namespace memtide {

// A connection with more to receive then yields to the others of its thread.
inline constexpr int kMaxReceivesPerTurn = 8;

struct ReceivedBytes {
  size_t direct_bytes = 0;
  std::span<const char> buffered;  // What followed them. Valid until the thread's next call.
  bool has_more = false;           // The buffer is full.
  TimePoint arrival_time;          // Of the last byte.

  size_t get_total_bytes() const { return direct_bytes + buffered.size(); }
};

// Does not wait. Fills `buffer` first, which may be empty. If `expects_long_payload`, it buffers little
// more than a header. Returns nullopt if the connection has ended.
std::optional<ReceivedBytes> receive_page_bytes(TcpSocket& socket, std::span<char> buffer,
                                                bool expects_long_payload);

}  // namespace memtide
