#include "tools/workload/item_format.h"

#include <fmt/format.h>

#include <array>
#include <cstring>

#include "base/hash.h"
#include "tools/workload/random.h"

namespace memtide::bench {
namespace {

constexpr size_t kBodyOffsetCount = 16384;  // Small, so that typical bodies stay in the CPU cache.

struct ValueHeader {
  uint32_t version;
  uint32_t fingerprint;
};
static_assert(sizeof(ValueHeader) == kMinValueBytes);

std::array<char, kKeyIdDigits> format_key_id(KeyId key) {
  std::array<char, kKeyIdDigits> digits{};
  for (size_t index = kKeyIdDigits; index-- > 0; key >>= 4) digits[index] = "0123456789abcdef"[key & 15];
  return digits;
}

std::string_view get_body(uint64_t key_hash, uint32_t version, uint32_t value_bytes) {
  static const std::string random_bytes = [] {
    std::string bytes(kBodyOffsetCount + kMaxValueBytes, '\0');
    RandomEngine engine(kBodyOffsetCount);
    for (char& byte : bytes) byte = static_cast<char>(engine());
    return bytes;
  }();
  return {&random_bytes[hash_integer(version, key_hash) % kBodyOffsetCount],
          value_bytes - sizeof(ValueHeader)};
}

ValueHeader read_header(std::string_view value) {
  ValueHeader header{};
  std::memcpy(&header, value.data(), sizeof(header));
  return header;
}

}  // namespace

ItemFormat::ItemFormat(uint32_t key_namespace, uint32_t key_bytes, uint64_t tenant_secret)
    : key_prefix_(fmt::format("{:08x}", key_namespace)), tenant_secret_(tenant_secret) {
  key_prefix_.resize(key_bytes - kKeyIdDigits, ':');
}

void ItemFormat::append_key(std::string& output, KeyId key) const {
  output.append(key_prefix_).append(format_key_id(key).data(), kKeyIdDigits);
}

bool ItemFormat::matches_key(std::string_view text, KeyId key) const {
  return text.size() == key_prefix_.size() + kKeyIdDigits &&
         text.ends_with(std::string_view(format_key_id(key).data(), kKeyIdDigits)) &&
         text.starts_with(key_prefix_);
}

void ItemFormat::append_value(std::string& output, KeyId key, uint32_t version, uint32_t value_bytes) const {
  const uint64_t key_hash = hash_integer(key, tenant_secret_);
  const ValueHeader header{version, static_cast<uint32_t>(key_hash)};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(get_body(key_hash, version, value_bytes));
}

ValueStatus ItemFormat::verify_value(std::string_view value, KeyId key, uint32_t value_bytes) const {
  if (value.size() < sizeof(ValueHeader)) return ValueStatus::kCorrupt;
  const uint64_t key_hash = hash_integer(key, tenant_secret_);
  const ValueHeader header = read_header(value);
  if (header.fingerprint != static_cast<uint32_t>(key_hash)) return ValueStatus::kForeign;
  return value.substr(sizeof(ValueHeader)) == get_body(key_hash, header.version, value_bytes)
             ? ValueStatus::kIntact
             : ValueStatus::kCorrupt;
}

uint32_t ItemFormat::get_version(std::string_view value) { return read_header(value).version; }

}  // namespace memtide::bench
