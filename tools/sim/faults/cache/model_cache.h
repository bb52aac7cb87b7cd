// The pages of one simulated tenant. It follows the contract of Cache, and holds no items. Not thread-safe.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "cluster/core/effects.h"
#include "tools/sim/faults/cache/model_replicas.h"
#include "tools/sim/faults/random.h"

namespace memtide::sim {

class ModelCache {
 public:
  struct RemotePages {
    std::vector<LeasedPage> pages;
    uint32_t pending_release = 0;
  };

  void add_local_pages(std::span<const PageIndex> pages);
  void set_target_page_count(uint32_t page_count);
  void add_remote_pages(Incarnation lender, std::span<const LeasedPage> pages);
  void release_remote_pages(Incarnation lender, uint32_t page_count);
  void cancel_remote_release(Incarnation lender, uint32_t page_count);
  void drop_remote_pages(Incarnation lender, std::vector<PageIndex> pages);
  void promote_replica_pages(Incarnation lender, std::span<const LeasedPage> pages);
  // Removes all remote pages of either kind, and returns them.
  PagesByLender take_remote_pages();

  // These carry out the pending release with random pages, or at most `max_page_count` of it.
  std::vector<PageIndex> vacate_local_pages(uint32_t max_page_count, Random& random);
  std::vector<LeasedPage> vacate_remote_pages(Incarnation lender, uint32_t max_page_count, Random& random);

  const std::vector<PageIndex>& get_local_pages() const { return local_pages_; }
  // No entry is empty.
  const std::map<Incarnation, RemotePages>& get_remote_pages() const { return remote_pages_; }
  uint32_t get_local_page_count() const { return local_pages_.size(); }
  uint32_t get_remote_page_count() const;
  ModelReplicas& get_replicas() { return replicas_; }
  const ModelReplicas& get_replicas() const { return replicas_; }
  // Cumulative, without replica pages.
  uint64_t get_dropped_page_count() const { return dropped_page_count_; }

 private:
  std::vector<PageIndex> local_pages_;
  uint32_t pending_release_ = 0;
  std::map<Incarnation, RemotePages> remote_pages_;
  uint64_t dropped_page_count_ = 0;
  ModelReplicas replicas_;
};

}  // namespace memtide::sim
