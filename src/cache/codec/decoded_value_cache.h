// Keeps the plain form of the values that are decompressed repeatedly. An entry is found by its whole frame
// and the serial number of its dictionary, so no write, move or flush has to invalidate one, and one cache
// serves all tenants.
//
// Thread-safe. It never waits: a thread that cannot take a lock decompresses.
#pragma once

#include <array>
#include <cstdint>
#include <shared_mutex>

#include "base/system/mapped_region.h"
#include "cache/codec/value_frame.h"

namespace memtide {

class DecodedValueCache {
 public:
  enum class Outcome : uint8_t { kMalformed, kDecoded, kCopied };

  // As decode_frame. Different `owner`s share no entry, so that timing tells none about another's values.
  Outcome decode_value(uint64_t owner, const ValueFrame& frame, const DecodingDictionary* dictionary,
                       char* destination);

 private:
  static constexpr size_t kRingCount = 4;
  // Holds the largest value and its frame. Resident only as far as it is used.
  static constexpr size_t kRingBytes = 2 * size_t{kMaxCompressibleBytes};
  static constexpr size_t kEntriesPerRing = 256;

  struct Key {
    bool operator==(const Key&) const = default;

    uint64_t fingerprint = 0;  // Of the owner and the end of the blocks.
    uint64_t dictionary_serial = 0;
    size_t block_bytes = 0;
    uint32_t plain_bytes = 0;
    bool has_block_headers = false;
  };

  // A new value overwrites the oldest ones.
  class alignas(kCacheLineBytes) Ring {
   public:
    bool try_copy_value(const Key& key, std::string_view blocks, char* destination);
    void try_add_value(const Key& key, std::string_view blocks, const char* value);

   private:
    struct Entry {
      Key key;
      uint64_t position = 0;  // Of its blocks, which the plain value follows.
    };

    Entry& get_entry(const Key& key) { return entries_[key.fingerprint / kRingCount % kEntriesPerRing]; }
    char* get_address(uint64_t position) const { return bytes_.data() + (position % kRingBytes); }

    std::shared_mutex mutex_;
    MappedRegion bytes_{kRingBytes};
    uint64_t end_position_ = 0;  // Counts all bytes that have been written or skipped.
    std::array<Entry, kEntriesPerRing> entries_{};
  };

  std::array<Ring, kRingCount> rings_;
};

}  // namespace memtide
