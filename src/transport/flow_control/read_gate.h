// Sheds item reads while they alone overfill a link, so that they miss instead of queueing.
//
// A standing queue first stops the page transfers. Only if it outlasts them does the gate act: each late
// reply then closes it for a multiple of that reply's delay. The multiple doubles whenever the queue stands
// again, as it does when many borrowers share the link, and otherwise decays.
// Not thread-safe.
#pragma once

#include "transport/flow_control/delay_statistics.h"

namespace memtide {

class ReadGate {
 public:
  // Returns true if page transfers must stop. `has_transfers` is false if they have stopped already.
  bool record_sample(const DelaySample& sample, bool has_transfers);

  // Reads are shed before this time.
  TimePoint get_opening_time() const { return opening_time_; }

 private:
  // 0 while the gate is off.
  double get_gain(TimePoint now) const;

  StandingQueueDetector late_queue_;
  StandingQueueDetector deep_queue_;
  double gain_ = 0;  // At gain_time_.
  TimePoint gain_time_;
  TimePoint opening_time_ = TimePoint::min();
};

}  // namespace memtide
