// A tenant of this server as the destination of a move.
#pragma once

#include "admin/usage/usage_recorder.h"
#include "migration/move/move_environment.h"
#include "server/control_loop.h"

namespace memtide {

// Once it has been admitted, the tenant must keep running while the result exists.
Result<std::unique_ptr<ArrivingTenant>> expect_cache_arrival(ControlLoop& control,
                                                             MoveEnvironment& environment,
                                                             UsageRecorder& usage, const std::string& name,
                                                             std::string_view description);

}  // namespace memtide
