// Self-describing keys and values, so that a reply can be verified without storing what was sent.
//
// A value is its version (4 bytes), a fingerprint of its tenant and key (4 bytes), and a pseudorandom body
// that depends on all three. No compressor or dictionary can shrink it, unless the body is taken from a text.
// Thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tools/workload/workload.h"

namespace memtide::bench {

// A key ends with its KeyId in this many hexadecimal digits.
inline constexpr size_t kKeyIdDigits = 8;

enum class ValueStatus : uint8_t { kIntact, kForeign, kCorrupt };

struct ValueCheck {
  ValueStatus status = ValueStatus::kCorrupt;
  std::optional<uint32_t> version;  // Of an intact value. A corpus's record is the same in every version.
};

class ItemFormat {
 public:
  // Tenants with equal `key_namespace` use the same keys. `tenant_secret` distinguishes their values.
  ItemFormat(uint32_t key_namespace, uint32_t key_bytes, uint64_t tenant_secret);

  void append_key(std::string& output, KeyId key) const;
  bool matches_key(std::string_view text, KeyId key) const;

  // `value_bytes` is between kMinValueBytes and kMaxValueBytes. `text` is empty, or as in Source.
  void append_value(std::string& output, KeyId key, uint32_t version, uint32_t value_bytes,
                    std::string_view text = {}) const;
  // kIntact means that append_value produced `value` for this tenant and `key`.
  ValueCheck verify_value(std::string_view value, KeyId key, uint32_t value_bytes,
                          std::string_view text = {}) const;

  // These use the size or the corpus's record that `tenant` has for `key`.
  void append_value(std::string& output, const Tenant& tenant, KeyId key, uint32_t version) const;
  ValueCheck verify_value(std::string_view value, const Tenant& tenant, KeyId key) const;

 private:
  std::string key_prefix_;
  uint64_t tenant_secret_;
};

}  // namespace memtide::bench
