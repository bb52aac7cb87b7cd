#include "cache/codec/value_compressor.h"

#include "cache/codec/decoded_value_cache.h"

namespace memtide {
namespace {

// The recent totals of a size class are halved beyond this.
constexpr uint64_t kMaxRecentBytes = 2 * kMiB;

}  // namespace

void ValueCompressor::set_enabled(bool is_enabled) {
  const std::scoped_lock lock(totals_mutex_);
  if (is_enabled_.exchange(is_enabled) == is_enabled) return;
  dictionaries_.start_generation();
  recent_totals_ = {};
  for (std::atomic<uint8_t>& saving : savings_) saving = 0;
}

std::optional<std::string_view> ValueCompressor::compress_value(std::string_view value) const {
  const DictionaryId id = value.size() <= kMaxDictionaryValueBytes ? dictionaries_.get_active_id() : 0;
  return encode_frame(value, id, dictionaries_.get_dictionary(id).encoder.get());
}

bool ValueCompressor::is_outdated(const ValueFrame& frame) const {
  const DictionaryId active_id = dictionaries_.get_active_id();
  return active_id != 0 && frame.dictionary_id != active_id && frame.plain_bytes <= kMaxDictionaryValueBytes;
}

bool ValueCompressor::decompress_value(const ValueFrame& frame, char* destination) const {
  const DecodingDictionary* decoder = dictionaries_.get_dictionary(frame.dictionary_id).decoder.get();
  return (decoder != nullptr || frame.dictionary_id == 0) && decode_frame(frame, decoder, destination);
}

bool ValueCompressor::decompress_hit(const ValueFrame& frame, char* destination) const {
  static auto* const cache = new DecodedValueCache;  // Never destroyed, since a thread may outlive main.
  const DecodingDictionary* decoder = dictionaries_.get_dictionary(frame.dictionary_id).decoder.get();
  return (decoder != nullptr || frame.dictionary_id == 0) &&
         cache->decode_value(reinterpret_cast<uintptr_t>(this), frame, decoder, destination) !=
             DecodedValueCache::Outcome::kMalformed;
}

void ValueCompressor::add_write_totals(const WriteTotalsBySize& totals) {
  const std::scoped_lock lock(totals_mutex_);
  for (size_t size_class = 0; size_class < totals.size() && is_enabled(); ++size_class) {
    const WriteTotals& added = totals[size_class];
    if (added.plain_bytes == 0) continue;
    if (size_class <= get_size_class(kMaxDictionaryValueBytes))
      totals_ = {totals_.plain_bytes + added.plain_bytes, totals_.stored_bytes + added.stored_bytes};
    WriteTotals& recent = recent_totals_[size_class];
    const uint64_t divisor = recent.plain_bytes > kMaxRecentBytes ? 2 : 1;
    recent = {(recent.plain_bytes / divisor) + added.plain_bytes,
              (recent.stored_bytes / divisor) + added.stored_bytes};
    const uint8_t saving = (recent.plain_bytes - recent.stored_bytes) * kSavingScale / recent.plain_bytes;
    if (saving != savings_[size_class]) savings_[size_class] = saving;
  }
}

WriteTotals ValueCompressor::get_write_totals() const {
  const std::scoped_lock lock(totals_mutex_);
  return totals_;
}

}  // namespace memtide
