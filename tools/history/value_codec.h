// Values that describe themselves, so that a reader can tell foreign and corrupt bytes from a written value.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "tools/history/checker/operation.h"

namespace memtide::history {

// Starts each chunk. The fault proxy searches for it to detect cleartext between servers.
inline constexpr std::string_view kChunkMarker = "#chunk#:";
inline constexpr uint32_t kMinChunkBytes = 40;

struct ChunkOwner {
  uint32_t tenant_index = 0;
  uint32_t key_index = 0;
};

// Appends `chunk_bytes` bytes, at least kMinChunkBytes, that depend only on the arguments. With a
// `vocabulary` of 0 they are incompressible but for the marker. Otherwise they are text that it selects.
void append_chunk(std::string& output, ChunkOwner owner, uint64_t chunk_id, uint32_t chunk_bytes,
                  uint32_t vocabulary = 0);

// Decodes a decimal number or a sequence of `owner`'s chunks. The error starts with "foreign" or "corrupt".
Result<Value> decode_value(std::string_view bytes, ChunkOwner owner, uint32_t flags);

}  // namespace memtide::history
