// Sheds item reads while they alone overfill a link, so that they miss instead of queueing.
//
// A standing queue first stops the page transfers. If it outlasts them, the gate closes once, for as long as
// that queue needs to drain. A delay that is the same afterwards is that of a longer path, and one that stays
// away was a stall. Only if the queue grows or returns does the gate turn on: each late reply then closes it
// for a multiple of that reply's delay. The multiple doubles whenever the queue stands again, as it does when
// many borrowers share the link, and otherwise decays until the gate is off. Not thread-safe.
#pragma once

#include "transport/flow_control/longer_path_detector.h"

namespace memtide {

class ReadGate {
 public:
  struct SheddingDecision {
    bool has_standing_queue = false;
    bool needs_link = false;  // The reads that it admits probably fill the link.
    std::optional<LongerPathDetector::Change> path_change;  // The gate is then off.
  };

  // `has_transfers` is false if they have stopped already.
  SheddingDecision record_sample(const DelaySample& sample, bool has_transfers);

  // Reads are shed before this time.
  TimePoint get_opening_time() const { return opening_time_; }

 private:
  // 0 while the gate is off.
  double get_gain(TimePoint now) const;
  // Whether a queue that stands now is the return of the one that was drained last.
  bool follows_drain(const DelaySample& sample) const;
  void handle_standing_queue(const DelaySample& sample, bool has_transfers);
  void close_gate(const DelaySample& sample, Duration duration);

  StandingQueueDetector late_queue_;
  StandingQueueDetector deep_queue_;
  LongerPathDetector longer_path_;
  double gain_ = 0;  // At gain_time_.
  TimePoint gain_time_;
  TimePoint success_time_ = TimePoint::min();  // Of the latest timely reply while the gate was on.
  TimePoint change_time_;  // Only requests that left later show the effect of the latest change.
  // Of the latest single closure, which drains this borrower's part of a queue.
  TimePoint drain_start_time_ = TimePoint::min();
  TimePoint drain_end_time_ = TimePoint::min();
  Duration drain_delay_{};  // Of the sample that began it.
  TimePoint opening_time_ = TimePoint::min();
};

}  // namespace memtide
