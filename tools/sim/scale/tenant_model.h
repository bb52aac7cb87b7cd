// One simulated tenant as its tracker sees it. This class keeps the identities of its pages, and a subclass
// models its traffic and its cache. Not thread-safe.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "cluster/core/effects.h"
#include "market/curve/tenant_report.h"
#include "tools/sim/faults/cache/model_replicas.h"
#include "tools/sim/scale/run_result.h"
#include "tools/sim/scale/scenario.h"

namespace memtide::sim::scale {

inline TimePoint to_time_point(double seconds) { return TimePoint(to_duration(kWarmUpSeconds + seconds)); }

struct RemoteReads {
  double count = 0;
  double bytes = 0;
};

class TenantModel {
 public:
  explicit TenantModel(const PageFlow& flow) : flow_(flow) {}
  virtual ~TenantModel() = default;

  // Serves the traffic up to `seconds`, which never decreases. Page changes happen at the latest such time.
  void advance_to(double seconds);
  virtual TenantReport make_report() = 0;
  // Whether the cache would report at `seconds` without waiting for the tracker's next tick.
  virtual bool needs_report(double seconds) const = 0;

  void add_local_pages(std::span<const PageIndex> pages);
  // Returns the local pages beyond `page_count`.
  std::vector<PageIndex> set_target_page_count(uint32_t page_count);
  void add_remote_pages(Incarnation lender, std::span<const LeasedPage> pages);
  std::vector<LeasedPage> release_remote_pages(Incarnation lender, uint32_t page_count);
  void drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages);
  ModelReplicas& get_replicas() { return replicas_; }

  // Adds the remote hits since the previous call. Each remote page has an equal share.
  void collect_remote_reads(std::map<Incarnation, RemoteReads>& reads_by_lender);
  // The young items lost since the previous call count as misordered if `had_idle_offer`.
  void settle_lost_items(bool had_idle_offer);
  void add_to_result(size_t tenant_index, RunResult& result) const;

 protected:
  double get_seconds() const { return seconds_; }
  uint32_t get_page_count() const { return page_count_; }
  uint32_t get_remote_page_count() const { return page_count_ - static_cast<uint32_t>(local_pages_.size()); }
  void record_remote_hit(uint32_t item_bytes) {
    ++remote_reads_.count;
    remote_reads_.bytes += item_bytes;
  }
  void record_lost_item() { ++lost_item_count_; }
  // Sets the page counts. The free pages are remote as far as possible.
  CacheUsage make_usage(uint32_t free_pages, uint32_t page_limit) const;

 private:
  virtual void serve_traffic() = 0;  // Up to get_seconds().
  virtual void apply_page_count() = 0;
  virtual TenantOutcome get_outcome() const = 0;

  void apply_page_change(ptrdiff_t page_delta);

  double seconds_ = 0;
  std::vector<PageIndex> local_pages_;
  std::map<Incarnation, std::vector<LeasedPage>> remote_pages_;
  uint32_t page_count_ = 0;
  uint32_t max_lender_count_ = 0;
  RemoteReads remote_reads_;
  uint64_t lost_item_count_ = 0;
  uint64_t misordered_item_count_ = 0;
  PageFlow flow_;
  ModelReplicas replicas_;
};

}  // namespace memtide::sim::scale
