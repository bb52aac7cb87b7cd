// One client connection: moves bytes between its socket and its Session, in bounded turns.
//
// A turn normally makes one recv and one send, through the worker's buffers. The connection allocates buffers
// of its own only for what a turn leaves over, so an idle one holds none, and neither does one that stalls
// within a large value. Readiness is edge-triggered: a short read or write shows that the socket is exhausted
// without a further call.
//
// Not thread-safe.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "frontend/connection/client_socket.h"
#include "frontend/scheduling/arrival_tracker.h"
#include "frontend/scheduling/remote_window.h"
#include "frontend/scheduling/request_timer.h"
#include "frontend/session/session.h"

namespace memtide {

// Shared by all connections of a worker.
struct WorkerState {
  ByteBuffer input;  // Both are empty between turns.
  ReplyBuffer output;
  std::vector<iovec> parts;  // Of one sendmsg.
  Duration wall_clock_offset{};
  TimePoint poll_time;      // When the worker received the events that it is delivering.
  Duration slice_length{};  // A turn ends with the first request that finishes after this time.
};

class Connection final : private ClientChannel {
 public:
  // A turn that is short of memory leaves about this much in the connection's buffers at most.
  static constexpr size_t kSmallBufferBytes = 16 * kKiB;

  // After `on_remote_complete` the owner calls resume, or destroys the connection. `on_runnable` reports that
  // is_runnable has become true by itself.
  Connection(std::unique_ptr<ClientSocket> socket, const SessionContext& context, WorkerState& worker,
             RemoteWindow& remote_window, Session::Callbacks callbacks, std::function<void()> on_runnable);

  // Records the epoll `events` of the socket.
  void record_events(uint32_t events);

  // True if run_turn can make progress.
  bool is_runnable() const;
  // Does about `work_bytes` of work. `free_bytes` is the memory that buffers may
  // still take. Without any, the connection reads little, and writes only if the socket has space.
  void run_turn(TimePoint now, size_t work_bytes, size_t free_bytes);
  // What the connection does between turns, unless its group holds it back.
  RequestState get_request_state() const;
  RequestTimer& get_request_timer() { return request_timer_; }
  // See turn_queue.h.
  size_t get_queue_level() const { return jobs_.get_level(); }

  bool is_awaiting_remote() const { return state_ == Session::State::kAwaitsRemote; }
  // After a turn that ends so, the caller obtains a callback from Cache::add_waiter, which leads to resume.
  bool is_blocked() const { return state_ == Session::State::kBlocked; }
  // After a turn that ends so, the caller calls resume after `on_fill`, or at the deadline.
  bool is_awaiting_deadline() const {
    return state_ == Session::State::kAwaitsFill || state_ == Session::State::kAwaitsWrite;
  }
  TimePoint get_deadline();
  // When the connection last began to have requests that wait for the server, or TimePoint::max().
  TimePoint get_delay_start() const { return delay_start_; }
  // Reads ahead, and registers the writes in the input. See PendingWrites.
  void register_writes(TimePoint now, bool is_unordered);
  // Reads ahead after a pause. Returns true once the client's kernel is taken to hold back nothing more.
  bool search_for_close(TimePoint now, bool is_first_call);
  bool has_peer_closed() const override { return has_ended_ || has_close_event_; }
  void register_received_writes(bool is_unordered);
  bool has_input() const { return is_readable_ || !input_.empty(); }
  bool has_registered_writes() const { return session_.has_registered_writes(); }
  bool is_suspended() const { return is_awaiting_remote() || is_blocked() || is_awaiting_deadline(); }
  void resume() { state_ = Session::State::kYielded; }

  // Closes the socket. The object must live on while is_suspended().
  void close();
  bool is_closed() const { return socket_ == nullptr; }
  // Requires an open connection.
  int get_descriptor() const { return socket_->get_descriptor(); }
  // True if the context's policy no longer admits this client.
  bool is_excluded() const;

  size_t get_buffered_bytes() const {
    return input_.capacity() + output_.capacity() + session_.get_frame_bytes() + session_.get_remote_bytes();
  }
  // Those that the RemoteWindow does not bound.
  size_t get_budgeted_bytes() const {
    return get_buffered_bytes() - (remote_share_.is_held() ? session_.get_remote_bytes() : 0);
  }
  bool is_within_line() const {
    return state_ == Session::State::kNeedsInput && !input_.empty() && session_.get_missing_bytes() == 0;
  }
  // True if the next turn would extend a long retrieval line, which cannot be executed in parts.
  bool has_long_line();
  // True if only the client can end the connection's wait.
  bool is_waiting_for_client() const {
    return !is_runnable() && !is_suspended() && !remote_share_.is_waiting();
  }
  bool is_replying() const { return !is_writable_; }
  // Requires is_waiting_for_client(). True if the client has neither sent nor read for `duration`.
  bool is_inactive_for(Duration duration, TimePoint now);
  // 0 unless the connection waits for the rest of a request.
  size_t get_incomplete_request_bytes() const {
    return state_ == Session::State::kNeedsInput && is_writable_ ? input_.size() : 0;
  }

 private:
  bool is_waiting_for_client_input() const { return state_ == Session::State::kNeedsInput && !is_readable_; }
  size_t process_input(TimePoint now, const Session::Limits& limits);
  uint64_t count_transferred_bytes() const;
  // Returns the buffer that has the input, or null if nothing has arrived.
  ByteBuffer* receive_input(size_t max_bytes);
  void retain_input(ByteBuffer& input);
  void disable_unsent_limit_if_blocked();
  size_t count_readable_bytes(size_t max_bytes) override;
  size_t receive_bytes(std::span<char> destination) override;
  // Returns the number of bytes that it has added to the input.
  size_t read_ahead();
  IpAddress get_peer_address() const override { return socket_->get_address(); }
  size_t send_replies(ReplyBuffer& replies, size_t repeatable_bytes) override;
  bool has_unsent_replies() const override { return has_short_write_; }
  void retain_replies(ReplyBuffer& replies, size_t first_offset, size_t end_offset);
  bool reserve_remote_bytes(size_t byte_count, bool repeats_request) override;
  void update_remote_share(size_t free_bytes);

  std::unique_ptr<ClientSocket> socket_;
  const SessionContext& context_;
  WorkerState& worker_;
  Session session_;
  RemoteWindow::Share remote_share_;
  Session::State state_ = Session::State::kNeedsInput;
  bool is_readable_ = false;
  bool is_writable_ = true;
  bool has_short_write_ = false;  // output_ is the rest of one, and not replies held for a remote read.
  bool has_unsent_limit_ = true;  // See ClientSocket::set_unsent_limit.
  bool has_close_event_ = false;
  bool has_ended_ = false;            // The end of the stream has been read.
  bool has_failed_ = false;           // The turn ends by closing the socket.
  bool expects_large_value_ = false;  // The previous one was large, so the next read is short.
  size_t readable_bytes_ = 0;         // The socket has at least this many.
  JobTracker jobs_;
  RequestTimer request_timer_;
  ArrivalTracker arrivals_;
  TimePoint last_activity_time_ = Clock::now();
  TimePoint delay_start_ = TimePoint::max();
  TimePoint last_receive_time_;
  TimePoint search_end_;
  size_t unscanned_bytes_ = 0;
  ByteBuffer input_;
  ByteBuffer output_;
};

}  // namespace memtide
