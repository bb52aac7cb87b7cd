// Replaces local items by compressed copies in survivor segments. The originals become garbage, which the
// cleaner frees. A copy commits under the key's lock, and only if the index still refers to its original, so
// it never undoes a write or a move.
//
// An object serves one step of one thread, within a read section.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cache/codec/compression_backoff.h"
#include "cache/maintainer/maintenance_conditions.h"
#include "cache/store/item_store.h"

namespace memtide {

class ItemCompressor {
 public:
  struct Backoffs {
    void visit_state(auto& visit) { visit(plain, outdated); }

    CompressionBackoff plain;
    CompressionBackoff outdated;  // For values that use a retired dictionary, or none.
  };

  ItemCompressor(ItemStore& store, ThreadState& state, const MaintenanceConditions& conditions,
                 Backoffs& backoffs);

  // `record` is at `offset` of the complete local `segment`. A chain is compressed at its first or last
  // chunk. Returns false if it needs a slot and none is free.
  bool compress_record(const Segment& segment, uint32_t offset, Record record);

  // The plain bytes that have gone through zstd.
  size_t get_attempted_bytes() const { return attempted_bytes_; }
  // Of the values that were plain.
  const WriteTotalsBySize& get_totals() const { return totals_; }

 private:
  // An item, as the index referred to it when its value was read.
  struct Source {
    uint64_t hash = 0;
    IndexEntry entry{};
    std::string_view value;  // As stored.
    bool is_compressed = false;
  };

  bool compress_chain(Chain& chain, Record chunk);
  // `frame` is absent for a plain value.
  bool should_attempt(size_t stored_bytes, const std::optional<ValueFrame>& frame);
  bool compress_source(const Source& source);
  // Returns the new stored form, if it is worth a copy.
  std::optional<std::string_view> make_frame(const Source& source);
  bool has_spare_dictionary_ids() const;
  void count_value(size_t plain_bytes, size_t stored_bytes);

  // These return false if no slot is free.
  bool write_frame(const Source& source, std::string_view frame);
  bool write_chain(const Source& source, std::string_view key, std::string_view frame,
                   const Placement& placement);
  bool open_segment(const Placement& placement, uint32_t min_bytes);

  // These require the key's lock.
  // Returns null if the item has changed, or a client holds its chain. Otherwise sets `item`, but for its
  // value.
  IndexSlot* find_source(const Source& source, Item& item) const;
  void commit_entry(const Source& source, IndexSlot& slot, IndexEntry target);

  ItemStore& store_;
  ThreadState& state_;
  const MaintenanceConditions& conditions_;
  Backoffs& backoffs_;
  const EvictionTime time_;
  size_t attempted_bytes_ = 0;
  WriteTotalsBySize totals_{};
  std::unique_ptr<char[]> chain_bytes_;
  std::string plain_bytes_;
};

}  // namespace memtide
