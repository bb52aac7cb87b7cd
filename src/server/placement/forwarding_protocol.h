// The messages of Channel::kForwarding, and what both of its ends know of the shards.
//
// Each forwarded client gets a connection. The two servers prove that they have the shard's secret, and the
// old one names the client's address and session. The home then serves the connection itself, unencrypted, or
// names a later location. A former home returns each such connection to its old address in the same way.
//
// An old address also keeps one link to the home, for its queries. Every message proves the sender's cluster
// keys, so open connections survive a rotation, and end when their server is excluded.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "frontend/forwarding/forwarder.h"
#include "server/placement/peer_exchange.h"
#include "server/placement/placement_records.h"

namespace memtide {

// A new home may wait a lease term for a silent lender before it serves.
inline constexpr Duration kAdmissionTimeout = std::chrono::seconds(25);

// What this server does with a shard's forwarded connections.
struct ShardRoute {
  std::string secret;
  ShardLocation location;
  bool is_served = false;
  bool is_arriving = false;
  bool continues_requests = false;  // The cache still has the partial values that moved with it.
};

// Release 0.4.0 has the first four members. It answers a request for a link with its location.
struct ForwardingRequest {
  void visit_state(auto& visit) {
    visit(id, move_count, proof, client, key_macs, return_address, link_proof, location);
  }

  ShardId id;
  uint64_t move_count = 0;  // Of the location that the sender knows.
  std::string proof;
  ForwardedClient client;  // For a link, it has only a hop.
  std::optional<MacSet> key_macs;
  std::string return_address;  // The sender's peer address.
  std::string link_proof;      // In place of `proof`.
  ShardLocation location;
};

// Release 0.4.0 has the first two members.
struct ForwardingResponse {
  void visit_state(auto& visit) { visit(proof, location, key_macs, is_denied); }

  std::string proof;       // Empty unless the connection is admitted.
  ShardLocation location;  // Otherwise, the latest that the server knows.
  std::optional<MacSet> key_macs;
  bool is_denied = false;  // The client's bytes must not follow.
};

struct InputQuery {
  void visit_state(auto& visit) { visit(key_macs, inputs); }

  MacSet key_macs{};
  std::vector<ForwardedInput> inputs;
};

struct InputAnswer {
  void visit_state(auto& visit) { visit(key_macs, location, pending_hops); }

  MacSet key_macs{};
  ShardLocation location;
  std::optional<std::vector<uint64_t>> pending_hops;  // Missing unless the server serves the shard.
};

// The servers' clocks differ, so the time in a request is relative to its sending.
inline void shift_idle_time(ForwardedClient& client, Duration offset) {
  if (client.session.idle_time) *client.session.idle_time += offset;
}

inline uint32_t get_node_hash(uint64_t hop) { return hop >> kHopShift; }

// Shared with the admissions on the control thread, which can outlive the ForwardingService. Thread-safe.
struct ForwardingRoutes {
  ShardRoute find_route(const ShardId& id) {
    const std::scoped_lock lock(mutex);
    const auto route = by_shard.find(id);
    return route == by_shard.end() ? ShardRoute() : route->second;
  }

  uint32_t node_hash = 0;  // These two are constant.
  std::string peer_address;
  std::atomic<bool> is_published = false;  // `by_shard` has been set.
  std::mutex mutex;
  std::map<ShardId, ShardRoute> by_shard;
  std::map<ShardId, Forwarder*> forwarders;
  std::set<ShardId> reclaiming_shards;
  std::map<ShardId, ShardLocation> returned_locations;  // The latest that a former home has named.
  // Of the servers that forward to this one, by their node hash.
  std::map<std::pair<ShardId, uint32_t>, std::string> return_addresses;
};

}  // namespace memtide
