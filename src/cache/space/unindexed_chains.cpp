#include "cache/space/unindexed_chains.h"

#include <algorithm>
#include <mutex>
#include <span>
#include <tuple>
#include <utility>

namespace memtide {
namespace {

// An upload that has not grown for this long has stalled.
constexpr Duration kUploadStallDuration = std::chrono::milliseconds(500);
// A longer gap between steps may be a pause of the server, during which no upload can grow.
constexpr Duration kMaxStallClockStep = std::chrono::milliseconds(100);
constexpr Duration kRefreshInterval = std::chrono::milliseconds(100);
// Bounds the mean number of chains that are examined for each eviction.
constexpr size_t kChainsPerEviction = 256;

}  // namespace

void UnindexedChains::track_progress(const SpaceSnapshot& snapshot) {
  const Duration elapsed = snapshot.now - std::exchange(step_time_, snapshot.now);
  if (!std::exchange(was_writer_waiting_, snapshot.is_writer_waiting))
    clock_ += std::min(elapsed, kMaxStallClockStep);
  if (snapshot.now < refresh_time_ + kRefreshInterval) return;
  refresh_time_ = snapshot.now;
  refresh_chains();
}

bool UnindexedChains::discard_excess(const SpaceSnapshot& snapshot) {
  if (skipped_eviction_count_++ < chains_.size() / kChainsPerEviction) return false;
  skipped_eviction_count_ = 0;
  refresh_chains();
  const std::vector<ChainId> ids = list_discardable_chains();
  if (ids.empty()) return false;
  double excess_bytes =
      -PinnedChains::kMaxShare * snapshot.capacity_count * store_.get_geometry().segment_bytes;
  for (const ChainId id : ids) excess_bytes += chains_.at(id).value_bytes;
  bool has_discarded = false;
  // The last one stays until it is due, since one value can exceed the share.
  for (const ChainId id : std::span(ids).first(ids.size() - 1)) {
    if (excess_bytes <= 0) break;
    excess_bytes -= chains_.extract(id).mapped().value_bytes;
    Chain& chain = store_.get_chains().get_chain(id);
    const std::scoped_lock lock(store_.get_index().get_lock(chain.hash));
    if (!is_unindexed(chain)) continue;
    store_.discard_chunks(chain, store_.get_maintenance_state());
    pinned_chains_.unpin_chain(chain);
    has_discarded = true;
  }
  return has_discarded;
}

void UnindexedChains::refresh_chains() {
  for (const ChainId id : store_.take_unindexed_chain_ids()) chains_[id] = {.change_time = clock_};
  absl::erase_if(chains_, [&](auto& element) {
    const Chain& chain = store_.get_chains().get_chain(element.first);
    if (chain.reference_count == 0) return true;
    const std::scoped_lock lock(store_.get_index().get_lock(chain.hash));
    if (!is_unindexed(chain)) return true;
    Progress& progress = element.second;
    const bool has_changed =
        progress.value_bytes != chain.value_bytes || progress.read_time != chain.read_time;
    progress = {chain.hash,         chain.value_bytes,  chain.read_time,
                chain.update_bytes, !chain.was_indexed, has_changed ? clock_ : progress.change_time};
    return false;
  });
}

// FlushedSegments limits the chains that a flush has reached.
bool UnindexedChains::is_unindexed(const Chain& chain) const {
  return store_.find_chain_slot(chain) == nullptr && !store_.is_lost(chain);
}

std::vector<ChainId> UnindexedChains::list_discardable_chains() const {
  std::vector<ChainId> ids;
  for (const auto& [id, progress] : chains_) {
    // A complete update waits for the server, and its refusal would remove the item.
    const bool is_complete_update =
        progress.update_bytes > 0 && progress.value_bytes == progress.update_bytes;
    if (!progress.is_upload || (!is_complete_update && clock_ - progress.change_time >= kUploadStallDuration))
      ids.push_back(id);
  }
  // Among the values that are still being read, the shortest is first.
  std::ranges::sort(ids, {}, [&](ChainId id) {
    const Progress& progress = chains_.at(id);
    return std::tuple(std::min(progress.change_time, clock_ - kUploadStallDuration), progress.value_bytes,
                      id);
  });
  return ids;
}

}  // namespace memtide
