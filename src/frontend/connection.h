// One client connection: moves bytes between its socket and its Session, in bounded turns.
//
// A turn normally makes one recv and one send, through the worker's buffers. The connection allocates buffers
// of its own only for what a turn leaves over, so an idle one holds none. Readiness is edge-triggered: a
// short read or write shows that the socket is exhausted without a further call.
//
// Large values bypass the buffers. A large request stays in the socket until all of it has arrived, so that a
// set's value can be received into the log in one call that the client cannot prolong.
//
// Not thread-safe.
#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "frontend/buffer_pool.h"
#include "frontend/client_socket.h"
#include "frontend/session.h"

namespace memtide {

// Shared by all connections of a worker.
struct WorkerBuffers {
  ByteBuffer input;  // Both are empty between turns.
  ReplyBuffer output;
  std::vector<iovec> parts;  // Of one sendmsg.
  BufferPool pool;
  TimePoint poll_time;  // Every socket event before it has been recorded.
  Duration wall_clock_offset{};
};

enum class MemoryPressure : uint8_t {
  kNone,
  kTenant,  // A turn reads little more than the rest of the current request.
  kWorker,  // Also, it allocates no large buffer. If it needs one, needs_memory() becomes true.
};

class Connection final : private ClientChannel {
 public:
  // `on_resume` is called when remote reads have completed, after which the connection is runnable.
  Connection(std::unique_ptr<ClientSocket> socket, const SessionContext& context, WorkerBuffers& buffers,
             std::function<void()> on_resume);

  // Records the epoll `events` of the socket.
  void record_events(uint32_t events);

  // True if run_turn can make progress.
  bool is_runnable() const;
  // Returns the turn's cost, in units of about one small request.
  size_t run_turn(TimePoint now, MemoryPressure pressure);
  bool needs_memory() const { return state_ == Session::State::kNeedsMemory && !is_sending_; }

  // Closes the socket. The object must live on while is_suspended().
  void close();
  bool is_closed() const { return socket_ == nullptr; }
  bool is_awaiting_remote() const { return state_ == Session::State::kAwaitsRemote; }
  // After a turn that ends so, the caller obtains a callback from Cache::add_waiter, which leads to resume.
  bool is_blocked() const { return state_ == Session::State::kBlocked; }
  bool is_suspended() const { return is_awaiting_remote() || is_blocked(); }
  void resume() { state_ = Session::State::kYielded; }
  // True if the context's policy no longer admits this client.
  bool is_excluded() const;

  size_t get_allocated_bytes() const {
    return input_.capacity() + output_.capacity() + session_.get_remote_bytes();
  }
  // Also counts the part of a large request that is to wait in the socket.
  size_t get_buffered_bytes() const {
    const bool is_in_socket = has_large_request(input_) && !is_buffering_request_;
    return get_allocated_bytes() + (is_in_socket ? session_.get_missing_bytes() : 0);
  }
  // When the connection last executed a request, or started to buffer.
  TimePoint get_progress_time() const { return progress_time_; }

 private:
  static constexpr size_t kMaxSmallRequestBytes = 64 * kKiB;

  enum class Arrival : uint8_t { kNothing, kInput, kValueInSocket };

  bool has_large_request(const ByteBuffer& input) const {
    return !input.empty() && session_.get_missing_bytes() > 0 &&
           input.size() + session_.get_missing_bytes() > kMaxSmallRequestBytes;
  }
  size_t process_input(ByteBuffer& input, TimePoint now, MemoryPressure pressure);
  ByteBuffer& select_input_buffer();
  Arrival receive_input(ByteBuffer& input, MemoryPressure pressure);
  void record_arrival(std::optional<Duration> wall_time);
  Arrival poll_large_request(MemoryPressure pressure);
  bool receive_value(std::span<char> value, std::span<char> terminator) override;
  bool has_peer_closed() override { return socket_->has_peer_closed(); }
  void retain_input(ByteBuffer& input);
  void send_replies(ReplyBuffer& replies) override;
  void retain_replies(ReplyBuffer& replies, size_t sent_bytes);

  std::unique_ptr<ClientSocket> socket_;
  const SessionContext& context_;
  WorkerBuffers& buffers_;
  std::function<void()> on_resume_;
  Session session_;
  Session::State state_ = Session::State::kNeedsInput;
  bool is_readable_ = false;
  bool is_writable_ = true;
  bool has_peer_closed_ = false;  // The end of the stream follows the readable bytes without another event.
  bool is_sending_ = false;       // output_ is the rest of a short write, not replies held for a remote read.
  bool has_failed_ = false;       // The turn ends by closing the socket.
  bool has_low_water_mark_ = false;
  bool is_buffering_request_ = false;   // The current large request is received into input_.
  bool expects_large_request_ = false;  // The previous one was large, so the next read is short.
  TimePoint progress_time_;
  TimePoint input_event_time_ =
      TimePoint::max();  // Of the first event since the last read, if it had to wait.
  std::optional<RecentWrites::Retention> retention_;  // While input remains after the close.
  ByteBuffer input_;
  ByteBuffer output_;
};

}  // namespace memtide
