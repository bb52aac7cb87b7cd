#include "tools/workload/item_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/hash.h"
#include "tools/workload/random.h"

namespace memtide::bench {
namespace {

using Block = std::array<uint64_t, 128>;

struct ValueHeader {
  uint32_t masked_version;
  uint32_t fingerprint;
};
static_assert(sizeof(ValueHeader) == kMinValueBytes);

std::array<char, kKeyIdDigits> format_key_id(KeyId key) {
  std::array<char, kKeyIdDigits> digits{};
  for (size_t index = kKeyIdDigits; index-- > 0; key >>= 4) digits[index] = "0123456789abcdef"[key & 15];
  return digits;
}

// Calls visit(offset, bytes) for each block of the value's body. A block is a fixed random block, XORed with
// a word that no other block has, which is several times faster than a random number for each word.
template <typename Visitor>
void generate_random_body(uint64_t key_hash, uint32_t version, size_t value_bytes, const Visitor& visit) {
  static const Block kRandomBlock = [] {
    Block block{};
    std::ranges::generate(block, RandomEngine(block.size()));
    return block;
  }();
  Block block;
  for (size_t offset = sizeof(ValueHeader); offset < value_bytes; offset += sizeof(Block)) {
    const uint64_t mask = hash_integer(uint64_t{version} << 32 | offset, key_hash);
    const size_t byte_count = std::min(sizeof(Block), value_bytes - offset);
    for (size_t word = 0; word * sizeof(mask) < byte_count; word += 4) {
      for (size_t lane = 0; lane < 4; ++lane) block[word + lane] = kRandomBlock[word + lane] ^ mask;
    }
    visit(offset, std::string_view(reinterpret_cast<const char*>(block.data()), byte_count));
  }
}

// Like generate_random_body. Each block is a slice of `text` that starts at a line.
template <typename Visitor>
void generate_text_body(uint64_t key_hash, uint32_t version, size_t value_bytes, std::string_view text,
                        const Visitor& visit) {
  constexpr size_t kSliceBytes = 4 * kKiB;  // Longer than a line.
  for (size_t offset = sizeof(ValueHeader); offset < value_bytes; offset += kSliceBytes) {
    const size_t position =
        hash_integer(uint64_t{version} << 32 | offset, key_hash) % (text.size() - (2 * kSliceBytes));
    visit(offset, text.substr(text.find('\n', position) + 1, std::min(kSliceBytes, value_bytes - offset)));
  }
}

template <typename Visitor>
void generate_body(uint64_t key_hash, uint32_t version, size_t value_bytes, std::string_view text,
                   const Visitor& visit) {
  if (text.empty()) {
    generate_random_body(key_hash, version, value_bytes, visit);
  } else {
    generate_text_body(key_hash, version, value_bytes, text, visit);
  }
}

uint32_t mask_version(uint32_t version, uint64_t key_hash) {
  return version ^ static_cast<uint32_t>(key_hash >> 32);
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

void ItemFormat::append_value(std::string& output, KeyId key, uint32_t version, uint32_t value_bytes,
                              std::string_view text) const {
  const uint64_t key_hash = hash_integer(key, tenant_secret_);
  const ValueHeader header{mask_version(version, key_hash), static_cast<uint32_t>(key_hash)};
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  generate_body(key_hash, version, value_bytes, text,
                [&](size_t, std::string_view block) { output.append(block); });
}

ValueCheck ItemFormat::verify_value(std::string_view value, KeyId key, uint32_t value_bytes,
                                    std::string_view text) const {
  if (value.size() < sizeof(ValueHeader)) return {ValueStatus::kCorrupt};
  const uint64_t key_hash = hash_integer(key, tenant_secret_);
  const ValueHeader header = read_header(value);
  if (header.fingerprint != static_cast<uint32_t>(key_hash)) return {ValueStatus::kForeign};
  if (value.size() != value_bytes) return {ValueStatus::kCorrupt};
  const uint32_t version = mask_version(header.masked_version, key_hash);
  bool is_equal = true;
  generate_body(key_hash, version, value_bytes, text, [&](size_t offset, std::string_view block) {
    is_equal &= value.substr(offset).starts_with(block);
  });
  return {is_equal ? ValueStatus::kIntact : ValueStatus::kCorrupt, version};
}

void ItemFormat::append_value(std::string& output, const Tenant& tenant, KeyId key, uint32_t version) const {
  if (const Source& source = get_source(tenant, key); source.corpus) {
    output += source.corpus->at(key - source.first_key);
  } else {
    append_value(output, key, version, get_value_bytes(tenant, key), source.text);
  }
}

ValueCheck ItemFormat::verify_value(std::string_view value, const Tenant& tenant, KeyId key) const {
  const Source& source = get_source(tenant, key);
  if (!source.corpus) return verify_value(value, key, get_value_bytes(tenant, key), source.text);
  return {value == source.corpus->at(key - source.first_key) ? ValueStatus::kIntact : ValueStatus::kCorrupt};
}

}  // namespace memtide::bench
