// One client connection: moves bytes between its socket and its Session, in bounded turns.
//
// A turn makes at most one recv and normally one send, through the worker's buffers. The connection
// allocates buffers of its own only for what a turn leaves over, so an idle one holds none. Readiness is
// edge-triggered: a short read or write shows that the socket is exhausted without a further call.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "frontend/buffer_pool.h"
#include "frontend/client_socket.h"
#include "frontend/session.h"

namespace memtide {

// Shared by all connections of a worker.
struct WorkerBuffers {
  ByteBuffer input;  // Both are empty between turns.
  ByteBuffer output;
  BufferPool pool;
};

class Connection {
 public:
  // `on_resume` is called when remote reads have completed, after which the connection is runnable.
  Connection(std::unique_ptr<ClientSocket> socket, const SessionContext& context, WorkerBuffers& buffers,
             std::function<void()> on_resume);

  // Records the epoll `events` of the socket.
  void record_events(uint32_t events);

  // True if run_turn can make progress.
  bool is_runnable() const;
  // Returns the turn's cost, in units of about one small request. With `is_memory_scarce`, it reads little
  // more than the rest of the current request.
  size_t run_turn(TimePoint now, bool is_memory_scarce);

  // Closes the socket. The object must live on while is_awaiting_remote().
  void close();
  bool is_closed() const { return socket_ == nullptr; }
  bool is_awaiting_remote() const { return state_ == Session::State::kAwaitsRemote; }
  // True if the context's policy no longer admits this client.
  bool is_excluded() const;

  size_t get_buffered_bytes() const {
    return input_.capacity() + output_.capacity() + session_.get_remote_bytes();
  }
  // When the connection last executed a request, or started to buffer.
  TimePoint get_progress_time() const { return progress_time_; }

 private:
  ByteBuffer& select_input_buffer();
  bool receive_input(ByteBuffer& input, bool is_memory_scarce);
  void retain_input(ByteBuffer& input);
  void send_output(ByteBuffer& output);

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
  TimePoint progress_time_;
  ByteBuffer input_;
  ByteBuffer output_;
};

}  // namespace memtide
