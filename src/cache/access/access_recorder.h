// Tells the statistics, the eviction policy and the miss ratio curve what each operation has done. It changes
// no item, only an entry's history. Not thread-safe.
#pragma once

#include "cache/access/access_context.h"
#include "cache/access/lookup.h"
#include "cache/command/commands.h"
#include "market/curve/curve_estimator.h"

namespace memtide {

inline bool was_read(IndexEntry entry) { return entry.item_class >= eviction::kReadAtOnce; }

class AccessRecorder {
 public:
  explicit AccessRecorder(const AccessContext& context)
      : context_(context), store_(context.store), thread_(context.thread) {}
  // Passes on the batch's events. Call it outside the read section.
  void flush_events();

  // For a completed command. With Action::kWrite, `written_entry` is the key's new entry.
  void record_command(const Operation& operation, const Lookup& lookup, const Decision& decision,
                      IndexEntry written_entry);

  // The parts of that for a retrieval.
  void record_hit(const Operation& operation, const Lookup& lookup, const Item& item);
  void record_miss(const Operation& operation);
  void count_miss_cause(const Operation& operation, Cause known_cause);

 private:
  void count_command(const Operation& operation, const Lookup& lookup, const Decision& decision);
  // The miss of a conditional update, or its hit if it has written nothing.
  void record_update(const Operation& operation, const Lookup& lookup, const Decision& decision);
  void record_write(const Operation& operation, const Lookup& lookup, const Decision& decision,
                    IndexEntry written_entry);
  void record_event(const Operation& operation, KeyEvent::Kind kind, const Item* item, IndexEntry entry,
                    uint32_t unread_bytes = 0, bool is_overwrite = false);

  const AccessContext& context_;
  ItemStore& store_;
  ThreadState& thread_;
};

// `item` is null for a miss or a delete. `entry` is empty if the operation has not changed its class or
// epoch.
[[gnu::always_inline]] inline void AccessRecorder::record_event(const Operation& operation,
                                                                KeyEvent::Kind kind, const Item* item,
                                                                IndexEntry entry, uint32_t unread_bytes,
                                                                bool is_overwrite) {
  // A plain value counts with the size that it will have when memory is short. The curve decides which pages
  // are sold, so it counts only on a saving that is certain.
  size_t value_bytes = 0;
  size_t uncertain_bytes = 0;
  if (item != nullptr) {
    value_bytes = item->get_value_bytes();
    if (!item->is_compressed) value_bytes = store_.get_compressor().estimate_stored_bytes(value_bytes);
    if (!store_.get_compressor().has_current_estimates() ||
        (item->chain != nullptr && item->chain->has_recent_append(context_.unix_now)))
      uncertain_bytes = item->get_value_bytes() - value_bytes;
    value_bytes += unread_bytes;
  }
  const bool is_curve_sample = store_.get_estimator().is_sampled(operation.hash) ||
                               (item != nullptr && store_.get_estimator().is_sampled_by_size(
                                                       operation.hash, value_bytes + uncertain_bytes));
  const bool concerns_policy = item == nullptr || !entry.is_empty();
  if (!is_curve_sample && !concerns_policy) return;
  const uint32_t item_bytes =
      item != nullptr ? Record::get_encoded_size(*item, value_bytes) + kIndexBytesPerEntry : 0;
  const UnixSeconds expiry = item != nullptr ? item->expiry : 0;
  if (is_curve_sample) {
    const bool follows_miss =
        kind == KeyEvent::Kind::kStore && !is_overwrite && store_.get_recent_misses().has_key(operation.hash);
    thread_.key_events.push_back({.hash = operation.hash,
                                  .item_bytes = item_bytes + static_cast<uint32_t>(uncertain_bytes),
                                  .expiry = expiry,
                                  .kind = kind,
                                  .is_update = operation.opcode > Opcode::kTouch,
                                  .follows_miss = follows_miss});
  }
  const eviction::AccessEvent event{.hash = operation.hash,
                                    .item_bytes = item_bytes,
                                    .expiry = expiry,
                                    .kind = static_cast<eviction::AccessEvent::Kind>(kind),
                                    .item_class = static_cast<eviction::ItemClass>(entry.item_class)};
  if (concerns_policy && store_.get_policy().is_sampled(event)) thread_.access_events.push_back(event);
}

// Only the first hit in an epoch writes to the index.
[[gnu::always_inline]] inline void AccessRecorder::record_hit(const Operation& operation,
                                                              const Lookup& lookup, const Item& item) {
  const IndexEntry entry = context_.time.apply_hit(lookup.entry);
  const bool has_changed = entry != lookup.entry;
  if (has_changed) lookup.slot->try_update_entry(lookup.entry, entry);
  record_event(operation, KeyEvent::Kind::kHit, &item, has_changed ? entry : IndexEntry{},
               lookup.unread_bytes);
  store_.get_access_times().record_read(operation.hash, context_.unix_now);
}

inline void AccessRecorder::record_miss(const Operation& operation) {
  store_.get_recent_misses().add_key(operation.hash);
  record_event(operation, KeyEvent::Kind::kMiss, nullptr, {});
}

[[gnu::always_inline]] inline void AccessRecorder::count_miss_cause(const Operation& operation,
                                                                    Cause known_cause) {
  if (known_cause != Cause::kUnknown) return thread_.add_count(get_miss_counter(known_cause));
  const RemovalSample& removals = store_.get_removals();
  if (removals.is_sampled(operation.hash)) [[unlikely]] {
    thread_.miss_attributor.add_sample(removals.find_cause(store_.get_index().get_key_id(operation.hash)),
                                       removals.get_weight());
  }
  thread_.add_count(get_miss_counter(thread_.miss_attributor.attribute_miss()));
}

}  // namespace memtide
