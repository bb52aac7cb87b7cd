#include "cache/access/value_converter.h"

#include <mutex>

namespace memtide {

char* ValueConverter::allocate_buffer(size_t byte_count) {
  if (!buffers_) buffers_.emplace(16 * kKiB);
  return static_cast<char*>(buffers_->allocate(byte_count, 1));
}

std::optional<std::string_view> ValueConverter::compress_operand(const Operation& operation) {
  const ValueView value = operation.get_value();
  ValueCompressor& compressor = store_.get_compressor();
  first_live_sequence_ = store_.get_log().get_first_live_sequence();
  if (value.size() > store_.get_max_value_bytes() ||
      !compressor.start_attempt(context_.worker_index, value.size()))
    return std::nullopt;
  const char* plain_bytes = value.bytes.data();
  if (value.chain != nullptr) {
    const std::scoped_lock guard(store_.get_index().get_lock(operation.hash));
    plain_bytes = copy_chain(*value.chain);
  }
  if (plain_bytes == nullptr) return std::nullopt;
  const std::optional<std::string_view> frame =
      compressor.finish_attempt(context_.worker_index, {plain_bytes, value.size()});
  if (!frame) release_encoded_frame();
  return frame;
}

bool ValueConverter::has_flushed_dictionary(const Operation& operation) const {
  return operation.get_value().is_compressed &&
         store_.get_log().get_first_live_sequence() != first_live_sequence_;
}

const char* ValueConverter::copy_chain(const Chain& chain) {
  char* copy = allocate_buffer(chain.value_bytes);
  const auto find_remote_value = [&](const Chunk& chunk) {
    return context_.remote_items.find_value(chain, chunk.value_offset);
  };
  return store_.copy_value(chain, copy, find_remote_value) ? copy : nullptr;
}

bool ValueConverter::decompress_item(const char* chain_copy, Item& item) {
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
    context_.thread.add_count(Counter::kChecksumFailures);
    return false;
  }
  item.value = {value, frame->plain_bytes};
  if (frame->plain_bytes > kMaxDictionaryValueBytes) large_frame_ = {stored, item.value};
  return true;
}

}  // namespace memtide
