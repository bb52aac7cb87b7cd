// The intervals that follow from a lease term. The term is the longest outage that a lease survives.
#pragma once

#include <algorithm>

#include "base/clock.h"

namespace memtide {

constexpr Duration get_heartbeat_interval(Duration term) {
  return std::min<Duration>(term / 5, std::chrono::seconds(1));
}

// While the latest heartbeat has no answer.
constexpr Duration get_heartbeat_retry_interval(Duration term) { return get_heartbeat_interval(term) / 4; }

// How long a lease is valid after an answered heartbeat was sent. An outage can start as the next heartbeat
// is sent, which jitter and slots delay by up to a quarter of the interval. After its end a retry must be
// due, and TCP must recover: its backoff is at most as long as the outage, and the transport reconnects
// after 1.5 s.
constexpr Duration get_lease_validity(Duration term) {
  const Duration recovery_time = std::min<Duration>(term, std::chrono::milliseconds(1500));
  return get_heartbeat_interval(term) * 5 / 4 + term + get_heartbeat_retry_interval(term) + recovery_time;
}

// The lender waits only this long until the borrower has acknowledged a change. It cannot tell the age of a
// session's first heartbeat, whose sender may have died long before.
constexpr Duration get_unconfirmed_validity(Duration term) { return 3 * get_heartbeat_interval(term); }

}  // namespace memtide
