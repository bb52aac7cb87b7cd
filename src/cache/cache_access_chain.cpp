// The part of CacheAccess that writes and reads chained values.
#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/cache_access.h"
#include "cache/command/unavailable_item.h"
#include "cache/space/space_manager.h"

namespace memtide {
namespace {

// A value whose copies keep being evicted before they are complete does not fit.
constexpr uint32_t kMaxEvictedCopyCount = 3;

void decode_chain(Chain& chain, Item& item) {
  item = {.key = chain.key,
          .chain = &chain,
          .cas = chain.cas,
          .chain_bytes = chain.value_bytes,
          .client_flags = chain.client_flags,
          .expiry = chain.expiry,
          .is_stale = chain.is_stale,
          .has_recache_winner = chain.has_recache_winner,
          .is_compressed = chain.compression.is_compressed()};
}

// The part of the decision's value that is not the operation's, and so is the item's present value. A
// compressed operand counts too, since each attempt can compress it differently.
ValueView get_source(const Operation& operation, const Decision& decision) {
  if (operation.opcode == Opcode::kPrepend) return decision.value_suffix;
  const ValueView first = decision.result.item.get_value();
  const ValueView operand = operation.get_value();
  const bool is_operand =
      !operand.is_compressed && first.bytes.data() == operand.bytes.data() && first.chain == operand.chain;
  return is_operand ? ValueView{} : first;
}

}  // namespace

void CacheAccess::examine_chain(const Operation& operation, Lookup& lookup, Item& item) {
  Chain& chain = store_.get_chain(lookup.entry);
  thread_.chains.emplace_back(&chain);
  decode_chain(chain, item);
  lookup.state = Lookup::State::kFound;
  if (item.is_expired(unix_now_)) return;
  const bool needs_value = needs_current_value(operation);
  const bool is_streamed = streams_chain(operation, chain);
  const Chunk* next_chunk = is_streamed ? chain.find_chunk(state_.count_copied_source_bytes(chain)) : nullptr;
  for (const Chunk& chunk : chain.chunks) {
    const Segment* segment = store_.get_log().find_live_segment(chunk.get_segment());
    if (segment != nullptr && segment->state != SegmentState::kRemote) continue;
    if (segment == nullptr || !segment->remote_page.lender->holds_pages(now_)) {
      lookup.state = Lookup::State::kUnreadable;
      lookup.loss_cause = segment == nullptr ? store_.find_loss_cause(chain) : Cause::kLenderLost;
      return;
    }
    if (!needs_value || !lookup.is_found() || (is_streamed && &chunk != next_chunk)) continue;
    lookup.is_remote = true;
    if (const RemoteItems::Outcome outcome = remote_items_.find_chunk(chain, chunk);
        outcome != RemoteItems::Outcome::kVerified) {
      examine_unread_part(*segment, outcome, waits_for_unavailable_item(operation), lookup);
    }
  }
  if (needs_value) chain.read_time = unix_now_;
  if (!item.is_compressed || !needs_value || !lookup.is_found()) return;
  lookup.chain_copy = copy_chain(chain);
  // A segment has just been uploaded or dropped. The next lookup finds out which.
  if (lookup.chain_copy == nullptr) lookup.state = Lookup::State::kNeedsRead;
}

std::string_view CacheAccess::find_piece(const Chain& chain, const Chunk& chunk, uint32_t offset) {
  const uint32_t skipped_bytes = offset - chunk.value_offset;
  const std::string_view local_value = store_.find_local_value(chunk);
  return !local_value.empty()
             ? local_value.substr(skipped_bytes)
             : remote_items_.find_value(chain, offset).substr(0, chunk.value_bytes - skipped_bytes);
}

CacheAccess::ValuePieces CacheAccess::read_value(Chain& chain, uint32_t offset,
                                                 std::span<std::string_view> pieces) {
  std::unique_lock guard(store_.get_index().get_lock(chain.hash));
  chain.read_time = unix_now_;
  size_t count = 0;
  Lookup lookup{.state = Lookup::State::kUnreadable};
  for (const Chunk& chunk : std::span(chain.find_chunk(offset), chain.chunks.end())) {
    if (count == pieces.size()) break;
    const std::string_view piece = find_piece(chain, chunk, offset);
    if (piece.empty()) {
      const Segment* segment = store_.get_log().find_remote_segment(chunk.get_segment());
      if (count == 0 && segment != nullptr) {
        examine_unread_part(*segment, remote_items_.find_chunk(chain, chunk), /*is_required=*/true, lookup);
      }
      break;
    }
    pieces[count++] = piece;
    offset += piece.size();
  }
  guard.unlock();
  if (count > 0) {
    remote_items_.reset_round_count();
    return {Status::kOk, count};
  }
  if (lookup.state == Lookup::State::kNeedsRead) return {Status::kNeedsRemoteRead};
  return {lookup.state == Lookup::State::kUnavailable ? wait_for_lender(*lookup.lender) : Status::kNotFound};
}

bool CacheAccess::start_partial_value(PartialValue& partial_value, const Operation& operation) {
  partial_value.chain_ = store_.create_chain(operation.key, operation.hash);
  if (!partial_value.chain_) return false;
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  partial_value.chain_->update_bytes =
      is_concatenation(operation) || operation.opcode == Opcode::kReplace ? partial_value.total_bytes_ : 0;
  Candidates candidates = store_.get_index().find_candidates(operation.hash);
  const IndexEntry entry =
      classify_write(operation, candidates.find_next() ? candidates.get_entry() : IndexEntry{});
  // With an early deadline, the cleaner would meet the first chunks of such a value before its last is
  // written.
  const uint64_t tenant_bytes = uint64_t{store_.get_options().size_pages} * store_.get_geometry().page_bytes;
  if (partial_value.total_bytes_ > tenant_bytes / eviction::kEpochsPerTurnover) return true;
  partial_value.lifetime_offset_ = static_cast<int>(
      store_.get_deadline(time_, entry, kRecordKeyOffset + operation.key.size() + partial_value.total_bytes_,
                          operation.hash) -
      time_.epoch);
  return true;
}

std::optional<size_t> CacheAccess::append_value(PartialValue& partial_value, const Operation& operation,
                                                size_t byte_count,
                                                absl::FunctionRef<bool(std::span<char>)> fill) {
  if (!partial_value.chain_ && !start_partial_value(partial_value, operation)) return std::nullopt;
  Chain& chain = *partial_value.chain_;
  const Placement placement = time_.place_write(time_.epoch + partial_value.lifetime_offset_, worker_index_);
  const UnixSeconds expiry = resolve_expiry(operation.expiry, unix_now_);
  SlotWaitQueue& wait_queue = cache_.space_->get_wait_queue();
  // While the write waits, the state keeps its sum, since the caller discards a partial value that has no
  // byte.
  const Duration wait_clock = wait_queue.get_clock();
  const std::optional<Duration> previous_start = std::exchange(state_.wait_start_, std::nullopt);
  const Duration start = previous_start.value_or(wait_clock - partial_value.space_wait_);
  partial_value.space_wait_ = wait_clock - start;
  size_t written_bytes = 0;
  while (written_bytes < byte_count) {
    const uint32_t max_bytes =
        std::min<size_t>(kChunkHeaderBytes + byte_count - written_bytes, store_.get_geometry().segment_bytes);
    const uint32_t min_bytes = std::min(max_bytes, store_.get_geometry().min_chunk_bytes);
    const Reservation space = store_.get_log().try_reserve(placement, min_bytes, max_bytes);
    if (!space) {
      const WriterKind kind = classify_writer(operation);
      if (wait_queue.try_open_segment(placement, min_bytes, kind, start)) continue;
      state_.wait_start_ = start;
      wait_queue.add_writer(kind, start);
      break;
    }
    const Chunk chunk{space.segment->sequence, space.segment->id, space.offset, chain.value_bytes,
                      space.byte_count - kChunkHeaderBytes};
    thread_.live_bytes.add(space.byte_count);
    space.segment->has_chunk = true;
    if (expiry != 0) space.segment->schedule_expiry_scan(expiry);
    const bool is_filled =
        fill({Record::encode_chunk(space.address, chain.id, chunk.value_offset, chunk.value_bytes),
              chunk.value_bytes});
    const std::scoped_lock guard(store_.get_index().get_lock(chain.hash));
    if (is_filled && !chain.is_evicted) {
      chain.chunks.push_back(chunk);
    } else {
      ItemStore::account_garbage(*space.segment, space.byte_count, thread_);
    }
    if (!is_filled) return std::nullopt;
    chain.value_bytes += chunk.value_bytes;
    chain.write_epoch = time_.epoch;
    chain.read_time = unix_now_;  // So that its borrowed chunks outlast a flush.
    written_bytes += chunk.value_bytes;
  }
  if (previous_start && !state_.wait_start_) wait_queue.end_turn(start);
  return written_bytes;
}

std::optional<size_t> CacheAccess::append_value(PartialValue& partial_value, const Operation& operation,
                                                std::string_view bytes) {
  return append_value(partial_value, operation, bytes.size(), [&bytes](std::span<char> destination) {
    bytes.remove_prefix(bytes.copy(destination.data(), destination.size()));
    return true;
  });
}

// The value is the item's own chain, the client's partial value, or a copy that copy_value has completed.
CacheAccess::WriteStatus CacheAccess::write_chain(Write& write, IndexSlot& slot, IndexEntry entry) {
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
    if (!has_copy_of(write.operation, write.decision)) state_.copy_.reset();
    if (!state_.copy_ || state_.copy_->partial_value.get_missing_bytes() > 0) return examine_copy(write);
    item.set_value(state_.copy_->partial_value.get_value());
    item.is_compressed = compression.is_compressed();
  }
  assign_cas_token(write);
  Chain& chain = *item.chain;
  // The reply is decompressed from the lookup's bytes, which for a record are not a copy of a chain.
  if (source.is_compressed && source.chain == nullptr) item.set_value(source);
  thread_.chains.emplace_back(&chain);
  if (has_flushed_dictionary(write.operation)) return WriteStatus::kNeedsWait;
  if (store_.is_lost(chain)) {
    if (write.is_promotion) return WriteStatus::kNeedsWait;  // It then gives up.
    state_.copy_.reset();
    return is_copy && chain.is_evicted && ++state_.evicted_copy_count_ == kMaxEvictedCopyCount
               ? finish_lost_partial_value(write)
               : WriteStatus::kRepeat;
  }
  if (!std::exchange(chain.was_indexed, true)) chain.read_time = 0;
  if (item.is_compressed && &chain != source.chain) {
    chain.compression = compression;
    store_.add_compressed_chunks(chain, chain.chunks);
  }
  chain.cas = item.cas;
  chain.client_flags = item.client_flags;
  set_expiry(chain, item.expiry);
  chain.is_stale = item.is_stale;
  chain.has_recache_winner = item.has_recache_winner;
  intrusive_ptr_add_ref(&chain);  // The entry's.
  commit_entry(write, slot, entry.move_to(store_.get_geometry().make_chain_entry(chain.id)));
  return WriteStatus::kDone;
}

void CacheAccess::set_expiry(Chain& chain, UnixSeconds expiry) const {
  chain.expiry = expiry;
  if (expiry == 0) return;
  for (const Chunk& chunk : chain.chunks)
    store_.get_log().get_segment(chunk.segment).schedule_expiry_scan(expiry);
}

// The lookup has examined the item's part.
CacheAccess::WriteStatus CacheAccess::examine_copy(Write& write) {
  // The item is in use from now on, or the space for its copy could be taken from itself.
  if (const Lookup& lookup = write.lookup; lookup.is_found() && is_concatenation(write.operation)) {
    lookup.slot->try_update_entry(lookup.entry, apply_update(lookup.entry));
  }
  Chain* partial_value = write.operation.get_value().chain;
  const uint32_t offset = state_.count_copied_operand_bytes();
  if (partial_value == nullptr || offset >= partial_value->value_bytes) return WriteStatus::kNeedsCopy;
  if (partial_value->is_evicted) return finish_lost_partial_value(write);
  partial_value->read_time = unix_now_;
  const Chunk& chunk = *partial_value->find_chunk(offset);
  if (!find_piece(*partial_value, chunk, offset).empty()) return WriteStatus::kNeedsCopy;
  Lookup lookup;
  const Segment* segment = store_.get_log().find_remote_segment(chunk.get_segment());
  if (segment != nullptr)
    examine_unread_part(*segment, remote_items_.find_chunk(*partial_value, chunk), /*is_required=*/true,
                        lookup);
  return lookup.state == Lookup::State::kNeedsRead ? WriteStatus::kNeedsRead
                                                   : finish_lost_partial_value(write);
}

// The reply is an ordinary refusal, since an error would make clients fail over.
CacheAccess::WriteStatus CacheAccess::finish_lost_partial_value(Write& write) {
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
  const bool keeps_item = operation.opcode == Opcode::kAdd || compares_cas_token(operation);
  // The outdated value must not survive.
  if (!keeps_item) remove_entries(operation, write.lookup, Cause::kEvicted);
  thread_.add_count(Counter::kOutOfMemoryStores);
  decision.action = Decision::Action::kKeep;
  decision.counter = Counter::kStoreFailures;
  decision.result = {.status = compares_cas_token(operation) ? Status::kCasMismatch : Status::kNotStored};
  return WriteStatus::kDone;
}

bool CacheAccess::needs_copy_lock(const Operation& operation, const Lookup& lookup) const {
  if (!is_concatenation(operation) || state_.copy_lock_.is_held()) return false;
  return state_.copy_lock_.is_waiting() ||
         ((lookup.is_found() || lookup.state == Lookup::State::kNeedsRead) && lookup.slot != nullptr &&
          lookup.entry.is_chain());
}

bool CacheAccess::try_acquire_copy_lock(const Operation& operation) {
  if (state_.copy_lock_.try_acquire(cache_.copy_locks_, operation.hash)) return true;
  state_.copy_.reset();  // The holder replaces its source.
  return false;
}

// False if the item has changed since the copy was started.
bool CacheAccess::has_copy_of(const Operation& operation, const Decision& decision) const {
  if (!state_.copy_) return false;
  const AccessState::ValueCopy& copy = *state_.copy_;
  const ValueView source = get_source(operation, decision);
  return copy.source_chain == source.chain && copy.source_bytes == source.bytes &&
         copy.partial_value.total_bytes_ ==
             decision.result.item.get_value_bytes() + decision.value_suffix.size();
}

Status CacheAccess::copy_value(const Operation& operation, const Decision& decision) {
  const ValueView first = decision.result.item.get_value();
  if (!has_copy_of(operation, decision)) {
    const ValueView source = get_source(operation, decision);
    const auto total_bytes = static_cast<uint32_t>(first.size() + decision.value_suffix.size());
    const auto first_bytes = static_cast<uint32_t>(first.size());
    state_.copy_ = {
        PartialValue(total_bytes), source.chain, std::string(source.bytes),
        operation.opcode == Opcode::kPrepend ? first_bytes : 0,
        operation.opcode == Opcode::kAppend && decision.value_suffix.size() > 0 ? first_bytes : 0};
  }
  const Status status = copy_part(operation, first, 0);
  return status == Status::kOk ? copy_part(operation, decision.value_suffix, first.size()) : status;
}

// `part` starts at `part_offset` of the copy.
Status CacheAccess::copy_part(const Operation& operation, const ValueView& part, uint32_t part_offset) {
  PartialValue& partial_value = state_.copy_->partial_value;
  while (partial_value.get_written_bytes() < part_offset + part.size()) {
    const uint32_t offset = partial_value.get_written_bytes() - part_offset;
    std::string_view piece = part.chain == nullptr ? part.bytes.substr(offset) : std::string_view();
    if (part.chain != nullptr) {
      const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
      if (!part.chain->is_evicted) piece = find_piece(*part.chain, *part.chain->find_chunk(offset), offset);
      if (piece.empty()) return Status::kNotFound;
    }
    remote_items_.reset_round_count();
    const std::optional<size_t> byte_count = append_value(partial_value, operation, piece);
    if (!byte_count) return Status::kOutOfMemory;
    if (*byte_count < piece.size()) return Status::kWouldBlock;
  }
  return Status::kOk;
}

}  // namespace memtide
