// Decodes arbitrary bytes, and an authentic datagram with arbitrary bits flipped.
#include <algorithm>
#include <cstdlib>

#include "transport/peer/datagram_codec.h"

namespace memtide {
namespace {

void fuzz_datagram(std::string_view input) {
  static const ClusterKeys kKeys({"first key", "second key"});
  DatagramCodec sender(kKeys);
  DatagramCodec receiver(kKeys);

  const DecodedDatagram arbitrary = receiver.decode_datagram(input);
  if (arbitrary.is_accepted || arbitrary.reply.size() > input.size()) std::abort();

  const std::string token_reply = receiver.decode_datagram(sender.encode_payload(0, {})).reply;
  const std::string original =
      sender.encode_payload(sender.decode_datagram(token_reply).header.sender_token, "payload");
  std::string changed = original;
  const size_t signed_bytes = original.size() - sizeof(MacSet);
  for (size_t index = 0; index < std::min(input.size(), signed_bytes); ++index) {
    changed[index] = static_cast<char>(changed[index] ^ input[index]);
  }
  if (receiver.decode_datagram(changed).is_accepted != (changed == original)) std::abort();
  if (receiver.decode_datagram(changed).is_accepted) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::fuzz_datagram({reinterpret_cast<const char*>(data), size});
  return 0;
}
