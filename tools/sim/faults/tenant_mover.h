// Moves the leases of random tenants to tenants of other servers. A move may be aborted, and its commit may
// be lost, late or repeated. The source may then remove the tenant or crash. Not thread-safe.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <utility>

#include "tools/sim/faults/fleet.h"

namespace memtide::sim {

class TenantMover {
 public:
  // `trace` gets a description of each step of a move.
  TenantMover(Fleet& fleet, std::function<void(const std::string&)> trace)
      : fleet_(fleet), random_(fleet.get_random()), trace_(std::move(trace)) {}

  void start_random_move();
  // No further commit is made or delivered.
  void end_moves() { has_ended_ = true; }

 private:
  struct Home {
    size_t server = 0;
    Incarnation incarnation = 0;
    TenantId tenant = kNoTenant;
  };

  // Prefers a tenant with remote pages if `is_source`. It has no tenant if the drawn server is not running.
  Home draw_home(bool is_source);
  // Null unless the tenant is still running, in a process that is not paused.
  ServerProcess* find_process(const Home& home) const;
  void commit_move(const Home& source, const Home& destination);
  void deliver_commit(const Home& destination, const ServerProcess::MoveCommit& commit);
  void remove_tenant(const Home& home);

  Fleet& fleet_;
  Random& random_;
  std::function<void(const std::string&)> trace_;
  std::set<std::pair<Incarnation, TenantId>> busy_tenants_;  // In a move, as its source or its destination.
  bool has_ended_ = false;
};

}  // namespace memtide::sim
