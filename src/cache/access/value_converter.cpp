#include "cache/access/value_converter.h"

namespace memtide {

char* ValueConverter::allocate_buffer(size_t byte_count) {
  if (!buffers_) buffers_.emplace(16 * kKiB);
  return static_cast<char*>(buffers_->allocate(byte_count, 1));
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
  if (value == nullptr || !store_.get_compressor().decompress_hit(*frame, value)) {
    context_.thread.add_count(Counter::kChecksumFailures);
    return false;
  }
  item.value = {value, frame->plain_bytes};
  if (frame->plain_bytes > kMaxDictionaryValueBytes) large_frame_ = {stored, item.value};
  return true;
}

}  // namespace memtide
