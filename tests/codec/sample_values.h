// Deterministic values for the compression tests.
#pragma once

#include <fmt/core.h>

#include <string>

#include "base/hash.h"

namespace memtide {

inline std::string make_random_bytes(uint64_t seed, size_t byte_count) {
  std::string bytes(byte_count, '\0');
  for (size_t index = 0; index < byte_count; ++index)
    bytes[index] = static_cast<char>(hash_integer(index, seed));
  return bytes;
}

// A row in JSON. Each `schema` has its own field names, so only a dictionary for it compresses the row well.
inline std::string make_row(uint64_t schema, uint64_t row_index, uint32_t field_count = 12) {
  std::string row = "{";
  for (uint32_t field = 0; field < field_count; ++field) {
    row += fmt::format(R"("{:016x}{:08x}":{},)", hash_integer(field % 64, schema), schema,
                       hash_integer(row_index, field) % 1000);
  }
  return row + "}";
}

}  // namespace memtide
