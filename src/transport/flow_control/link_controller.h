// The one owner of flow control on the link from this borrower to one lender. From the round trips of all
// its connections it decides how fast pages move, which reads are shed, how long a get waits, and when the
// cache and the market should use other lenders. See journal/flow-control.md.
//
// A round trip counts only time in the network: both servers take arrival times from their kernels, and the
// lender reports how long it held each request. So a busy CPU is never taken for a full link, and a full link
// is seen wherever it is, also at the borrower. All limits are proportional to `read_timeout`.
//
// Thread-safe. It performs no I/O and reads no clock.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "base/statistics/lender_event.h"
#include "memory/page_io.h"
#include "transport/flow_control/page_io_settings.h"
#include "transport/flow_control/read_gate.h"
#include "transport/flow_control/read_hedging.h"
#include "transport/flow_control/transfer_pacer.h"

namespace memtide {

struct RoundTrip {
  TimePoint send_time;
  TimePoint arrival_time;
  Duration hold_time{};  // At the lender.

  Duration get_network_time() const {
    return std::max(arrival_time - send_time - hold_time, Duration::zero());
  }
};

class LinkController {
 public:
  // In read timeouts, the most that one suspicion or one late probe adds to the lender's recent outages.
  static constexpr int kMaxOutageTimeouts = 4;

  struct TransferAllowance {
    size_t chunk_bytes = 0;  // 0 while the window is full.
    Duration gap{};          // After the previous chunk.
  };

  // `lender` must exist during each call of a method. `on_event` is called with a lock held.
  LinkController(Lender& lender, const PageIoSettings& settings, std::function<void(LenderEvent)> on_event)
      : lender_(lender), settings_(settings), on_event_(std::move(on_event)) {}

  void record_read(const RoundTrip& round_trip);
  // A connection with unanswered reads has received bytes after `silence`.
  void record_progress(Duration silence, TimePoint now);
  // Such a connection has received nothing for `silence`, which exceeds get_hedge_delay.
  void record_silence(Duration silence);
  // `unanswered_bytes` includes the chunk.
  void record_chunk(const RoundTrip& round_trip, size_t unanswered_bytes);
  // The lender has served no reads during the last `duration`, while this server was running.
  void record_outage(Duration duration, TimePoint now);
  // A suspicion has ended after `duration` of this server's running time. One alone makes no lender slow.
  void record_suspicion(Duration duration, TimePoint now);
  // Transfers are waiting for the link, or the lender has missed the read deadline.
  void record_lag(TimePoint now);
  // Transfers are waiting for `max_bandwidth`.
  void record_throttling(TimePoint now);

  bool admits_reads(TimePoint now) const { return now >= opening_time_.load(std::memory_order_relaxed); }
  // How long a get may wait without progress: twice the longest recent silence, at least a sixth of
  // `read_timeout`, and all of it while little is known.
  Duration get_read_deadline() const;
  // After this silence, reads are hedged: the p99 of their round trips, and at least a timer's precision.
  Duration get_hedge_delay() const;
  // A shorter silence is neither a lost segment nor an outage.
  Duration get_probe_timeout() const;
  TransferAllowance get_transfer_allowance(size_t unanswered_bytes) const;
  // See TransferBacklog::max_bytes.
  size_t get_max_backlog_bytes() const;
  // Transfers that make no progress for this long are better repeated at another lender.
  Duration get_stall_timeout() const;

 private:
  Duration get_time_scale() const;
  DelaySample measure_delay(const RoundTrip& round_trip);
  void apply_sample(const DelaySample& sample);
  void publish_latency();
  void add_outage(Duration duration, TimePoint end_time);

  Lender& lender_;
  const PageIoSettings& settings_;
  const std::function<void(LenderEvent)> on_event_;
  std::atomic<TimePoint> opening_time_{TimePoint::min()};  // A copy of the gate's.

  mutable std::mutex mutex_;
  BaseRoundTrip base_round_trip_;
  JitterEstimator jitter_;
  TransferPacer pacer_;
  ReadGate gate_;
  LatencyEstimator latency_;
  TimePoint last_chunk_time_;
  TimePoint next_congestion_event_time_;
  RecentExtremum<std::greater<>> longest_silence_;
  uint64_t progress_count_ = 0;
  Duration recent_outage_{};  // Decayed to outage_end_time_.
  TimePoint outage_end_time_;
  std::optional<TimePoint> long_suspicion_end_time_;
};

}  // namespace memtide
