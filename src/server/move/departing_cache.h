// A running tenant as the source of a move.
#pragma once

#include "migration/move/move_environment.h"
#include "server/control_loop.h"

namespace memtide {

// The tenant must keep running while the result exists. `usage_history` is that of TenantDescription.
Result<std::unique_ptr<DepartingTenant>> start_cache_departure(ControlLoop& control,
                                                               MoveEnvironment& environment,
                                                               const std::string& name,
                                                               Incarnation destination,
                                                               const std::string& usage_history);

}  // namespace memtide
