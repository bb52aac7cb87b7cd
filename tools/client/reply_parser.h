// Splits replies of the memcached text and meta protocols. It shares no code with the server, so that one
// mistake cannot hide itself on both sides.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace memtide::bench {

// A reply that announces a larger value is malformed. This is the highest limit that memcached can be given.
inline constexpr size_t kMaxReplyValueBytes = size_t{1} << 30;

enum class ParseStatus : uint8_t { kComplete, kIncomplete, kMalformed };

// The views point into the input.
struct TextReply {
  std::string_view line;   // Without its CRLF.
  bool has_value = false;  // True for "VALUE" and "VA".
  std::string_view key;    // Of "VALUE".
  std::string_view value;
  size_t total_bytes = 0;
};

// Parses the reply at the start of `input`. `reply` is valid only if the result is kComplete.
ParseStatus parse_text_reply(std::string_view input, TextReply& reply);

// An error message that quotes the start of `input`.
std::string describe_unexpected_reply(std::string_view input);

}  // namespace memtide::bench
