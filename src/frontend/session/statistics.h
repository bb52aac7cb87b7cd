// The `stats` command for one tenant, under the names that memcached's monitoring tools read.
#pragma once

#include <string_view>
#include <vector>

#include "config/config.h"
#include "frontend/session/tenant_context.h"
#include "protocol/codec.h"

namespace memtide {

// Executes `stats GROUP`. The general statistics are the empty group.
StatisticsOutcome collect_statistics(std::string_view group, TenantContext& tenant,
                                     const TenantConfig& config, std::vector<Statistic>& statistics);

}  // namespace memtide
