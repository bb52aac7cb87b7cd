// Decodes the input as a stored value, and checks that it survives a round trip as a plain one, intact and
// with a flipped bit. Both run with and without a dictionary.
#include <cstdlib>
#include <vector>

#include "cache/codec/dictionary_trainer.h"
#include "cache/codec/value_frame.h"
#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

std::string make_dictionary() {
  std::vector<std::string> rows(100);
  for (size_t index = 0; index < rows.size(); ++index) rows[index] = make_row(1, index);
  return train_dictionary(std::vector<std::string_view>(rows.begin(), rows.end()), kKiB, {});
}

std::optional<std::string> decode_value(std::string_view stored, const DecodingDictionary& decoder) {
  const std::optional<ValueFrame> frame = parse_frame(stored);
  if (!frame) return std::nullopt;
  std::string value(frame->plain_bytes, '\0');
  if (!decode_frame(*frame, frame->dictionary_id != 0 ? &decoder : nullptr, value.data()))
    return std::nullopt;
  return value;
}

void check_input(std::string_view input) {
  static const std::string dictionary = make_dictionary();
  static const EncodingDictionary encoder(dictionary, kMiB);
  static const DecodingDictionary decoder(dictionary);
  decode_value(input, decoder);
  const std::string value = make_row(1, input.size()) + std::string(input.substr(0, 64 * kKiB));
  for (const DictionaryId id : {0, 15}) {
    std::string stored(encode_frame(value, id, id != 0 ? &encoder : nullptr).value_or(""));
    if (stored.empty()) continue;
    if (decode_value(stored, decoder) != value) std::abort();
    const uint64_t bit = hash_bytes(input, 0) % (stored.size() * 8);
    stored[bit / 8] = static_cast<char>(stored[bit / 8] ^ (1 << (bit % 8)));
    decode_value(stored, decoder);
  }
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
