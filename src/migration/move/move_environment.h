// The caches, the network and the clock of a move, so that the same protocol runs in a simulation. Each
// method runs on a move's own thread, and may block.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "migration/move/move_protocol.h"

namespace memtide {

// The source's cache. Without a commit, the destructor returns it to ordinary operation.
class DepartingTenant {
 public:
  struct Round {
    size_t step_count = 0;
    uint32_t page_count = 0;  // That the destination needs for its changes.
  };
  struct Snapshot {
    std::vector<std::string> changes;     // These two are the last round.
    std::vector<size_t> remaining_steps;  // For encode_changes.
    uint32_t page_count = 0;
    std::vector<std::string> manifest_parts;  // These two are for ArrivingTenant::restore_snapshot.
    std::string state;
    uint64_t item_count = 0;
  };

  virtual ~DepartingTenant() = default;

  // For MoveEnvironment::expect_arrival.
  virtual std::string describe_tenant() = 0;
  virtual ClockReading read_clock() = 0;
  virtual Round start_round() = 0;
  // The result may be empty.
  virtual std::string encode_changes(size_t step) = 0;
  // Requires that the clients are held. The cache stays paused, also after an error.
  virtual Result<Snapshot> take_snapshot() = 0;
  // Gives up the tenant's leases for good, and returns the ticket with which the destination claims them.
  virtual std::string commit_departure() = 0;
};

// The destination's cache, from before PlacementHost::admit_tenant until it can serve.
class ArrivingTenant {
 public:
  virtual ~ArrivingTenant() = default;

  // Waits until the admitted tenant has them.
  virtual Result<> wait_for_pages(uint32_t page_count) = 0;
  virtual Result<> apply_changes(std::string_view changes) = 0;
  // `clock_lead` is the source's clocks less this server's. At most one call.
  virtual Result<> restore_snapshot(std::span<const std::string> manifest_parts, std::string_view state,
                                    ClockReading clock_lead) = 0;
  // Adopts the leases that their lenders pass on in time, and drops the other remote pages.
  virtual void finish_arrival(std::string_view lease_ticket) = 0;
};

class MoveEnvironment {
 public:
  struct Timeouts {
    Duration reply{};  // For each step of the other server while the tenant serves.
    Duration pause{};  // From the snapshot until the destination has restored it.
  };

  virtual Timeouts get_timeouts() const = 0;
  virtual ClockReading read_clock() const = 0;
  TimePoint get_time() const { return TimePoint(read_clock().steady_time); }
  // Returns false, and at once, if the server is stopping. Every channel then fails.
  virtual bool sleep_for(Duration duration) = 0;
  virtual Result<std::unique_ptr<MoveChannel>> connect_peer(const std::string& address) = 0;
  virtual Result<std::unique_ptr<DepartingTenant>> start_departure(const Move& move,
                                                                   Incarnation destination) = 0;
  // Fails if this server could not restore the tenant.
  virtual Result<std::unique_ptr<ArrivingTenant>> expect_arrival(const Move& move,
                                                                 std::string_view description) = 0;

 protected:
  ~MoveEnvironment() = default;
};

// Repeats a step on the placement records until it succeeds. Returns false if the server is stopping.
bool retry_until_success(MoveEnvironment& environment, const Move& move, absl::FunctionRef<Result<>()> step);

}  // namespace memtide
