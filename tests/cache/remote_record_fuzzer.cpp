// Decodes arbitrary bytes as a lender's reply. The input is also tried with a correct checksum, so that
// decoding is reached.
#include <cstdlib>
#include <cstring>
#include <string>
#include <vector>

#include "cache/record.h"

namespace memtide {
namespace {

constexpr uint64_t kSeed = 7;

void check_record(std::span<const char> bytes) {
  const std::optional<Record> record = Record::parse_verified(bytes, kSeed);
  if (!record) return;
  Item item;
  record->decode_item(item);
  if (item.value.data() + item.value.size() + kChecksumBytes > bytes.data() + bytes.size()) std::abort();

  std::vector<char> encoded(Record::get_encoded_size(item, item.value.size()));
  Item copy;
  Record::encode_item(encoded.data(), item, {}).decode_item(copy);
  if (copy.key != item.key || copy.value != item.value || copy.cas != item.cas ||
      copy.client_flags != item.client_flags || copy.expiry != item.expiry ||
      copy.is_stale != item.is_stale) {
    std::abort();
  }
}

void check_input(std::vector<char> bytes) {
  check_record(bytes);
  if (bytes.size() < kRecordKeyOffset) return;
  const Record record(bytes.data());
  if (record.get_size() + kChecksumBytes > bytes.size()) return;
  const uint64_t checksum = record.compute_checksum(kSeed);
  std::memcpy(bytes.data() + record.get_size(), &checksum, kChecksumBytes);
  if (!Record::parse_verified(bytes, kSeed) || Record::parse_verified(bytes, kSeed + 1)) std::abort();
  check_record(bytes);
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_input({data, data + size});
  return 0;
}
