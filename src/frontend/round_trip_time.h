#pragma once

#include <cstdint>

#include "base/clock.h"

namespace memtide {

// The shortest round trip that the kernel has recently measured on the TCP socket `descriptor`. It is over an
// hour if there is no measurement.
Duration get_min_round_trip_time(int descriptor);
// Those with data, modulo 2^32.
uint32_t count_received_segments(int descriptor);
// Those in the backlog of the listening socket `descriptor`.
uint32_t count_queued_connections(int descriptor);

}  // namespace memtide
