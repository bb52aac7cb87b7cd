// Reads chained values, whose chunks can be in either tier. Not thread-safe.
#pragma once

#include <span>
#include <string_view>

#include "cache/access/read/remote_reader.h"
#include "cache/access/value_converter.h"
#include "cache/command/commands.h"

namespace memtide {

struct ValuePieces {
  // kOk with at least one piece, kNeedsRemoteRead (see CacheAccess::start_value_read), kWouldBlock, or
  // kNotFound if the rest of the value is lost.
  Status status = Status::kOk;
  size_t count = 0;
};

// True if the operation copies the chain piece by piece, and so needs only its next part.
inline bool streams_chain(const Operation& operation, const Chain& chain) {
  return is_concatenation(operation) && !chain.compression.is_compressed();
}

// True if the operation adds a chunk to the chain, and so needs none of its bytes. Requires the shard's lock.
bool extends_chain(const Operation& operation, const Chain& chain, const ItemStore& store);

class ChainReader {
 public:
  ChainReader(const AccessContext& context, RemoteReader& remote_reader, ValueConverter& converter)
      : context_(context), store_(context.store), remote_reader_(remote_reader), converter_(converter) {}

  // See the methods of CacheAccess with these names.
  ValuePieces read_value(Chain& chain, uint32_t offset, std::span<std::string_view> pieces);
  ValuePieces read_large_frame(const ValueView& stored, std::string_view& plain);

  // The remaining methods require the shard's lock.

  // Completes the lookup of a chain that has the operation's key.
  void examine_chain(const Operation& operation, Lookup& lookup, Item& item);
  // The bytes from `offset` to the end of `chunk`. Empty unless they are local or verified.
  std::string_view find_piece(const Chain& chain, const Chunk& chunk, uint32_t offset);
  // For a required chunk that find_piece lacks. The state is kNeedsRead, kUnavailable or kUnreadable.
  Lookup examine_missing_chunk(const Chain& chain, const Chunk& chunk);

 private:
  const AccessContext& context_;
  ItemStore& store_;
  RemoteReader& remote_reader_;
  ValueConverter& converter_;
};

}  // namespace memtide
