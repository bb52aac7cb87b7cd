// One client connection: moves bytes between its socket and its Session, in bounded turns.
//
// A turn normally makes one recv and one send, through the worker's buffers. The connection allocates buffers
// of its own only for what a turn leaves over, so an idle one holds none, and neither does one that stalls
// within a large value. Readiness is edge-triggered: a short read or write shows that the socket is exhausted
// without a further call.
//
// No request waits for another connection's buffers, since a stalled client would then stall healthy ones.
// Once they take a quarter of `max_buffered`, memory is scarce, and turns leave next to nothing in them
// instead. Only what cannot be divided waits for the BufferBudget: remote reads, a long decompressed reply,
// and the rest of a line whose client reads nothing before it has sent that.
//
// Not thread-safe.
#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "frontend/connection/read_ahead.h"
#include "frontend/connection/waiter.h"
#include "frontend/scheduling/arrival_tracker.h"
#include "frontend/scheduling/request_timer.h"
#include "frontend/session/session.h"
#include "frontend/stream/stream.h"

namespace memtide {

// Shared by all connections of a worker.
struct WorkerState {
  ByteBuffer input;  // Both are empty between turns.
  ReplyBuffer output;
  std::vector<iovec> parts;  // Of one sendmsg.
  Duration wall_clock_offset{};
  TimePoint poll_time;           // When the worker received the events that it is delivering.
  TimePoint backlog_start_time;  // Each slice since then has left a runnable connection.
  Duration slice_length{};       // A turn ends with the first request that finishes after this time.
};

// What the connections of one tenant on one worker share.
struct ConnectionContext {
  const SessionContext& session;
  WorkerState& worker;
  WaitQueue& waits;
  CloseMonitor& closes;
};

class Connection final : private ClientChannel, private ReadAhead::Source {
 public:
  // `on_runnable` reports that is_runnable may have become true by itself.
  Connection(std::unique_ptr<Stream> stream, const ConnectionContext& context,
             std::function<void()> on_runnable);
  ~Connection();
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  // Records the epoll `events` of the socket.
  void record_events(uint32_t events, TimePoint now);

  // True if run_turn can make progress.
  bool is_runnable() const { return has_read_ahead_step() || can_execute(); }
  // True if the next turn only reads ahead. It executes nothing, and is allowed during any wait.
  bool has_read_ahead_step() const {
    return (read_ahead_.has_step() || has_prefetch_step() || has_line_step_) && !can_execute() &&
           (!is_held_ || is_in_round());
  }
  void run_read_ahead_step(TimePoint now);
  // Requires is_runnable() and !has_read_ahead_step(). Does about `work_bytes` of work. Returns false if the
  // connection has ended, and is to be destroyed.
  bool run_turn(TimePoint now, size_t work_bytes);
  // What the connection does between turns, unless its group holds it back.
  RequestState get_request_state() const;
  RequestTimer& get_request_timer() { return request_timer_; }
  // See turn_queue.h.
  size_t get_queue_level() const { return jobs_.get_level(); }

  bool is_awaiting_remote() const { return state_ == Session::State::kAwaitsRemote; }
  bool is_blocked() const { return state_ == Session::State::kBlocked; }

  void join_round(std::shared_ptr<const CloseMonitor::Round> round) {
    read_ahead_.join_round(std::move(round));
  }
  bool is_in_round() const { return read_ahead_.is_in_round(); }
  bool has_peer_closed() const override { return has_ended_ || has_close_event_; }
  // True if the connection has executed everything that has arrived.
  bool is_drained() const { return needs_input() && input_.empty(); }
  // True if the client's kernel may hold requests back, because the server has not read earlier ones.
  bool may_have_backlog(TimePoint now) const;

  // True if the connection has no complete request, and holds nothing of its worker's.
  bool is_movable() const;
  // Requires is_movable(). Call it on the present worker, and everything else on that of `context`.
  void set_context(const ConnectionContext& context, TimePoint now);

  // A held connection runs only while it has_unfinished_work, and reads ahead only in a round.
  void set_held(bool is_held);
  // True until save_state is allowed, or, if it is not transferable, until it is between requests. In a move,
  // also while it sends a chain.
  bool has_unfinished_work() const;
  bool is_transferable() const { return stream_->is_transferable(); }
  // Requires is_transferable() and can_save_state().
  SavedConnection save_state() const;
  // For a new connection. Returns false if it cannot continue, and is to be destroyed.
  bool restore_state(const SavedConnection& saved);

  // False while it has registered writes that it has to execute before a handover.
  bool can_save_state() const {
    return !session_.has_registered_writes() || (context_->tenant.allows_saved_writes && is_transferable());
  }
  int get_descriptor() const { return get_socket().get_descriptor(); }
  const ClientOrigin& get_origin() const { return get_socket().get_origin(); }
  // True unless the connection has received `input`, and, if it asks for that, has left no write of it that a
  // later one could overtake.
  bool is_input_pending(const ForwardedInput& input, TimePoint now) const;
  // True if the context's policy no longer admits this client.
  bool is_excluded() const;

  // Without remote reads that have a reservation.
  size_t get_buffered_bytes() const {
    return input_bytes_.get_byte_count() + reply_bytes_.get_byte_count() + line_bytes_.get_byte_count();
  }
  // True if only the client can end the connection's wait.
  bool is_waiting_for_client() const {
    return !is_runnable() && !is_delayed() && !read_ahead_.is_in_round() && !stream_->is_paced() &&
           !is_held_ && !line_bytes_.is_requested();
  }
  bool is_replying() const { return !is_writable_; }
  // Requires is_waiting_for_client(). True if the client has neither sent nor read for `duration`.
  bool is_inactive_for(Duration duration, TimePoint now);

 private:
  bool needs_input() const { return state_ == Session::State::kNeedsInput && !is_readable_; }
  // True if the connection waits for the server, but not for a turn. waiter_ ends that.
  bool is_delayed() const {
    return state_ != Session::State::kNeedsInput && state_ != Session::State::kYielded &&
           state_ != Session::State::kClosed;
  }
  bool has_unfinished_requests() const;
  bool is_suspended() const { return is_held_ && !has_unfinished_work(); }
  bool has_prefetch_step() const { return has_prefetch_step_ && !read_ahead_.is_in_round(); }
  void end_wait();
  bool can_execute() const;
  // What buffers may still take of that part of `max_buffered`. Memory is scarce without any of a quarter.
  size_t get_free_bytes(size_t divisor = 4) const;
  // Returns false if further replies would stay in a buffer.
  bool prepare_replies();
  void execute_requests(TimePoint now, size_t work_bytes);
  void release_resources(size_t free_bytes);
  void account_buffers();
  void prefetch_items(TimePoint now);
  void read_rest_of_line();
  bool has_line_reservation() const {
    return line_bytes_.get_byte_count() > 0 && !line_bytes_.is_requested();
  }
  void end_line_wait();
  size_t process_input(TimePoint now, size_t read_bytes, const Session::Limits& limits);
  void record_progress(const Session::Progress& progress);
  size_t choose_read_bytes(size_t max_bytes, const Session::Limits& limits, bool is_first_read) const;
  uint64_t count_transferred_bytes() const;
  // Returns the buffer that has the input, or null if nothing has arrived.
  ByteBuffer* receive_input(size_t max_bytes);
  void retain_input(ByteBuffer& input);
  void unblock_sender();
  size_t count_readable_bytes(size_t max_bytes) override;
  // Dates the input that has arrived in a pause. Returns how many bytes the next read may take.
  size_t date_paused_input();
  size_t receive_bytes(std::span<char> destination) override;
  std::function<void()> make_weak_callback() override { return waiter_.make_weak_callback(); }
  bool awaits_round() override { return read_ahead_.awaits_round(waiter_); }
  Status get_status() const override;
  const ClientSocket& get_socket() const override { return stream_->get_socket(); }
  size_t choose_read_ahead_bytes();
  size_t extend_input() override;
  size_t append_input(size_t max_bytes);
  std::string_view get_input() const override { return input_.get_bytes(); }
  size_t count_bytes_since(TimePoint time) const override { return arrivals_.count_bytes_since(time); }
  bool is_plaintext() const override { return is_transferable(); }
  bool execute_login(TimePoint now) override;
  IpAddress get_peer_address() const override { return get_socket().get_address(); }
  size_t send_replies(ReplyBuffer& replies, size_t repeatable_bytes) override;
  bool accepts_replies() override { return is_memory_scarce_ ? prepare_replies() : !has_short_write_; }
  void retain_replies(ReplyBuffer& replies, size_t first_offset, size_t end_offset);
  bool reserve_reply_bytes(size_t byte_count) override;
  Duration get_worker_backlog_time() const override {
    return worker_->poll_time - worker_->backlog_start_time;
  }
  size_t get_level(size_t added_bytes) const override { return jobs_.get_level(added_bytes); }

  Waiter pacing_waiter_;  // Outlives the stream, which wakes it.
  std::unique_ptr<Stream> stream_;
  const SessionContext* context_;
  WorkerState* worker_;
  const std::function<void()> on_runnable_;
  Waiter waiter_;
  Session session_;
  ReadAhead read_ahead_;
  BufferBudget::Reservation input_bytes_;
  BufferBudget::Reservation reply_bytes_;
  BufferBudget::Reservation next_step_bytes_;  // For a reply or a read, until these two include it.
  BufferBudget::Reservation line_bytes_;  // Counts input_ in place of input_bytes_. See read_rest_of_line.
  Session::State state_ = Session::State::kNeedsInput;
  bool is_readable_ = false;
  bool is_writable_ = true;
  bool has_short_write_ = false;   // output_ is the rest of one, and not replies held for a remote read.
  bool has_unsent_limit_ = true;   // See ClientSocket::set_unsent_limit.
  bool is_memory_scarce_ = false;  // In the current turn.
  bool is_held_ = false;
  bool has_close_event_ = false;
  bool has_sent_since_close_ = false;
  bool has_urgent_data_ = false;    // A read stops at its mark, so a short one does not show an empty socket.
  bool has_ended_ = false;          // The end of the stream has been read.
  bool has_failed_ = false;         // The turn ends by closing the socket.
  bool has_read_remotely_ = false;  // For the previous input.
  bool has_prefetch_step_ = false;
  bool has_line_step_ = false;  // See read_rest_of_line for these two.
  bool has_begun_line_ = false;
  bool expects_large_value_ = false;  // The previous one was large, so the next read is short.
  size_t readable_bytes_ = 0;         // The socket has at least this many.
  JobTracker jobs_;
  RequestTimer request_timer_;
  ArrivalTracker arrivals_;
  TimePoint last_activity_time_ = Clock::now();
  ByteBuffer input_;
  ByteBuffer output_;
  std::vector<uint64_t> hops_;  // See SavedConnection.
};

}  // namespace memtide
