// Reports how a tenant's own counters grow, which shows whether a run reached the remote tier.
#pragma once

#include <stop_token>

#include "base/system/address.h"
#include "tools/history/report.h"

namespace memtide::history {

// Sends `stats` once in each `interval`, and adds each counter's increase to `report` as server_NAME.
void poll_stats(const std::stop_token& stop_token, const HostPort& endpoint, Duration interval,
                Report& report);

}  // namespace memtide::history
