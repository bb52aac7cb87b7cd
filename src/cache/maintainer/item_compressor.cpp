#include "cache/maintainer/item_compressor.h"

#include <algorithm>
#include <mutex>

namespace memtide {

ItemCompressor::ItemCompressor(ItemStore& store, ThreadState& state, const MaintenanceConditions& conditions,
                               Backoffs& backoffs)
    : store_(store),
      state_(state),
      conditions_(conditions),
      backoffs_(backoffs),
      time_(store.get_clock().get_time()) {}

bool ItemCompressor::compress_record(const Segment& segment, uint32_t offset, Record record) {
  if (record.is_chunk()) return compress_chain(store_.get_chains().get_chain(record.get_chain()), record);
  const std::string_view value = record.get_value();
  if (!should_attempt(value.size(), record.is_compressed() ? parse_frame(value) : std::nullopt)) return true;
  const Source source{store_.hash_key(record.get_key()),
                      {.tagged_offset = offset, .segment = segment.id},
                      value,
                      record.is_compressed()};
  {
    const std::scoped_lock lock(store_.get_index().get_lock(source.hash));
    if (Item item; find_source(source, item) == nullptr) return true;
  }
  return compress_source(source);
}

// The upload can be unfinished at the first chunk's visit, and the last chunk's segment can stay open for
// long. If the chain's id has been reused since the chunk was written, its present value serves as well.
bool ItemCompressor::compress_chain(Chain& chain, Record chunk) {
  if (chain.reference_count == 0) return true;
  const uint32_t value_bytes = chain.value_bytes;
  const uint32_t offset = chunk.get_value_offset();
  if (value_bytes > kMaxCompressibleBytes ||
      (offset != 0 && offset + chunk.get_chunk_value().size() != value_bytes))
    return true;
  if (chain_bytes_ == nullptr) chain_bytes_ = std::make_unique_for_overwrite<char[]>(kMaxCompressibleBytes);
  Source source{
      chain.hash, store_.get_geometry().make_chain_entry(chain.id), {chain_bytes_.get(), value_bytes}};
  {
    const std::scoped_lock lock(store_.get_index().get_lock(source.hash));
    if (Item item; find_source(source, item) == nullptr) return true;
    source.is_compressed = chain.compression.is_compressed();
    const auto frame =
        source.is_compressed ? std::optional(chain.compression.describe_frame(value_bytes)) : std::nullopt;
    if (!should_attempt(value_bytes, frame) ||
        !store_.copy_value(chain, chain_bytes_.get(), [](const Chunk&) { return std::string_view(); })) {
      return true;
    }
  }
  return compress_source(source);
}

bool ItemCompressor::should_attempt(size_t stored_bytes, const std::optional<ValueFrame>& frame) {
  if (frame) {
    return store_.get_compressor().is_outdated(*frame) &&
           (!has_spare_dictionary_ids() || backoffs_.outdated.try_start_attempt(frame->plain_bytes));
  }
  if (stored_bytes < kMinCompressibleBytes || stored_bytes > kMaxCompressibleBytes) return false;
  if (backoffs_.plain.try_start_attempt(stored_bytes)) return true;
  count_value(stored_bytes, stored_bytes);
  return false;
}

bool ItemCompressor::compress_source(const Source& source) {
  const std::optional<std::string_view> frame = make_frame(source);
  if (frame && !write_frame(source, *frame)) return false;
  if (!source.is_compressed) count_value(source.value.size(), frame.value_or(source.value).size());
  return true;
}

std::optional<std::string_view> ItemCompressor::make_frame(const Source& source) {
  const ValueCompressor& compressor = store_.get_compressor();
  std::string_view value = source.value;
  if (source.is_compressed) {
    const ValueFrame old_frame = parse_frame(value).value();
    plain_bytes_.resize(old_frame.plain_bytes);
    if (!compressor.decompress_value(old_frame, plain_bytes_.data())) return std::nullopt;
    value = plain_bytes_;
  }
  attempted_bytes_ += value.size();
  std::optional<std::string_view> frame = compressor.compress_value(value);
  // An old dictionary may suit an old value better, and is worth keeping while ids are plentiful.
  if (frame && has_spare_dictionary_ids() && frame->size() > source.value.size() + (source.value.size() / 8))
    frame.reset();
  (source.is_compressed ? backoffs_.outdated : backoffs_.plain)
      .record_attempt(value.size(), frame.has_value());
  return frame;
}

bool ItemCompressor::has_spare_dictionary_ids() const {
  return store_.get_compressor().get_dictionaries().get_dictionary_count() < kDictionaryIdCount / 2;
}

void ItemCompressor::count_value(size_t plain_bytes, size_t stored_bytes) {
  WriteTotals& totals = totals_[get_size_class(plain_bytes)];
  totals.plain_bytes += plain_bytes;
  totals.stored_bytes += stored_bytes;
}

bool ItemCompressor::write_frame(const Source& source, std::string_view frame) {
  Log& log = store_.get_log();
  while (true) {
    std::unique_lock lock(store_.get_index().get_lock(source.hash));
    Item item;
    IndexSlot* slot = find_source(source, item);
    if (slot == nullptr) return true;
    item.set_value({.bytes = frame, .is_compressed = true});
    const uint32_t record_bytes = Record::get_encoded_size(item, frame.size());
    const Placement placement = time_.place_survivor(
        store_.get_deadline(time_, slot->load_entry(), record_bytes, source.hash), SegmentKind::kSurvivor);
    if (record_bytes > store_.get_geometry().max_record_bytes) {
      lock.unlock();
      return write_chain(source, item.key, frame, placement);
    }
    const Reservation space = log.try_reserve(placement, record_bytes, record_bytes);
    if (!space) {
      lock.unlock();
      if (!open_segment(placement, record_bytes)) return false;
      continue;
    }
    Record::encode_item(space.address, item, {});
    state_.live_bytes.add(record_bytes);
    // The source is checked after the reservation: see Log::flush_segments.
    if (store_.is_lost(source.entry)) {
      ItemStore::account_garbage(*space.segment, record_bytes, state_);
      return true;
    }
    if (item.expiry != 0) space.segment->schedule_expiry_scan(item.expiry);
    log.add_compressed_value(*space.segment, summarize_frame(frame));
    commit_entry(source, *slot, IndexEntry::make_for_record(space.segment->id, space.offset, record_bytes));
    lock.unlock();
    store_.account_replaced_entries(state_);
    return true;
  }
}

// The chunks of a chain that does not enter the index become garbage with its last reference.
bool ItemCompressor::write_chain(const Source& source, std::string_view key, std::string_view frame,
                                 const Placement& placement) {
  const Geometry& geometry = store_.get_geometry();
  const ChainReference chain = store_.get_chains().create_chain(key, source.hash);
  if (!chain) return true;
  Chain::Chunks chunks;
  uint32_t value_offset = 0;
  while (value_offset < frame.size()) {
    const uint32_t max_bytes =
        std::min<size_t>(kChunkHeaderBytes + frame.size() - value_offset, geometry.segment_bytes);
    const uint32_t min_bytes = std::min(max_bytes, geometry.min_chunk_bytes);
    const Reservation space = store_.get_log().try_reserve(placement, min_bytes, max_bytes);
    if (!space && open_segment(placement, min_bytes)) continue;
    if (!space) break;
    const uint32_t byte_count = space.byte_count - kChunkHeaderBytes;
    frame.copy(Record::encode_chunk(space.address, chain->id, value_offset, byte_count), byte_count,
               value_offset);
    space.segment->has_chunk = true;
    state_.live_bytes.add(space.byte_count);
    chunks.push_back({space.segment->sequence, space.segment->id, space.offset, value_offset, byte_count});
    value_offset += byte_count;
  }
  std::unique_lock lock(store_.get_index().get_lock(source.hash));
  chain->chunks = std::move(chunks);
  chain->value_bytes = value_offset;
  chain->update_bytes = 0;
  chain->write_epoch = time_.epoch;
  if (value_offset < frame.size()) return false;
  Item item;
  IndexSlot* slot = find_source(source, item);
  if (slot == nullptr || store_.is_lost(*chain)) return true;
  chain->was_indexed = true;
  chain->compression = summarize_frame(frame);
  store_.add_compressed_chunks(*chain, chain->chunks);
  store_.set_chain_fields(*chain, item);
  intrusive_ptr_add_ref(chain.get());  // The entry's.
  commit_entry(source, *slot, geometry.make_chain_entry(chain->id));
  lock.unlock();
  store_.account_replaced_entries(state_);
  return true;
}

bool ItemCompressor::open_segment(const Placement& placement, uint32_t min_bytes) {
  const uint32_t retained_count = conditions_.can_take_spare_slot
                                      ? Log::kSpareSlotCount - 1
                                      : Log::kSpareSlotCount + conditions_.margin_count;
  return store_.get_log().open_segment(placement, min_bytes, retained_count);
}

IndexSlot* ItemCompressor::find_source(const Source& source, Item& item) const {
  IndexSlot* slot = store_.get_index().find_slot(source.hash, source.entry);
  if (slot == nullptr) return nullptr;
  if (source.entry.is_chain()) {
    Chain& chain = store_.get_chain(source.entry);
    // A replaced chain could be discarded under its reader, and an append to a compressed one copies it.
    if (chain.reference_count > 1 || chain.has_recent_append(conditions_.unix_now) ||
        chain.value_bytes != source.value.size() || store_.is_lost(chain))
      return nullptr;
    decode_chain(chain, item);
  } else if (const char* address = store_.get_log().get_address(source.entry.segment)) {
    Record(address + store_.get_geometry().get_offset(source.entry)).decode_item(item);
  } else {
    return nullptr;
  }
  return item.is_expired(conditions_.unix_now) ? nullptr : slot;
}

void ItemCompressor::commit_entry(const Source& source, IndexSlot& slot, IndexEntry target) {
  store_.replace_entry(slot, source.hash, slot.load_entry().move_to(target), /*cause=*/std::nullopt, state_);
}

}  // namespace memtide
