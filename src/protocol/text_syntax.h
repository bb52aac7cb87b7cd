// Tokens, numbers, data blocks and messages that the text and meta protocols share.
//
// No byte of a data block is ever decoded as a command. A refused storage command ends in skip_data_block if
// the length of its block is certain, and in close_with_error otherwise.
#pragma once

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string_view>

#include "protocol/decoder_state.h"
#include "protocol/reply_buffer.h"

namespace memtide {

inline constexpr std::string_view kLineEnd = "\r\n";
inline constexpr std::string_view kUnknownCommand = "ERROR";
inline constexpr std::string_view kBadLineFormat = "CLIENT_ERROR bad command line format";
inline constexpr std::string_view kBadDataChunk = "CLIENT_ERROR bad data chunk";
inline constexpr std::string_view kValueTooLarge = "SERVER_ERROR object too large for cache";
inline constexpr size_t kMaxNumberBytes = 20;

// A complete command line at the start of the input.
struct CommandLine {
  std::string_view arguments;  // After the command's name, without the line end.
  size_t total_bytes = 0;      // With the name and the line end.
};

inline void skip_spaces(std::string_view& text) {
  while (text.starts_with(' ')) {
    text.remove_prefix(1);
  }
}

// Removes the first token from `text` and returns it. The result is empty if there is none.
inline std::string_view take_token(std::string_view& text) {
  skip_spaces(text);
  const std::string_view token = text.substr(0, text.find(' '));
  text.remove_prefix(token.size());
  return token;
}

// As take_token, and faster for tokens of a few bytes.
inline std::string_view take_short_token(std::string_view& text) {
  skip_spaces(text);
  size_t length = 0;
  while (length < text.size() && text[length] != ' ') {
    ++length;
  }
  const std::string_view token = text.substr(0, length);
  text.remove_prefix(length);
  return token;
}

// Returns false unless all of `token` is a decimal number in the range of `Integer`.
template <typename Integer>
bool parse_number(std::string_view token, Integer& number) {
  if (token.starts_with('+') && !token.starts_with("+-")) {
    token.remove_prefix(1);
  }
  const auto [parsed_end, error] = std::from_chars(token.begin(), token.end(), number);
  return error == std::errc() && parsed_end == token.end();
}

inline bool parse_value_length(std::string_view token, uint32_t& length) {
  return parse_number(token, length) && length <= std::numeric_limits<int32_t>::max() - kLineEnd.size();
}

// Returns the end of what it wrote. The caller has reserved kMaxNumberBytes.
template <typename Integer>
[[gnu::noinline]] char* write_number(char* cursor, Integer number) {
  return std::to_chars(cursor, cursor + kMaxNumberBytes, number).ptr;
}

struct ShortNumber {
  std::array<char, 3> digits;
  uint8_t digit_count;
};

inline constexpr auto kShortNumbers = [] {
  std::array<ShortNumber, 1000> numbers{};
  for (uint32_t number = 0; number < numbers.size(); ++number) {
    ShortNumber& entry = numbers[number];
    for (const uint32_t unit : {100, 10, 1}) {
      if (number >= unit || unit == 1) {
        entry.digits[entry.digit_count++] = static_cast<char>('0' + (number / unit % 10));
      }
    }
  }
  return numbers;
}();

// The same for flags and lengths, which mostly have few digits.
[[gnu::always_inline]] inline char* write_short_number(char* cursor, uint32_t number) {
  if (number >= kShortNumbers.size()) {
    return write_number(cursor, number);
  }
  const ShortNumber& entry = kShortNumbers[number];
  std::memcpy(cursor, &entry, sizeof(entry));
  return cursor + entry.digit_count;
}

// Consumes `line` and adds a request that only replies with `reply`. Returns true, as a decoding step does.
inline bool add_fixed_reply(DecodeContext& context, const CommandLine& line, std::string_view reply,
                            bool is_quiet = false) {
  context.input.remove_prefix(line.total_bytes);
  context.batch.add_request({.is_quiet = is_quiet, .text = reply});
  return true;
}

// Adds a request that replies with `error`, and ends the session.
inline bool close_with_error(DecodeContext& context, std::string_view error) {
  context.state.is_closed = true;
  context.batch.add_request({.text = error});
  return true;
}

// Consumes `line` and, unbuffered, its data block of `value_bytes`. Adds a request that replies with `error`.
inline bool skip_data_block(DecodeContext& context, const CommandLine& line, uint32_t value_bytes,
                            std::string_view error, bool is_quiet = false) {
  context.input.remove_prefix(line.total_bytes);
  context.state.discard_bytes = value_bytes + kLineEnd.size();
  context.batch.add_request({.is_quiet = is_quiet, .text = error});
  return true;
}

// True if a token of `text` starts with a digit. After a command's length, it may be the real length, which a
// space in the key has shifted.
inline bool has_numeric_token(std::string_view text) {
  for (auto token = take_short_token(text); !token.empty(); token = take_short_token(text)) {
    if (token.front() >= '0' && token.front() <= '9') {
      return true;
    }
  }
  return false;
}

// Consumes `line` and its data block of `value_bytes`, and commits the staged `slot` with that value, or an
// error. Returns false if the block is incomplete.
[[gnu::always_inline]] inline bool add_storage_request(DecodeContext& context, const CommandLine& line,
                                                       uint32_t value_bytes, RequestBatch::Slot slot) {
  const auto [request, operation] = slot;
  if (context.is_store_forbidden()) [[unlikely]] {
    context.input.remove_prefix(line.total_bytes);
    context.state.discard_bytes = value_bytes + kLineEnd.size();
    context.state.deferred_reply = make_write_refusal(request);
    return true;
  }
  if (value_bytes > context.state.max_value_bytes) {
    const bool hides_errors = request.is_quiet && request.type == RequestType::kTextStore;
    context.input.remove_prefix(line.total_bytes);
    context.refuse_oversized_store(operation, value_bytes + kLineEnd.size(),
                                   {.is_quiet = hides_errors, .text = kValueTooLarge});
    return true;
  }
  const auto value = context.require_value(line.total_bytes, value_bytes, kLineEnd.size());
  if (!value) {
    return false;
  }
  const std::string_view terminator = context.input.substr(line.total_bytes + value->size(), kLineEnd.size());
  context.input.remove_prefix(line.total_bytes + value->size() + kLineEnd.size());
  if (terminator != kLineEnd) {
    return close_with_error(context, kBadDataChunk);
  }
  operation.value = *value;
  context.batch.commit_request();
  return true;
}

// Returns the error line for `status`, or an empty view if the status is not an error.
inline std::string_view get_error_line(Status status) {
  switch (status) {
    case Status::kNotANumber:
      return "CLIENT_ERROR cannot increment or decrement non-numeric value";
    case Status::kTooLarge:
      return kValueTooLarge;
    case Status::kOutOfMemory:
      return "SERVER_ERROR out of memory storing object";
    default:
      return {};
  }
}

inline void append_line(ReplyBuffer& output, std::string_view line) {
  char* cursor = output.reserve_reply(line.size() + kLineEnd.size());
  output.commit_reply(write_bytes(write_bytes(cursor, line), kLineEnd));
}

}  // namespace memtide
