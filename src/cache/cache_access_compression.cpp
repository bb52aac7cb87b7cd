// The part of CacheAccess that converts between the client's values and the stored ones. Everything between a
// lookup and a write moves stored bytes, and knows only that they are compressed.
#include <absl/cleanup/cleanup.h>

#include <mutex>

#include "cache/cache_access.h"
#include "cache/store/item_store.h"

namespace memtide {

char* CacheAccess::allocate_buffer(size_t byte_count) {
  if (!buffers_) buffers_.emplace(16 * kKiB);
  return static_cast<char*>(buffers_->allocate(byte_count, 1));
}

// Compresses before any lock is taken. An operation that has to wait compresses again, since its dictionary
// can be freed meanwhile.
void CacheAccess::execute_store(const Operation& operation, OperationResult& result) {
  const ValueView value = operation.get_value();
  ValueCompressor& compressor = store_.get_compressor();
  first_live_sequence_ = store_.get_log().get_first_live_sequence();
  if (value.size() > store_.get_max_value_bytes() || !compressor.start_attempt(worker_index_, value.size())) {
    return execute_command(operation, result);
  }
  const char* plain_bytes = value.bytes.data();
  if (value.chain != nullptr) {
    const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
    plain_bytes = copy_chain(*value.chain);
  }
  const std::optional<std::string_view> stored =
      plain_bytes != nullptr ? compressor.finish_attempt(worker_index_, {plain_bytes, value.size()})
                             : std::nullopt;
  const absl::Cleanup release_frame = [] { release_encoded_frame(); };
  if (!stored) return execute_command(operation, result);

  OperationOptions options = operation.options != nullptr ? *operation.options : OperationOptions{};
  options.streamed_value = {.bytes = *stored, .is_compressed = true};
  Operation compressed = operation;
  compressed.options = &options;
  execute_command(compressed, result);
  if (result.item.is_compressed) result.item.set_value(value);
}

bool CacheAccess::has_flushed_dictionary(const Operation& operation) const {
  return operation.get_value().is_compressed &&
         store_.get_log().get_first_live_sequence() != first_live_sequence_;
}

const char* CacheAccess::copy_chain(const Chain& chain) {
  char* copy = allocate_buffer(chain.value_bytes);
  const auto find_remote_value = [&](const Chunk& chunk) {
    return remote_items_.find_value(chain, chunk.value_offset);
  };
  return store_.copy_value(chain, copy, find_remote_value) ? copy : nullptr;
}

bool CacheAccess::decompress_item(const char* chain_copy, Item& item) {
  if (item.chain != nullptr && chain_copy == nullptr) {
    item.set_value(
        {.chain = item.chain, .chain_bytes = item.chain_bytes + item.chain->compression.saved_bytes});
    return true;
  }
  const std::optional<ValueFrame> frame =
      parse_frame(item.chain != nullptr ? std::string_view(chain_copy, item.chain_bytes) : item.value);
  const ValueView stored = item.get_value();
  item.set_value({});
  char* value = frame ? allocate_buffer(frame->plain_bytes) : nullptr;
  if (value == nullptr || !store_.get_compressor().decompress_value(*frame, value)) {
    thread_.add_count(Counter::kChecksumFailures);
    return false;
  }
  item.value = {value, frame->plain_bytes};
  if (frame->plain_bytes > kMaxDictionaryValueBytes) large_frame_ = {stored, item.value};
  return true;
}

CacheAccess::ValuePieces CacheAccess::read_large_frame(const ValueView& stored, std::string_view& plain) {
  char* copy = stored.chain != nullptr ? allocate_buffer(stored.chain_bytes) : nullptr;
  for (uint32_t offset = 0; copy != nullptr && offset < stored.chain_bytes;) {
    std::string_view piece;
    if (const ValuePieces pieces = read_value(*stored.chain, offset, {&piece, 1});
        pieces.status != Status::kOk)
      return pieces;
    offset += piece.copy(copy + offset, stored.chain_bytes - offset);
  }
  Item item;
  item.set_value(stored);
  if (!decompress_item(copy, item)) return {Status::kNotFound};
  plain = item.value;
  return {Status::kOk, 1};
}

}  // namespace memtide
