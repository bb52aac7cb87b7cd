// What a connection's oldest unanswered request is doing: executing, or waiting for one reason.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace memtide {

enum class RequestState : uint8_t {
  kExecuting,
  kWorkerQueue,   // It could run, but the worker has not selected it yet.
  kCacheSlot,     // The cache has no free segment or index slot for a write.
  kRemoteRead,    // Reads from a lender are in flight.
  kRemoteWindow,  // Its reads may not start until those of other connections have finished.
  kPendingWrite,  // Another connection's write of the key is ahead of it.
  kFill,          // For another client to store the key, the throttle of logins, or a warming source.
  kBufferMemory,  // The tenant's buffers have reached `max_buffered`.
  kClientSocket,  // For the client to read replies, or to send the rest of the request.
  kIdle,          // The connection has no request. This time is not counted.
};

// By RequestState.
inline constexpr auto kRequestStateNames =
    std::to_array<std::string_view>({"executing", "worker_queue", "free_slot", "remote_read", "remote_window",
                                     "pending_write", "fill", "buffer_memory", "client_socket"});
static_assert(kRequestStateNames.size() == static_cast<size_t>(RequestState::kIdle));

// By RequestState, summed over connections.
using RequestStateSeconds = std::array<double, kRequestStateNames.size()>;

}  // namespace memtide
