#include "cache/access/access_recorder.h"

namespace memtide {

void AccessRecorder::flush_events() {
  if (!thread_.key_events.empty()) {
    store_.get_estimator().record_events(thread_.key_events, context_.unix_now);
    store_.get_promotion_budget().record_events(thread_.key_events, [this] {
      return PromotionBudget::Conditions{store_.get_local_data_bytes(),
                                         store_.get_live_bytes() / (store_.get_entry_count() + 1),
                                         store_.get_estimator().get_threshold()};
    });
  }
  if (!thread_.access_events.empty())
    store_.get_policy().record_events(thread_.access_events, context_.unix_now);
  thread_.key_events.clear();
  thread_.access_events.clear();
}

inline void AccessRecorder::count_command(const Operation& operation, const Lookup& lookup,
                                          const Decision& decision) {
  const Opcode opcode = operation.opcode;
  if (decision.counter && !operation.is_invalidation) thread_.add_count(*decision.counter);
  const bool is_get_and_touch =
      opcode == Opcode::kTouch && (operation.options == nullptr || !operation.options->is_touch_only);
  if (is_get_and_touch)
    thread_.add_count(lookup.is_found() ? Counter::kGetAndTouchHits : Counter::kGetAndTouchMisses);
  if ((opcode == Opcode::kGet || is_get_and_touch) && !lookup.is_found()) {
    count_miss_cause(operation,
                     lookup.state == Lookup::State::kUnavailable ? Cause::kUnavailable : lookup.get_cause());
  }
  if (opcode >= Opcode::kSet && opcode <= Opcode::kPrepend) thread_.add_count(Counter::kSetCommands);
  if (is_conditional_update(operation) || (opcode == Opcode::kTouch && !is_get_and_touch))
    thread_.add_count(Counter::kUpdateLookups);
}

void AccessRecorder::record_command(const Operation& operation, const Lookup& lookup,
                                    const Decision& decision, IndexEntry written_entry) {
  count_command(operation, lookup, decision);
  if (counts_as_read(operation)) {
    if (lookup.state == Lookup::State::kExpired) thread_.add_count(Counter::kGetExpired);
    if (!lookup.is_found()) {
      record_miss(operation);
    } else if (decision.result.status == Status::kOk) {
      const size_t event_count = thread_.key_events.size();
      record_hit(operation, lookup, decision.result.item);
      if (lookup.is_remote) thread_.add_count(Counter::kRemoteHits);
      if (thread_.key_events.size() > event_count) thread_.key_events.back().is_remote = lookup.is_remote;
    }
  }
  if (is_conditional_update(operation)) record_update(operation, lookup, decision);
  if (decision.action == Decision::Action::kWrite) {
    record_write(operation, lookup, decision, written_entry);
  } else if (decision.action == Decision::Action::kSetExpiry && lookup.is_found()) {
    // Only a store tells the models of a new expiry.
    record_event(operation, KeyEvent::Kind::kStore, &decision.result.item,
                 context_.time.apply_hit(lookup.entry), lookup.unread_bytes, /*is_overwrite=*/true);
  } else if (decision.action == Decision::Action::kRemove ||
             (operation.opcode == Opcode::kDelete && !lookup.is_found() &&
              lookup.state != Lookup::State::kUnavailable)) {
    record_event(operation, KeyEvent::Kind::kDelete, nullptr, {});
  }
}

// The miss of an update is not among the recent ones, since no database refills its item.
void AccessRecorder::record_update(const Operation& operation, const Lookup& lookup,
                                   const Decision& decision) {
  if (!lookup.is_found()) {
    const bool repeats_miss =
        operation.opcode == Opcode::kAdd && store_.get_recent_misses().has_key(operation.hash);
    if (!repeats_miss) record_event(operation, KeyEvent::Kind::kMiss, nullptr, {});
  } else if (decision.action != Decision::Action::kWrite) {
    const IndexEntry entry = context_.time.apply_update(lookup.entry);
    const bool has_changed = entry != lookup.entry;
    if (has_changed && decision.action == Decision::Action::kKeep)
      lookup.slot->try_update_entry(lookup.entry, entry);
    Item item = decision.result.item;
    item.set_value(decision.found_value);
    record_event(operation, KeyEvent::Kind::kHit, &item, has_changed ? entry : IndexEntry{},
                 lookup.unread_bytes);
  }
}

void AccessRecorder::record_write(const Operation& operation, const Lookup& lookup, const Decision& decision,
                                  IndexEntry written_entry) {
  const Item& item = decision.result.item;
  if (operation.options != nullptr && operation.options->new_cas)
    store_.get_access_times().record_write(operation.hash, context_.now, context_.unix_now);
  if (!decision.is_in_place) thread_.add_count(Counter::kStoredItems);
  const size_t record_bytes =
      Record::get_encoded_size(item, item.get_value_bytes() - decision.retained_bytes);
  thread_.add_count(Counter::kStoredBytes, record_bytes);
  context_.write_state.write_run.byte_count += record_bytes;
  // As with hits, the policy needs one of a hot key's equal writes in an epoch.
  const bool is_repeated = lookup.is_found() && item.expiry == 0 && !lookup.entry.is_chain() &&
                           written_entry.size_class == lookup.entry.size_class &&
                           written_entry.item_class == lookup.entry.item_class &&
                           written_entry.access_epoch == lookup.entry.access_epoch;
  const IndexEntry entry = is_repeated ? IndexEntry{} : written_entry;
  if (lookup.is_found() && is_conditional_update(operation))
    record_event(operation, KeyEvent::Kind::kHit, &item, entry);
  record_event(operation, KeyEvent::Kind::kStore, &item, entry, /*unread_bytes=*/0,
               /*is_overwrite=*/lookup.is_found());
}

}  // namespace memtide
