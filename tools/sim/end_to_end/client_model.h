// One tenant's application: the benchmark's open-loop client, which verifies every value, on simulated
// connections. They are pipelined, so a get waits behind a blocked write of its connection. The client's
// machine never pauses, and its link has no limit. Not thread-safe.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "tools/bench/load/open_loop_client.h"
#include "tools/sim/end_to_end/server_model.h"

namespace memtide::sim {

struct TenantOutcome {
  bench::Counters sum_phases() const;

  std::string name;
  std::vector<bench::Counters> phases;
  std::vector<bench::LatencyHistogram> get_latencies;  // For each phase, from the gets' scheduled times.
  uint64_t wrong_values = 0;                           // Also of the prefill and the audit.

  // These five are as of the end of the phases.
  Duration longest_stall{};  // For which a connection had requests and got no reply.
  Duration blocked_time{};   // Summed over the connections. See ConnectionModel::get_blocked_time.
  Duration remote_time{};    // Likewise.
  CacheCounters counters;
  CacheUsage usage;

  // The audit reads each item that was acknowledged, is not deleted and cannot have expired.
  uint64_t audited_items = 0;
  uint64_t lost_items = 0;  // Its misses, without those of items at an unavailable lender.
};

class ClientModel {
 public:
  // The references outlive the client.
  ClientModel(EventQueue& events, const bench::Workload& workload, const bench::Tenant& tenant,
              ServerModel& server, Duration timeout);

  // Call each of these three once, in this order, and then run the events until is_finished.
  void start_prefill();
  void start_phases();
  void start_audit();
  bool is_finished() const { return client_.is_finished(); }
  // Of the connections that are waiting now.
  Duration get_current_stall() const;

  void record_end_of_phases();
  TenantOutcome take_outcome();

 private:
  struct Connection {
    bench::CacheAsideSession& session;
    ConnectionModel* server_side = nullptr;
    std::string input;
    TimePoint wait_start_time = TimePoint::max();  // The latest reply, or the first request after none.
    bool is_fill_timer_armed = false;
  };

  void resume_sending();
  void receive_replies(Connection& connection, const std::string& bytes);
  void schedule_fills(Connection& connection);
  uint64_t count_unavailable_misses() const;

  EventQueue& events_;
  const TimePoint start_time_;
  bench::Tenant tenant_;  // A copy, so that the audit can turn fills off.
  const Cache& cache_;
  std::vector<bench::PhaseLatencies> get_latencies_;
  bench::OpenLoopClient client_;
  std::deque<Connection> connections_;
  bool is_timer_armed_ = false;
  Duration longest_stall_{};
  uint64_t unavailable_misses_before_audit_ = 0;
  TenantOutcome outcome_;
};

}  // namespace memtide::sim
