#include "cache/command_executor.h"

#include <mutex>

#include "cache/command/unavailable_item.h"

namespace memtide {
namespace {

bool modifies_value(const Operation& operation) {
  return operation.opcode >= Opcode::kAppend && operation.opcode <= Opcode::kDecrement;
}

}  // namespace

inline void CommandExecutor::decide_command(const Operation& operation, Lookup& lookup, Decision& decision) {
  Item& item = decision.result.item;
  if (lookup.state == Lookup::State::kUnavailable) {
    if (!invalidates_unavailable_item(operation))
      return decide_without_item(operation, context_.unix_now, decision);
    lookup.state = Lookup::State::kUnreadable;
    lookup.loss_cause = Cause::kLenderLost;
  } else if (modifies_value(operation) && lookup.is_found() && item.is_compressed &&
             !converter_.decompress_item(lookup.chain_copy, item)) {
    lookup.state = Lookup::State::kUnreadable;
  }
  decide_action(operation, lookup.is_found(), context_.unix_now, store_.get_max_value_bytes(), number_buffer_,
                decision);
}

inline bool CommandExecutor::try_apply_without_write(const Operation& operation, const Lookup& lookup,
                                                     Decision& decision) {
  if (decision.action == Decision::Action::kSetExpiry &&
      !store_.try_set_expiry(lookup.entry, decision.result.item.expiry)) {
    decision.action = Decision::Action::kWrite;
  }
  if (decision.action == Decision::Action::kWrite) return false;
  // A value that this operation has reported as absent must not return later.
  const bool is_unavailable = lookup.state == Lookup::State::kUnavailable;
  if (is_unavailable && decision.action == Decision::Action::kRemove &&
      writer_.try_mark_stale(operation, lookup))
    decision.action = Decision::Action::kKeep;
  if (decision.action == Decision::Action::kRemove || (!lookup.is_found() && !is_unavailable))
    writer_.remove_entry(operation, lookup, Cause::kDeleted);
  return true;
}

void CommandExecutor::execute_command(const Operation& operation, OperationResult& result) {
  result.status = Status::kNeedsRemoteRead;
  // Most gets with options change nothing, and so need no lock. An absence that `me` reports is final.
  if (!is_mutation(operation) && get_record_use(operation) != RecordUse::kFieldsIfReadable) {
    Lookup lookup = finder_.find_item_unlocked(operation, result.item);
    if (lookup.state == Lookup::State::kNeedsRead) return;
    Decision decision{result};
    decide_command(operation, lookup, decision);
    if (decision.action == Decision::Action::kKeep) return finish_command(operation, lookup, decision);
  }
  execute_mutation(operation, result);
}

void CommandExecutor::execute_mutation(const Operation& operation, OperationResult& result) {
  for (bool may_evict_entry = false;;) {
    result.status = Status::kNeedsRemoteRead;
    std::unique_lock guard(store_.get_index().get_lock(operation.hash));
    Lookup lookup = finder_.find_item(operation, /*is_locked=*/true, result.item);
    // Before any remote read, which a waiter could not use.
    if (copier_.needs_copy_lock(operation, lookup)) {
      guard.unlock();
      if (copier_.try_acquire_copy_lock(operation)) continue;
      result = {.status = Status::kWouldBlock};
      return;
    }
    if (lookup.state == Lookup::State::kNeedsRead) return;
    Decision decision{result};
    UpdateTarget& target = store_.get_update_target();
    if (target.has_hash(operation.hash) && lookup.state == Lookup::State::kAbsent &&
        is_conditional_overwrite(operation) &&
        target.find_item(operation, store_.get_log().get_first_live_sequence(), context_.unix_now,
                         result.item)) [[unlikely]] {
      decide_action(operation, /*is_found=*/true, context_.unix_now, store_.get_max_value_bytes(),
                    number_buffer_, decision);
    } else {
      decide_command(operation, lookup, decision);
    }
    if (try_apply_without_write(operation, lookup, decision)) {
      target.remove_item(operation.hash);
      guard.unlock();
      return finish_command(operation, lookup, decision);
    }
    Write write{operation, lookup, decision, may_evict_entry};
    const WriteStatus write_status = writer_.write_item(write);
    // A concatenation examines only the chunk that its copy needs next. The copy of the operand has replaced
    // that copy, so the next attempt would find the chain again at its first chunk.
    if (write_status != WriteStatus::kDone && is_concatenation(operation) &&
        lookup.state == Lookup::State::kUnreadable) {
      writer_.remove_entry(operation, lookup, Cause::kLenderLost);
    }
    if (write_status == WriteStatus::kDone) target.remove_item(operation.hash);
    guard.unlock();
    if (context_.thread.replaced_entries.size() == ThreadState::kMaxReplacedEntryCount)
      store_.account_replaced_entries(context_.thread);
    if (write_status == WriteStatus::kDone) return finish_command(operation, lookup, decision, write.entry);
    if (const Status status = writer_.prepare_retry(write, write_status); status != Status::kOk) {
      result = {.status = status};
      return;
    }
    may_evict_entry = write.may_evict_entry;
  }
}

void CommandExecutor::finish_command(const Operation& operation, const Lookup& lookup,
                                     const Decision& decision, IndexEntry written_entry) {
  OperationResult& result = decision.result;
  result.was_accessed = lookup.is_found() && was_read(lookup.entry);
  if (operation.options != nullptr && operation.options->reports_idle_time && lookup.is_found()) {
    result.idle_seconds = store_.get_access_times().get_idle_seconds(operation.hash, result.item.cas,
                                                                     context_.now, context_.unix_now);
  }
  recorder_.record_command(operation, lookup, decision, written_entry);
  if (lookup.is_remote && lookup.is_found() && counts_as_read(operation) &&
      get_record_use(operation) <= RecordUse::kFields && decision.action != Decision::Action::kWrite) {
    promote_item(operation, lookup, result.item);
  }
  if (result.has_won_recache) result.item.has_recache_winner = false;
  // Last, since the events and a promotion concern the stored bytes.
  if (result.item.is_compressed && result.status == Status::kOk &&
      !converter_.decompress_item(lookup.chain_copy, result.item)) {
    result.status = Status::kNotFound;
  }
}

// The get has its result, so the promotion gives up wherever a write would wait.
void CommandExecutor::promote_item(const Operation& operation, const Lookup& lookup, const Item& item) {
  if (item_count_ == 0) item_count_ = store_.get_entry_count();
  if (!context_.thread.promotion_filter.record_hit(operation.hash, item_count_) &&
      !store_.get_promotion_budget().try_spend_bytes(
          Record::get_encoded_size(item, item.get_value_bytes()))) {
    return;
  }
  for (WriteStatus status = WriteStatus::kRepeat; status != WriteStatus::kDone;) {
    std::unique_lock guard(store_.get_index().get_lock(operation.hash));
    OperationResult result;
    const Lookup locked = finder_.search_buckets(operation, /*is_locked=*/true, result.item);
    if (!locked.is_found() || !locked.entry.has_address_of(lookup.entry) || result.item.chain != item.chain)
      return;
    Decision decision{result};
    decision.action = Decision::Action::kWrite;
    Write write{.operation = operation, .lookup = locked, .decision = decision, .is_promotion = true};
    status = writer_.write_item(write);
    guard.unlock();
    store_.account_replaced_entries(context_.thread);
    if (writer_.prepare_retry(write, status) != Status::kOk) return;
  }
  context_.thread.add_count(Counter::kPromotedItems);
}

}  // namespace memtide
