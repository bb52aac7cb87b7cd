// Decompresses stored values for a batch. Everything between a lookup and a write moves
// stored bytes, and knows only that they are compressed. Its results are valid until its destruction. Not
// thread-safe.
#pragma once

#include <memory_resource>
#include <optional>
#include <string_view>

#include "cache/access/access_context.h"

namespace memtide {

// A compressed value that is too long for a dictionary, and so can be decompressed at any time.
struct LargeFrame {
  ValueView stored;
  std::string_view plain;
};

class ValueConverter {
 public:
  explicit ValueConverter(const AccessContext& context) : context_(context), store_(context.store) {}

  char* allocate_buffer(size_t byte_count);
  // Requires the shard's lock. Returns null if a part of the chain is neither local nor verified.
  const char* copy_chain(const Chain& chain);
  // Gives `item` its plain value. Without `chain_copy`, a chain gets only its plain size. Returns false if
  // the stored bytes are malformed.
  bool decompress_item(const char* chain_copy, Item& item);
  // The one that has been decompressed last, if any.
  const LargeFrame& get_large_frame() const { return large_frame_; }

 private:
  const AccessContext& context_;
  ItemStore& store_;
  std::optional<std::pmr::monotonic_buffer_resource> buffers_;
  LargeFrame large_frame_;
};

}  // namespace memtide
