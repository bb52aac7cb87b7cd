// The server's metrics in Prometheus's text format.
#pragma once

#include <string>

#include "admin/backend.h"
#include "admin/usage/history.h"

namespace memtide {

std::string format_metrics(const ServerSnapshot& snapshot, const Config& config, const History& history);

}  // namespace memtide
