// Finds the remote items that are read far more often than the others. Moving one home leaves garbage in a
// leased page and demotes another item, so it pays only for those.
//
// Each entry counts the consecutive hits of one key, among the keys that map to it. With many remote items
// for each entry, an item of average popularity almost never gets several in a row. Not thread-safe.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

namespace memtide {

class PromotionFilter {
 public:
  // Returns true if the item should move home. `item_count` is about the tenant's.
  bool record_hit(uint64_t hash, uint64_t item_count) {
    const size_t entry_count =
        std::bit_floor(std::clamp<uint64_t>(item_count / kItemsPerEntry, 1, kMaxEntryCount));
    if (entries_.size() < entry_count) entries_.resize(entry_count);
    Entry& entry = entries_[hash & (entry_count - 1)];
    const auto fingerprint = static_cast<uint16_t>(hash >> 32);
    if (entry.fingerprint != fingerprint) entry = {fingerprint};
    return ++entry.hit_count % kHitsPerPromotion == 0;
  }

 private:
  static constexpr uint64_t kItemsPerEntry = 32;
  static constexpr uint64_t kMaxEntryCount = 4096;
  static constexpr uint16_t kHitsPerPromotion = 4;

  struct Entry {
    uint16_t fingerprint = 0;
    uint16_t hit_count = 0;
  };

  std::vector<Entry> entries_;
};

}  // namespace memtide
