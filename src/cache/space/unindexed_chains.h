// The chains that clients hold outside the index: uploads, and values that have been replaced or deleted
// during a reply. Those that will not become items may displace items only up to PinnedChains::kMaxShare of
// the tenant.
//
// Only the maintenance thread uses it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "cache/cleaner/pinned_chains.h"
#include "cache/space/space_snapshot.h"
#include "cache/store/item_store.h"

namespace memtide {

class UnindexedChains {
 public:
  UnindexedChains(ItemStore& store, PinnedChains& pinned_chains)
      : store_(store), pinned_chains_(pinned_chains) {}

  // Call in every step.
  void track_progress(const SpaceSnapshot& snapshot);
  // Call before an eviction. Returns true if it has turned the chains beyond the share into garbage.
  bool discard_excess(const SpaceSnapshot& snapshot);

 private:
  struct Progress {
    uint64_t hash = 0;
    uint32_t value_bytes = 0;
    UnixSeconds read_time = 0;
    uint32_t update_bytes = 0;
    bool is_upload = false;
    Duration change_time{};  // On `clock_`, when a change of the other members was last seen.
  };

  // Takes the new chains, and forgets those that are in the index, lost or released.
  void refresh_chains();
  // Requires the key's lock.
  bool is_unindexed(const Chain& chain) const;
  // All but the active uploads. The least recently active one is first.
  std::vector<ChainId> list_discardable_chains() const;

  ItemStore& store_;
  PinnedChains& pinned_chains_;
  absl::flat_hash_map<ChainId, Progress> chains_;
  Duration clock_{};  // Stops while a writer waits, since an upload cannot grow then.
  TimePoint step_time_;
  TimePoint refresh_time_;
  bool was_writer_waiting_ = false;
  size_t skipped_eviction_count_ = 0;
};

}  // namespace memtide
