// What a server keeps across a restart: its drain, its reservations and the servers that it knows.
//
// Version 1 of NAME.state.json has these fields:
// - `version`, `node` and `time`: the format's version, the server's name, and the Unix time of writing.
// - `draining`, and `reservations`, each with `tenant`, `size_bytes` and the Unix `end_time`.
// - `peer` and `members`: the server's peer address, and the others as in /v1/members.
// - `forgotten_members` (optional), so that another server's older file does not list them again.
// - `seeds` (optional): each seed, with the peer addresses that have answered at it.
// - `key_fingerprints` (optional): 16 bits of a MAC for each cluster key, which show that it has changed.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/tracker/tracker.h"
#include "config/config.h"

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
  std::set<uint16_t> key_fingerprints;        // Of the cluster keys. Empty if the file has none.
};

SavedState capture_state(const Tracker& tracker, const std::vector<std::string>& cluster_keys, TimePoint now);
// True if the server `node`, by its seeds and keys, may belong to another fleet than when it saved `state`.
bool has_changed_fleet(const SavedState& state, const NodeConfig& node);
// Omits the reservations that have ended or whose tenant is gone. Omits the members if the peer address has
// changed, if no seed is known, or if a seed and the keys are new, since the server may then belong to
// another fleet. Returns true if that is deferred: the server was its own only seed, and the new seeds may be
// its aliases.
bool restore_state(const SavedState& state, Tracker& tracker, const std::vector<std::string>& cluster_keys,
                   TimePoint now);
// Restores the members that restore_state has deferred, once all seeds have answered as this server.
bool try_restore_deferred_members(const SavedState& state, Tracker& tracker);

// `now` and `unix_time` are the same moment.
nlohmann::json encode_state(const SavedState& state, TimePoint now, UnixSeconds unix_time);
// Throws nlohmann::json::exception for a malformed document.
SavedState decode_state(const nlohmann::json& document, TimePoint now, UnixSeconds unix_time);

}  // namespace memtide
