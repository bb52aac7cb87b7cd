#define ZSTD_STATIC_LINKING_ONLY  // The stable API cannot size tables.
#include "cache/codec/value_frame.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <new>
#include <stdexcept>
#include <string>

#include "cache/codec/compression_context.h"

namespace memtide {
namespace {

constexpr size_t kBytesPerTableEntry = 6;
constexpr unsigned kMinHashLog = 12;
constexpr size_t kMaxVarintBytes = 4;

// RFC 8878, section 3.1.1: the magic number, a descriptor without optional fields, and a window of 1 MiB.
constexpr std::string_view kZstdFrameHeader("\x28\xB5\x2F\xFD\x00\x50", 6);
constexpr size_t kBlockHeaderBytes = 3;
constexpr int kBlockSizeShift = 3;
constexpr uint32_t kLastCompressedBlock = 0b101;

// Only a frame of a large value needs the heap, which gets that memory back for other uses.
class FrameBuffer {
 public:
  // Invalidates the previous result.
  char* get_bytes(size_t byte_count) {
    release_large_bytes();
    if (byte_count <= small_bytes_.size()) return small_bytes_.data();
    large_bytes_ = std::make_unique_for_overwrite<char[]>(byte_count);
    return large_bytes_.get();
  }
  void release_large_bytes() { large_bytes_.reset(); }

 private:
  std::array<char, ZSTD_COMPRESSBOUND(CompressionContext::kMaxUnsharedValueBytes)> small_bytes_;
  std::unique_ptr<char[]> large_bytes_;
};

thread_local FrameBuffer frame_buffer;

// Each thread's context serves all tenants.
ZSTD_DCtx* get_decompression_context() {
  static thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                         &ZSTD_freeDCtx);
  if (context == nullptr) throw std::bad_alloc();
  return context.get();
}

// Writes `value` so that it ends at `end`, and returns its start.
char* prepend_varint(uint32_t value, char* end) {
  std::array<char, kMaxVarintBytes> bytes{};
  size_t length = 0;
  for (; value >= 0x80; value >>= 7) bytes.at(length++) = static_cast<char>(value | 0x80);
  bytes.at(length++) = static_cast<char>(value);
  return static_cast<char*>(std::memcpy(end - length, bytes.data(), length));
}

}  // namespace

EncodingDictionary::EncodingDictionary(std::string_view bytes, size_t max_table_bytes)
    : dictionary_(nullptr, &ZSTD_freeCDict) {
  ZSTD_compressionParameters parameters = ZSTD_getCParams(kDictionaryCompressionLevel, 0, bytes.size());
  const size_t entry_count = std::min(max_table_bytes / kBytesPerTableEntry, 2 * bytes.size());
  parameters.hashLog = parameters.chainLog = std::max<unsigned>(std::bit_width(entry_count / 2), kMinHashLog);
  dictionary_.reset(ZSTD_createCDict_advanced(bytes.data(), bytes.size(), ZSTD_dlm_byCopy, ZSTD_dct_auto,
                                              parameters, ZSTD_defaultCMem));
  if (dictionary_ == nullptr) throw std::runtime_error("ZSTD_createCDict_advanced failed");
}

DecodingDictionary::DecodingDictionary(std::string_view bytes)
    : dictionary_(ZSTD_createDDict(bytes.data(), bytes.size()), &ZSTD_freeDDict) {
  if (dictionary_ == nullptr) throw std::runtime_error("ZSTD_createDDict failed");
}

std::optional<ValueFrame> parse_frame(std::string_view stored) {
  uint32_t header = 0;
  for (size_t index = 0; index < std::min(stored.size(), kMaxVarintBytes); ++index) {
    const auto byte = static_cast<uint8_t>(stored[index]);
    header |= (byte & 0x7FU) << (7 * index);
    if (byte >= 0x80) continue;
    if (header >> 5 > kMaxCompressibleBytes) break;
    return ValueFrame{.plain_bytes = header >> 5,
                      .dictionary_id = static_cast<DictionaryId>((header >> 1) % kDictionaryIdCount),
                      .has_block_headers = (header & 1) != 0,
                      .blocks = stored.substr(index + 1)};
  }
  return std::nullopt;
}

std::optional<std::string_view> encode_frame(std::string_view value, DictionaryId dictionary_id,
                                             const EncodingDictionary* dictionary) {
  const size_t buffer_bytes = ZSTD_compressBound(value.size());
  char* const buffer = frame_buffer.get_bytes(buffer_bytes);
  const CompressionContext context(value.size());
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_refCDict(context.get(), dictionary != nullptr ? dictionary->get() : nullptr);
  const size_t frame_bytes = ZSTD_compress2(context.get(), buffer, buffer_bytes, value.data(), value.size());
  // Without optional fields, the header differs from kZstdFrameHeader only in its last byte, the window size.
  if (ZSTD_isError(frame_bytes) != 0 ||
      !std::string_view(buffer, frame_bytes).starts_with(kZstdFrameHeader.substr(0, 5))) {
    return std::nullopt;
  }
  char* blocks = buffer + kZstdFrameHeader.size();
  const bool has_block_headers = (*blocks & 0b111) != kLastCompressedBlock;
  const char* start = prepend_varint((value.size() << 5) | (dictionary_id << 1) | (has_block_headers ? 1 : 0),
                                     blocks + (has_block_headers ? 0 : kBlockHeaderBytes));
  const std::string_view stored(start, buffer + frame_bytes);
  if (stored.size() > value.size() - (value.size() / 8)) return std::nullopt;
  return stored;
}

void release_encoded_frame() { frame_buffer.release_large_bytes(); }

bool decode_frame(const ValueFrame& frame, const DecodingDictionary* dictionary, char* destination) {
  FrameBuffer buffer;
  char* const start = buffer.get_bytes(kZstdFrameHeader.size() + kBlockHeaderBytes + frame.blocks.size());
  char* end = std::ranges::copy(kZstdFrameHeader, start).out;
  if (!frame.has_block_headers) {
    const uint32_t block_header = (frame.blocks.size() << kBlockSizeShift) | kLastCompressedBlock;
    end = std::copy_n(reinterpret_cast<const char*>(&block_header), kBlockHeaderBytes, end);
  }
  end = std::copy_n(frame.blocks.data(), frame.blocks.size(), end);
  return ZSTD_decompress_usingDDict(get_decompression_context(), destination, frame.plain_bytes, start,
                                    end - start,
                                    dictionary != nullptr ? dictionary->get() : nullptr) == frame.plain_bytes;
}

}  // namespace memtide
