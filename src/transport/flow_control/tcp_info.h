// The kernel's measurements of a TCP connection.
#pragma once

#include "base/clock.h"

namespace memtide {

// The shortest round trip of the last few minutes. Requires that the connection has had data acknowledged.
Duration get_min_round_trip(int socket_descriptor);

// Makes the kernel record when each segment arrives.
void enable_arrival_times(int socket_descriptor);
// When the first unread byte arrived, or the current time if the kernel has no record of that.
TimePoint get_arrival_time(int socket_descriptor);

}  // namespace memtide
