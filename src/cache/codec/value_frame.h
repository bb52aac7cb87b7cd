// The stored form of a compressed value:
//
//   varint of (plain length << 5 | dictionary id << 1 | has block headers) | zstd blocks
//
// zstd's frame header is left out, and so is the block header of a value that is one compressed block. That
// saves 9 bytes, where a whole value often takes 30. The functions are thread-safe.
#pragma once

#include <zstd.h>

#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"

namespace memtide {

// 0 stands for no dictionary.
using DictionaryId = uint8_t;
inline constexpr uint32_t kDictionaryIdCount = 16;
// One bit for each id.
using DictionaryMask = uint16_t;

// A value is compressed and decompressed in one call, so these bound a step to about 1 ms. Values above the
// first limit gain little from a dictionary, and are compressed at a faster level.
inline constexpr uint32_t kMaxDictionaryValueBytes = 64 * kKiB;
inline constexpr uint32_t kMaxCompressibleBytes = 256 * kKiB;
// Every value that incr accepts is shorter.
inline constexpr uint32_t kMinCompressibleBytes = 32;
inline constexpr int kDictionaryCompressionLevel = 6;
inline constexpr int kFastCompressionLevel = 3;

// A class has the sizes above one power of two, up to the next.
constexpr size_t get_size_class(size_t value_bytes) {
  return std::bit_width(value_bytes - (value_bytes > 0 ? 1 : 0));
}
inline constexpr size_t kSizeClassCount = get_size_class(kMaxCompressibleBytes) + 1;

// A trained zstd dictionary, prepared for one direction. Throws std::runtime_error if zstd rejects it.
class EncodingDictionary {
 public:
  // The match table takes about `max_table_bytes` at most. Less than 6 for each of `bytes` costs some ratio.
  EncodingDictionary(std::string_view bytes, size_t max_table_bytes);
  const ZSTD_CDict* get() const { return dictionary_.get(); }
  size_t get_memory_bytes() const { return ZSTD_sizeof_CDict(get()); }
  size_t get_max_table_bytes() const { return max_table_bytes_; }

 private:
  const size_t max_table_bytes_;
  std::unique_ptr<ZSTD_CDict, decltype(&ZSTD_freeCDict)> dictionary_;
};

class DecodingDictionary {
 public:
  explicit DecodingDictionary(std::string_view bytes);
  const ZSTD_DDict* get() const { return dictionary_.get(); }
  size_t get_memory_bytes() const { return ZSTD_sizeof_DDict(get()) + bytes_.size(); }
  std::string_view get_bytes() const { return bytes_; }
  // Nonzero, and unique in the process.
  uint64_t get_serial() const { return serial_; }

 private:
  const uint64_t serial_;
  const std::string bytes_;
  std::unique_ptr<ZSTD_DDict, decltype(&ZSTD_freeDDict)> dictionary_;
};

struct ValueFrame {
  DictionaryMask get_dictionary_mask() const { return 1U << dictionary_id; }

  uint32_t plain_bytes = 0;  // At most kMaxCompressibleBytes.
  DictionaryId dictionary_id = 0;
  bool has_block_headers = false;
  std::string_view blocks;
};

// Returns nothing if the header is malformed. `stored` may be a prefix that includes the header.
std::optional<ValueFrame> parse_frame(std::string_view stored);

// What the log records about a value, in order to keep its dictionary and to report the saving.
struct CompressionSummary {
  bool is_compressed() const { return dictionary_mask != 0; }
  // The frame's header, without its blocks.
  ValueFrame describe_frame(uint32_t stored_bytes) const {
    return {stored_bytes + saved_bytes, static_cast<DictionaryId>(std::countr_zero(dictionary_mask))};
  }

  void visit_state(auto& visit) { visit(saved_bytes, dictionary_mask); }

  uint32_t saved_bytes = 0;
  DictionaryMask dictionary_mask = 0;
};

// Requires a result of encode_frame.
inline CompressionSummary summarize_frame(std::string_view stored) {
  const ValueFrame frame = parse_frame(stored).value();
  return {static_cast<uint32_t>(frame.plain_bytes - stored.size()), frame.get_dictionary_mask()};
}

// Returns the stored form, or nothing if it would save less than an eighth. The result is valid until this
// thread's next call. `value` has at most kMaxCompressibleBytes; `dictionary` is null if `dictionary_id` is
// 0.
std::optional<std::string_view> encode_frame(std::string_view value, DictionaryId dictionary_id,
                                             const EncodingDictionary* dictionary);

// Writes frame.plain_bytes bytes. Returns false, and stays within them, if the frame is malformed.
bool decode_frame(const ValueFrame& frame, const DecodingDictionary* dictionary, char* destination);

}  // namespace memtide
