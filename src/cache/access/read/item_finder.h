// Finds the item of a prepared operation's key, in either tier. Each search sets `item` if the state of its
// result is kFound. Not thread-safe.
#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <string_view>

#include "cache/access/read/chain_reader.h"
#include "cache/access/read/remote_reader.h"
#include "cache/command/commands.h"

namespace memtide {

class ItemFinder {
 public:
  ItemFinder(const AccessContext& context, RemoteReader& remote_reader, ChainReader& chain_reader)
      : context_(context),
        store_(context.store),
        remote_reader_(remote_reader),
        chain_reader_(chain_reader) {}

  // Without the key's lock, the state can be kNeedsLock, and kAbsent is not certain.
  Lookup find_item(const Operation& operation, bool is_locked, Item& item);
  // Likewise, without the operation's hints.
  Lookup search_buckets(const Operation& operation, bool is_locked, Item& item);
  // Takes the key's lock only if the result needs it.
  Lookup find_item_unlocked(const Operation& operation, Item& item);
  // Returns the entry in the operation's `likely_slot` and sets `item`, if it is a local record with the
  // operation's key, and is immutable or `accepts_mutable` is set. Otherwise returns an empty entry.
  IndexEntry find_likely_item(const Operation& operation, bool accepts_mutable, Item& item) const;
  // True if no entry has the key's tag, and no writer can have moved one past the search.
  bool is_certain_miss(const Operation& operation) const;

 private:
  // Saves the call of memcmp for keys of the usual lengths.
  [[gnu::always_inline]] static bool are_keys_equal(std::string_view first, std::string_view second) {
#ifdef __SSE2__
    if (const size_t size = first.size(); size == second.size() && size >= 16 && size <= 32) {
      const auto compare_at = [&](size_t offset) {
        return _mm_cmpeq_epi8(_mm_loadu_si128(reinterpret_cast<const __m128i*>(first.data() + offset)),
                              _mm_loadu_si128(reinterpret_cast<const __m128i*>(second.data() + offset)));
      };
      return _mm_movemask_epi8(_mm_and_si128(compare_at(0), compare_at(size - 16))) == 0xFFFF;
    }
#endif
    return first == second;
  }

  const AccessContext& context_;
  ItemStore& store_;
  RemoteReader& remote_reader_;
  ChainReader& chain_reader_;
};

[[gnu::always_inline]] inline IndexEntry ItemFinder::find_likely_item(const Operation& operation,
                                                                      bool accepts_mutable,
                                                                      Item& item) const {
  if (operation.likely_slot == nullptr || store_.get_index().get_layout_version() != context_.layout_version)
    return {};
  const IndexEntry entry = operation.likely_slot->load_entry();
  const char* segment = store_.get_log().get_address(entry.segment);  // Null also for an empty entry.
  if (segment == nullptr) return {};
  const Record record(segment + store_.get_geometry().get_offset(entry));
  if (!are_keys_equal(record.get_key(), operation.key) || (!accepts_mutable && record.is_mutable()))
    return {};
  record.decode_item(item);
  return entry;
}

[[gnu::always_inline]] inline Lookup ItemFinder::find_item(const Operation& operation, bool is_locked,
                                                           Item& item) {
  const IndexEntry entry = find_likely_item(operation, is_locked && is_overwrite(operation), item);
  if (entry.is_empty()) return search_buckets(operation, is_locked, item);
  return {.state = item.is_expired(context_.unix_now) ? Lookup::State::kExpired : Lookup::State::kFound,
          .slot = operation.likely_slot,
          .entry = entry};
}

inline bool ItemFinder::is_certain_miss(const Operation& operation) const {
  const ShardLock& lock = store_.get_index().get_lock(operation.hash);
  const uint32_t version = lock.get_version();
  return version % 2 == 0 && !store_.get_index().find_candidates(operation.hash).find_next() &&
         lock.get_version() == version;
}

}  // namespace memtide
