#include "tools/client/reply_parser.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace memtide::bench {
namespace {

constexpr size_t kMaxLineBytes = 1024;
constexpr size_t kMaxQuotedBytes = 80;

std::string_view take_token(std::string_view& text) {
  const std::string_view token = text.substr(0, text.find(' '));
  text.remove_prefix(std::min(token.size() + 1, text.size()));
  return token;
}

}  // namespace

ParseStatus parse_text_reply(std::string_view input, TextReply& reply) {
  const size_t newline = input.substr(0, kMaxLineBytes).find('\n');
  if (newline == std::string_view::npos) {
    return input.size() < kMaxLineBytes ? ParseStatus::kIncomplete : ParseStatus::kMalformed;
  }
  if (newline == 0 || input[newline - 1] != '\r') return ParseStatus::kMalformed;
  reply = {.line = input.substr(0, newline - 1), .total_bytes = newline + 1};

  std::string_view arguments = reply.line;
  if (arguments.starts_with("VALUE ")) {
    arguments.remove_prefix(6);
    reply.key = take_token(arguments);
    take_token(arguments);
  } else if (arguments.starts_with("VA ")) {
    arguments.remove_prefix(3);
  } else {
    return ParseStatus::kComplete;
  }
  size_t value_bytes = 0;
  const auto [end, error] = std::from_chars(arguments.begin(), arguments.end(), value_bytes);
  if (error != std::errc{} || (end != arguments.end() && *end != ' ') || value_bytes > kMaxReplyValueBytes) {
    return ParseStatus::kMalformed;
  }
  reply.total_bytes += value_bytes + 2;
  if (input.size() < reply.total_bytes) return ParseStatus::kIncomplete;
  reply.has_value = true;
  reply.value = input.substr(newline + 1, value_bytes);
  return input.substr(reply.total_bytes - 2, 2) == "\r\n" ? ParseStatus::kComplete : ParseStatus::kMalformed;
}

std::string describe_unexpected_reply(std::string_view input) {
  return fmt::format(R"(unexpected reply "{}")",
                     absl::CHexEscape(std::string(input.substr(0, kMaxQuotedBytes))));
}

}  // namespace memtide::bench
