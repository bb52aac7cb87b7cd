// What a move needs of a server besides the tenant's cache: its durable placement records, its set of tenants
// and its clients. move_protocol.h has the order of the calls.
//
// Each method runs on a move's own thread, and may block.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace memtide {

// Random and nonzero. It names one attempt.
using MoveId = uint64_t;

// Both servers have the same description.
struct Move {
  void visit_state(auto& visit) {
    visit(id, tenant, source_name, source_address, destination_name, destination_address, settings,
          endpoints);
  }

  MoveId id = 0;
  std::string tenant;
  std::string source_name;
  std::string source_address;  // This and destination_address are of the peer ports.
  std::string destination_name;
  std::string destination_address;
  std::string settings;   // Opaque: from the source's host for admit_tenant. At most 1 MiB.
  std::string endpoints;  // Opaque: the result of admit_tenant, for the source's host.
};

class PlacementHost {
 public:
  // False while the records may be outdated. The server then neither gives nor asks for a verdict.
  virtual bool has_caught_up() = 0;

  // The source's side.

  // Syncs a record with which this server, after a restart, forwards and never serves the tenant, also if it
  // has lost its disk. The running tenant is not affected. After an error the record may or may not exist.
  virtual Result<> record_departure(const Move& move) = 0;
  // Restores the placement before record_departure. Succeeds if there is no such record.
  virtual Result<> erase_departure(const Move& move) = 0;
  // True if that record has outlasted the move, here or by the fleet's directory.
  virtual bool has_departure(MoveId id) = 0;
  // After a success, no request of the tenant runs or is acknowledged until one of the next two is called.
  // After an error the tenant serves, and the call may be repeated.
  virtual Result<> hold_clients(const Move& move) = 0;
  virtual void resume_clients(const Move& move) = 0;
  // Passes the held connections and all later ones to the destination. The cache still exists.
  virtual void forward_clients(const Move& move) = 0;
  // Follows forward_clients, once the destination has the leases or has not answered in time.
  virtual void remove_tenant(const Move& move) = 0;

  // The destination's side. It is in the move from admit_tenant until a successful discard_arrival or
  // confirm_arrival, and refuses other moves of the tenant and upgrades meanwhile.

  // Adds or enlarges the tenant, with a size and a floor of at least `page_count`. Its sockets
  // listen, and it has no endpoint. Returns Move::endpoints. After an error nothing has changed.
  virtual Result<std::string> admit_tenant(const Move& move, uint32_t page_count) = 0;
  // Syncs a record of an undecided arrival. A server that starts with it neither serves the tenant nor holds
  // pages for it, and calls MoveService::resolve_arrival.
  virtual Result<> record_arrival(const Move& move) = 0;
  // The source's present peer address. Returns nothing if an operator has forgotten that server.
  virtual std::optional<std::string> find_source_address(const Move& move) = 0;
  // Removes the tenant if it has been admitted, and durably restores the placement before record_arrival.
  virtual Result<> discard_arrival(const Move& move) = 0;
  // Serves the admitted tenant, with its configured size. It is inside the pause, so it uses no disk.
  virtual void open_endpoint(const Move& move) = 0;
  // Syncs that the tenant belongs here. Without a previous open_endpoint, it also removes the admitted
  // tenant, if any, and starts an empty one. It is repeated after an error.
  virtual Result<> confirm_arrival(const Move& move) = 0;

 protected:
  ~PlacementHost() = default;
};

}  // namespace memtide
