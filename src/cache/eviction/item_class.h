// The class of an item: a summary of its access history that fits in its index entry. The eviction policy
// learns one lifetime for each class and size. A class implies no lifetime by itself.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace memtide::eviction {

using ItemClass = uint8_t;
inline constexpr int kItemClassBits = 3;
inline constexpr int kItemClassCount = 1 << kItemClassBits;

// Classes of items that have not been read since they were stored.
inline constexpr ItemClass kWritten = 0;      // A new key, without a preceding miss.
inline constexpr ItemClass kFilled = 1;       // A new key, after a miss.
inline constexpr ItemClass kRefilled = 2;     // A recently evicted key, after a miss.
inline constexpr ItemClass kOverwritten = 3;  // Replaced an unread item, or a recently evicted one.
inline constexpr ItemClass kUpdated = 4;      // Replaced an item that had been read.
// Classes of items that have been read.
inline constexpr ItemClass kReadAtOnce = 5;  // Only in the epoch of its store, as by the same request.
inline constexpr ItemClass kReadLater = 6;   // In one later epoch.
inline constexpr ItemClass kReadOften = 7;   // In several later epochs.

// True for the unread classes other than fills.
constexpr bool is_unread_write(ItemClass item_class) {
  return item_class == kWritten || item_class == kOverwritten || item_class == kUpdated;
}

// What the cache knows about a key when it stores an item.
struct WriteHistory {
  std::optional<ItemClass> replaced_class;  // The class of the key's previous item, if it has one.
  bool was_evicted = false;                 // The index has a ghost of the key.
  bool follows_miss = false;                // A get of the key missed recently.
};

constexpr ItemClass classify_write(const WriteHistory& history) {
  if (history.replaced_class) return *history.replaced_class >= kUpdated ? kUpdated : kOverwritten;
  if (history.follows_miss) return history.was_evicted ? kRefilled : kFilled;
  return history.was_evicted ? kOverwritten : kWritten;
}

// `is_new_epoch` is whether the item's previous access was in an earlier epoch. Further hits within one epoch
// do not change the class, so they need not write to the index.
constexpr ItemClass classify_hit(ItemClass item_class, bool is_new_epoch) {
  if (!is_new_epoch) return std::max(item_class, kReadAtOnce);
  return item_class < kReadLater ? kReadLater : kReadOften;
}

}  // namespace memtide::eviction
