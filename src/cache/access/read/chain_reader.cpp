#include "cache/access/read/chain_reader.h"

#include <algorithm>
#include <mutex>

#include "cache/command/unavailable_item.h"

namespace memtide {

bool extends_chain(const Operation& operation, const Chain& chain, const ItemStore& store) {
  const ValueView operand = operation.get_value();
  if (operation.opcode != Opcode::kAppend || chain.compression.is_compressed() || operand.size() == 0 ||
      kChunkHeaderBytes + operand.size() > store.get_geometry().segment_bytes) {
    return false;
  }
  const auto is_local = [&](const Chunk& chunk) { return !store.find_local_value(chunk).empty(); };
  return operand.chain == nullptr ||
         (!operand.chain->is_evicted && std::ranges::all_of(operand.chain->chunks, is_local));
}

void ChainReader::examine_chain(const Operation& operation, Lookup& lookup, Item& item) {
  Chain& chain = store_.get_chain(lookup.entry);
  context_.thread.chains.emplace_back(&chain);
  decode_chain(chain, item);
  lookup.state = Lookup::State::kFound;
  if (item.is_expired(context_.unix_now)) return;
  const bool needs_value = needs_current_value(operation) && !extends_chain(operation, chain, store_);
  const bool is_streamed = streams_chain(operation, chain);
  const Chunk* next_chunk =
      is_streamed ? chain.find_chunk(context_.write_state.count_copied_source_bytes(chain)) : nullptr;
  for (const Chunk& chunk : chain.chunks) {
    const Segment* segment = store_.get_log().find_live_segment(chunk.get_segment());
    if (segment != nullptr && segment->state != SegmentState::kRemote) continue;
    if (segment == nullptr ||
        !store_.get_log().choose_remote_location(*segment, context_.now).lender->holds_pages(context_.now)) {
      lookup.state = Lookup::State::kUnreadable;
      lookup.loss_cause = segment == nullptr ? store_.find_loss_cause(chain) : Cause::kLenderLost;
      return;
    }
    // As with a record, the add that refills a damaged value has to find the damage.
    const bool needs_chunk = operation.opcode == Opcode::kAdd
                                 ? segment->has_unreadable_record.load()
                                 : needs_value && (!is_streamed || &chunk == next_chunk);
    if (!needs_chunk || !lookup.is_found()) continue;
    lookup.is_remote = true;
    if (const RemoteItems::Outcome outcome = context_.remote_items.find_chunk(chain, chunk);
        outcome != RemoteItems::Outcome::kVerified) {
      remote_reader_.examine_unread_part(*segment, outcome, waits_for_unavailable_item(operation), lookup);
      if (!needs_value && lookup.state == Lookup::State::kUnavailable) lookup.state = Lookup::State::kFound;
    }
  }
  if (needs_value) chain.read_time = context_.unix_now;
  if (!item.is_compressed || !needs_value || !lookup.is_found()) return;
  lookup.chain_copy = converter_.copy_chain(chain);
  // A segment has just been uploaded or dropped. The next lookup finds out which.
  if (lookup.chain_copy == nullptr) lookup.state = Lookup::State::kNeedsRead;
}

std::string_view ChainReader::find_piece(const Chain& chain, const Chunk& chunk, uint32_t offset) {
  const uint32_t skipped_bytes = offset - chunk.value_offset;
  const std::string_view local_value = store_.find_local_value(chunk);
  if (!local_value.empty()) return local_value.substr(skipped_bytes);
  // What has been read can end early, if an append has merged chunks since.
  const uint32_t byte_count = chunk.value_bytes - skipped_bytes;
  const std::string_view remote_value = context_.remote_items.find_value(chain, offset);
  return remote_value.size() >= byte_count ? remote_value.substr(0, byte_count) : std::string_view();
}

Lookup ChainReader::examine_missing_chunk(const Chain& chain, const Chunk& chunk) {
  Lookup lookup{.state = Lookup::State::kUnreadable};
  if (const Segment* segment = store_.get_log().find_remote_segment(chunk.get_segment()))
    remote_reader_.examine_unread_part(*segment, context_.remote_items.find_chunk(chain, chunk),
                                       /*is_required=*/true, lookup);
  return lookup;
}

ValuePieces ChainReader::read_value(Chain& chain, uint32_t offset, std::span<std::string_view> pieces) {
  std::unique_lock guard(store_.get_index().get_lock(chain.hash));
  chain.read_time = context_.unix_now;
  size_t count = 0;
  Lookup lookup{.state = Lookup::State::kUnreadable};
  for (const Chunk& chunk : std::span(chain.find_chunk(offset), chain.chunks.end())) {
    if (count == pieces.size()) break;
    const std::string_view piece = find_piece(chain, chunk, offset);
    if (piece.empty()) {
      if (count == 0) lookup = examine_missing_chunk(chain, chunk);
      break;
    }
    pieces[count++] = piece;
    offset += piece.size();
  }
  guard.unlock();
  if (count > 0) {
    context_.remote_items.reset_round_count();
    return {Status::kOk, count};
  }
  if (lookup.state == Lookup::State::kNeedsRead) return {Status::kNeedsRemoteRead};
  return {lookup.state == Lookup::State::kUnavailable ? remote_reader_.wait_for_lender(*lookup.lender)
                                                      : Status::kNotFound};
}

ValuePieces ChainReader::read_large_frame(const ValueView& stored, std::string_view& plain) {
  char* copy = stored.chain != nullptr ? converter_.allocate_buffer(stored.chain_bytes) : nullptr;
  for (uint32_t offset = 0; copy != nullptr && offset < stored.chain_bytes;) {
    std::string_view piece;
    if (const ValuePieces pieces = read_value(*stored.chain, offset, {&piece, 1});
        pieces.status != Status::kOk)
      return pieces;
    offset += piece.copy(copy + offset, stored.chain_bytes - offset);
  }
  Item item;
  item.set_value(stored);
  if (!converter_.decompress_item(copy, item)) return {Status::kNotFound};
  plain = item.value;
  return {Status::kOk, 1};
}

}  // namespace memtide
