#include "cache/codec/value_compressor.h"

#include <algorithm>
#include <span>

#include "base/arithmetic.h"
#include "cache/codec/cpu_budget.h"

namespace memtide {
namespace {

// A size class in which one value in ten compresses rarely gets this far.
constexpr uint16_t kFailuresBeforeBackoff = 32;
constexpr uint16_t kMaxSkipCount = 500;

}  // namespace

void ValueCompressor::set_enabled(bool is_enabled) {
  if (is_enabled_.exchange(is_enabled) != is_enabled) dictionaries_.start_generation();
}

bool ValueCompressor::start_attempt(uint32_t thread_index, size_t value_bytes) {
  if (value_bytes < kMinCompressibleBytes || value_bytes > kMaxCompressibleBytes || !is_enabled())
    return false;
  ThreadState& state = threads_[thread_index];
  if (const DictionaryId id = dictionaries_.get_active_id(); id != state.backoff_dictionary_id) {
    state.backoff_dictionary_id = id;
    state.backoff_by_size = {};
  }
  if (Backoff& backoff = state.backoff_by_size[std::bit_width(value_bytes)]; backoff.skip_count > 0) {
    --backoff.skip_count;
  } else {
    static thread_local CpuBudget cpu_budget;
    // A refusal says nothing about the values, so it is not in the totals.
    return !uses_cpu_budget_ || cpu_budget.try_spend(value_bytes, Clock::now());
  }
  if (value_bytes <= kMaxDictionaryValueBytes) state.plain_bytes.add(value_bytes);
  return false;
}

std::optional<std::string_view> ValueCompressor::finish_attempt(uint32_t thread_index,
                                                                std::string_view value) {
  ThreadState& state = threads_[thread_index];
  Backoff& backoff = state.backoff_by_size[std::bit_width(value.size())];
  const bool suits_dictionary = value.size() <= kMaxDictionaryValueBytes;
  if (suits_dictionary) state.plain_bytes.add(value.size());
  const DictionaryId id = suits_dictionary ? dictionaries_.get_active_id() : 0;
  const auto stored = encode_frame(value, id, dictionaries_.get_dictionary(id).encoder.get());
  if (stored) {
    backoff.failure_count = 0;
    if (suits_dictionary) state.saved_bytes.add(value.size() - stored->size());
  } else {
    backoff.failure_count = std::min(backoff.failure_count + 1, kFailuresBeforeBackoff + kMaxSkipCount);
    backoff.skip_count = std::max(0, backoff.failure_count - kFailuresBeforeBackoff);
  }
  return stored;
}

bool ValueCompressor::is_outdated(const ValueFrame& frame) const {
  const DictionaryId active_id = dictionaries_.get_active_id();
  return active_id != 0 && frame.dictionary_id != active_id && frame.plain_bytes <= kMaxDictionaryValueBytes;
}

bool ValueCompressor::decompress_value(const ValueFrame& frame, char* destination) const {
  const DecodingDictionary* decoder = dictionaries_.get_dictionary(frame.dictionary_id).decoder.get();
  return (decoder != nullptr || frame.dictionary_id == 0) && decode_frame(frame, decoder, destination);
}

WriteTotals ValueCompressor::get_write_totals(uint32_t thread_count) const {
  uint64_t plain_bytes = 0;
  uint64_t saved_bytes = 0;
  for (const ThreadState& state : std::span(threads_).first(thread_count)) {
    saved_bytes += state.saved_bytes.get_value();
    plain_bytes += state.plain_bytes.get_value();
  }
  return {plain_bytes, subtract_saturating(plain_bytes, saved_bytes)};
}

}  // namespace memtide
