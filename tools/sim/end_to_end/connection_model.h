// The server's side of one client connection: the production Session, which a simulated worker runs in turns.
// Its socket has no limits, and never closes. Not thread-safe.
#pragma once

#include <functional>
#include <string>

#include "frontend/scheduling/arrival_tracker.h"
#include "frontend/session/session.h"
#include "tools/sim/end_to_end/cpu_model.h"
#include "tools/sim/end_to_end/machine.h"

namespace memtide::sim {

// Item expiry in virtual time.
inline UnixSeconds to_unix_time(TimePoint time) {
  return 1'800'000'000 + static_cast<UnixSeconds>(time.time_since_epoch() / std::chrono::seconds(1));
}

class ConnectionModel final : private ClientChannel {
 public:
  // Called at the end of a turn with its replies.
  using ReplyHandler = std::function<void(const std::string& bytes)>;

  // The references outlive the connection.
  ConnectionModel(SessionContext context, Machine& machine, ThreadModel& worker, const CpuModel& cpu,
                  ReplyHandler on_replies);

  // Appends to the socket's receive buffer.
  void add_input(std::string_view bytes);
  // The total time for which the cache has blocked a request of this connection, as for a free slot.
  Duration get_blocked_time() const { return blocked_time_; }
  // Likewise, for which it has waited for remote reads.
  Duration get_remote_time() const { return remote_time_; }

 private:
  void schedule_turn();
  // Returns its CPU time.
  Duration run_turn();
  void await_next_turn();

  size_t send_replies(ReplyBuffer& replies, size_t repeatable_bytes) override;
  size_t count_readable_bytes(size_t max_bytes) override { return std::min(socket_.size(), max_bytes); }
  size_t receive_bytes(std::span<char> destination) override;
  bool has_peer_closed() const override { return false; }
  IpAddress get_peer_address() const override { return {}; }

  const SessionContext context_;
  Machine& machine_;
  ThreadModel& worker_;
  const CpuModel& cpu_;
  const ReplyHandler on_replies_;
  Session session_;
  Session::State state_ = Session::State::kNeedsInput;
  bool is_turn_scheduled_ = false;
  ArrivalTracker arrivals_;
  ByteBuffer socket_;
  ByteBuffer input_;
  std::string replies_;
  size_t turn_bytes_ = 0;  // Received and sent in the current turn.
  TimePoint turn_time_;
  Duration blocked_time_{};
  Duration remote_time_{};
};

}  // namespace memtide::sim
