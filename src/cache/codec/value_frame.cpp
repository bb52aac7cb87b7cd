#define ZSTD_STATIC_LINKING_ONLY  // The stable API cannot size tables and workspaces.
#include "cache/codec/value_frame.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <new>
#include <stdexcept>
#include <string>

#include "base/mapped_region.h"

namespace memtide {
namespace {

constexpr size_t kWorkspaceBytes = 3 * kMiB;  // Resident as far as it is used.
constexpr size_t kBytesPerTableEntry = 6;
constexpr unsigned kMinHashLog = 12;
constexpr size_t kMaxVarintBytes = 4;

// RFC 8878, section 3.1.1: the magic number, a descriptor without optional fields, and a window of 1 MiB.
constexpr std::string_view kZstdFrameHeader("\x28\xB5\x2F\xFD\x00\x50", 6);
constexpr size_t kBlockHeaderBytes = 3;
constexpr int kBlockSizeShift = 3;
constexpr uint32_t kLastCompressedBlock = 0b101;

// Each thread's contexts serve all tenants. This one has a fixed workspace: zstd would otherwise reallocate
// it as the values' sizes vary, which fragments the heap by megabytes.
ZSTD_CCtx* get_compression_context() {
  static thread_local const MappedRegion workspace(kWorkspaceBytes);
  static thread_local ZSTD_CCtx* const context = [] {
    ZSTD_CCtx* created = ZSTD_initStaticCCtx(workspace.data(), workspace.size());
    ZSTD_CCtx_setParameter(created, ZSTD_c_compressionLevel, kFastCompressionLevel);
    ZSTD_CCtx_setParameter(created, ZSTD_c_contentSizeFlag, 0);
    ZSTD_CCtx_setParameter(created, ZSTD_c_dictIDFlag, 0);
    // The default copies the dictionary's tables for each value above 32 KiB.
    ZSTD_CCtx_setParameter(created, ZSTD_c_forceAttachDict, ZSTD_dictForceAttach);
    return created;
  }();
  return context;
}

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
  constexpr size_t kBufferBytes = ZSTD_COMPRESSBOUND(kMaxCompressibleBytes);
  static thread_local const auto buffer = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  ZSTD_CCtx* context = get_compression_context();
  ZSTD_CCtx_reset(context, ZSTD_reset_session_only);
  ZSTD_CCtx_refCDict(context, dictionary != nullptr ? dictionary->get() : nullptr);
  const size_t frame_bytes = ZSTD_compress2(context, buffer.get(), kBufferBytes, value.data(), value.size());
  // Without optional fields, the header differs from kZstdFrameHeader only in its last byte, the window size.
  if (ZSTD_isError(frame_bytes) != 0 ||
      !std::string_view(buffer.get(), frame_bytes).starts_with(kZstdFrameHeader.substr(0, 5))) {
    return std::nullopt;
  }
  char* blocks = buffer.get() + kZstdFrameHeader.size();
  const bool has_block_headers = (*blocks & 0b111) != kLastCompressedBlock;
  const char* start = prepend_varint((value.size() << 5) | (dictionary_id << 1) | (has_block_headers ? 1 : 0),
                                     blocks + (has_block_headers ? 0 : kBlockHeaderBytes));
  const std::string_view stored(start, buffer.get() + frame_bytes);
  if (stored.size() > value.size() - (value.size() / 8)) return std::nullopt;
  return stored;
}

bool decode_frame(const ValueFrame& frame, const DecodingDictionary* dictionary, char* destination) {
  static thread_local std::string zstd_frame;
  zstd_frame.assign(kZstdFrameHeader);
  if (!frame.has_block_headers) {
    const uint32_t block_header = (frame.blocks.size() << kBlockSizeShift) | kLastCompressedBlock;
    zstd_frame.append(reinterpret_cast<const char*>(&block_header), kBlockHeaderBytes);
  }
  zstd_frame.append(frame.blocks);
  return ZSTD_decompress_usingDDict(get_decompression_context(), destination, frame.plain_bytes,
                                    zstd_frame.data(), zstd_frame.size(),
                                    dictionary != nullptr ? dictionary->get() : nullptr) == frame.plain_bytes;
}

}  // namespace memtide
