// The unit of generated traffic, and the limits that every request satisfies.
#pragma once

#include <cstdint>

namespace memtide::bench {

// A dense number that identifies a key within one tenant.
using KeyId = uint32_t;

enum class Operation : uint8_t { kGet, kSet, kDelete };

struct Request {
  KeyId key = 0;
  Operation operation = Operation::kGet;

  bool operator==(const Request&) const = default;
};

// A key holds a namespace and a KeyId, as 8 hexadecimal digits each.
inline constexpr uint32_t kMinKeyBytes = 16;
inline constexpr uint32_t kMaxKeyBytes = 250;

// A value starts with an 8-byte header.
inline constexpr uint32_t kMinValueBytes = 8;
inline constexpr uint32_t kMaxValueBytes = 64 << 20;
// The largest value that both memcached and memtide store with their default settings.
inline constexpr uint32_t kDefaultMaxValueBytes = 1'000'000;

}  // namespace memtide::bench
