#include "transport/messaging/control_frames.h"

#include "transport/peer/wire.h"

namespace memtide {

void append_control_frame(std::string_view payload, std::string& output) {
  output += get_frame_bytes(Wire32(static_cast<uint32_t>(payload.size())));
  output += payload;
}

Result<std::optional<std::string_view>> take_control_frame(std::string_view& input) {
  if (input.size() < sizeof(Wire32)) return std::nullopt;
  const size_t payload_bytes = load_frame<Wire32>(input);
  if (payload_bytes > kMaxControlPayloadBytes) {
    return make_error("a control message of {} bytes exceeds the limit of {}", payload_bytes,
                      kMaxControlPayloadBytes);
  }
  if (input.size() < sizeof(Wire32) + payload_bytes) return std::nullopt;
  const std::string_view payload = input.substr(sizeof(Wire32), payload_bytes);
  input.remove_prefix(sizeof(Wire32) + payload_bytes);
  return payload;
}

}  // namespace memtide
