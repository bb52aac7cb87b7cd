// A tenant of a memtide-bench workload: an LRU cache that serves each of its requests, and the production
// curve estimator. Expired items free their memory at once, and a lost page costs the least recently used
// ones. Not thread-safe.
#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>

#include "tools/sim/scale/tracker_fleet.h"
#include "tools/workload/request_stream.h"

namespace memtide::sim::scale {

// The pages of a small tenant that hold no items: open segments, the cleaner's spare and the index's slack.
inline constexpr uint32_t kDefaultOverheadPages = 2;

class ReplayedTenant final : public TenantModel {
 public:
  // The arguments outlive the tenant. It is prefilled when it gets its first pages.
  ReplayedTenant(const bench::Workload& workload, const bench::Tenant& tenant, uint32_t overhead_pages,
                 const PageFlow& flow);

  TenantReport make_report() override;
  bool needs_report(double seconds) const override { return has_batch_ && batch_.seconds <= seconds; }

 private:
  struct Item : boost::intrusive::list_base_hook<> {
    uint32_t bytes = 0;
    UnixSeconds expiry = 0;
    float last_use_seconds = -1;  // Negative until it is stored.
    bool is_remote = false;
    bool is_unforeseen_loss = false;
  };

  void serve_traffic() override;
  void apply_page_count() override;
  TenantOutcome get_outcome() const override { return outcome_; }

  void serve_request(const bench::Request& request);
  Item& get_item(bench::KeyId key);
  void store_item(bench::KeyId key);
  void insert_item(Item& item);
  void remove_item(Item& item);
  void expire_items();
  void evict_to_capacity(bool has_lost_pages);
  uint64_t get_capacity_bytes() const;
  void record_event(bench::KeyId key, KeyEvent::Kind kind, const Item* item);

  const bench::Workload& workload_;
  const bench::Tenant& tenant_;
  const uint32_t overhead_pages_;  // Twice as many with remote pages.
  bench::RequestStream stream_;
  bench::Batch batch_;  // The next one.
  bool has_batch_;
  bool is_prefilled_ = false;
  std::deque<Item> items_;  // By key.
  // The resident items, least recently used first. All remote items are older than the local ones.
  boost::intrusive::list<Item> remote_items_;
  boost::intrusive::list<Item> local_items_;
  // For each source, its stored keys in order of expiry.
  std::vector<std::deque<std::pair<bench::KeyId, UnixSeconds>>> expiry_queues_;
  double request_seconds_ = 0;
  double max_reuse_seconds_ = 0;
  uint64_t live_bytes_ = 0;
  uint64_t local_bytes_ = 0;
  CurveEstimator estimator_;
  CacheCounters counters_;
  TenantOutcome outcome_;
};

// The result refers to `workload`.
FleetModel make_fleet_model(const bench::Workload& workload, uint32_t overhead_pages = kDefaultOverheadPages);

}  // namespace memtide::sim::scale
