// What all peer frames share. A frame is a struct of unaligned little-endian fields, copied as bytes.
#pragma once

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>
#include <type_traits>

namespace memtide {

using Wire16 = boost::endian::little_uint16_t;
using Wire32 = boost::endian::little_uint32_t;
using Wire64 = boost::endian::little_uint64_t;

inline constexpr uint32_t kPeerMagic = 0x6469746d;  // "mtid"

// The versions of the peer protocol that a build speaks. Two peers use the highest one that both have.
struct VersionRange {
  uint16_t min = 4;
  uint16_t max = 4;
};

// Why a server refuses a datagram. Values are on the wire.
enum class Refusal : uint8_t { kNone, kVersion, kKey };

template <typename Frame>
std::string_view get_frame_bytes(const Frame& frame) {
  static_assert(alignof(Frame) == 1 && std::is_trivially_copyable_v<Frame>);
  return {reinterpret_cast<const char*>(&frame), sizeof(frame)};
}

// `bytes` holds at least sizeof(Frame) bytes.
template <typename Frame>
Frame load_frame(std::span<const char> bytes) {
  static_assert(alignof(Frame) == 1 && std::is_trivially_copyable_v<Frame>);
  Frame frame;
  std::memcpy(&frame, bytes.data(), sizeof(frame));
  return frame;
}

}  // namespace memtide
