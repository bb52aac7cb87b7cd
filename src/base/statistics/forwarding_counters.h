// The connections at the old address of a tenant that has moved.
#pragma once

#include <cstdint>

namespace memtide {

struct ForwardingCounters {
  uint64_t open_connections = 0;
  uint64_t accepted_connections = 0;
  uint64_t failed_connections = 0;  // Refused here, or not admitted by the new home.
};

}  // namespace memtide
