// A frame of the binary protocol that owns its bytes, and the contents of its extras.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <cstdint>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "tools/client/binary_frame.h"

namespace memtide {

inline std::string encode_big_endian(uint64_t number, size_t byte_count) {
  std::string bytes;
  while (byte_count-- > 0) bytes.push_back(static_cast<char>(number >> (8 * byte_count)));
  return bytes;
}

inline uint64_t decode_big_endian(std::string_view bytes) {
  uint64_t number = 0;
  for (const char byte : bytes) number = (number << 8) | static_cast<uint8_t>(byte);
  return number;
}

inline std::string make_store_extras(uint32_t flags, uint32_t expiry) {
  return encode_big_endian(flags, 4) + encode_big_endian(expiry, 4);
}

inline std::string make_arithmetic_extras(uint64_t delta, uint64_t initial_number, uint32_t expiry) {
  return encode_big_endian(delta, 8) + encode_big_endian(initial_number, 8) + encode_big_endian(expiry, 4);
}

struct Packet {
  uint8_t opcode = 0;
  uint16_t status = 0;
  std::string extras;
  std::string key;
  std::string value;
  uint64_t cas = 0;
  uint32_t opaque = 0;

  bool operator==(const Packet&) const = default;

  std::string encode_request() const {
    std::string bytes;
    bench::append_request_frame(bytes, {opcode, status, extras, key, value, cas, opaque});
    return bytes;
  }

  std::string describe_packet() const {
    return fmt::format("opcode={:#x} status={:#x} extras={}:{} key={} value={} cas={} opaque={}", opcode,
                       status, extras.size(), decode_big_endian(extras), key, absl::CHexEscape(value), cas,
                       opaque);
  }
};

inline void PrintTo(const Packet& packet, std::ostream* stream) { *stream << packet.describe_packet(); }

inline Packet copy_frame(const bench::BinaryFrame& frame) {
  return {frame.opcode,
          frame.status,
          std::string(frame.extras),
          std::string(frame.key),
          std::string(frame.value),
          frame.cas_token,
          frame.opaque};
}

// Stops at an incomplete packet, or at one that is not a response.
inline std::vector<Packet> split_responses(std::string_view bytes) {
  std::vector<Packet> packets;
  for (bench::BinaryFrame frame; parse_response_frame(bytes, frame) == bench::ParseStatus::kComplete;
       bytes.remove_prefix(frame.get_total_bytes())) {
    packets.push_back(copy_frame(frame));
  }
  return packets;
}

}  // namespace memtide
