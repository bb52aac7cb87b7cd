// Decides what a tenant's maintenance does next. It is a pure function, so it holds the whole order of
// precedence, and a test can state any situation as a SpaceSnapshot.
#pragma once

#include <bitset>
#include <cstdint>

#include "base/statistics/cache_statistics.h"
#include "cache/space/space_snapshot.h"

namespace memtide {

enum class JobKind : uint8_t {
  kNone,
  kAwaitLentPages,  // Instead of an eviction.
  kDropCleanCopy,
  kUpload,
  kMove,  // Of a segment in a leased page that is being released, to another one.
  kExpire,
  kCompress,
  kCompactRemote,
  kEvictRemote,
  // These copy items to local slots.
  kKeepReadItems,  // Of a clean copy, which is then dropped.
  kCompactLocal,
  kDemote,
  kEvictLocal,
  kFetchGarbage,   // Compacts a remote segment without a free leased slot.
  kFetchReleased,  // Like kMove, without a free leased slot.
  kCount,
};

using JobKinds = std::bitset<static_cast<size_t>(JobKind::kCount)>;

struct JobPlan {
  JobKind kind = JobKind::kNone;
  // Of kCompactRemote. Its sources are the first of Findings::remote_garbage_shares.
  uint32_t source_count = 0;
  uint32_t output_count = 0;
  // Of kDemote: it restores the reserve, and is no write-behind. Of kCompress: it stands in for an eviction.
  bool is_required = false;
};

// A segment with this share of garbage is compacted even if no space is needed, so that the memory shows as
// free.
inline constexpr double kIdleGarbageShare = 1.0 / 2;
// With spare CPU and link, a segment with its tier's share is compacted before any live item is evicted.
inline constexpr double kMinLocalGarbageShare = CacheUsage::kMaxGarbageShare / 4;
inline constexpr double kMinRemoteGarbageShare = CacheUsage::kMaxGarbageShare / 2;

// If false, the plan depends on Findings only for garbage beyond kIdleGarbageShare.
bool needs_space(const SpaceSnapshot& snapshot);

// Returns none of `refused_kinds`, which have lacked a segment, a buffer or a link's window.
JobPlan plan_next_job(const SpaceSnapshot& snapshot, JobKinds refused_kinds = {});

}  // namespace memtide
