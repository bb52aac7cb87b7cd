// Builds and splits packets of the binary protocol, independently of the codec.
#pragma once

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <cstdint>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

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
  static constexpr size_t kHeaderBytes = 24;
  static constexpr char kResponseMagic = '\x81';

  static size_t get_body_bytes(std::string_view header) { return decode_big_endian(header.substr(8, 4)); }

  uint8_t opcode = 0;
  uint16_t status = 0;
  std::string extras;
  std::string key;
  std::string value;
  uint64_t cas = 0;
  uint32_t opaque = 0;

  bool operator==(const Packet&) const = default;

  std::string encode_request() const {
    return encode_big_endian(0x8000 | opcode, 2) + encode_big_endian(key.size(), 2) +
           encode_big_endian(extras.size() << 24, 4) +
           encode_big_endian(extras.size() + key.size() + value.size(), 4) + encode_big_endian(opaque, 4) +
           encode_big_endian(cas, 8) + extras + key + value;
  }

  std::string describe_packet() const {
    return fmt::format("opcode={:#x} status={:#x} extras={}:{} key={} value={} cas={} opaque={}", opcode,
                       status, extras.size(), decode_big_endian(extras), key, absl::CHexEscape(value), cas,
                       opaque);
  }
};

inline void PrintTo(const Packet& packet, std::ostream* stream) { *stream << packet.describe_packet(); }

// Stops at an incomplete packet, or at one that is not a response.
inline std::vector<Packet> split_responses(std::string_view bytes) {
  std::vector<Packet> packets;
  while (bytes.size() >= Packet::kHeaderBytes && bytes.front() == Packet::kResponseMagic) {
    const auto read_field = [&](size_t offset, size_t size) {
      return decode_big_endian(bytes.substr(offset, size));
    };
    const std::string body(bytes.substr(Packet::kHeaderBytes, Packet::get_body_bytes(bytes)));
    if (body.size() < Packet::get_body_bytes(bytes)) break;
    packets.push_back({.opcode = static_cast<uint8_t>(read_field(1, 1)),
                       .status = static_cast<uint16_t>(read_field(6, 2)),
                       .extras = body.substr(0, read_field(4, 1)),
                       .key = body.substr(read_field(4, 1), read_field(2, 2)),
                       .value = body.substr(read_field(4, 1) + read_field(2, 2)),
                       .cas = read_field(16, 8),
                       .opaque = static_cast<uint32_t>(read_field(12, 4))});
    bytes.remove_prefix(Packet::kHeaderBytes + body.size());
  }
  return packets;
}

}  // namespace memtide
