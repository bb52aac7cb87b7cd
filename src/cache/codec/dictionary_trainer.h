// Builds a zstd dictionary from strings that many keys have in common. zstd's own trainer copies whole pieces
// of single values, personal data included.
//
// The guarantee: the content consists of pieces that kMinKeyCount samples or more contain as a whole, ordered
// by their gain over all samples. No string of kPrivateStringBytes in it occurs in between 1 and kMinKeyCount
// - 1 samples.
#pragma once

#include <cstdint>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>

namespace memtide {

inline constexpr size_t kPrivateStringBytes = 16;
inline constexpr uint32_t kMinKeyCount = 32;

// Each of `samples` is from another key. Returns an empty string if they share too little, or after a stop
// request. Takes time and memory in proportion to their bytes. Thread-safe.
std::string train_dictionary(std::span<const std::string_view> samples, size_t max_content_bytes,
                             const std::stop_token& stop_token);

}  // namespace memtide
