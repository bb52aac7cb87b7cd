// What a server keeps across a restart: its drain, its reservations and the servers that it knows.
// docs/operations.md describes the file.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cluster/tracker/tracker.h"

namespace memtide {

struct SavedState {
  static constexpr int kVersion = 1;

  struct Reservation {
    std::string tenant;
    uint64_t size_bytes = 0;
    TimePoint end_time;
  };

  bool is_draining = false;
  std::vector<Reservation> reservations;
  std::string peer_address;
  std::vector<MemberSnapshot> members;  // Without this server.
  std::vector<MemberSnapshot> forgotten_members;
  std::optional<Tracker::SeedMembers> seeds;  // Files of release 0.2.0 have none.
};

SavedState capture_state(const Tracker& tracker, TimePoint now);
// Omits the reservations that have ended or whose tenant is gone. Omits the members if the peer address has
// changed or no seed is known, since the server may then belong to another fleet.
void restore_state(const SavedState& state, Tracker& tracker, TimePoint now);

// `now` and `unix_time` are the same moment.
nlohmann::json encode_state(const SavedState& state, TimePoint now, UnixSeconds unix_time);
// Throws nlohmann::json::exception for a malformed document.
SavedState decode_state(const nlohmann::json& document, TimePoint now, UnixSeconds unix_time);

}  // namespace memtide
