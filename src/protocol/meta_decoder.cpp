// The requests of the meta protocol.
#include "protocol/meta_codec.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <bitset>
#include <optional>

#include "protocol/limits.h"

namespace memtide {
namespace {

constexpr std::string_view kBadToken = "CLIENT_ERROR bad token in command line format";
constexpr std::string_view kOpaqueTooLong = "CLIENT_ERROR opaque token too long";
constexpr std::string_view kBadKeyEncoding = "CLIENT_ERROR error decoding key";
constexpr OperationOptions kPlainGetOptions{.competes_for_recache = true};
constexpr OperationOptions kFieldsGetOptions{.competes_for_recache = true, .record_use = RecordUse::kFields};
constexpr OperationOptions kDebugOptions{
    .reports_idle_time = true, .record_use = RecordUse::kFieldsIfReadable, .skips_access_update = true};

// Fills in a request and its operation from the key and the flags of a meta command. As in memcached,
// every command accepts every flag and ignores those that do not apply to it.
class MetaParser : public RequestBatch::Slot {
 public:
  [[gnu::always_inline]] MetaParser(RequestBatch& batch, RequestType type, std::string_view key,
                                    std::string_view flags)
      : RequestBatch::Slot(batch.stage_request()), batch_(batch), flags_(flags) {
    request.type = type;
    request.encoded_key_bytes = static_cast<uint8_t>(key.size());
    request.text = {key.begin(), flags.end()};
    operation.key = key;
  }

  // Returns the error line, or an empty view if all flags are valid.
  [[gnu::always_inline]] std::string_view parse_flags() {
    if (flags_.empty() || flags_ == " v") {
      request.returns_value = !flags_.empty();
      return {};
    }
    return parse_flag_list();
  }

  // Most commands have no options, so they are allocated on first use.
  OperationOptions& get_options() {
    if (options == nullptr) {
      options = &batch_.add_options();
      operation.options = options;
    }
    return *options;
  }

  OperationOptions* options = nullptr;
  std::optional<char> mode;

 private:
  template <typename Integer>
  static std::string_view parse_argument(std::string_view token, Integer& number,
                                         std::string_view error = kBadToken) {
    return parse_number(token.substr(1), number) ? std::string_view() : error;
  }

  std::string_view decode_base64_key() {
    std::string& key = batch_.add_key_storage();
    if (operation.key.size() % 4 != 0 ||
        !absl::Base64Unescape({operation.key.data(), operation.key.size()}, &key) || key.empty()) {
      return kBadKeyEncoding;
    }
    operation.key = key;
    return {};
  }

  // 0 is no item's token, since several commands take it to mean "unconditional". The server then chooses
  // one.
  std::string_view parse_new_cas(std::string_view token) {
    uint64_t cas = 0;
    const std::string_view error = parse_argument(token, cas);
    if (cas != 0) {
      get_options().new_cas = cas;
    }
    return error;
  }

  // The later of N and T sets the expiry of a created item.
  std::string_view parse_new_expiry(std::string_view token) {
    const std::string_view error = parse_argument(token, get_options().new_expiry.emplace());
    if (options->autovivify_expiry) {
      options->autovivify_expiry = options->new_expiry;
    }
    return error;
  }

  std::string_view parse_flag(std::string_view token) {
    switch (token.front()) {
        // clang-format off
      case 'c': case 'f': case 'h': case 'k': case 's': case 't':
        request.returns_flags = true; return {};
      case 'l': request.returns_flags = get_options().reports_idle_time = true; return {};
      case 'L': case 'P': return {};
      case 'q': request.is_quiet = true; return {};
      case 'v': request.returns_value = true; return {};
      case 'u': get_options().skips_access_update = true; return {};
      case 'x': get_options().removes_value_only = true; return {};
      case 'I': get_options().invalidates = true; return {};
      // clang-format on
      case 'b':
        return decode_base64_key();
      case 'O':
        request.returns_flags = true;
        return token.size() > kMaxOpaqueTokenBytes ? kOpaqueTooLong : std::string_view();
      case 'C':
        return parse_argument(token, get_options().expected_cas.emplace());
      case 'E':
        return parse_new_cas(token);
      case 'N':
        return parse_argument(token, get_options().autovivify_expiry.emplace());
      case 'R':
        get_options().recache_follows_touch = get_options().new_expiry.has_value();
        return parse_argument(token, get_options().recache_below_ttl.emplace());
      case 'T':
        return request.type == RequestType::kMetaSet ? parse_argument(token, operation.expiry)
                                                     : parse_new_expiry(token);
      case 'F':
        return parse_argument(token, operation.client_flags, kBadLineFormat);
      case 'D':
        return parse_argument(token, get_options().delta, "CLIENT_ERROR invalid numeric delta value");
      case 'J':
        return parse_argument(token, get_options().initial_number,
                              "CLIENT_ERROR invalid numeric initial value");
      case 'M':
        mode = token.back();
        return token.size() == 2 ? std::string_view() : "CLIENT_ERROR incorrect length for M token";
      default:
        return "CLIENT_ERROR invalid flag";
    }
  }

  std::string_view parse_flag_list() {
    std::bitset<256> seen_flags;
    for (auto token = take_short_token(flags_); !token.empty(); token = take_short_token(flags_)) {
      const auto letter = static_cast<uint8_t>(token.front());
      if (seen_flags[letter]) {
        return "CLIENT_ERROR duplicate flag";
      }
      seen_flags[letter] = true;
      if (const std::string_view error = parse_flag(token); !error.empty()) {
        return error;
      }
    }
    if (request.type == RequestType::kMetaGet && options != nullptr && !request.returns_value) {
      const bool is_touch =
          seen_flags['T'] && std::ranges::none_of(std::string_view("cfslNR"),
                                                  [&](uint8_t letter) { return seen_flags[letter]; });
      options->record_use = is_touch ? RecordUse::kMarks : RecordUse::kFields;
    }
    return {};
  }

  RequestBatch& batch_;
  std::string_view flags_;
};

// Returns kNone for an invalid mode, as get_arithmetic_opcode does.
Opcode get_storage_opcode(char mode) {
  switch (mode) {
    case 'S':
      return Opcode::kSet;
    case 'E':
      return Opcode::kAdd;
    case 'R':
      return Opcode::kReplace;
    case 'A':
      return Opcode::kAppend;
    case 'P':
      return Opcode::kPrepend;
    default:
      return Opcode::kNone;
  }
}

Opcode get_arithmetic_opcode(char mode) {
  if (mode == 'I' || mode == '+') {
    return Opcode::kIncrement;
  }
  return mode == 'D' || mode == '-' ? Opcode::kDecrement : Opcode::kNone;
}

bool add_parsed_request(DecodeContext& context, const CommandLine& line) {
  context.input.remove_prefix(line.total_bytes);
  context.batch.commit_request();
  return true;
}

bool decode_get(DecodeContext& context, const CommandLine& line, std::string_view key,
                std::string_view flags) {
  MetaParser parser(context.batch, RequestType::kMetaGet, key, flags);
  if (const std::string_view error = parser.parse_flags(); !error.empty()) {
    return add_fixed_reply(context, line, error);
  }
  parser.operation.opcode = Opcode::kGet;
  if (parser.options == nullptr) {
    parser.operation.options = parser.request.returns_value ? &kPlainGetOptions : &kFieldsGetOptions;
  } else {
    parser.options->competes_for_recache = true;
    parser.operation.opcode = parser.options->new_expiry ? Opcode::kTouch : Opcode::kGet;
  }
  return add_parsed_request(context, line);
}

bool refuse_set(DecodeContext& context, const CommandLine& line, std::string_view error) {
  uint32_t value_bytes = 0;
  return parse_meta_set_length(line, value_bytes) ? skip_data_block(context, line, value_bytes, error)
                                                  : close_with_error(context, error);
}

[[gnu::noinline]] bool decode_set(DecodeContext& context, const CommandLine& line, std::string_view key,
                                  std::string_view flags) {
  uint32_t value_bytes = 0;
  if (key.size() > kMaxKeyBytes || !parse_value_length(take_short_token(flags), value_bytes)) {
    return refuse_set(context, line, key.empty() ? kUnknownCommand : kBadLineFormat);
  }
  MetaParser parser(context.batch, RequestType::kMetaSet, key, flags);
  std::string_view error = parser.parse_flags();
  Opcode& opcode = parser.operation.opcode;
  opcode = get_storage_opcode(parser.mode.value_or('S'));
  if (error.empty() && opcode == Opcode::kNone) {
    error = "CLIENT_ERROR invalid mode for ms M token";
  }
  if (!error.empty()) {
    return refuse_set(context, line, error);
  }
  if (parser.options != nullptr && parser.options->expected_cas) {
    // With a token, replace is cas. Add ignores the token, and append and prepend ignore a token of 0.
    opcode = opcode == Opcode::kReplace ? Opcode::kSet : opcode;
    if (opcode == Opcode::kAdd || (opcode != Opcode::kSet && parser.options->expected_cas == 0)) {
      parser.options->expected_cas.reset();
    }
  }
  return add_storage_request(context, line, value_bytes, parser);
}

// Decodes md and ma.
[[gnu::noinline]] bool decode_update(DecodeContext& context, const CommandLine& line, RequestType type,
                                     std::string_view key, std::string_view flags) {
  MetaParser parser(context.batch, type, key, flags);
  if (const std::string_view error = parser.parse_flags(); !error.empty()) {
    return add_fixed_reply(context, line,
                           error == kOpaqueTooLong ? error : "CLIENT_ERROR invalid or duplicate flag");
  }
  if (type == RequestType::kMetaDelete) {
    parser.operation.opcode = Opcode::kDelete;
    return add_parsed_request(context, line);
  }
  parser.operation.opcode = get_arithmetic_opcode(parser.mode.value_or('I'));
  if (parser.operation.opcode == Opcode::kNone) {
    return add_fixed_reply(context, line, "CLIENT_ERROR invalid mode for ma M token");
  }
  if (parser.options != nullptr && parser.options->expected_cas == 0) {
    parser.options->expected_cas.reset();
  }
  return add_parsed_request(context, line);
}

[[gnu::noinline]] bool decode_debug(DecodeContext& context, const CommandLine& line, std::string_view key,
                                    std::string_view flags) {
  MetaParser parser(context.batch, RequestType::kMetaDebug, key, flags);
  if (!parser.parse_flags().empty()) {
    return add_fixed_reply(context, line, kBadLineFormat);
  }
  parser.request.is_quiet = false;
  parser.operation.opcode = Opcode::kGet;
  parser.operation.options = &kDebugOptions;
  return add_parsed_request(context, line);
}

}  // namespace

bool parse_meta_set_length(const CommandLine& line, uint32_t& value_bytes) {
  std::string_view arguments = line.arguments;
  take_token(arguments);
  return parse_value_length(take_short_token(arguments), value_bytes) && !has_numeric_token(arguments);
}

bool decode_meta_command(DecodeContext& context, char letter, const CommandLine& line) {
  if (letter == 'n') {
    return add_fixed_reply(context, line, "MN");
  }
  std::string_view flags = line.arguments;
  const std::string_view key = take_token(flags);
  if (letter == 's') {
    return decode_set(context, line, key, flags);
  }
  if (key.empty() && letter != 'e') {
    return add_fixed_reply(context, line, kUnknownCommand);
  }
  if (key.empty() || key.size() > kMaxKeyBytes) {
    return add_fixed_reply(context, line, kBadLineFormat);
  }
  switch (letter) {
    case 'g':
      return decode_get(context, line, key, flags);
    case 'd':
      return decode_update(context, line, RequestType::kMetaDelete, key, flags);
    case 'a':
      return decode_update(context, line, RequestType::kMetaArithmetic, key, flags);
    default:
      return decode_debug(context, line, key, flags);
  }
}

}  // namespace memtide
