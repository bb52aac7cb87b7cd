// Copies the used bytes of a tenant's local pages to another server in rounds, while the tenant serves. A
// round has what differs from the earlier ones. After a round during which the cache was paused, the copy is
// exact.
//
// A complete segment is copied once: while a copier exists, no expiry changes in place. The index, the
// directories and the open segments are compared with the hashes of the blocks that were last sent. So the
// requests need no tracking of changes.
//
// The copy is an *image* of consecutive pages. A page of the tenant keeps its position there until the tenant
// gives it up.
//
// One thread uses a copier, except that calls of encode_changes for different indexes can overlap.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cache/cache.h"
#include "cache/log/log.h"

namespace memtide {

class SlotCopier {
 public:
  // By the tenant's page.
  using PagePositions = absl::flat_hash_map<PageIndex, uint32_t>;

  struct LastRound {
    std::vector<std::string> changes;
    std::vector<size_t> remaining_indexes;
  };

  // The cache outlives the copier, and has no other.
  explicit SlotCopier(const Cache& cache);
  ~SlotCopier();
  SlotCopier(const SlotCopier&) = delete;
  SlotCopier& operator=(const SlotCopier&) = delete;

  // Returns the number of slots that may have changed.
  size_t start_round();
  // For apply_changes, or empty if nothing has changed. Call it once for each index below that number, and
  // apply every result.
  std::string encode_changes(size_t index);

  // As a round and all of its encode_changes, for a paused cache. The complete segments, and the other slots
  // once their changes have about `max_bytes`, are left to encode_changes, while the cache is still paused.
  LastRound start_last_round(size_t max_bytes);

  // These two are as of the start of the round.
  const PagePositions& get_page_positions() const { return positions_; }
  // It never decreases.
  uint32_t get_image_page_count() const { return positions_.size() + free_positions_.size(); }

  // `image_pages` are this server's pages, by their position. Fails for bytes outside of them.
  static Result<> apply_changes(std::string_view changes, const PageArena& arena,
                                std::span<const PageIndex> image_pages);

 private:
  // What the image holds in one slot.
  struct SentSlot {
    UsedSlot::Version version;
    std::vector<uint64_t> block_hashes;  // Empty for a complete segment.
  };

  void assign_positions(std::span<const PageIndex> pages);
  SlotIndex get_image_slot(SlotIndex slot) const;

  Log& log_;
  const Geometry geometry_;
  const uint64_t hash_seed_;
  PagePositions positions_;
  std::vector<uint32_t> free_positions_;
  std::vector<SentSlot> sent_slots_;  // By the slot in the image.
  std::vector<UsedSlot> round_;
};

}  // namespace memtide
