// The framing of the binary protocol on the client's side. It shares no code with the server.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tools/client/reply_parser.h"

namespace memtide::bench {

struct BinaryFrame {
  uint8_t opcode = 0;
  uint16_t status = 0;
  std::string_view extras;
  std::string_view key;
  std::string_view value;
  uint64_t cas_token = 0;
  uint32_t opaque = 0;

  size_t get_total_bytes() const;
};

void append_request_frame(std::string& output, const BinaryFrame& frame);

// Parses the response at the start of `input`. `frame` is valid only if the result is kComplete, and its
// views point into `input`.
ParseStatus parse_response_frame(std::string_view input, BinaryFrame& frame);

}  // namespace memtide::bench
