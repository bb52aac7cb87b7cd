// Runs a generated scenario with and without trading, and lists the ways in which trading has harmed a
// tenant.
#pragma once

#include <string>
#include <vector>

#include "tools/sim/wait_search/random_scenario.h"

namespace memtide::sim {

struct Finding {
  std::string rule;
  std::string description;
};

// The rules are:
//   error       A wrong value, a malformed reply, or a connection that never gets a reply.
//   loss        One of `lossless_tenants` has lost an item.
//   stall       A connection had no reply for 400 ms longer than without trading.
//   slot queue  A phase has more failed gets than without trading, or a p99 that is 200 ms higher, and the
//               tenant's connections were blocked for longer than they waited for remote reads.
//   read queue  The same, but they waited longer for remote reads.
//   reads       Without faults, a tenant's database reads exceed 1.1 times those without trading plus 2% of
//               its gets.
std::vector<Finding> check_wait_scenario(const WaitScenario& scenario);

}  // namespace memtide::sim
