// The measurements of one policy in one scale simulation.
#pragma once

#include <cstdint>

namespace memtide::sim::scale {

// Follows one tenant's page count.
class PageFlow {
 public:
  // `seconds` never decreases.
  void record_change(double seconds, double page_delta);

  // These cover the spike.
  double get_gained_pages() const { return gained_pages_; }
  double get_net_pages() const { return net_pages_; }
  // The pages that the tenant both gained and lost within one minute, summed over the minutes since
  // `set_reversal_start`.
  double get_reversed_pages() const;
  void set_reversal_start(double seconds) { reversal_start_seconds_ = seconds; }

 private:
  double gained_pages_ = 0;
  double net_pages_ = 0;
  double reversal_start_seconds_ = 0;
  int64_t minute_ = 0;
  double minute_gained_pages_ = 0;
  double minute_lost_pages_ = 0;
  double earlier_reversed_pages_ = 0;
};

// Reversals are counted over this last part of the spike, when the load is steady.
inline constexpr double kReversalSeconds = 300;

// All figures cover the spike.
struct RunResult {
  double misses = 0;
  double moved_pages = 0;
  double net_pages = 0;
  double reversed_pages = 0;
  double messages = 0;  // Control and gossip, sent by all servers.
  double requests = 0;
  double refused_requests = 0;
  double peak_lender_requests = 0;  // In one second.
  uint32_t max_lender_count = 0;    // Of one tenant at any time.
  double tracker_seconds = 0;       // Time spent in all trackers and in estimate_curve.

  void add_tenant(double tenant_misses, const PageFlow& flow);
};

}  // namespace memtide::sim::scale
