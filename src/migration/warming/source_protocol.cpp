#include "migration/warming/source_protocol.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "cache/command/operation.h"
#include "protocol/key_dump.h"
#include "protocol/text_syntax.h"

namespace memtide {
namespace {

using Type = SourceReply::Type;

// A line of a dump takes three bytes for each byte of its key.
constexpr size_t kMaxReplyLineBytes = 2048;
constexpr size_t kMaxQuotedBytes = 100;

// The admin interface shows the text, so it quotes no line that may have a key or a value.
SourceReply make_error_reply(std::string_view line) {
  const auto is_prefix = [&](std::string_view prefix) { return line.starts_with(prefix); };
  if (std::ranges::none_of(std::array{"ERROR", "CLIENT_ERROR ", "SERVER_ERROR ", "BUSY "}, is_prefix))
    return {.text = "the source has sent a malformed reply"};
  return {.type = is_prefix("CLIENT_ERROR ") ? Type::kRefusal : Type::kFailure,
          .text = fmt::format("the source replied {:?}", line.substr(0, kMaxQuotedBytes))};
}

std::optional<std::string> decode_uri_component(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    auto byte = static_cast<uint8_t>(text.front());
    if (byte == '%' &&
        (text.size() < 3 || std::from_chars(&text[1], text.data() + 3, byte, 16).ptr != text.data() + 3))
      return std::nullopt;
    text.remove_prefix(text.front() == '%' ? 3 : 1);
    bytes.push_back(static_cast<char>(byte));
  }
  return bytes;
}

SourceReply parse_listed_key(std::string_view line) {
  std::string_view fields = line;
  std::optional<std::string> key = decode_uri_component(take_token(fields).substr(4));
  if (!key || key->empty() || key->size() > kMaxKeyBytes) return make_error_reply(line);
  SourceReply reply{.type = Type::kListedKey, .text = std::move(*key)};
  for (std::string_view field = take_token(fields); !field.empty(); field = take_token(fields)) {
    uint32_t item_bytes = 0;
    if (field.starts_with("size=") && parse_number(field.substr(5), item_bytes)) reply.number = item_bytes;
  }
  return reply;
}

}  // namespace

bool needs_base64(std::string_view key) { return format_meta_key(key) != key; }

bool is_addressable_at_source(std::string_view key) {
  const std::string meta_key = format_meta_key(key);
  return std::min(meta_key.find(' '), meta_key.size()) <= kMaxKeyBytes;
}

std::string format_source_fetch(std::string_view key) {
  return fmt::format("mg {} v f t c u\r\n", format_meta_key(key));
}

std::string format_source_delete(std::string_view key) {
  return fmt::format("md {}\r\n", format_meta_key(key));
}

std::string format_source_token_release(std::string_view key) {
  return fmt::format("md {} I\r\n", format_meta_key(key));
}

void SourceReplyParser::append_bytes(std::string_view bytes) {
  input_.erase(0, std::exchange(offset_, 0));
  input_.append(bytes);
}

std::optional<SourceReply> SourceReplyParser::take_reply() {
  if (!value_reply_) {
    const std::string_view input = std::string_view(input_).substr(offset_, kMaxReplyLineBytes);
    const size_t line_feed = input.find('\n');
    if (line_feed == std::string_view::npos)
      return input.size() == kMaxReplyLineBytes
                 ? std::optional(SourceReply{.text = make_error_reply(input).text})
                 : std::nullopt;
    offset_ += line_feed + 1;
    std::string_view line = input.substr(0, line_feed);
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (!line.starts_with("VA ")) return parse_line(line);
    value_reply_ = parse_value_header(line);
    if (value_reply_->type == Type::kError) return std::exchange(value_reply_, std::nullopt);
  }
  size_t byte_count = std::min<uint64_t>(missing_value_bytes_, input_.size() - offset_);
  if (value_reply_->type == Type::kValue) {
    byte_count = std::min(byte_count, kValuePieceBytes - value_reply_->text.size());
    value_reply_->text.append(input_, offset_, byte_count);
  }
  offset_ += byte_count;
  missing_value_bytes_ -= byte_count;
  if (missing_value_bytes_ > 0 && value_reply_->text.size() == kValuePieceBytes) return take_piece();
  if (missing_value_bytes_ > 0 || input_.size() - offset_ < kLineEnd.size()) return std::nullopt;
  if (input_.compare(offset_, kLineEnd.size(), kLineEnd) != 0)
    value_reply_ = {.text = "a value from the source lacks its line end"};
  offset_ += kLineEnd.size();
  return std::exchange(value_reply_, std::nullopt);
}

SourceReply SourceReplyParser::take_piece() {
  std::string text = std::exchange(value_reply_.value().text, {});
  SourceReply piece = *value_reply_;
  piece.type = Type::kValuePiece;
  piece.text = std::move(text);
  piece.following_bytes = missing_value_bytes_;
  value_reply_->preceding_bytes += kValuePieceBytes;
  return piece;
}

SourceReply SourceReplyParser::parse_line(std::string_view line) {
  if (line.starts_with("key=")) return parse_listed_key(line);
  std::string_view fields = line;
  const std::string_view code = take_token(fields);
  if (code == "EN") return {.type = Type::kMiss};
  if (code == "END") return {.type = Type::kEnd};
  if (code == "HD" || code == "NF" || code == "OK") return {.type = Type::kConfirmation};
  if (code == "EX") return {.type = Type::kExists};
  if (code == "NS") return {.type = Type::kFailure, .text = "the source has not stored an item"};
  if (code != "STAT") return make_error_reply(line);
  SourceReply reply{.type = Type::kStatistic, .text = std::string(take_token(fields))};
  if (!parse_number(take_token(fields), reply.number)) reply.number = 0;
  return reply;
}

SourceReply SourceReplyParser::parse_value_header(std::string_view line) {
  std::string_view fields = line.substr(3);
  uint32_t value_bytes = 0;
  if (!parse_number(take_token(fields), value_bytes)) return make_error_reply(line);
  missing_value_bytes_ = value_bytes;
  SourceReply reply{.type = Type::kValue};
  std::optional<int64_t> ttl;
  bool has_client_flags = false;
  bool has_won_token = false;
  bool is_usable = value_bytes <= max_value_bytes_;
  for (std::string_view field = take_token(fields); !field.empty(); field = take_token(fields)) {
    const std::string_view number = field.substr(1);
    bool is_valid = true;
    if (field.front() == 'f') is_valid = has_client_flags = parse_number(number, reply.client_flags);
    if (field.front() == 't') is_valid = parse_number(number, ttl.emplace());
    if (field.front() == 'c') is_valid = parse_number(number, reply.number);
    if (!is_valid) return make_error_reply(line);
    // A copy would lack the mark, and so pass for a fresh value.
    if (field == "X" || field == "Z") is_usable = false;
    if (field == "W") has_won_token = true;
  }
  if (!ttl || !has_client_flags) return make_error_reply(line);
  if (has_won_token) return {.type = Type::kWonToken};
  if (!is_usable || *ttl == 0 || *ttl < -1 || *ttl > INT32_MAX) return {.type = Type::kSkipped};
  if (*ttl > 0) reply.ttl_seconds = *ttl;
  return reply;
}

}  // namespace memtide
