// The byte format of an item in a segment. Records are unaligned, and immutable once indexed:
//
//   header (4) | CAS token (6) | key | [client flags (4)] | [expiry (4)] | [extension (3)] | value
//
// The header holds both lengths and one bit of the access pattern, and says which optional fields follow. The
// extension holds the top 16 bits of a CAS token that a client chose, and the meta protocol's state bits. In
// the remote tier, the record is encrypted, and a tag follows the value.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "base/hash.h"
#include "cache/codec/record_sealer.h"
#include "cache/operation.h"

namespace memtide {

static_assert(std::endian::native == std::endian::little);

inline constexpr uint32_t kRecordKeyOffset = 10;
inline constexpr uint32_t kMaxRecordBytes = uint32_t{1} << 20;  // Tag included.
inline constexpr uint32_t kMaxRecordOverheadBytes = kRecordKeyOffset + kMaxKeyBytes + 11 + kSealTagBytes;
inline constexpr uint64_t kCompactCasMask = (uint64_t{1} << 48) - 1;

// A view of one encoded record.
class Record {
 public:
  Record() = default;
  explicit Record(const char* data) : data_(data) { std::memcpy(&header_, data, sizeof(header_)); }

  static uint32_t get_encoded_size(const Item& item, size_t value_bytes) {
    return Record(make_header(item, value_bytes)).get_size();
  }

  // Writes `item` with `value_suffix` appended to its value. The caller writes `unwritten_bytes` more of it.
  static Record encode_item(char* destination, const Item& item, std::string_view value_suffix,
                            size_t unwritten_bytes = 0) {
    const uint32_t header = make_header(item, item.value.size() + value_suffix.size() + unwritten_bytes);
    char* output = destination;
    const auto write = [&output](const void* source, size_t length) {
      std::memcpy(output, source, length);
      output += length;
    };
    write(&header, 4);
    write(&item.cas, 6);
    write(item.key.data(), item.key.size());
    if ((header & kHasFlags) != 0) write(&item.client_flags, 4);
    if ((header & kHasExpiry) != 0) write(&item.expiry, 4);
    if ((header & kHasExtension) != 0) {
      const uint32_t extension = static_cast<uint32_t>(item.cas >> 48) | (item.is_stale ? kIsStale : 0) |
                                 (item.has_recache_winner ? kHasWinner : 0);
      write(&extension, 3);
    }
    if (!item.value.empty()) write(item.value.data(), item.value.size());
    if (!value_suffix.empty()) write(value_suffix.data(), value_suffix.size());
    return Record(destination);
  }

  // Sets or clears kOverwritten of the access pattern, in the record at `data`.
  static void set_overwritten(char* data, bool is_overwritten) {
    const uint32_t header = (Record(data).header_ & ~kIsOverwritten) | (is_overwritten ? kIsOverwritten : 0);
    std::memcpy(data, &header, sizeof(header));
  }

  bool is_overwritten() const { return (header_ & kIsOverwritten) != 0; }
  const char* data() const { return data_; }
  std::string_view get_key() const { return {data_ + kRecordKeyOffset, get_key_bytes()}; }

  // Without the tag.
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
  }

 private:
  static constexpr uint32_t kHasFlags = 1U << 28;
  static constexpr uint32_t kHasExpiry = 1U << 29;
  static constexpr uint32_t kHasExtension = 1U << 30;
  static constexpr uint32_t kIsOverwritten = 1U << 31;
  static constexpr uint32_t kIsStale = 1U << 16;
  static constexpr uint32_t kHasWinner = 1U << 17;

  explicit Record(uint32_t header) : header_(header) {}

  static uint32_t make_header(const Item& item, size_t value_bytes) {
    const bool has_extension = item.cas > kCompactCasMask || item.is_stale || item.has_recache_winner;
    return static_cast<uint32_t>(item.key.size() | (value_bytes << 8)) |
           (item.client_flags != 0 ? kHasFlags : 0) | (item.expiry != 0 ? kHasExpiry : 0) |
           (has_extension ? kHasExtension : 0);
  }

  uint32_t get_key_bytes() const { return header_ & 0xFF; }
  uint32_t get_value_bytes() const { return (header_ >> 8) & (kMaxRecordBytes - 1); }

  const char* data_ = nullptr;
  uint32_t header_ = 0;
};

inline size_t get_record_bytes(const char* header) { return Record(header).get_size(); }
inline RecordFraming get_record_framing() { return {kRecordKeyOffset, get_record_bytes}; }

}  // namespace memtide
