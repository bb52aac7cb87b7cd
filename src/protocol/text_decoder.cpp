// The requests of the text protocol.
#include "protocol/text_codec.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <string>

#include "protocol/binary_codec.h"
#include "protocol/key_dump.h"
#include "protocol/limits.h"
#include "protocol/meta_codec.h"
#include "protocol/text_syntax.h"

namespace memtide {
namespace {

constexpr std::string_view kBadExpiry = "CLIENT_ERROR invalid exptime argument";

// The arguments of a command other than a retrieval.
struct Arguments {
  // Each token is stored once, since GCC would clear the array with a slow `rep stos`.
  [[gnu::always_inline]] explicit Arguments(std::string_view text)
      : tokens{count_token(take_token(text)),       count_token(take_short_token(text)),
               count_token(take_short_token(text)), count_token(take_short_token(text)),
               count_token(take_short_token(text)), count_token(take_short_token(text)),
               count_token(take_short_token(text))} {}

  // True if there are `required_count` arguments and at most one more, for noreply.
  bool has_count(size_t required_count) const {
    return count == required_count || count == required_count + 1;
  }

  size_t count = 0;
  bool has_noreply = false;
  std::array<std::string_view, 7> tokens;  // One more than `cas` takes. Those from `count` on are empty.

 private:
  [[gnu::always_inline]] std::string_view count_token(std::string_view token) {
    if (token.empty()) return {};
    ++count;
    has_noreply = token == "noreply";
    return token;
  }
};

// Returns the offset of the first key that is too long, or npos. Looks at one window per kMaxKeyBytes instead
// of at each key.
size_t find_oversized_key(std::string_view keys) {
  for (size_t offset = 0; keys.size() - offset > kMaxKeyBytes;) {
    const size_t last_space = keys.substr(offset).rfind(' ', kMaxKeyBytes);
    if (last_space == std::string_view::npos) return offset;
    offset += last_space + 1;
  }
  return std::string_view::npos;
}

std::string_view remove_trailing_spaces(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

[[gnu::noinline]] bool decode_key_list(DecodeContext& context, size_t max_batch_size) {
  DecoderState::KeyList& list = context.state.key_list;
  OperationOptions* options = nullptr;
  if (list.new_expiry) {
    options = &context.batch.add_options();
    options->new_expiry = list.new_expiry;
  }
  const Opcode opcode = list.new_expiry ? Opcode::kTouch : Opcode::kGet;
  std::string_view keys = context.input.substr(0, list.remaining_bytes);
  for (size_t free_slots = max_batch_size - context.batch.size(); free_slots > 0 && !keys.empty();
       --free_slots) {
    const std::string_view key = take_token(keys);
    const auto [request, operation] = context.batch.stage_request();
    request.type = list.type;
    request.ends_key_list = keys.empty() && !list.is_long;
    operation.opcode = opcode;
    operation.key = key;
    operation.options = options;
    context.batch.commit_request();
  }
  context.input.remove_prefix(list.remaining_bytes - keys.size() + (keys.empty() ? list.trailing_bytes : 0));
  list.remaining_bytes = static_cast<uint32_t>(keys.size());
  return true;
}

bool is_retrieval(std::string_view name) {
  return name == "get" || name == "gets" || name == "gat" || name == "gats";
}

RequestType get_retrieval_type(std::string_view name) {
  return name.ends_with('s') ? RequestType::kTextGetWithCas : RequestType::kTextGet;
}

bool is_text_storage(std::string_view name) {
  return name == "set" || name == "add" || name == "replace" || name == "append" || name == "prepend" ||
         name == "cas";
}

// Validates the whole line first, so that no error follows part of the values.
[[gnu::noinline]] bool decode_retrieval(DecodeContext& context, std::string_view name,
                                        const CommandLine& line, size_t max_batch_size) {
  std::string_view keys = remove_trailing_spaces(line.arguments);
  if (keys.empty()) {
    return add_fixed_reply(context, line, kUnknownCommand);
  }
  DecoderState::KeyList& list = context.state.key_list;
  list.new_expiry.reset();
  if (name.starts_with("gat") && !parse_number(take_short_token(keys), list.new_expiry.emplace())) {
    return add_fixed_reply(context, line, kBadExpiry);
  }
  if (keys.empty()) {
    return add_fixed_reply(context, line, "END");
  }
  if (find_oversized_key(keys) != std::string_view::npos) {
    return add_fixed_reply(context, line, kBadLineFormat);
  }
  const auto keys_offset = static_cast<size_t>(keys.data() - context.input.data());
  list.type = get_retrieval_type(name);
  list.remaining_bytes = static_cast<uint32_t>(keys.size());
  list.trailing_bytes = static_cast<uint32_t>(line.total_bytes - keys_offset - keys.size());
  context.input.remove_prefix(keys_offset);
  return decode_key_list(context, max_batch_size);
}

// Sets `value_bytes` from the arguments of a storage command, or returns the error if the length is
// uncertain.
std::string_view parse_storage_length(const Arguments& arguments, bool has_cas, uint32_t& value_bytes) {
  const size_t required_count = has_cas ? 5 : 4;
  if (!arguments.has_count(required_count) || (arguments.count == required_count && arguments.has_noreply)) {
    return kUnknownCommand;
  }
  const bool is_certain = parse_value_length(arguments.tokens[3], value_bytes) &&
                          !has_numeric_token(arguments.tokens[required_count]);
  return is_certain ? std::string_view() : kBadLineFormat;
}

bool decode_storage(DecodeContext& context, const CommandLine& line, Opcode opcode, bool has_cas = false) {
  const Arguments arguments(line.arguments);
  uint32_t value_bytes = 0;
  if (const std::string_view error = parse_storage_length(arguments, has_cas, value_bytes); !error.empty()) {
    return close_with_error(context, error);
  }
  const RequestBatch::Slot slot = context.batch.stage_request();
  slot.request.type = RequestType::kTextStore;
  slot.request.is_quiet = arguments.has_noreply;
  Operation& operation = slot.operation;
  operation.opcode = opcode;
  operation.is_result_ignored = arguments.has_noreply;
  operation.key = arguments.tokens[0];
  uint64_t cas = 0;
  if (operation.key.size() > kMaxKeyBytes || !parse_number(arguments.tokens[1], operation.client_flags) ||
      !parse_number(arguments.tokens[2], operation.expiry) ||
      (has_cas && !parse_number(arguments.tokens[4], cas))) {
    return skip_data_block(context, line, value_bytes, kBadLineFormat, arguments.has_noreply);
  }
  if (has_cas) {
    OperationOptions& options = context.batch.add_options();
    options.expected_cas = cas;
    operation.options = &options;
  }
  return add_storage_request(context, line, value_bytes, slot);
}

// Adds a command whose first argument is a key and that has no data block.
bool add_key_request(DecodeContext& context, const CommandLine& line, const Arguments& arguments,
                     RequestType type, Opcode opcode, const OperationOptions* options = nullptr) {
  context.input.remove_prefix(line.total_bytes);
  const auto [request, operation] = context.batch.stage_request();
  request.type = type;
  request.is_quiet = operation.is_result_ignored = arguments.has_noreply;
  operation.opcode = opcode;
  operation.key = arguments.tokens[0];
  operation.options = options;
  context.batch.commit_request();
  return true;
}

// Decodes incr, decr and touch, which take a key and a number.
bool decode_numeric_update(DecodeContext& context, const CommandLine& line, Opcode opcode) {
  const Arguments arguments(line.arguments);
  if (!arguments.has_count(2)) {
    return add_fixed_reply(context, line, kUnknownCommand);
  }
  if (arguments.tokens[0].size() > kMaxKeyBytes) {
    return add_fixed_reply(context, line, kBadLineFormat, arguments.has_noreply);
  }
  OperationOptions& options = context.batch.add_options();
  if (opcode == Opcode::kTouch) {
    options.is_touch_only = true;
    options.record_use = RecordUse::kNone;
    return parse_number(arguments.tokens[1], options.new_expiry.emplace())
               ? add_key_request(context, line, arguments, RequestType::kTextTouch, opcode, &options)
               : add_fixed_reply(context, line, kBadExpiry, arguments.has_noreply);
  }
  return parse_number(arguments.tokens[1], options.delta)
             ? add_key_request(context, line, arguments, RequestType::kTextArithmetic, opcode, &options)
             : add_fixed_reply(context, line, "CLIENT_ERROR invalid numeric delta argument",
                               arguments.has_noreply);
}

bool decode_delete(DecodeContext& context, const CommandLine& line) {
  Arguments arguments(line.arguments);
  if (arguments.count < 1 || arguments.count > 3) {
    return add_fixed_reply(context, line, kUnknownCommand);
  }
  arguments.has_noreply &= arguments.count > 1;
  // Old clients send a hold time of 0.
  const bool has_hold_time = arguments.tokens[1] == "0";
  if (arguments.count != 1U + (has_hold_time ? 1 : 0) + (arguments.has_noreply ? 1 : 0)) {
    return add_fixed_reply(context, line,
                           "CLIENT_ERROR bad command line format.  Usage: delete <key> [noreply]",
                           arguments.has_noreply);
  }
  if (arguments.tokens[0].size() > kMaxKeyBytes) {
    return add_fixed_reply(context, line, kBadLineFormat, arguments.has_noreply);
  }
  return add_key_request(context, line, arguments, RequestType::kTextDelete, Opcode::kDelete);
}

bool decode_flush(DecodeContext& context, const CommandLine& line) {
  const Arguments arguments(line.arguments);
  if (arguments.count > 2) {
    return add_fixed_reply(context, line, kUnknownCommand);
  }
  Operation operation;
  const bool has_delay = arguments.count > (arguments.has_noreply ? 1 : 0);
  if (has_delay && !parse_number(arguments.tokens[0], operation.expiry)) {
    return add_fixed_reply(context, line, kBadExpiry, arguments.has_noreply);
  }
  context.input.remove_prefix(line.total_bytes);
  context.batch.add_request({.type = RequestType::kFlush, .is_quiet = arguments.has_noreply}, operation);
  return true;
}

// The level is ignored: a tenant does not control the server's log.
bool decode_verbosity(DecodeContext& context, const CommandLine& line) {
  const Arguments arguments(line.arguments);
  if (!arguments.has_count(1)) {
    return add_fixed_reply(context, line, kUnknownCommand);
  }
  uint32_t level = 0;
  return add_fixed_reply(context, line, parse_number(arguments.tokens[0], level) ? "OK" : kBadLineFormat,
                         arguments.has_noreply);
}

// For a command that will not be executed: true if a data block or a binary value may follow its line.
bool may_have_data_block(std::string_view name, const CommandLine& line) {
  const std::string word =
      absl::AsciiStrToLower(std::string(name.begin(), std::ranges::find_if_not(name, absl::ascii_isalpha)));
  // Other servers' storage commands have the same form.
  const Arguments arguments(line.arguments);
  return is_text_storage(word) || word == "ms" || name.starts_with(static_cast<char>(kBinaryRequestMagic)) ||
         (has_numeric_token(arguments.tokens[2]) && has_numeric_token(arguments.tokens[3]));
}

bool decode_administration(DecodeContext& context, std::string_view name, const CommandLine& line) {
  if (name == "flush_all") return decode_flush(context, line);
  if (name == "verbosity") return decode_verbosity(context, line);
  if (name == "version") {
    static const std::string kVersionLine = "VERSION " + std::string(kMemcachedVersion);
    return add_fixed_reply(context, line, kVersionLine);
  }
  if (name == "stats") {
    context.input.remove_prefix(line.total_bytes);
    context.batch.add_request(
        {.type = RequestType::kStatistics, .text = Arguments(line.arguments).tokens[0]});
    return true;
  }
  // A web page can make a browser send an HTTP request, whose body must not run as commands.
  if (name == "quit" || line.arguments.find(" HTTP/") != std::string_view::npos) {
    context.state.is_closed = true;
    return add_fixed_reply(context, line, {}, /*is_quiet=*/true);
  }
  if (name == "lru_crawler") {
    const Arguments arguments(line.arguments);
    context.input.remove_prefix(line.total_bytes);
    context.batch.add_request(
        decode_crawler_command(arguments.tokens[0], arguments.count == 2 ? arguments.tokens[1] : ""));
    return true;
  }
  return may_have_data_block(name, line) ? close_with_error(context, kUnknownCommand)
                                         : add_fixed_reply(context, line, kUnknownCommand);
}

bool refuse_unauthenticated_command(DecodeContext& context, std::string_view name, const CommandLine& line) {
  constexpr std::string_view kError = "CLIENT_ERROR unauthenticated";
  if (is_retrieval(name) || !may_have_data_block(name, line)) {
    return add_fixed_reply(context, line, kError);
  }
  uint32_t value_bytes = 0;
  const bool has_length =
      name == "ms" ? parse_meta_set_length(line, value_bytes)
                   : is_text_storage(name) &&
                         parse_storage_length(Arguments(line.arguments), name == "cas", value_bytes).empty();
  return has_length ? skip_data_block(context, line, value_bytes, kError) : close_with_error(context, kError);
}

// The credentials are the value of a `set`: the user, a space and the password.
[[gnu::noinline]] bool decode_authentication(DecodeContext& context, std::string_view name,
                                             const CommandLine& line) {
  if (name != "set") {
    return refuse_unauthenticated_command(context, name, line);
  }
  uint32_t value_bytes = 0;
  if (!parse_storage_length(Arguments(line.arguments), /*has_cas=*/false, value_bytes).empty()) {
    return close_with_error(context, kBadLineFormat);
  }
  if (value_bytes > kMaxCredentialBytes) {
    return skip_data_block(context, line, value_bytes, "CLIENT_ERROR authentication failure");
  }
  const size_t request_bytes = line.total_bytes + value_bytes + kLineEnd.size();
  if (!context.require_bytes(request_bytes)) {
    return false;
  }
  if (!context.input.substr(0, request_bytes).ends_with(kLineEnd)) {
    return close_with_error(context, kBadDataChunk);
  }
  std::string_view password = context.input.substr(line.total_bytes, value_bytes);
  const std::string_view user = take_token(password);
  skip_spaces(password);
  context.input.remove_prefix(request_bytes);
  context.batch.add_request({.type = RequestType::kAuthenticate}, {.key = user, .value = password});
  return true;
}

[[gnu::noinline]] bool decode_command(DecodeContext& context, std::string_view name,
                                      const CommandLine& line) {
  if (name.size() == 2 && name.front() == 'm' && is_meta_command(name.back()))
    return decode_meta_command(context, name.back(), line);
  if (name == "set") return decode_storage(context, line, Opcode::kSet);
  if (name == "add") return decode_storage(context, line, Opcode::kAdd);
  if (name == "replace") return decode_storage(context, line, Opcode::kReplace);
  if (name == "append") return decode_storage(context, line, Opcode::kAppend);
  if (name == "prepend") return decode_storage(context, line, Opcode::kPrepend);
  if (name == "cas") return decode_storage(context, line, Opcode::kSet, /*has_cas=*/true);
  if (name == "incr") return decode_numeric_update(context, line, Opcode::kIncrement);
  if (name == "decr") return decode_numeric_update(context, line, Opcode::kDecrement);
  if (name == "touch") return decode_numeric_update(context, line, Opcode::kTouch);
  if (name == "delete") return decode_delete(context, line);
  return decode_administration(context, name, line);
}

// For a line that exceeds kMaxLineBytes, which only a retrieval may.
[[gnu::noinline]] bool start_long_line(DecodeContext& context) {
  std::string_view rest = context.input.substr(0, kMaxLineBytes);
  const std::string_view name = take_token(rest);
  const std::string_view expiry = name.starts_with("gat") ? take_token(rest) : std::string_view();
  if (context.state.requires_authentication || !is_retrieval(name) || rest.empty()) {
    return close_with_error(context, "CLIENT_ERROR line too long");
  }
  DecoderState::KeyList& list = context.state.key_list;
  list = {.type = get_retrieval_type(name), .is_long = true};
  if (!expiry.empty() && !parse_number(expiry, list.new_expiry.emplace())) list.error = kBadExpiry.data();
  context.state.scanned_bytes = 0;
  context.input.remove_prefix(kMaxLineBytes - rest.size());
  return true;
}

// Selects the next complete keys for decode_key_list, or else consumes what precedes them or ends the line.
[[gnu::noinline]] bool continue_long_line(DecodeContext& context) {
  DecoderState::KeyList& list = context.state.key_list;
  std::string_view keys = context.input.substr(0, kMaxLineBytes);
  const size_t line_feed = keys.find('\n');
  const bool ends_line = line_feed != std::string_view::npos;
  keys = keys.substr(0, line_feed);
  size_t consumed_bytes = keys.size();
  if (list.error == nullptr) {
    if (keys.ends_with('\r'))
      keys.remove_suffix(1);  // Without its line feed, the last key is incomplete anyway.
    const size_t oversized_offset = find_oversized_key(keys);
    const size_t complete_bytes = std::min(oversized_offset, ends_line ? keys.size() : keys.rfind(' ') + 1);
    list.remaining_bytes =
        static_cast<uint32_t>(remove_trailing_spaces(keys.substr(0, complete_bytes)).size());
    if (list.remaining_bytes > 0) return true;
    if (oversized_offset != std::string_view::npos) list.error = kBadLineFormat.data();
    if (list.error == nullptr) consumed_bytes = complete_bytes;
  }
  context.input.remove_prefix(ends_line ? line_feed + 1 : consumed_bytes);
  if (!ends_line) return consumed_bytes > 0;
  context.batch.add_request(
      {.ends_touch_list = list.new_expiry.has_value(), .text = list.error != nullptr ? list.error : "END"});
  list = {};
  return true;
}

}  // namespace

bool decode_text_requests(DecodeContext& context, size_t max_batch_size) {
  DecoderState& state = context.state;
  if (state.key_list.remaining_bytes > 0) {
    return decode_key_list(context, max_batch_size);
  }
  if (state.key_list.is_long) [[unlikely]] {
    return continue_long_line(context);
  }
  const size_t line_feed = context.input.substr(0, kMaxLineBytes + 1).find('\n', state.scanned_bytes);
  const size_t line_bytes = std::min(line_feed, context.input.size());
  if (line_bytes > kMaxLineBytes) [[unlikely]] {
    return start_long_line(context);
  }
  if (line_feed == std::string_view::npos) {
    state.scanned_bytes = static_cast<uint32_t>(line_bytes);
    return false;
  }
  state.scanned_bytes = 0;
  CommandLine line{.arguments = context.input.substr(0, line_bytes), .total_bytes = line_bytes + 1};
  if (line.arguments.ends_with('\r')) {
    line.arguments.remove_suffix(1);
  }
  const std::string_view text = line.arguments;
  if (text.size() > 2 && text[0] == 'm' && is_meta_command(text[1]) && text[2] == ' ' &&
      !state.requires_authentication) {
    line.arguments.remove_prefix(2);
    return decode_meta_command(context, text[1], line);
  }
  const std::string_view name = take_short_token(line.arguments);
  if (state.requires_authentication) [[unlikely]] {
    return decode_authentication(context, name, line);
  }
  return is_retrieval(name) ? decode_retrieval(context, name, line, max_batch_size)
                            : decode_command(context, name, line);
}

}  // namespace memtide
