#define ZSTD_STATIC_LINKING_ONLY  // The stable API cannot size tables or workspaces.
#include "cache/codec/value_frame.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <boost/container/small_vector.hpp>
#include <cstring>
#include <new>
#include <stdexcept>
#include <string>

#include "base/system/mapped_region.h"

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

// A smaller frame is assembled on the stack.
constexpr size_t kMaxStackFrameBytes = 8 * kKiB;

// One thread's, for all tenants. Its memory is resident as far as the largest value has used it, about 1 MiB.
// The workspace is fixed: zstd would otherwise reallocate it as the sizes vary, which fragments the heap.
class Encoder {
 public:
  Encoder() : context_(ZSTD_initStaticCCtx(workspace_.data(), workspace_.size())) {
    ZSTD_CCtx_setParameter(context_, ZSTD_c_compressionLevel, kFastCompressionLevel);
    ZSTD_CCtx_setParameter(context_, ZSTD_c_contentSizeFlag, 0);
    ZSTD_CCtx_setParameter(context_, ZSTD_c_dictIDFlag, 0);
    // The default copies the dictionary's tables for each value above 32 KiB.
    ZSTD_CCtx_setParameter(context_, ZSTD_c_forceAttachDict, ZSTD_dictForceAttach);
  }

  // Returns a whole zstd frame, or nothing after an error.
  std::span<char> compress_value(std::string_view value, const ZSTD_CDict* dictionary) {
    ZSTD_CCtx_reset(context_, ZSTD_reset_session_only);
    ZSTD_CCtx_refCDict(context_, dictionary);
    const size_t byte_count =
        ZSTD_compress2(context_, output_.data(), output_.size(), value.data(), value.size());
    return {output_.data(), ZSTD_isError(byte_count) != 0 ? 0 : byte_count};
  }

 private:
  const MappedRegion workspace_{3 * kMiB};
  const MappedRegion output_{ZSTD_COMPRESSBOUND(kMaxCompressibleBytes)};
  ZSTD_CCtx* const context_;
};

uint64_t take_dictionary_serial() {
  static std::atomic<uint64_t> last_serial{0};
  return ++last_serial;
}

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
    : max_table_bytes_(max_table_bytes), dictionary_(nullptr, &ZSTD_freeCDict) {
  ZSTD_compressionParameters parameters = ZSTD_getCParams(kDictionaryCompressionLevel, 0, bytes.size());
  const size_t entry_count = std::min(max_table_bytes / kBytesPerTableEntry, 2 * bytes.size());
  parameters.hashLog = parameters.chainLog = std::max<unsigned>(std::bit_width(entry_count / 2), kMinHashLog);
  dictionary_.reset(ZSTD_createCDict_advanced(bytes.data(), bytes.size(), ZSTD_dlm_byCopy, ZSTD_dct_auto,
                                              parameters, ZSTD_defaultCMem));
  if (dictionary_ == nullptr) throw std::runtime_error("ZSTD_createCDict_advanced failed");
}

DecodingDictionary::DecodingDictionary(std::string_view bytes)
    : serial_(take_dictionary_serial()),
      bytes_(bytes),
      dictionary_(ZSTD_createDDict_byReference(bytes_.data(), bytes_.size()), &ZSTD_freeDDict) {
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
  static thread_local Encoder encoder;
  const std::span<char> frame =
      encoder.compress_value(value, dictionary != nullptr ? dictionary->get() : nullptr);
  // Without optional fields, the header differs from kZstdFrameHeader only in its last byte, the window size.
  if (!std::string_view(frame.data(), frame.size()).starts_with(kZstdFrameHeader.substr(0, 5)))
    return std::nullopt;
  char* blocks = frame.data() + kZstdFrameHeader.size();
  const bool has_block_headers = (*blocks & 0b111) != kLastCompressedBlock;
  const char* start = prepend_varint((value.size() << 5) | (dictionary_id << 1) | (has_block_headers ? 1 : 0),
                                     blocks + (has_block_headers ? 0 : kBlockHeaderBytes));
  const std::string_view stored(start, frame.data() + frame.size());
  if (stored.size() > value.size() - (value.size() / 8)) return std::nullopt;
  return stored;
}

bool decode_frame(const ValueFrame& frame, const DecodingDictionary* dictionary, char* destination) {
  boost::container::small_vector<char, kMaxStackFrameBytes> buffer(
      kZstdFrameHeader.size() + kBlockHeaderBytes + frame.blocks.size(), boost::container::default_init);
  char* const start = buffer.data();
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
