// The destination's side of move_protocol.h. Thread-safe.
#pragma once

#include <optional>

#include "migration/move/move_environment.h"

namespace memtide {

class MoveDestination {
 public:
  MoveDestination(MoveEnvironment& environment, PlacementHost& host)
      : environment_(environment), host_(host) {}

  // These two return once the verdict has been applied, or the server is stopping.

  // For a connection that has begun with a kOffer.
  void receive_tenant(MoveChannel& channel, std::string_view offer);
  // For an arrival that an earlier process has recorded.
  void resolve_arrival(const Move& move) { apply_verdict(move, std::nullopt, nullptr, nullptr); }

 private:
  // Without a `verdict` from `channel`, it asks for one. `restored` is null unless it has the snapshot.
  void apply_verdict(const Move& move, std::optional<MoveVerdict> verdict, MoveChannel* channel,
                     std::unique_ptr<ArrivingTenant> restored);
  // Returns nothing while the source is unreachable or undecided.
  std::optional<MoveVerdict> query_verdict(const Move& move, std::unique_ptr<MoveChannel>& channel);

  MoveEnvironment& environment_;
  PlacementHost& host_;
};

}  // namespace memtide
