// A trailer with a format version and a checksum, for the result of encode_state. Thread-safe.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace memtide {

// Covers the fields of every visit_state, and the layouts and hash functions of records, index buckets and
// directories in the arena. An added field needs no new version, unless an earlier program must not skip it.
// Every program reads all versions up to its own.
//
// Version 2 has mutable records, and the registered writes of connections.
inline constexpr uint32_t kStateFormatVersion = 2;

std::string append_state_trailer(std::string state, uint32_t version = kStateFormatVersion);
// Returns `bytes` without the trailer. Throws StateError if they are damaged, or have a later version.
std::string_view verify_state_trailer(std::string_view bytes);

}  // namespace memtide
