#include "cache/space/flushed_segments.h"

#include <algorithm>
#include <mutex>

#include "cache/cleaner/pinned_chains.h"

namespace memtide {
namespace {

uint32_t get_share(uint32_t slot_count) {
  return static_cast<uint32_t>(PinnedChains::kMaxShare * slot_count);
}

}  // namespace

bool FlushedSegments::check_space(const SpaceSnapshot& snapshot) {
  const int64_t local_surplus = snapshot.local_surplus + snapshot.log.reclaiming_slot_count +
                                snapshot.clean_count + snapshot.pending_block_count;
  // The margin lets the inspection precede the evictions.
  const bool has_remote_space =
      snapshot.get_remote_surplus() > int64_t{snapshot.remote_reserve_count} + snapshot.max_staged_count;
  // New items can pass through the other local slots.
  const uint32_t local_factor =
      has_remote_space && snapshot.can_await_uploads() ? PinnedChains::kActiveChainFactor : 1;
  if (local_surplus < 0) local_.max_count = local_factor * get_share(snapshot.local_count);
  if (local_surplus <= int64_t{snapshot.log.head_limit} && !has_remote_space)
    remote_.max_count = get_share(snapshot.remote.page_count * store_.get_geometry().slots_per_page);
  if (local_.retained_count > local_.max_count || remote_.retained_count > remote_.max_count) return true;
  local_.max_count = remote_.max_count = kNoLimit;
  return false;
}

bool FlushedSegments::try_retain_segment(const SpaceSnapshot& snapshot, const Segment& segment) {
  const bool is_remote = segment.state == SegmentState::kRemote;
  Tier& tier = is_remote ? remote_ : local_;
  if (tier.retained_count >= tier.max_count) return false;
  // A retained remote segment delays the return of its page, so a stalled client keeps none.
  const bool serves_stalled_client = !is_remote && tier.retained_count < get_share(snapshot.local_count);
  const Usage min_usage = serves_stalled_client ? Usage::kReferenced : Usage::kRecentlyRead;
  if (find_usage(segment, snapshot.unix_now) < min_usage) return false;
  ++tier.retained_count;
  return true;
}

bool FlushedSegments::finish_inspection() {
  local_.max_count = remote_.max_count = kNoLimit;
  return local_.retained_count + remote_.retained_count > 0;
}

FlushedSegments::Usage FlushedSegments::find_usage(const Segment& segment, UnixSeconds now) const {
  Usage usage = Usage::kNone;
  if (segment.state == SegmentState::kRemote) {
    for (const DirectoryRecord& record : store_.get_log().get_directories().list_records(segment)) {
      if (record.is_chunk()) usage = std::max(usage, find_usage(segment, record.get_chain(), now));
    }
    return usage;
  }
  const char* bytes = store_.get_log().get_slot_address(segment.slot);
  for (uint32_t offset = 0; offset < segment.get_used_bytes();) {
    const Record record(bytes + offset);
    offset += record.get_size() + segment.get_tag_bytes();
    if (record.is_chunk()) usage = std::max(usage, find_usage(segment, record.get_chain(), now));
  }
  return usage;
}

// The chunk may have moved, and the chain's id may have been reused.
FlushedSegments::Usage FlushedSegments::find_usage(const Segment& segment, ChainId id,
                                                   UnixSeconds now) const {
  const Chain& chain = store_.get_chains().get_chain(id);
  if (chain.reference_count == 0) return Usage::kNone;
  const std::scoped_lock lock(store_.get_index().get_lock(chain.hash));
  const bool is_indexed = store_.find_chain_slot(chain) != nullptr;
  if (chain.reference_count <= (is_indexed ? 1 : 0) ||
      std::ranges::find(chain.chunks, segment.sequence.load(), &Chunk::sequence) == chain.chunks.end()) {
    return Usage::kNone;
  }
  return chain.has_recent_read(now) ? Usage::kRecentlyRead : Usage::kReferenced;
}

}  // namespace memtide
