#include "migration/move/move_environment.h"

#include "base/log.h"

namespace memtide {

bool retry_until_success(MoveEnvironment& environment, const Move& move, absl::FunctionRef<Result<>()> step) {
  constexpr Duration kRetryInterval = std::chrono::seconds(1);
  for (Result<> result = step(); !result; result = step()) {
    log_event(LogLevel::kWarning, "move_not_recorded", "tenant={:?} error={:?}", move.tenant, result.error());
    if (!environment.sleep_for(kRetryInterval)) return false;
  }
  return true;
}

}  // namespace memtide
