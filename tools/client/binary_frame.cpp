#include "tools/client/binary_frame.h"

#include <boost/endian/buffers.hpp>
#include <cstring>

namespace memtide::bench {
namespace {

using boost::endian::big_uint16_buf_t;
using boost::endian::big_uint32_buf_t;
using boost::endian::big_uint64_buf_t;

constexpr uint8_t kRequestMagic = 0x80;
constexpr uint8_t kResponseMagic = 0x81;

struct BinaryHeader {
  uint8_t magic;
  uint8_t opcode;
  big_uint16_buf_t key_bytes;
  uint8_t extras_bytes;
  uint8_t data_type;
  big_uint16_buf_t status;
  big_uint32_buf_t body_bytes;
  big_uint32_buf_t opaque;
  big_uint64_buf_t cas_token;
};
static_assert(sizeof(BinaryHeader) == 24);

}  // namespace

size_t BinaryFrame::get_total_bytes() const {
  return sizeof(BinaryHeader) + extras.size() + key.size() + value.size();
}

void append_request_frame(std::string& output, const BinaryFrame& frame) {
  BinaryHeader header{};
  header.magic = kRequestMagic;
  header.opcode = frame.opcode;
  header.key_bytes = static_cast<uint16_t>(frame.key.size());
  header.extras_bytes = static_cast<uint8_t>(frame.extras.size());
  header.body_bytes = static_cast<uint32_t>(frame.get_total_bytes() - sizeof(header));
  header.opaque = frame.opaque;
  header.cas_token = frame.cas_token;
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(frame.extras).append(frame.key).append(frame.value);
}

ParseStatus parse_response_frame(std::string_view input, BinaryFrame& frame) {
  BinaryHeader header{};
  if (input.size() < sizeof(header)) return ParseStatus::kIncomplete;
  std::memcpy(&header, input.data(), sizeof(header));
  const size_t prefix_bytes = size_t{header.extras_bytes} + header.key_bytes.value();
  const size_t body_bytes = header.body_bytes.value();
  if (header.magic != kResponseMagic || prefix_bytes > body_bytes ||
      body_bytes - prefix_bytes > kMaxReplyValueBytes) {
    return ParseStatus::kMalformed;
  }
  const std::string_view body = input.substr(sizeof(header), body_bytes);
  if (body.size() < body_bytes) return ParseStatus::kIncomplete;
  frame = {.opcode = header.opcode,
           .status = header.status.value(),
           .extras = body.substr(0, header.extras_bytes),
           .key = body.substr(header.extras_bytes, header.key_bytes.value()),
           .value = body.substr(prefix_bytes),
           .cas_token = header.cas_token.value(),
           .opaque = header.opaque.value()};
  return ParseStatus::kComplete;
}

}  // namespace memtide::bench
