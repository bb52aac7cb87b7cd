// The measurements of one policy in one scale simulation.
#pragma once

#include <cstdint>
#include <vector>

namespace memtide::sim::scale {

// Reversals are counted over this last part of a run, when the load is steady.
inline constexpr double kReversalSeconds = 300;

// Follows one tenant's page count from `start_seconds` on.
class PageFlow {
 public:
  PageFlow(double start_seconds, double end_seconds)
      : start_seconds_(start_seconds), reversal_start_seconds_(end_seconds - kReversalSeconds) {}

  // `seconds` never decreases.
  void record_change(double seconds, double page_delta);

  double get_gained_pages() const { return gained_pages_; }
  double get_net_pages() const { return net_pages_; }
  // The pages that the tenant both gained and lost within one minute, summed over the last kReversalSeconds.
  double get_reversed_pages() const;

 private:
  double start_seconds_;
  double reversal_start_seconds_;
  double gained_pages_ = 0;
  double net_pages_ = 0;
  int64_t minute_ = 0;
  double minute_gained_pages_ = 0;
  double minute_lost_pages_ = 0;
  double earlier_reversed_pages_ = 0;
};

struct TenantOutcome {
  double misses = 0;
  // Those on items that it lost after they had been unused for longer than idle_age, and than any item that
  // the tenant had read until then.
  double unforeseen_misses = 0;
  // Items younger than idle_age that it lost from its own size while a server kept offering idle pages.
  double misordered_items = 0;
};

// All figures cover the measured period.
struct RunResult {
  double misses = 0;
  double moved_pages = 0;
  double net_pages = 0;
  double reversed_pages = 0;
  double messages = 0;  // Control and gossip, sent by all servers.
  double requests = 0;
  double refused_requests = 0;
  double peak_lender_requests = 0;  // In one second, with those for replicas.
  double replica_requests = 0;
  double peak_replica_requests = 0;
  // Summed over the seconds.
  double remote_pages = 0;
  double replica_pages = 0;
  double largest_lease_pages = 0;  // Of each tenant.
  uint32_t max_lender_count = 0;   // Of one tenant at any time.
  double tracker_seconds = 0;      // Time spent in all trackers and in estimate_curve.

  std::vector<TenantOutcome> tenants;  // In the order of the model.

  void add_tenant(const TenantOutcome& outcome, const PageFlow& flow);
};

}  // namespace memtide::sim::scale
