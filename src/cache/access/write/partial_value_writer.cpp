#include "cache/access/write/partial_value_writer.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "cache/access/write/write_classification.h"
#include "cache/command/commands.h"
#include "cache/space/space_manager.h"

namespace memtide {
namespace {

// A value of over this share of the local slots may not fit beside the one that it replaces.
constexpr double kMinDisplacingShare = 0.25;

// Requires the key's lock.
void record_update_target(ItemStore& store, const Operation& operation) {
  const uint64_t first_live_sequence = store.get_log().get_first_live_sequence();
  for (Candidates candidates = store.get_index().find_candidates(operation.hash); candidates.find_next();) {
    if (!candidates.get_entry().is_chain()) continue;
    Chain& chain = store.get_chain(candidates.get_entry());
    if (chain.key != operation.key || store.is_lost(chain)) continue;
    Item item;
    decode_chain(chain, item);
    store.get_update_target().record_item(operation.hash, item, first_live_sequence);
  }
}

}  // namespace

bool PartialValueWriter::start_partial_value(PartialValue& partial_value, const Operation& operation) {
  partial_value.chain_ = store_.create_chain(operation.key, operation.hash);
  if (!partial_value.chain_) return false;
  const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
  partial_value.chain_->update_bytes = is_concatenation(operation) || operation.opcode == Opcode::kReplace
                                           ? partial_value.get_total_bytes()
                                           : 0;
  if (is_conditional_overwrite(operation) &&
      partial_value.get_total_bytes() >
          kMinDisplacingShare * static_cast<double>(store_.get_local_data_bytes()))
    record_update_target(store_, operation);
  Candidates candidates = store_.get_index().find_candidates(operation.hash);
  const IndexEntry entry =
      classify_write(context_, operation, candidates.find_next() ? candidates.get_entry() : IndexEntry{});
  // With an early deadline, the cleaner would meet the first chunks of such a value before its last is
  // written.
  const uint64_t tenant_bytes = uint64_t{store_.get_options().size_pages} * store_.get_geometry().page_bytes;
  if (partial_value.get_total_bytes() > tenant_bytes / eviction::kEpochsPerTurnover) return true;
  partial_value.lifetime_offset_ = static_cast<int>(
      store_.get_deadline(context_.time, entry,
                          kRecordKeyOffset + operation.key.size() + partial_value.get_total_bytes(),
                          operation.hash) -
      context_.time.epoch);
  return true;
}

std::optional<size_t> PartialValueWriter::append_value(PartialValue& partial_value,
                                                       const Operation& operation, size_t byte_count,
                                                       absl::FunctionRef<bool(std::span<char>)> fill) {
  if (!partial_value.chain_ && !start_partial_value(partial_value, operation)) return std::nullopt;
  Chain& chain = *partial_value.chain_;
  const Placement placement =
      context_.time.place_write(context_.time.epoch + partial_value.lifetime_offset_, context_.worker_index);
  const UnixSeconds expiry = resolve_expiry(operation.expiry, context_.unix_now);
  SlotWaitQueue& wait_queue = context_.space.get_wait_queue();
  // While the write waits, the state keeps its sum, since the caller discards a partial value that has no
  // byte.
  const Duration wait_clock = wait_queue.get_clock();
  const std::optional<Duration> previous_start = std::exchange(context_.write_state.wait_start, std::nullopt);
  const Duration start = previous_start.value_or(wait_clock - partial_value.space_wait_);
  partial_value.space_wait_ = wait_clock - start;
  size_t written_bytes = 0;
  while (written_bytes < byte_count) {
    const uint32_t max_bytes =
        std::min<size_t>(kChunkHeaderBytes + byte_count - written_bytes, store_.get_geometry().segment_bytes);
    const uint32_t min_bytes = std::min(max_bytes, store_.get_geometry().min_chunk_bytes);
    const Reservation space = store_.get_log().try_reserve(placement, min_bytes, max_bytes);
    if (!space) {
      const WriterKind kind = classify_writer(context_, operation, partial_value.get_total_bytes());
      if (wait_queue.try_open_segment(placement, min_bytes, kind, start)) continue;
      context_.write_state.wait_start = start;
      wait_queue.add_writer(kind, start);
      break;
    }
    const Chunk chunk{space.segment->sequence, space.segment->id, space.offset, chain.value_bytes,
                      space.byte_count - kChunkHeaderBytes};
    context_.thread.live_bytes.add(space.byte_count);
    space.segment->has_chunk = true;
    if (expiry != 0) space.segment->schedule_expiry_scan(expiry);
    const bool is_filled =
        fill({Record::encode_chunk(space.address, chain.id, chunk.value_offset, chunk.value_bytes),
              chunk.value_bytes});
    const std::scoped_lock guard(store_.get_index().get_lock(chain.hash));
    if (is_filled && !chain.is_evicted) {
      chain.chunks.push_back(chunk);
    } else {
      ItemStore::account_garbage(*space.segment, space.byte_count, context_.thread);
    }
    if (!is_filled) return std::nullopt;
    chain.value_bytes += chunk.value_bytes;
    chain.write_epoch = context_.time.epoch;
    chain.read_time = context_.unix_now;  // So that its borrowed chunks outlast a flush.
    written_bytes += chunk.value_bytes;
  }
  if (previous_start && !context_.write_state.wait_start) wait_queue.end_turn(start);
  return written_bytes;
}

std::optional<size_t> PartialValueWriter::append_value(PartialValue& partial_value,
                                                       const Operation& operation, std::string_view bytes) {
  return append_value(partial_value, operation, bytes.size(), [&bytes](std::span<char> destination) {
    bytes.remove_prefix(bytes.copy(destination.data(), destination.size()));
    return true;
  });
}

}  // namespace memtide
