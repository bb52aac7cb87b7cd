// A destination claims the tenant's leases after the commit, and loses the pages of a lender that does not
// answer then. So both servers first make sure that they reach every lender.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "migration/move/move_environment.h"
#include "server/control_loop.h"

namespace memtide {

// Waits until each lender has answered a new heartbeat of this server. `list_lenders` runs on the control
// thread, once for each poll.
inline Result<> wait_for_lenders(ControlLoop& control, MoveEnvironment& environment, Duration timeout,
                                 absl::FunctionRef<std::vector<NodeIdentity>(const Tracker&)> list_lenders) {
  constexpr Duration kPollInterval = std::chrono::milliseconds(1);
  const TimePoint start_time = Clock::now();
  const auto poll_lenders = [&](const ControlLoop::Context& context) -> Result<> {
    const std::vector<NodeIdentity> lenders = list_lenders(context.tracker);
    const NodeIdentity* silent = context.tracker.poll_lenders(lenders, start_time, context.now);
    if (silent == nullptr) return {};
    return make_error(
        "the tenant's lender {:?} at {} has not answered it for {:.2f} s, and the move would lose the items "
        "there",
        silent->name, silent->peer_address, to_seconds(timeout));
  };
  for (;;) {
    Result<> result = control.run_task(poll_lenders);
    if (result || Clock::now() >= start_time + timeout || !environment.sleep_for(kPollInterval))
      return result;
  }
}

}  // namespace memtide
