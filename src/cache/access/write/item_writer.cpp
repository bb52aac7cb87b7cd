#include "cache/access/write/item_writer.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <utility>

#include "cache/access/write/write_classification.h"
#include "cache/space/space_manager.h"

namespace memtide {
namespace {

// A value whose copies keep being evicted before they are complete does not fit.
constexpr uint32_t kMaxEvictedCopyCount = 3;

}  // namespace

WriteStatus ItemWriter::write_item(Write& write) {
  const Operation& operation = write.operation;
  const Lookup& lookup = write.lookup;
  IndexSlot* slot = lookup.slot != nullptr ? lookup.slot : find_slot(write);
  if (slot == nullptr) return WriteStatus::kNeedsIndexSlot;
  // A write in place keeps the item's history.
  IndexEntry entry = write.decision.is_in_place || write.is_promotion
                         ? lookup.entry
                         : classify_write(context_, operation, lookup.entry);
  if (operation.opcode <= Opcode::kTouch) {
    if (operation.options == nullptr || !operation.options->skips_access_update)
      entry = context_.time.apply_hit(entry);
  } else if (lookup.is_found() && is_conditional_update(operation)) {
    entry = context_.time.apply_update(entry);
  }
  const Item& item = write.decision.result.item;
  const ValueView& suffix = write.decision.value_suffix;
  if (item.chain != nullptr && suffix.size() > 0 && extends_chain(operation, *item.chain, store_))
    return extend_chain(write, *slot, entry);
  const size_t record_bytes = Record::get_encoded_size(item, item.get_value_bytes() + suffix.size());
  if (record_bytes > store_.get_geometry().max_record_bytes || item.chain != nullptr ||
      suffix.chain != nullptr) {
    return write_chain(write, *slot, entry);
  }
  write.record_bytes = record_bytes;
  return write_record(write, *slot, entry);
}

// Returns a slot for a key that has none. If it is not empty, commit_entry replaces another key's entry.
IndexSlot* ItemWriter::find_slot(const Write& write) {
  const uint64_t hash = write.operation.hash;
  if (IndexSlot* slot = store_.get_index().find_empty_slot(hash)) return slot;
  // A sweep takes time in proportion to the index, so the write does not wait for it.
  IndexSlot& slot = store_.get_index().find_lowest_slot(hash, [&](IndexEntry entry) {
    return store_.is_lost(entry) ? INT64_MIN : context_.time.get_last_access(entry);
  });
  const IndexEntry entry = slot.load_entry();
  return write.may_evict_entry || store_.is_lost(entry) ? &slot : nullptr;
}

WriteStatus ItemWriter::write_record(Write& write, IndexSlot& slot, IndexEntry entry) {
  const Operation& operation = write.operation;
  const uint32_t record_bytes = write.record_bytes;
  assign_cas_token(write);
  // With an unchanged history, the key's record has the deadline that a new one would get.
  const bool is_repeated = is_overwrite(operation) && write.lookup.is_found() &&
                           entry.move_to(write.lookup.entry) == write.lookup.entry;
  if (is_repeated && try_overwrite_record(write)) return WriteStatus::kDone;
  write.placement = context_.time.place_write(
      store_.get_deadline(context_.time, entry, record_bytes, operation.hash), context_.worker_index);
  const Reservation space = store_.get_log().try_reserve(write.placement, record_bytes, record_bytes);
  if (!space) return WriteStatus::kNeedsSegment;
  Item& item = write.decision.result.item;
  const std::string_view suffix = write.decision.value_suffix.bytes;
  Record::encode_item(space.address, item, suffix, /*is_mutable=*/is_repeated);
  if (item.expiry != 0) space.segment->schedule_expiry_scan(item.expiry);
  // Decoding the record instead would wait for the stores to it.
  const size_t value_bytes = item.value.size() + suffix.size();
  item.key = {space.address + kRecordKeyOffset, item.key.size()};
  // The result outlasts the lock, so it must not refer to a mutable value.
  if (!is_repeated) item.value = {space.address + record_bytes - value_bytes, value_bytes};
  thread_.live_bytes.add(record_bytes);

  if (reservation_hook_ != nullptr) (*reservation_hook_)();
  // The source is checked after the reservation: see Log::flush_segments.
  if (write.lookup.is_found() && needs_current_item(operation) && store_.is_lost(write.lookup.entry)) {
    ItemStore::account_garbage(*space.segment, record_bytes, thread_);
    return WriteStatus::kRepeat;
  }
  if (item.is_compressed) store_.get_log().add_compressed_value(*space.segment, summarize_frame(item.value));
  commit_entry(write, slot,
               entry.move_to(IndexEntry::make_for_record(space.segment->id, space.offset, record_bytes)));
  return WriteStatus::kDone;
}

// As with an append, the segment is not complete before this read section ends, and a flush that has followed
// the lookup also follows the write.
bool ItemWriter::try_overwrite_record(Write& write) {
  const IndexEntry entry = write.lookup.entry;
  if (entry.is_chain()) return false;
  const Log& log = store_.get_log();
  Segment& segment = log.get_segment(entry.segment);
  const Item& item = write.decision.result.item;
  if (segment.is_sealed() || segment.kind != SegmentKind::kClient ||
      !Record::try_overwrite_item(
          log.get_slot_address(segment.slot) + store_.get_geometry().get_offset(entry), item))
    return false;
  if (item.expiry != 0) segment.schedule_expiry_scan(item.expiry);
  if (!write.decision.is_in_place) thread_.add_count(get_removal_counter(Cause::kReplaced));
  write.entry = entry;
  return true;
}

// The value is the item's own chain, the client's partial value, or a copy that copy_value has completed.
WriteStatus ItemWriter::write_chain(Write& write, IndexSlot& slot, IndexEntry entry) {
  Item& item = write.decision.result.item;
  const ValueView source = item.get_value();
  CompressionSummary compression;
  if (item.is_compressed)
    compression = source.chain != nullptr ? source.chain->compression : summarize_frame(item.value);
  const Chain* partial_value = write.operation.get_value().chain;
  // The chunks of a partial value stay readable after a flush, so that a copy can store it.
  const bool is_copy = item.chain == nullptr || write.decision.value_suffix.size() > 0 ||
                       write.is_promotion || (item.chain == partial_value && store_.is_lost(*partial_value));
  if (is_copy) {
    if (!copier_.has_copy_of(write.operation, write.decision)) context_.write_state.copy.reset();
    if (!context_.write_state.copy || context_.write_state.copy->partial_value.get_missing_bytes() > 0)
      return examine_copy(write);
    item.set_value(context_.write_state.copy->partial_value.get_value());
    item.is_compressed = compression.is_compressed();
  }
  assign_cas_token(write);
  Chain& chain = *item.chain;
  // The reply is decompressed from the lookup's bytes, which for a record are not a copy of a chain.
  if (source.is_compressed && source.chain == nullptr) item.set_value(source);
  thread_.chains.emplace_back(&chain);
  if (store_.is_lost(chain)) {
    if (write.is_promotion) return WriteStatus::kNeedsWait;  // It then gives up.
    context_.write_state.copy.reset();
    return is_copy && chain.is_evicted && ++context_.write_state.evicted_copy_count == kMaxEvictedCopyCount
               ? finish_lost_partial_value(write)
               : WriteStatus::kRepeat;
  }
  if (!std::exchange(chain.was_indexed, true)) chain.read_time = 0;
  if (item.is_compressed && &chain != source.chain) {
    chain.compression = compression;
    store_.add_compressed_chunks(chain, chain.chunks);
  }
  if (write.operation.opcode == Opcode::kAppend) chain.append_time = context_.unix_now;
  store_.set_chain_fields(chain, item);
  intrusive_ptr_add_ref(&chain);  // The entry's.
  commit_entry(write, slot, entry.move_to(store_.get_geometry().make_chain_entry(chain.id)));
  return WriteStatus::kDone;
}

// The new chunk absorbs each last one that is local and at most twice as long. So a value has few short
// chunks, and a byte is copied a logarithmic number of times.
WriteStatus ItemWriter::extend_chain(Write& write, IndexSlot& slot, IndexEntry entry) {
  Item& item = write.decision.result.item;
  Chain& chain = *item.chain;
  const ValueView& suffix = write.decision.value_suffix;
  const uint64_t hash = write.operation.hash;
  absl::InlinedVector<std::string_view, 16> pieces{suffix.bytes};  // The last one first.
  if (suffix.chain != nullptr) {
    for (const Chunk& chunk : std::ranges::reverse_view(suffix.chain->chunks)) {
      // Its segment can have been uploaded since extends_chain.
      if (pieces.emplace_back(store_.find_local_value(chunk)).empty()) return WriteStatus::kRepeat;
    }
  }
  uint32_t byte_count = suffix.size();
  for (const Chunk& chunk : std::ranges::reverse_view(chain.chunks)) {
    const std::string_view piece = store_.find_local_value(chunk);
    if (piece.empty() || piece.size() > 2 * size_t{byte_count} ||
        byte_count + piece.size() > store_.get_geometry().max_record_bytes) {
      break;
    }
    pieces.push_back(piece);
    byte_count += piece.size();
  }
  write.record_bytes = kChunkHeaderBytes + byte_count;
  write.placement = context_.time.place_write(
      store_.get_deadline(context_.time, entry, chain.get_record_bytes(), hash), context_.worker_index);
  const Reservation space =
      store_.get_log().try_reserve(write.placement, write.record_bytes, write.record_bytes);
  if (!space) return WriteStatus::kNeedsSegment;
  const Chunk chunk{space.segment->sequence, space.segment->id, space.offset,
                    static_cast<uint32_t>(chain.value_bytes + suffix.size() - byte_count), byte_count};
  char* destination = Record::encode_chunk(space.address, chain.id, chunk.value_offset, byte_count);
  for (const std::string_view piece : std::ranges::reverse_view(pieces))
    destination += piece.copy(destination, piece.size());
  thread_.live_bytes.add(write.record_bytes);
  space.segment->has_chunk = true;
  if (chain.expiry != 0) space.segment->schedule_expiry_scan(chain.expiry);

  if (reservation_hook_ != nullptr) (*reservation_hook_)();
  if (store_.is_lost(chain)) {  // As in write_record.
    ItemStore::account_garbage(*space.segment, write.record_bytes, thread_);
    return WriteStatus::kRepeat;
  }
  store_.replace_last_chunks(chain, chunk, thread_);
  assign_cas_token(write);
  item.chain_bytes = chain.value_bytes;
  write.decision.retained_bytes = chunk.value_offset;
  chain.cas = item.cas;
  chain.is_stale = chain.has_recache_winner = false;
  chain.append_time = context_.unix_now;
  intrusive_ptr_add_ref(&chain);  // The new entry's.
  commit_entry(write, slot, entry.move_to(write.lookup.entry));
  return WriteStatus::kDone;
}

// The lookup has examined the item's part.
WriteStatus ItemWriter::examine_copy(Write& write) {
  // The item is in use from now on, or the space for its copy could be taken from itself.
  if (const Lookup& lookup = write.lookup; lookup.is_found() && is_concatenation(write.operation)) {
    lookup.slot->try_update_entry(lookup.entry, context_.time.apply_update(lookup.entry));
  }
  const Lookup::State state = copier_.examine_operand(write.operation);
  if (state == Lookup::State::kFound) return WriteStatus::kNeedsCopy;
  return state == Lookup::State::kNeedsRead ? WriteStatus::kNeedsRead : finish_lost_partial_value(write);
}

// The reply is an ordinary one, since an error would make clients fail over.
WriteStatus ItemWriter::finish_lost_partial_value(Write& write) {
  const Operation& operation = write.operation;
  Decision& decision = write.decision;
  const Chain* partial_value = operation.get_value().chain;
  const auto is_flushed = [&](const Chunk& chunk) {
    return chunk.sequence < store_.get_log().get_first_live_sequence();
  };
  if (!needs_current_item(operation) && partial_value != nullptr &&
      std::ranges::any_of(partial_value->chunks, is_flushed)) {
    // The set began before the flush, so it takes effect before it, and leaves a later value in place.
    assign_cas_token(write);
    decision.action = Decision::Action::kKeep;
    return WriteStatus::kDone;
  }
  const bool keeps_item = compares_cas_token(operation) && write.lookup.is_found();
  // The outdated value must not survive.
  if (!keeps_item) remove_entry(operation, write.lookup, Cause::kEvicted);
  thread_.add_count(Counter::kOutOfMemoryStores);
  decision.action = Decision::Action::kKeep;
  if (operation.opcode == Opcode::kAdd) {
    // A refusal would report that the key exists. So the item is stored, and evicted at once.
    assign_cas_token(write);
    thread_.add_count(Counter::kStoredItems);
    thread_.add_count(get_removal_counter(Cause::kEvicted));
    return WriteStatus::kDone;
  }
  decision.counter = Counter::kStoreFailures;
  // A `cas` has no such reply as NOT_STORED. Its item is absent if the upload has evicted it.
  const bool is_cas = compares_cas_token(operation) && !is_concatenation(operation);
  const Status absent_status = is_cas ? Status::kNotFound : Status::kNotStored;
  decision.result = {.status = keeps_item ? Status::kCasMismatch : absent_status};
  return WriteStatus::kDone;
}

uint64_t ItemWriter::take_cas_token(uint64_t hash) {
  return store_.get_index().get_lock(hash).take_cas_token(
      store_.get_access_times().make_cas_token(context_.worker_index, context_.now));
}

void ItemWriter::assign_cas_token(const Write& write) {
  if (write.decision.needs_new_cas) write.decision.result.item.cas = take_cas_token(write.operation.hash);
}

bool ItemWriter::try_mark_stale(const Operation& operation, const Lookup& lookup) {
  RecordDirectories& directories = store_.get_log().get_directories();
  if (lookup.entry.is_chain() || !directories.can_mark_stale()) return false;
  Segment& segment = store_.get_log().get_segment(lookup.entry.segment);
  const uint32_t offset = store_.get_geometry().get_offset(lookup.entry);
  const OperationOptions& options = *operation.options;
  const UnixSeconds expiry = options.new_expiry ? resolve_expiry(*options.new_expiry, context_.unix_now)
                                                : directories.find_record(segment, offset).value().expiry;
  const uint64_t cas = options.new_cas.value_or(0);
  directories.mark_stale(segment, offset, expiry, cas != 0 ? cas : take_cas_token(operation.hash));
  return true;
}

void ItemWriter::commit_entry(Write& write, IndexSlot& slot, IndexEntry entry) {
  const uint64_t hash = write.operation.hash;
  if (&slot != write.lookup.slot) {
    store_.insert_entry(slot, hash, entry, thread_);
  } else if (write.is_promotion || write.decision.is_in_place) {
    store_.replace_entry(slot, hash, entry, std::nullopt, thread_);
  } else {
    const Cause cause = write.lookup.get_cause();
    store_.replace_entry(slot, hash, entry, cause == Cause::kUnknown ? Cause::kReplaced : cause, thread_);
  }
  write.entry = entry;
}

void ItemWriter::remove_entry(const Operation& operation, const Lookup& lookup, Cause cause) {
  if (lookup.slot == nullptr) return;
  if (lookup.get_cause() != Cause::kUnknown) cause = lookup.get_cause();
  const Cause loss_cause = store_.find_loss_cause(lookup.entry);
  store_.remove_entry(*lookup.slot, operation.hash, loss_cause == Cause::kUnknown ? cause : loss_cause,
                      thread_);
}

Status ItemWriter::prepare_retry(Write& write, WriteStatus status) {
  SlotWaitQueue& wait_queue = context_.space.get_wait_queue();
  // A promotion is optional, so it leaves the loaders' margin too.
  const WriterKind kind =
      write.is_promotion ? WriterKind::kLoader : classify_writer(context_, write.operation);
  const Duration start = context_.write_state.wait_start.value_or(wait_queue.get_clock());
  switch (status) {
    case WriteStatus::kNeedsSegment:
      if (wait_queue.try_open_segment(write.placement, write.record_bytes, kind, start)) return Status::kOk;
      break;
    case WriteStatus::kNeedsIndexSlot:
      write.may_evict_entry = !context_.space.request_index_growth();
      if (write.may_evict_entry) return Status::kOk;
      break;
    case WriteStatus::kNeedsCopy:
      if (const Status copy_status = copier_.copy_value(write.operation, write.decision);
          copy_status == Status::kWouldBlock || (copy_status != Status::kOk && write.is_promotion)) {
        return copy_status;
      } else if (copy_status == Status::kOutOfMemory) {
        return fail_write(write.operation);
      }
      return Status::kOk;
    case WriteStatus::kNeedsRead:
      return Status::kNeedsRemoteRead;
    case WriteStatus::kNeedsWait:
      break;
    default:
      return Status::kOk;
  }
  if (write.is_promotion) return Status::kWouldBlock;  // It gives up instead of waiting.
  context_.write_state.wait_start = start;
  wait_queue.add_writer(kind, start);
  return Status::kWouldBlock;
}

Status ItemWriter::fail_write(const Operation& operation) {
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  store_.get_update_target().remove_item(operation.hash);
  Item item;
  remove_entry(operation, finder_.search_buckets(operation, /*is_locked=*/true, item), Cause::kDeleted);
  thread_.add_count(Counter::kStoreFailures);
  thread_.add_count(Counter::kOutOfMemoryStores);
  return Status::kOutOfMemory;
}

}  // namespace memtide
