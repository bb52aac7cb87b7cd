// Splits a reservation among a tenant's shards, and estimates how much of it the fleet can meet.
#pragma once

#include <string>
#include <vector>

#include "admin/fleet/fleet_client.h"

namespace memtide {

struct ShardReservation {
  NodeIdentity server;
  uint64_t size_bytes = 0;  // Whole pages.
  Duration duration{};
};

// Each is a sum over the shards, and at most the sum of their reservations.
struct ReservationProgress {
  uint64_t held_bytes = 0;
  uint64_t available_bytes = 0;   // Held, or idle within reach.
  uint64_t attainable_bytes = 0;  // The most that floors, drains, zones, modes and max_remote allow.
};

// In proportion to the sizes of the shards on `fleet.servers`, and rounded up.
std::vector<ShardReservation> split_reservation(const FleetStatus& fleet, const std::string& tenant,
                                                uint64_t total_bytes, Duration duration);

// The reservations that the shards on `fleet.servers` have now, in the order of split_reservation.
std::vector<ShardReservation> list_reservations(const FleetStatus& fleet, const std::string& tenant);

ReservationProgress measure_progress(const FleetStatus& fleet, const std::string& tenant,
                                     const std::vector<ShardReservation>& shards);

}  // namespace memtide
