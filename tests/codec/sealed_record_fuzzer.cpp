// Seals a record, alters it by the input as a lender could, and opens it. Only an intact record may open.
#include <algorithm>
#include <cstdlib>
#include <vector>

#include "cache/codec/record_sealer.h"

namespace memtide {
namespace {

size_t get_record_bytes(const char* header) { return static_cast<uint8_t>(*header); }

// The first byte is the record's length. The others are XORed onto the sealed record, and give its new
// length.
void check_input(std::span<const char> input) {
  static const SealingKey key;
  static uint64_t sequence = 0;
  if (input.empty() || input[0] == 0) return;
  const RecordSealer sealer;
  const std::vector<char> record(get_record_bytes(input.data()), input[0]);
  std::vector<char> sealed(record.size() + kSealTagBytes);
  sealer.encrypt_record(key, ++sequence, 0, record, sealed.data());

  std::vector<char> reply(input.begin() + 1, input.end());
  for (size_t index = 0; index < std::min(reply.size(), sealed.size()); ++index)
    reply[index] ^= sealed[index];
  const bool is_intact =
      reply.size() >= sealed.size() && std::equal(sealed.begin(), sealed.end(), reply.begin());
  std::vector<char> buffer(reply.size());
  const auto opened = sealer.decrypt_record(key, sequence, 0, reply, {1, get_record_bytes}, buffer.data());
  if (opened.has_value() != is_intact || (opened && !std::ranges::equal(*opened, record))) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
