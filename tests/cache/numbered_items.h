// Items whose key and value follow from a number.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <cstring>

#include "base/hash.h"
#include "tools/sim/cache/cache_harness.h"

namespace memtide {

// 30 bytes.
inline std::string make_key(uint32_t index) { return fmt::format("key:{:026}", index); }

// No two items, and no two parts of a long value, have the same bytes.
inline std::string make_value(uint32_t index, size_t bytes) {
  std::string value(bytes, 0);
  for (size_t offset = 0; offset < bytes; offset += sizeof(uint64_t)) {
    const uint64_t word = hash_integer(offset, index);
    std::memcpy(&value[offset], &word, std::min(sizeof(word), bytes - offset));
  }
  return value;
}

inline void store_range(TestClient& client, uint32_t first, uint32_t count, size_t value_bytes,
                        ClientExpiry expiry = 0) {
  for (uint32_t index = first; index < first + count; ++index) {
    ASSERT_EQ(client.set(make_key(index), make_value(index, value_bytes), expiry), Status::kOk);
  }
}

// Fills the local pages until the values that are stored so far have been compressed, and deletes the filler.
inline void compress_stored_values(CacheHarness& harness, uint32_t page_bytes) {
  TestClient client(harness);
  const uint64_t local_bytes = uint64_t{harness.get_usage().local_pages} * page_bytes;
  const auto make_filler_key = [](uint32_t index) { return fmt::format("plain:{}", index); };
  uint32_t count = 0;
  for (; harness.get_usage().live_bytes < local_bytes * 3 / 4; ++count)
    client.set(make_filler_key(count), make_value(count, 900));
  while (count > 0) client.execute_operation({.opcode = Opcode::kDelete, .key = make_filler_key(--count)});
  harness.advance_time(std::chrono::seconds(1));
  harness.finish_maintenance();
  ASSERT_GT(harness.get_usage().compression_saved_bytes, 0);
}

inline uint32_t count_hits(TestClient& client, uint32_t first, uint32_t count, size_t value_bytes) {
  uint32_t hit_count = 0;
  for (uint32_t index = first; index < first + count; ++index) {
    const auto value = client.get(make_key(index));
    if (!value) continue;
    EXPECT_TRUE(*value == make_value(index, value_bytes)) << "index " << index;
    ++hit_count;
  }
  return hit_count;
}

}  // namespace memtide
