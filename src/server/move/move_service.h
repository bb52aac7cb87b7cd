// Runs both sides of this server's moves, with real sockets and caches. Each has a thread of its own.
//
// Thread-safe, but no method may be called on the control thread or on a worker.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>

#include "admin/usage/usage_recorder.h"
#include "base/system/unique_descriptor.h"
#include "migration/move/move_destination.h"
#include "migration/move/move_source.h"
#include "server/control_loop.h"

namespace memtide {

class MoveService final : private MoveEnvironment {
 public:
  // Starts to accept other servers' moves. The references outlive the service.
  MoveService(ControlLoop& control, PlacementHost& host, UsageRecorder& usage, Duration lease_term);
  // Calls cancel, and waits for its threads. Requires that no move_tenant is running.
  ~MoveService();
  MoveService(const MoveService&) = delete;
  MoveService& operator=(const MoveService&) = delete;

  // As MoveSource::move_tenant. It chooses the id.
  Result<MoveSummary> move_tenant(Move move);
  // As in MoveDestination, but it returns at once.
  void resolve_arrival(Move move);
  // Makes the present and all later moves fail soon. An undecided arrival keeps its record.
  void cancel();

 private:
  Timeouts get_timeouts() const override { return timeouts_; }
  ClockReading read_clock() const override {
    return {Clock::now().time_since_epoch(), get_precise_unix_time()};
  }
  bool sleep_for(Duration duration) override;
  Result<std::unique_ptr<MoveChannel>> connect_peer(const std::string& address) override;
  Result<std::unique_ptr<DepartingTenant>> start_departure(const Move& move,
                                                           Incarnation destination) override;
  Result<std::unique_ptr<ArrivingTenant>> expect_arrival(const Move& move,
                                                         std::string_view description) override;

  // On the control thread.
  std::unique_ptr<MoveChannel> make_channel(TcpSocket& socket, const PeerSession& session) const;
  void serve_connection(MoveChannel& channel);
  void start_thread(std::function<void()> task);

  ControlLoop& control_;
  UsageRecorder& usage_;
  const Timeouts timeouts_;
  const UniqueDescriptor stop_event_;
  MoveSource source_;
  MoveDestination destination_;
  std::mutex mutex_;
  std::list<std::future<void>> threads_;
};

}  // namespace memtide
