// Servers that run MoveSource and MoveDestination on a model of a tenant, a disk and a network, in virtual
// time. Each call of the protocol into its environment is a step, before and after which a client writes, the
// invariants are checked, and a fault can strike.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "migration/move/move_source.h"
#include "tests/move/serial_scheduler.h"

namespace memtide {

enum class MoveFault : uint8_t { kKill, kPause, kPartition, kReset, kDiskError };
inline constexpr std::array kMoveFaults{MoveFault::kKill, MoveFault::kPause, MoveFault::kPartition,
                                        MoveFault::kReset, MoveFault::kDiskError};

class MoveSimulation {
 public:
  static constexpr size_t kServerCount = 3;
  static constexpr int kMaxRaiseCount = 2;  // Of a channel's minimum rate.

  struct PlannedFault {
    MoveFault kind = MoveFault::kKill;
    size_t server = 0;
  };
  struct Counts {
    uint32_t kill_count = 0;
    uint32_t warm_arrival_count = 0;
    uint32_t empty_arrival_count = 0;
    uint32_t discarded_count = 0;       // Of the arrivals that had been recorded.
    uint32_t queried_commit_count = 0;  // Commits that were sent in answer to a query.
  };

  // Server 0 has the tenant. `faults` strike at their steps.
  MoveSimulation(uint64_t seed, std::map<uint32_t, PlannedFault> faults);
  ~MoveSimulation();
  MoveSimulation(const MoveSimulation&) = delete;
  MoveSimulation& operator=(const MoveSimulation&) = delete;

  // Waits for the source's result. Fails at once unless the source serves the tenant, and is in no move.
  Result<MoveSummary> move_tenant(size_t source, size_t destination);
  void sleep_for(Duration duration);
  // Each round exceeds the pause timeout until the channel's minimum rate has been raised `count` times.
  void set_required_raise_count(int count) { required_raise_count_ = count; }
  // Cancels the further faults, and waits until every server is up and idle. One must then serve, and no
  // other may hold pages or an undecided record. Without a kill, it must have every item.
  void heal_fleet();

  std::optional<size_t> find_serving_server() const;
  uint32_t get_step_count() const { return step_count_; }
  const Counts& get_counts() const { return counts_; }
  // The first broken invariant, or empty.
  const std::string& get_violation() const { return violation_; }

 private:
  class Process;
  class Channel;
  class Departure;
  class Arrival;

  // The version of each key's value. 0 is a miss.
  using Items = std::array<uint64_t, 4>;

  struct Disk {
    bool is_home = false;  // Unless it has a departure.
    std::optional<MoveId> departure;
    std::optional<Move> arrival;
  };
  struct Server {
    Disk disk;
    std::shared_ptr<Process> process;
    TimePoint partition_end_time;
    uint32_t disk_error_count = 0;  // Of the next writes.
  };
  // One direction of a connection.
  struct Pipe {
    std::deque<std::pair<MoveFrameType, std::string>> frames;
    bool is_closed = false;
    size_t sender = 0;
    size_t receiver = 0;
  };

  void start_server(size_t index);
  void run_step();
  void inject_fault(PlannedFault fault);
  void run_client();
  void require(bool condition, std::string_view violation);
  bool is_connected(size_t first, size_t second) const;
  Duration draw_duration(Duration max_duration) { return max_duration * (random_() % 1000) / 1000; }

  std::mt19937_64 random_;
  std::map<uint32_t, PlannedFault> faults_;
  std::array<Server, kServerCount> servers_;
  std::vector<std::weak_ptr<Pipe>> pipes_;
  Items latest_items_{};
  uint64_t last_version_ = 0;
  std::optional<std::string> lease_ticket_;  // Committed, and not claimed.
  uint32_t step_count_ = 0;
  int required_raise_count_ = 0;
  TimePoint heal_time_;
  Counts counts_;
  std::string violation_;
  SerialScheduler scheduler_;
};

}  // namespace memtide
