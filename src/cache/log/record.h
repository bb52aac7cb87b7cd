// The byte format of an item in a segment. Records are unaligned:
//
//   header (4) | CAS token (6) | key | [client flags (4)] | [expiry (4)] | [extension (3)] | value
//
// The header holds both lengths, and says which optional fields follow and whether the value is compressed.
// The extension holds the top 16 bits of a CAS token that a client chose, and the meta protocol's state bits.
// A chunk of a chained value is a record without a key:
//
//   header (4) | chain id (6) | offset in the value (4) | bytes of the value
//
// Once a record is indexed, only its expiry changes, unless it is mutable. The fields after the header and
// the key of a mutable record are accessed only under the key's lock, where a write may overwrite them. A
// reader that needs them for longer freezes the record first, which is permanent. See
// journal/in-place-writes.md.
#pragma once

#include <absl/base/config.h>

#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#endif

#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "cache/command/operation.h"
#include "cache/index/index_entry.h"

namespace memtide {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint32_t kRecordKeyOffset = 10;
inline constexpr uint32_t kRecordHeaderBytes = 4;
inline constexpr uint32_t kChunkHeaderBytes = kRecordKeyOffset + 4;
inline constexpr uint64_t kCompactCasMask = (uint64_t{1} << 48) - 1;

// A view of one encoded record.
class Record {
 public:
  Record() = default;
  explicit Record(const char* data) : data_(data) { std::memcpy(&header_, data, sizeof(header_)); }

  // Also for a value that is too long for a record.
  static size_t get_encoded_size(const Item& item, size_t value_bytes) {
    return Record(make_header(item, 0)).get_size() + value_bytes;
  }

  // Writes `item` with `value_suffix` appended to its value.
  static void encode_item(char* destination, const Item& item, std::string_view value_suffix,
                          bool is_mutable = false) {
    const uint32_t header =
        make_header(item, item.value.size() + value_suffix.size()) | (is_mutable ? kIsMutable : 0);
    std::memcpy(destination, &header, kRecordHeaderBytes);
    std::memcpy(destination + kRecordKeyOffset, item.key.data(), item.key.size());
    encode_fields(destination, header, item, value_suffix);
  }

  // Requires the key's lock. Returns false unless the record is mutable, and `item` has its layout.
  static bool try_overwrite_item(char* data, const Item& item) {
    const uint32_t header = make_header(item, item.value.size()) | kIsMutable;
    if (Record(data).header_ != header) return false;
    encode_fields(data, header, item, {});
    return true;
  }

  // Requires an item. Once it is false, it stays so, and all overwrites are visible.
  bool is_mutable() const {
    return (get_last_header_byte().load(std::memory_order_acquire) & (kIsMutable >> 24)) != 0;
  }
  // Requires an item and its key's lock. The store races with plain loads of the header, which ignore the
  // bit.
  [[gnu::noinline, gnu::no_sanitize_thread]] void freeze_item() const {
    if ((header_ & kIsMutable) == 0) return;
    const auto byte = static_cast<char>((header_ & ~kIsMutable) >> 24);
#ifdef ABSL_HAVE_THREAD_SANITIZER  // Clang would instrument an atomic store even here.
    char* address = const_cast<char*>(data_) + kRecordHeaderBytes - 1;
    __tsan_release(address);
    *static_cast<volatile char*>(address) = byte;
#else
    get_last_header_byte().store(byte, std::memory_order_release);
#endif
  }

  // Returns where the caller writes the chunk's `value_bytes`.
  static char* encode_chunk(char* destination, ChainId chain, uint32_t value_offset, uint32_t value_bytes) {
    const uint32_t header = (value_bytes << 8) | kHasFlags;
    const uint64_t chain_field = chain;
    std::memcpy(destination, &header, 4);
    std::memcpy(destination + 4, &chain_field, 6);
    std::memcpy(destination + kRecordKeyOffset, &value_offset, 4);
    return destination + kChunkHeaderBytes;
  }

  // Reads only kRecordHeaderBytes.
  static size_t decode_size(const char* data) { return Record(data).get_size(); }

  bool is_chunk() const { return get_key_bytes() == 0; }
  // These three require a chunk.
  ChainId get_chain() const { return load_field(4); }
  uint32_t get_value_offset() const { return load_field(kRecordKeyOffset); }
  std::string_view get_chunk_value() const { return {data_ + kChunkHeaderBytes, get_value_bytes()}; }

  // 0 is never.
  UnixSeconds get_expiry() const {
    if ((header_ & kHasExpiry) == 0) return 0;
    return load_field(get_expiry_offset());
  }

  // True if the item is stale or has a recache winner.
  bool has_mark() const {
    if ((header_ & kHasExtension) == 0) return false;
    Item item;
    decode_item(item);
    return item.is_stale || item.has_recache_winner;
  }
  bool is_compressed() const { return (header_ & kIsCompressed) != 0; }
  std::string_view get_value() const { return {data_ + get_size() - get_value_bytes(), get_value_bytes()}; }

  const char* data() const { return data_; }
  std::string_view get_key() const { return {data_ + kRecordKeyOffset, get_key_bytes()}; }

  uint32_t get_size() const {
    return kRecordKeyOffset + get_key_bytes() + ((header_ & kHasFlags) != 0 ? 4 : 0) +
           ((header_ & kHasExpiry) != 0 ? 4 : 0) + ((header_ & kHasExtension) != 0 ? 3 : 0) +
           get_value_bytes();
  }

  [[gnu::always_inline]] void decode_item(Item& item) const {
    item.key = get_key();
    std::memcpy(&item.cas, data_ + 2, 8);
    item.cas >>= 16;
    const char* input = item.key.data() + item.key.size();
    const auto read_if = [&](uint32_t header_bit, size_t length) {
      uint32_t field = 0;
      if ((header_ & header_bit) != 0) {
        std::memcpy(&field, input, length);
        input += length;
      }
      return field;
    };
    item.client_flags = read_if(kHasFlags, 4);
    item.expiry = read_if(kHasExpiry, 4);
    const uint32_t extension = read_if(kHasExtension, 3);
    item.cas |= uint64_t{extension} << 48;
    item.is_stale = (extension & kIsStale) != 0;
    item.has_recache_winner = (extension & kHasWinner) != 0;
    item.value = {input, get_value_bytes()};
    item.chain = nullptr;
    item.is_compressed = is_compressed();
  }

  // Changes the expiry while other threads read the record, each of which gets the old or the new one.
  // Returns false if the record would change its size, or the processor could split the store. That store
  // races with plain loads, since no atomic type is unaligned.
  [[gnu::noinline, gnu::no_sanitize_thread]] static bool try_update_expiry(char* data, UnixSeconds expiry) {
    struct [[gnu::packed, gnu::may_alias]] Field {
      UnixSeconds value;
    };
    const Record record(data);
    char* field = data + record.get_expiry_offset();
    if ((record.header_ & kHasExpiry) == 0 || expiry == 0 ||
        (reinterpret_cast<uintptr_t>(field) % kAtomicAccessBytes) + sizeof(Field) > kAtomicAccessBytes) {
      return false;
    }
    reinterpret_cast<volatile Field*>(field)->value = expiry;
    return true;
  }

 private:
  // A load or a store within an aligned block of this size is atomic.
#ifdef __x86_64__
  static constexpr uintptr_t kAtomicAccessBytes = 64;
#else
  static constexpr uintptr_t kAtomicAccessBytes = sizeof(UnixSeconds);
#endif
  static constexpr uint32_t kIsMutable = 1U
                                         << 27;  // Only a chunk is long enough to use this bit of its length.
  static constexpr uint32_t kHasFlags = 1U << 28;
  static constexpr uint32_t kHasExpiry = 1U << 29;
  static constexpr uint32_t kHasExtension = 1U << 30;
  static constexpr uint32_t kIsCompressed = 1U << 31;
  static constexpr uint32_t kIsStale = 1U << 16;
  static constexpr uint32_t kHasWinner = 1U << 17;

  explicit Record(uint32_t header) : header_(header) {}

  static uint32_t make_header(const Item& item, size_t value_bytes) {
    const bool has_extension = item.cas > kCompactCasMask || item.is_stale || item.has_recache_winner;
    return static_cast<uint32_t>(item.key.size() | (value_bytes << 8)) |
           (item.client_flags != 0 ? kHasFlags : 0) | (item.expiry != 0 ? kHasExpiry : 0) |
           (has_extension ? kHasExtension : 0) | (item.is_compressed ? kIsCompressed : 0);
  }

  // All but the header and the key.
  static void encode_fields(char* data, uint32_t header, const Item& item, std::string_view value_suffix) {
    std::memcpy(data + kRecordHeaderBytes, &item.cas, 6);
    char* output = data + kRecordKeyOffset + item.key.size();
    const auto write = [&output](const void* source, size_t length) {
      std::memcpy(output, source, length);
      output += length;
    };
    if ((header & kHasFlags) != 0) write(&item.client_flags, 4);
    if ((header & kHasExpiry) != 0) write(&item.expiry, 4);
    if ((header & kHasExtension) != 0) {
      const uint32_t extension = static_cast<uint32_t>(item.cas >> 48) | (item.is_stale ? kIsStale : 0) |
                                 (item.has_recache_winner ? kHasWinner : 0);
      write(&extension, 3);
    }
    if (!item.value.empty()) write(item.value.data(), item.value.size());
    if (!value_suffix.empty()) write(value_suffix.data(), value_suffix.size());
  }

  std::atomic_ref<char> get_last_header_byte() const {
    return std::atomic_ref(const_cast<char&>(data_[kRecordHeaderBytes - 1]));
  }
  uint32_t get_key_bytes() const { return header_ & 0xFF; }
  uint32_t get_value_bytes() const {
    return ((is_chunk() ? header_ : header_ & ~kIsMutable) >> 8) % (1U << kMaxOffsetBits);
  }
  uint32_t get_expiry_offset() const {
    return kRecordKeyOffset + get_key_bytes() + ((header_ & kHasFlags) != 0 ? 4 : 0);
  }
  uint32_t load_field(uint32_t offset) const {
    uint32_t field = 0;
    std::memcpy(&field, data_ + offset, sizeof(field));
    return field;
  }

  const char* data_ = nullptr;
  uint32_t header_ = 0;
};

}  // namespace memtide
