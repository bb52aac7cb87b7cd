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

#include "frontend/client_socket.h"
#include "frontend/input_arrival.h"
#include "frontend/remote_window.h"
#include "frontend/request_scanner.h"
#include "frontend/session.h"

namespace memtide {

// Shared by all connections of a worker.
struct WorkerState {
  ByteBuffer input;  // Both are empty between turns.
  ReplyBuffer output;
  std::vector<iovec> parts;  // Of one sendmsg.
  Duration wall_clock_offset{};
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
  // See turn_queue.h.
  size_t get_queue_level() const { return jobs_.get_level(); }

  bool is_awaiting_remote() const { return state_ == Session::State::kAwaitsRemote; }
  // After a turn that ends so, the caller obtains a callback from Cache::add_waiter, which leads to resume.
  bool is_blocked() const { return state_ == Session::State::kBlocked; }
  // After a turn that ends so, the caller calls resume after `on_fill`, or at the deadline.
  bool is_awaiting_deadline() const {
    return state_ == Session::State::kAwaitsFill || state_ == Session::State::kNeedsPeerState;
  }
  TimePoint get_deadline();
  // The owner polls the tenant's ArrivalMonitor soon after this time.
  TimePoint get_backlog_end() const {
    return arrival_.get_backlog_end(session_.get_pending_poll() != kNoPoll);
  }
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
  // The search for a close behind the current input. It starts again if another backlog builds up while that
  // input waits, until it reaches one of its limits.
  struct Lookahead {
    enum class Phase : uint8_t { kNone, kRunning, kDrained, kExhausted };

    Phase phase = Phase::kNone;
    bool has_waited = false;  // Since it last started.
    uint8_t wait_count = 0;
    size_t received_bytes = 0;  // Since the last wait.
    size_t remaining_bytes = 0;
    std::optional<RequestScanner> scanner;  // After a stall.
  };

  size_t process_input(TimePoint now, const Session::Limits& limits);
  uint64_t count_transferred_bytes() const;
  // Returns the buffer that has the input, or null if nothing has arrived.
  ByteBuffer* receive_input(size_t max_bytes);
  void retain_input(ByteBuffer& input);
  void lift_unsent_limit();
  size_t count_readable_bytes(size_t max_bytes) override;
  size_t receive_bytes(std::span<char> destination) override;
  // Does not date the bytes for the session.
  size_t read_socket(std::span<char> destination, Arrival& arrival, TimePoint& arrival_time);
  PeerState get_peer_state() const override;
  // True if the client's close has reached the socket, which get_peer_state then reports too.
  bool detect_close();
  bool confirm_open() override;
  void read_ahead(size_t max_bytes);
  // Call each time that read_ahead has added `new_bytes` to the input.
  bool expects_delayed_bytes(size_t new_bytes);
  WriterId get_writer_id() const override { return socket_->get_writer_id(); }
  PollNumber get_input_end_poll() const override { return arrival_.get_input_end_poll(*socket_); }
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
  bool has_replied_ = false;          // In this turn.
  bool is_confirmed_open_ = false;    // Likewise.
  bool has_ended_ = false;            // The end of the stream has been read.
  bool has_failed_ = false;           // The turn ends by closing the socket.
  bool expects_large_value_ = false;  // The previous one was large, so the next read is short.
  size_t readable_bytes_ = 0;         // The socket has at least this many.
  JobTracker jobs_;
  TimePoint last_activity_time_ = Clock::now();
  InputArrival arrival_;
  Lookahead lookahead_;
  ByteBuffer input_;
  ByteBuffer output_;
};

}  // namespace memtide
