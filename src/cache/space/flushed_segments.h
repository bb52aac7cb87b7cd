// Decides which flushed segments stay for the clients that are still reading or writing a chain in them.
//
// Chains with a recent read keep their segments while no item needs the space. Otherwise the flushed segments
// of a tier are limited to PinnedChains::kMaxShare. Only the maintenance thread uses it.
#pragma once

#include <cstdint>

#include "cache/space/space_snapshot.h"
#include "cache/store/item_store.h"

namespace memtide {

class FlushedSegments {
 public:
  explicit FlushedSegments(ItemStore& store) : store_(store) {}

  // Between inspections. If it returns true, items need the space, and the next inspection frees it.
  bool check_space(const SpaceSnapshot& snapshot);
  void start_inspection() { local_.retained_count = remote_.retained_count = 0; }
  // Call once in each inspection for each complete, flushed segment. Returns false if it has to be dropped.
  bool try_retain_segment(const SpaceSnapshot& snapshot, const Segment& segment);
  // Returns true if a segment has been retained.
  bool finish_inspection();

 private:
  // In increasing precedence.
  enum class Usage : uint8_t { kNone, kReferenced, kRecentlyRead };

  static constexpr uint32_t kNoLimit = UINT32_MAX;

  struct Tier {
    uint32_t retained_count = 0;
    uint32_t max_count = kNoLimit;  // During this inspection.
  };

  Usage find_usage(const Segment& segment, UnixSeconds now) const;
  Usage find_usage(const Segment& segment, ChainId id, UnixSeconds now) const;

  ItemStore& store_;
  Tier local_;
  Tier remote_;
};

}  // namespace memtide
