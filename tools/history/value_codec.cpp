#include "tools/history/value_codec.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/hash.h"

namespace memtide::history {
namespace {

struct ChunkHeader {
  uint64_t chunk_id = 0;
  ChunkOwner owner;
  uint32_t chunk_bytes = 0;
  uint32_t vocabulary = 0;
};

constexpr size_t kBodyOffset = kChunkMarker.size() + sizeof(ChunkHeader);
static_assert(kBodyOffset + sizeof(uint64_t) <= kMinChunkBytes);
constexpr uint64_t kWordsPerVocabulary = 64;

// Makes the fields after the id incompressible. It is its own inverse.
ChunkHeader scramble_header(const ChunkHeader& header) {
  auto words = std::bit_cast<std::array<uint64_t, 3>>(header);
  words[1] ^= hash_integer(header.chunk_id, 1);
  words[2] ^= hash_integer(header.chunk_id, 2);
  return std::bit_cast<ChunkHeader>(words);
}

// The bytes of the body after the first 8: random ones, or 7 letters and a space.
uint64_t make_word(uint64_t random_number, uint32_t vocabulary) {
  if (vocabulary == 0) return random_number;
  return (hash_integer(random_number % kWordsPerVocabulary, vocabulary) & 0x000f'0f0f'0f0f'0f0f) |
         0x2060'6060'6060'6060;
}

}  // namespace

void append_chunk(std::string& output, ChunkOwner owner, uint64_t chunk_id, uint32_t chunk_bytes,
                  uint32_t vocabulary) {
  const size_t start = output.size();
  const ChunkHeader header = scramble_header({chunk_id, owner, chunk_bytes, vocabulary});
  output += kChunkMarker;
  output.resize(start + chunk_bytes + sizeof(uint64_t));
  char* chunk = output.data() + start;
  std::memcpy(chunk + kChunkMarker.size(), &header, sizeof(header));
  const uint64_t checksum = hash_bytes({chunk, kBodyOffset}, 0);
  for (size_t offset = kBodyOffset; offset < chunk_bytes; offset += sizeof(uint64_t)) {
    const uint64_t word =
        offset == kBodyOffset ? checksum : make_word(hash_integer(offset, checksum), vocabulary);
    std::memcpy(chunk + offset, &word, sizeof(word));
  }
  output.resize(start + chunk_bytes);
}

Result<Value> decode_value(std::string_view bytes, ChunkOwner owner, uint32_t flags) {
  Value value{.flags = flags};
  if (absl::SimpleAtoi({bytes.data(), bytes.size()}, &value.digest)) return value;
  value.digest = 0;
  std::string expected;
  do {
    if (bytes.size() < kMinChunkBytes) return make_error("corrupt value: a chunk of {} bytes", bytes.size());
    ChunkHeader header;
    std::memcpy(&header, bytes.data() + kChunkMarker.size(), sizeof(header));
    header = scramble_header(header);
    const size_t chunk_bytes = std::clamp<size_t>(header.chunk_bytes, kMinChunkBytes, bytes.size());
    expected.clear();
    append_chunk(expected, header.owner, header.chunk_id, static_cast<uint32_t>(chunk_bytes),
                 header.vocabulary);
    if (!bytes.starts_with(expected)) {
      return make_error("corrupt value: chunk {} differs from every written chunk", value.chunk_count);
    }
    if (header.owner.tenant_index != owner.tenant_index || header.owner.key_index != owner.key_index) {
      return make_error("foreign value: written to key {} of tenant {}", header.owner.key_index,
                        header.owner.tenant_index);
    }
    value = concatenate_values(value, {.digest = header.chunk_id, .chunk_count = 1});
    bytes.remove_prefix(chunk_bytes);
  } while (!bytes.empty());
  return value;
}

}  // namespace memtide::history
