// The far end of a bare round trip: a server that stores nothing, and answers each request line with one
// fixed value in the meta protocol.
#pragma once

#include <cstdint>

#include "base/address.h"

namespace memtide::bench {

// Serves on one thread until the process ends. Throws if `address` cannot be bound.
void run_bare_server(const HostPort& address, uint32_t value_bytes);

}  // namespace memtide::bench
