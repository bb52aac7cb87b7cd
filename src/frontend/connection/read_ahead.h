// Decides when a connection reads ahead, and registers its unexecuted writes in PendingWrites:
//
// - While the server has it wait, once its input is PendingWrites::kMinRetryDelay old.
// - In a round of the CloseMonitor, once its client has closed it.
// - In a round after a pause or a hold. It then first looks for a close that its receive window has held
// back.
//
// In a round it executes nothing but its login, without which the writes cannot be decoded.
//
// The work is done in short steps, each of which takes a turn of the connection. A connection that waits for
// its client must not delay other clients' writes for long, and so loses its registrations.
//
// Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "frontend/connection/waiter.h"
#include "frontend/ordering/close_monitor.h"
#include "frontend/ordering/input_times.h"
#include "frontend/session/session.h"
#include "frontend/stream/client_socket.h"

namespace memtide {

class ReadAhead {
 public:
  // The connection. No method is called after ReadAhead::stop.
  class Source {
   public:
    struct Status {
      bool is_delayed = false;  // It waits for the server, but not for a turn.
      bool needs_input = false;
      bool has_blocked_replies = false;
      bool has_unread_bytes = false;
      bool has_peer_closed = false;
      std::optional<TimePoint> arrival_time;  // Of its oldest input that waits for the server.
    };

    virtual Status get_status() const = 0;
    virtual const ClientSocket& get_socket() const = 0;
    // Appends one read to the input, if memory allows. Returns its size.
    virtual size_t extend_input() = 0;
    virtual std::string_view get_input() const = 0;
    // See ArrivalTracker.
    virtual size_t count_bytes_since(TimePoint time) const = 0;
    virtual bool is_plaintext() const = 0;
    // Executes the next request of a client that has not authenticated. Returns false if it cannot.
    virtual bool execute_login(TimePoint now) = 0;

   protected:
    ~Source() = default;
  };

  // `on_ready` must lead to a call of `update`.
  ReadAhead(Source& source, Session& session, CloseMonitor& monitor, WaitQueue& waits,
            std::function<void()> on_ready);
  ~ReadAhead() { stop(); }
  ReadAhead(const ReadAhead&) = delete;
  ReadAhead& operator=(const ReadAhead&) = delete;

  // The socket has announced input.
  void record_readable(TimePoint now) { monitor_.record_read(now); }
  // Call before each read.
  void prepare_read();
  // True if the next read is the first since a pause that no round has followed yet.
  bool follows_pause() const {
    return monitor_.has_new_pause() && monitor_.get_pause_time() > last_read_time_;
  }
  // The read's bytes have arrived from `first_time` to `arrival_time`. Returns the latter, in the order of
  // all connections' input.
  TimePoint record_read(size_t byte_count, TimePoint first_time, TimePoint arrival_time, TimePoint now);
  // See InputTimes for these.
  void record_requests() { times_.record_requests(); }
  void record_partial_request(TimePoint time) { times_.record_partial_request(time); }
  void record_idle() {
    backlog_bytes_ = 0;
    times_.record_idle();
  }
  // True if the writes in the input have to wait for a round. `waiter` is then woken at its end, and must
  // live until `stop`.
  bool awaits_round(const Waiter& waiter);
  void join_round(std::shared_ptr<const CloseMonitor::Round> round);
  bool is_in_round() const { return participation_ != nullptr; }

  // Call after each change of the source's status, other than by run_step.
  void update(TimePoint now);
  bool has_step() const { return has_step_; }
  void run_step(TimePoint now);
  // Leaves the round, and cancels all waits.
  void stop();
  // Continues on another worker. Requires that the connection is in no round, and waits for none.
  void set_queue(WaitQueue& waits) {
    stop();
    waiter_.set_queue(waits);
  }

 private:
  struct Participation {
    std::shared_ptr<const CloseMonitor::Round> round;
    uint8_t login_request_count = 0;
    Duration held_bytes_delay{};
    std::optional<TimePoint> step_time;   // Of the latest continue_search.
    Duration paused_duration{};           // Since the round has started.
    std::optional<TimePoint> search_end;  // Of the wait for bytes that the client's kernel has held back.
    std::optional<WriteSequencer::Registration> registration;  // Once the reads have ended.
    size_t input_bytes = 0;                                    // Those that `registration` covers.
  };

  void continue_round(TimePoint now);
  // Sets the participation's registration, if the round covers any of the input.
  void make_registration(TimePoint now);
  InputTimes::Estimate estimate_write_time(const InputTimes::Input& input);
  // Returns false once the reads of the round have ended.
  bool continue_search(TimePoint now);
  void limit_client_wait(const Source::Status& status, TimePoint now);

  Source& source_;
  Session& session_;
  CloseMonitor& monitor_;
  Waiter waiter_;
  const Waiter* write_waiter_ = nullptr;  // The connection's, once it has waited for a round.
  std::unique_ptr<Participation> participation_;
  uint64_t awaited_round_ = 0;
  bool has_awaited_round_ = false;
  bool has_unchecked_input_ = false;
  bool has_step_ = false;
  size_t backlog_bytes_ = 0;  // Read since record_idle, or since `search_end` was set.
  InputTimes times_;
  TimePoint last_read_time_;
  TimePoint last_arrival_time_;
  TimePoint client_deadline_ = TimePoint::max();
};

}  // namespace memtide
