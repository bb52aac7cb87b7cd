#include "transport/peer/control_frames.h"

#include "transport/peer/wire.h"

namespace memtide {
namespace {

Mac compute_frame_mac(const Mac& session_key, uint64_t sequence, std::string_view payload) {
  return compute_mac(get_frame_bytes(session_key), {get_frame_bytes(Wire64(sequence)), payload});
}

}  // namespace

void ControlEncoder::append_frame(std::string_view payload, std::string& output) {
  output += get_frame_bytes(Wire32(static_cast<uint32_t>(payload.size())));
  output += payload;
  output += get_frame_bytes(compute_frame_mac(session_key_, sequence_++, payload));
}

Result<std::optional<std::string_view>> ControlDecoder::take_frame(std::string_view& input) {
  if (input.size() < sizeof(Wire32)) return std::nullopt;
  const size_t payload_bytes = load_frame<Wire32>(input);
  if (payload_bytes > kMaxControlPayloadBytes) {
    return make_error("a control message of {} bytes exceeds the limit of {}", payload_bytes,
                      kMaxControlPayloadBytes);
  }
  const size_t mac_offset = sizeof(Wire32) + payload_bytes;
  if (input.size() < mac_offset + sizeof(Mac)) return std::nullopt;
  const std::string_view payload = input.substr(sizeof(Wire32), payload_bytes);
  if (!is_same_mac(load_frame<Mac>(input.substr(mac_offset)),
                   compute_frame_mac(session_key_, sequence_++, payload))) {
    return make_error("a control message has an invalid MAC");
  }
  input.remove_prefix(mac_offset + sizeof(Mac));
  return payload;
}

}  // namespace memtide
