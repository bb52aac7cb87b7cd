// Feeds arbitrary frames to both halves of the handshake and to the control decoder. Nothing may
// authenticate, since the input does not know the key.
#include <fuzzer/FuzzedDataProvider.h>

#include "transport/peer/control_frames.h"
#include "transport/peer/handshake.h"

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
  const PeerIdentity identity{.incarnation = 1, .page_bytes = kMiB, .keys = &kKeys};

  const ServerHandshake server(identity, consume_frame<Hello>(input));
  Outcome outcome{};
  if (server.check_hello() && server.check_proofs(consume_frame<MacSet>(input), outcome)) std::abort();

  ClientHandshake client(identity, Channel::kControl, 0);
  if (client.answer_challenge(consume_frame<Challenge>(input)) &&
      client.check_outcome(consume_frame<Outcome>(input))) {
    std::abort();
  }

  const std::string stream = input.ConsumeRemainingBytesAsString();
  std::string_view remaining = stream;
  if (ControlDecoder(compute_mac("session", {})).take_frame(remaining).value_or(std::nullopt)) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::fuzz_handshake(input);
  return 0;
}
