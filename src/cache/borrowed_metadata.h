// Keeps the heap memory that describes a tenant's borrowed pages and chains within the server's memory limit.
// A tenant has an allowance of its own, and takes the rest from the server's MetadataBudget. The tables of
// segments and chains never shrink, so each is charged at its peak.
//
// Thread-safe, except that only the maintenance thread calls evict_excess_chains.
#pragma once

#include <cstdint>
#include <mutex>

#include "base/random_engine.h"
#include "cache/store/item_store.h"

namespace memtide {

class BorrowedMetadata {
 public:
  explicit BorrowedMetadata(ItemStore& store)
      : store_(store), budget_(*store.get_options().metadata_budget) {}
  ~BorrowedMetadata() { budget_.used_bytes -= shared_bytes_; }
  BorrowedMetadata(const BorrowedMetadata&) = delete;
  BorrowedMetadata& operator=(const BorrowedMetadata&) = delete;

  void set_allowance_bytes(uint64_t byte_count);
  void record_page_count(uint32_t remote_page_count);
  // The most remote pages that can be described, with items like the present ones.
  uint32_t get_max_page_count() const;
  // Lowers `max_remote_pages` to that, and to what the index and the directories can cover in the local
  // pages. Raises `min_local_pages` to what they need for the present remote pages.
  void apply_limits(CacheUsage& usage) const;
  // Pages can fill with more chains than was expected when they were borrowed. Returns true if it has work
  // left.
  bool evict_excess_chains();

  void visit_state(auto& visit) { visit(allowance_bytes_, page_table_bytes_, chain_bytes_); }
  void finish_restore() { set_allowance_bytes(allowance_bytes_); }

 private:
  uint64_t get_bytes_per_page() const;
  // The chains' metadata, less the usual amount for the tenant's own size.
  uint64_t estimate_chain_bytes() const;
  bool evict_sampled_chain();
  // These require the mutex.
  uint64_t get_max_bytes() const;
  void update_shared_bytes();

  ItemStore& store_;
  MetadataBudget& budget_;

  // Maintenance only.
  uint64_t checked_bytes_ = 0;  // Of all chains, when they last fitted.
  RandomEngine engine_{store_.get_options().secret};

  mutable std::mutex mutex_;
  uint64_t allowance_bytes_ = 0;
  uint64_t page_table_bytes_ = 0;
  uint64_t chain_bytes_ = 0;
  uint64_t shared_bytes_ = 0;  // The part of those two that is beyond the allowance.
};

}  // namespace memtide
