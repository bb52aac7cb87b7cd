// The source's side of move_protocol.h. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "migration/move/move_environment.h"

namespace memtide {

struct MoveSummary {
  uint64_t byte_count = 0;  // Sent.
  uint64_t item_count = 0;
  Duration copy_time{};   // Until the pause.
  Duration pause_time{};  // Until the destination has reported that it serves.
};

class MoveSource {
 public:
  MoveSource(MoveEnvironment& environment, PlacementHost& host) : environment_(environment), host_(host) {}

  // `move` lacks only its endpoints. After an error the tenant is still here, unless
  // PlacementHost::forward_clients has been called: the destination has then not confirmed the move yet.
  Result<MoveSummary> move_tenant(Move move);
  // For a connection that has begun with a kQuery.
  void answer_query(MoveChannel& channel, std::string_view query);

 private:
  // A move that is running, or is committed and not confirmed.
  struct Departure {
    MoveVerdict verdict;
    std::optional<TimePoint> serving_time;
    bool is_confirmed = false;
  };

  void abort_move(MoveChannel& channel, const Move& move);
  // Returns when the destination began to serve, once it has confirmed the move.
  std::optional<TimePoint> wait_for_confirmation(MoveChannel& channel, MoveId id);
  MoveVerdict get_verdict(MoveId id);
  // Also takes the destination's replies to it.
  void send_verdict(MoveChannel& channel, MoveId id, TimePoint deadline);

  MoveEnvironment& environment_;
  PlacementHost& host_;
  std::mutex mutex_;  // Never held during a call that may block.
  std::map<MoveId, Departure> departures_;
};

}  // namespace memtide
