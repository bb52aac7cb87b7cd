// Carries out a Decision on the log and the index. An attempt holds the key's lock and never waits: it
// reports what it lacks, and prepare_retry gets that without the lock. Not thread-safe.
#pragma once

#include <functional>

#include "cache/access/read/item_finder.h"
#include "cache/access/write/value_copier.h"

namespace memtide {

enum class WriteStatus : uint8_t {
  kDone,
  kRepeat,  // The operation starts again.
  kNeedsSegment,
  kNeedsIndexSlot,
  kNeedsCopy,  // See ValueCopier.
  kNeedsWait,  // The operation starts again after the next step of maintenance.
  kNeedsRead,  // Of a part of the partial value.
};

// One attempt to store an item.
struct Write {
  const Operation& operation;
  const Lookup& lookup;
  Decision& decision;
  bool may_evict_entry = false;
  // It stores no new item, and copies a chain although its value stays the same.
  bool is_promotion = false;
  Placement placement;  // With kNeedsSegment.
  uint32_t record_bytes = 0;
  IndexEntry entry{};  // As committed, with kDone.
};

class ItemWriter {
 public:
  ItemWriter(const AccessContext& context, ItemFinder& finder, ValueCopier& copier)
      : context_(context), store_(context.store), thread_(context.thread), finder_(finder), copier_(copier) {}

  // See CacheAccess::set_reservation_hook.
  void set_reservation_hook(const std::function<void()>* hook) { reservation_hook_ = hook; }

  // These require the key's lock.
  WriteStatus write_item(Write& write);
  // For `md I` of an unavailable record. Returns false if the directories cannot take the mark.
  bool try_mark_stale(const Operation& operation, const Lookup& lookup);
  // Removes the key's entry, if it has one. `cause` applies unless the item has expired or is lost.
  void remove_entry(const Operation& operation, const Lookup& lookup, Cause cause);

  // Gets what a write lacks, under no lock. Returns kOk if the operation can be repeated at once.
  Status prepare_retry(Write& write, WriteStatus status);

 private:
  WriteStatus write_record(Write& write, IndexSlot& slot, IndexEntry entry);
  // Returns false if the key's record cannot take the item.
  bool try_overwrite_record(Write& write);
  WriteStatus write_chain(Write& write, IndexSlot& slot, IndexEntry entry);
  WriteStatus extend_chain(Write& write, IndexSlot& slot, IndexEntry entry);
  // What the write's copy needs next, if it is incomplete.
  WriteStatus examine_copy(Write& write);
  // Ends a write whose streamed value is no longer readable, and changes its decision.
  WriteStatus finish_lost_partial_value(Write& write);
  IndexSlot* find_slot(const Write& write);
  uint64_t take_cas_token(uint64_t hash);
  void assign_cas_token(const Write& write);
  void commit_entry(Write& write, IndexSlot& slot, IndexEntry entry);
  // Takes the key's lock, removes the key, and returns kOutOfMemory.
  Status fail_write(const Operation& operation);

  const AccessContext& context_;
  ItemStore& store_;
  ThreadState& thread_;
  ItemFinder& finder_;
  ValueCopier& copier_;
  const std::function<void()>* reservation_hook_ = nullptr;
};

}  // namespace memtide
