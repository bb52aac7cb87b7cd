// Decides the size of the index. It sizes the index for the entries that will fill the tenant's free pages.
// Where that estimate keeps falling short, as in a borrower that gains pages or with items that get smaller,
// the index grows geometrically, and gives back the excess when the growth ends. Not thread-safe.
#pragma once

#include <cstdint>
#include <limits>

#include "cache/eviction/access_event.h"
#include "cache/index/index.h"
#include "cache/maintainer/maintenance_conditions.h"

namespace memtide {

class IndexSizer {
 public:
  struct IndexState {
    eviction::EvictionEpoch epoch = 0;
    double entry_count = 0;
    uint32_t max_block_count = 0;
    // No space is made ahead for more: it would be taken from the directories of remote items.
    double max_entry_count = std::numeric_limits<double>::infinity();
    bool has_full_shard = false;  // Or an almost full one.
  };

  // `size_count` is the tenant's size in slots.
  IndexSizer(IndexGeometry geometry, uint32_t size_count)
      : geometry_(geometry), size_count_(size_count), block_count_(geometry.get_min_block_count()) {}

  // Without the enlarged shards.
  uint32_t get_block_count() const { return block_count_; }
  // Returns true if get_block_count has changed.
  bool update_block_count(const MaintenanceConditions& conditions, const IndexState& index);
  // The blocks that the index would give up with `entry_count` entries and no free pages.
  uint32_t count_excess_blocks(double entry_count) const;

  void visit_state(auto& visit) { visit(block_count_, headroom_, base_entry_count_, peak_, overflow_); }

 private:
  // The tenant when it last had more entries than ever since the index last shrank.
  struct Peak {
    void visit_state(auto& visit) { visit(time, epoch, entry_count, capacity_count); }

    TimePoint time;
    eviction::EvictionEpoch epoch = 0;
    double entry_count = 0;
    uint32_t capacity_count = 0;
  };

  // The index when it last had a full shard.
  struct Overflow {
    void visit_state(auto& visit) { visit(block_count, entry_count); }

    uint32_t block_count = 0;
    double entry_count = 0;
  };

  void track_growth(const MaintenanceConditions& conditions, const IndexState& index);
  // `fill_factor` is how many times the present entries the tenant holds once its free pages have filled.
  uint32_t choose_larger_count(const MaintenanceConditions& conditions, double entry_count,
                               double fill_factor, double max_factor);
  uint32_t choose_smaller_count(const MaintenanceConditions& conditions, double entry_count,
                                double fill_factor) const;
  // The next larger size that is worth a resize.
  uint32_t increment_block_count(uint32_t block_count) const;

  const IndexGeometry geometry_;
  const uint32_t size_count_;
  uint32_t block_count_;
  double headroom_ =
      0;  // Of the latest resize, beyond the estimate. 0 once the entries have stopped growing.
  double base_entry_count_ = 0;  // The fewest entries since the index last had enough space ahead.
  Peak peak_;
  Overflow overflow_;
};

}  // namespace memtide
