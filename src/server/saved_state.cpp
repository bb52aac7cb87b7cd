#include "server/saved_state.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/fleet/member_json.h"
#include "base/arithmetic.h"
#include "base/log.h"
#include "transport/peer/cluster_keys.h"

namespace memtide {

using nlohmann::json;
using std::chrono::seconds;

namespace {

// 16 bits of a MAC each, which is too short to confirm a guess of the key.
std::set<uint16_t> compute_key_fingerprints(const std::vector<std::string>& cluster_keys) {
  std::set<uint16_t> fingerprints;
  for (const std::string& key : ClusterKeys(cluster_keys).get_keys()) {
    const Mac mac = compute_mac(key, {"memtide state file 1"});
    fingerprints.insert((static_cast<uint8_t>(mac[0]) << 8) | static_cast<uint8_t>(mac[1]));
  }
  return fingerprints;
}

// Whether only the server at `peer_address` has answered at each of `seeds`.
bool are_own_names(const Tracker::SeedMembers& seeds, const std::string& peer_address) {
  return std::ranges::all_of(seeds, [&](const auto& seed) {
    return seed.first == peer_address || seed.second == std::set{seed.first, peer_address};
  });
}

// True if a seed is unknown to `state`, and either no seed is known to it or no cluster key is.
bool has_changed_fleet(const SavedState& state, Tracker::SeedMembers seeds,
                       const std::vector<std::string>& cluster_keys) {
  if (!state.seeds) return false;
  const auto is_own_name = [&](const auto& seed) {
    const auto saved = state.seeds->find(seed.first);
    return seed.first == state.peer_address ||
           (saved != state.seeds->end() && saved->second == std::set{seed.first, state.peer_address});
  };
  // A server can be a seed of any fleet, so its own names count only if it had no other seed.
  if (!are_own_names(*state.seeds, state.peer_address)) std::erase_if(seeds, is_own_name);
  const size_t known_count = std::ranges::count_if(seeds, [&](const auto& seed) {
    const auto is_seed = [&](const MemberSnapshot& member) { return member.node.peer_address == seed.first; };
    return is_own_name(seed) || state.seeds->contains(seed.first) ||
           std::ranges::any_of(state.members, is_seed);
  });
  if (known_count == seeds.size()) return false;
  const auto is_saved = [&](uint16_t fingerprint) { return state.key_fingerprints.contains(fingerprint); };
  return known_count == 0 || (!state.key_fingerprints.empty() &&
                              std::ranges::none_of(compute_key_fingerprints(cluster_keys), is_saved));
}

void restore_membership(const SavedState& state, Tracker& tracker) {
  tracker.restore_members(state.members);
  tracker.restore_forgotten_members(state.forgotten_members);
  if (state.seeds) tracker.restore_seeds(*state.seeds);
}

json encode_members(const std::vector<MemberSnapshot>& members, TimePoint now) {
  json records = json::array();
  for (const MemberSnapshot& member : members) records.push_back(encode_member(member, now));
  return records;
}

std::vector<MemberSnapshot> decode_members(const json& records, TimePoint save_time) {
  std::vector<MemberSnapshot> members;
  for (const json& record : records) members.push_back(decode_member(record, save_time));
  return members;
}

}  // namespace

SavedState capture_state(const Tracker& tracker, const std::vector<std::string>& cluster_keys,
                         TimePoint now) {
  const StatusSnapshot status = tracker.get_status(now);
  SavedState state{.is_draining = status.is_draining,
                   .peer_address = status.node.peer_address,
                   .members = tracker.get_members(),
                   .forgotten_members = tracker.get_forgotten_members(),
                   .seeds = tracker.get_seeds(),
                   .key_fingerprints = compute_key_fingerprints(cluster_keys)};
  state.members.erase(state.members.begin());
  for (const TenantSnapshot& tenant : status.tenants) {
    if (tenant.reserved_pages == 0) continue;
    state.reservations.push_back({tenant.settings.name,
                                  uint64_t{tenant.reserved_pages} * status.node.page_bytes,
                                  now + tenant.reservation_remaining});
  }
  return state;
}

bool has_changed_fleet(const SavedState& state, const NodeConfig& node) {
  Tracker::SeedMembers seeds;
  for (const HostPort& seed : node.seeds) seeds[to_string(seed)] = {to_string(seed)};
  return has_changed_fleet(state, std::move(seeds), node.cluster_keys);
}

bool restore_state(const SavedState& state, Tracker& tracker, const std::vector<std::string>& cluster_keys,
                   TimePoint now) {
  const NodeIdentity node = tracker.get_status(now).node;
  const bool has_same_address = state.peer_address == node.peer_address;
  const bool has_new_seeds = has_same_address && has_changed_fleet(state, tracker.get_seeds(), cluster_keys);
  if (has_new_seeds) {
    log_event(LogLevel::kInfo, "saved_members_dropped", "count={} cause={:?}", state.members.size(),
              "all seeds are new, or a seed and the cluster key are, so the members may be of another fleet");
  } else if (has_same_address) {
    restore_membership(state, tracker);
  }
  if (state.is_draining) {
    tracker.start_drain(Duration::zero(), now);
    log_event(LogLevel::kInfo, "drain_restored", "action={:?}", "run `memtide drain --undo` to lend again");
  }
  for (const auto& [tenant, size_bytes, end_time] : state.reservations) {
    if (end_time <= now) continue;
    const uint32_t page_count = std::min<uint64_t>(size_bytes / node.page_bytes, kUnlimitedPages);
    if (const Result<> reserved = tracker.reserve_pages(tenant, page_count, end_time - now, now)) {
      log_event(LogLevel::kInfo, "reservation_restored", "tenant={:?} pages={} seconds={}", tenant,
                page_count, to_seconds(end_time - now));
    } else {
      log_event(LogLevel::kWarning, "reservation_dropped", "error={:?}", reserved.error());
    }
  }
  return has_new_seeds && state.seeds && are_own_names(*state.seeds, state.peer_address);
}

bool try_restore_deferred_members(const SavedState& state, Tracker& tracker) {
  if (!are_own_names(tracker.get_seeds(), state.peer_address)) return false;
  restore_membership(state, tracker);
  log_event(LogLevel::kInfo, "saved_members_restored", "count={} cause={:?}", state.members.size(),
            "the new seeds are names of this server");
  return true;
}

json encode_state(const SavedState& state, TimePoint now, UnixSeconds unix_time) {
  json reservations = json::array();
  for (const auto& [tenant, size_bytes, end_time] : state.reservations) {
    reservations.push_back({{"tenant", tenant},
                            {"size_bytes", size_bytes},
                            {"end_time", unix_time + (end_time - now) / seconds(1)}});
  }
  json document = {{"time", unix_time},
                   {"draining", state.is_draining},
                   {"reservations", reservations},
                   {"peer", state.peer_address},
                   {"members", encode_members(state.members, now)},
                   {"forgotten_members", encode_members(state.forgotten_members, now)},
                   {"key_fingerprints", state.key_fingerprints}};
  if (state.seeds) document["seeds"] = *state.seeds;
  return document;
}

SavedState decode_state(const json& document, TimePoint now, UnixSeconds unix_time) {
  // If the wall clock has stepped back, no time has passed.
  const UnixSeconds save_time = document.at("time");
  unix_time = std::max(unix_time, save_time);
  SavedState state{.is_draining = document.at("draining"), .peer_address = document.at("peer")};
  for (const json& reservation : document.at("reservations")) {
    const seconds remaining(subtract_saturating(reservation.at("end_time").get<UnixSeconds>(), unix_time));
    state.reservations.push_back({reservation.at("tenant"), reservation.at("size_bytes"), now + remaining});
  }
  const TimePoint saved_at = now - seconds(unix_time - save_time);
  state.members = decode_members(document.at("members"), saved_at);
  state.forgotten_members = decode_members(document.value("forgotten_members", json::array()), saved_at);
  if (document.contains("seeds")) state.seeds = document.at("seeds").get<Tracker::SeedMembers>();
  state.key_fingerprints = document.value("key_fingerprints", std::set<uint16_t>());
  return state;
}

}  // namespace memtide
