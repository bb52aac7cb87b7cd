// Splices arbitrary bytes and parts of a valid stream of replies. The reader may accept only the original
// entries, in their order.
#include <fuzzer/FuzzedDataProvider.h>

#include "tests/transport/page_stream.h"
#include "transport/page/page_frames.h"

namespace memtide {
namespace {

void fuzz_batches(FuzzedDataProvider& input) {
  BatchHeaderEncoder encoder(kReplyKey);
  std::string sent_entries;
  std::string stream;
  for (int batch_count = input.ConsumeIntegralInRange(1, 4); batch_count > 0; --batch_count) {
    const PageReply reply{static_cast<uint32_t>(batch_count), input.ConsumeIntegral<uint8_t>(),
                          PageStatus::kOk};
    std::string entries;
    const size_t entry_count = input.ConsumeIntegralInRange(1, 3);
    for (size_t index = 0; index < entry_count; ++index) entries += get_frame_bytes(reply);
    encoder.append_header(entries, stream);
    stream.append(entry_count * reply.length, 'p');
    sent_entries += entries;
  }

  BatchReader<PageReply> reader(kReplyKey);
  std::vector<ReceivedEntry<PageReply>> received;
  size_t offset = 0;
  for (bool is_open = true; is_open && input.remaining_bytes() > 0;) {
    const size_t byte_count = input.ConsumeIntegral<uint8_t>();
    if (input.ConsumeBool()) offset = input.ConsumeIntegralInRange<size_t>(0, stream.size());
    const std::string piece =
        input.ConsumeBool() ? input.ConsumeBytesAsString(byte_count) : stream.substr(offset, byte_count);
    offset = std::min(offset + byte_count, stream.size());
    is_open = read_entries(reader, piece, received);
  }
  std::string received_entries;
  for (const auto& [reply, payload] : received) {
    received_entries += get_frame_bytes(reply);
    if (payload.size() > reply.length) std::abort();
  }
  if (!sent_entries.starts_with(received_entries)) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::fuzz_batches(input);
  return 0;
}
