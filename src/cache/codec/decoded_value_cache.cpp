#include "cache/codec/decoded_value_cache.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <utility>

#include "base/hash.h"

namespace memtide {
namespace {

// Frames begin with similar entropy tables, so their ends tell them apart.
constexpr size_t kFingerprintBytes = 64;

// True if this thread has had the fingerprint among about its last 256. Other values touch no shared memory.
bool record_fingerprint(uint64_t fingerprint) {
  static thread_local std::array<uint64_t, 256> fingerprints{};
  return std::exchange(fingerprints[(fingerprint >> 32) % fingerprints.size()], fingerprint) == fingerprint;
}

}  // namespace

DecodedValueCache::Outcome DecodedValueCache::decode_value(uint64_t owner, const ValueFrame& frame,
                                                           const DecodingDictionary* dictionary,
                                                           char* destination) {
  const std::string_view blocks = frame.blocks;
  const Key key{hash_bytes(blocks.substr(blocks.size() - std::min(blocks.size(), kFingerprintBytes)),
                           hash_integer(blocks.size(), owner)),
                dictionary != nullptr ? dictionary->get_serial() : 0, blocks.size(), frame.plain_bytes,
                frame.has_block_headers};
  const bool is_hot = record_fingerprint(key.fingerprint);
  Ring& ring = rings_[key.fingerprint % kRingCount];
  if (is_hot && ring.try_copy_value(key, blocks, destination)) return Outcome::kCopied;
  if (!decode_frame(frame, dictionary, destination)) return Outcome::kMalformed;
  if (is_hot) ring.try_add_value(key, blocks, destination);
  return Outcome::kDecoded;
}

bool DecodedValueCache::Ring::try_copy_value(const Key& key, std::string_view blocks, char* destination) {
  const std::shared_lock lock(mutex_, std::try_to_lock);
  const Entry& entry = get_entry(key);
  if (!lock || entry.key != key || end_position_ - entry.position > kRingBytes ||
      blocks != std::string_view(get_address(entry.position), blocks.size())) {
    return false;
  }
  std::memcpy(destination, get_address(entry.position) + blocks.size(), key.plain_bytes);
  return true;
}

void DecodedValueCache::Ring::try_add_value(const Key& key, std::string_view blocks, const char* value) {
  const size_t entry_bytes = blocks.size() + key.plain_bytes;
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || entry_bytes > kRingBytes) return;
  const size_t tail_bytes = kRingBytes - (end_position_ % kRingBytes);
  const uint64_t position = end_position_ + (entry_bytes > tail_bytes ? tail_bytes : 0);
  get_entry(key) = {key, position};
  end_position_ = position + entry_bytes;
  blocks.copy(get_address(position), blocks.size());
  std::memcpy(get_address(position) + blocks.size(), value, key.plain_bytes);
}

}  // namespace memtide
