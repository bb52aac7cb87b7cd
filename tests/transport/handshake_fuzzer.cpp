// Feeds arbitrary bytes to the handshake's frames, to the control decoder and to both sides of TLS. Nothing
// may authenticate, since the input does not know the key.
#include <fuzzer/FuzzedDataProvider.h>

#include "transport/messaging/control_frames.h"
#include "transport/peer/handshake.h"
#include "transport/peer/tls_stream.h"

namespace memtide {
namespace {

template <typename Frame>
Frame consume_frame(FuzzedDataProvider& input) {
  std::array<char, sizeof(Frame)> bytes{};
  input.ConsumeData(bytes.data(), bytes.size());
  return load_frame<Frame>(bytes);
}

void fuzz_handshake(FuzzedDataProvider& input) {
  static const ClusterKeys kKeys({"first key", "second key"});
  const auto hello = consume_frame<Hello>(input);
  const auto welcome = consume_frame<Welcome>(input);
  if (check_compatible(hello, welcome) && hello.client.page_bytes != welcome.page_bytes) std::abort();

  const std::string stream = input.ConsumeRemainingBytesAsString();
  std::string_view remaining = stream;
  while (take_control_frame(remaining).value_or(std::nullopt)) {
  }

  TlsStream server(kKeys);
  TlsStream client("first key", false);
  for (TlsStream* receiver : {&server, &client}) {
    if (!receiver->decrypt(stream).value_or("").empty() || receiver->is_established()) std::abort();
  }
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::fuzz_handshake(input);
  return 0;
}
