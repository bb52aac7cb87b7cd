#include "tools/client/wire_codec.h"

#include <fmt/compile.h>

#include <array>
#include <boost/endian/buffers.hpp>
#include <charconv>
#include <cstring>
#include <iterator>

#include "tools/client/binary_frame.h"

namespace memtide::bench {
namespace {

struct VerbEncoding {
  std::string_view text_prefix;  // Before the key.
  std::string_view text_suffix;  // After the key.
  std::string_view text_success;
  std::string_view meta_prefix;
  std::string_view meta_suffix;
  uint8_t opcode = 0;
  uint8_t extras_bytes = 0;
};

// Indexed by Verb.
constexpr std::array<VerbEncoding, 13> kVerbEncodings = {{
    {"get ", "", "", "mg ", " v", 0x00, 0},
    {"gets ", "", "", "mg ", " v c", 0x00, 0},
    {"gat 0 ", "", "", "mg ", " v T0", 0x1d, 4},
    {"set ", " 0 0", "STORED", "ms ", "", 0x01, 8},
    {"add ", " 0 0", "STORED", "ms ", " ME", 0x02, 8},
    {"replace ", " 0 0", "STORED", "ms ", " MR", 0x03, 8},
    {"append ", " 0 0", "STORED", "ms ", " MA", 0x0e, 0},
    {"prepend ", " 0 0", "STORED", "ms ", " MP", 0x0f, 0},
    {"cas ", " 0 0", "STORED", "ms ", "", 0x01, 8},
    {"incr ", " 1", "", "ma ", " v", 0x05, 20},
    {"decr ", " 1", "", "ma ", " v MD", 0x06, 20},
    {"touch ", " 0", "TOUCHED", "mg ", " T0", 0x1c, 4},
    {"delete ", "", "DELETED", "md ", "", 0x04, 0},
}};

constexpr uint16_t kStatusKeyNotFound = 1;

const VerbEncoding& get_encoding(Verb verb) { return kVerbEncodings[static_cast<size_t>(verb)]; }

void append_line_request(std::string& output, bool is_meta, const WireRequest& request) {
  const VerbEncoding& encoding = get_encoding(request.verb);
  output.append(is_meta ? encoding.meta_prefix : encoding.text_prefix).append(request.key);
  if (!is_meta) output += encoding.text_suffix;
  if (is_storage(request.verb))
    fmt::format_to(std::back_inserter(output), FMT_COMPILE(" {}"), request.value.size());
  if (is_meta) output += encoding.meta_suffix;
  if (request.verb == Verb::kCas) {
    fmt::format_to(std::back_inserter(output), FMT_COMPILE(" {}{}"), is_meta ? "C" : "", request.cas_token);
  }
  output += "\r\n";
  if (is_storage(request.verb)) output.append(request.value).append("\r\n");
}

void append_binary_request(std::string& output, const WireRequest& request) {
  const VerbEncoding& encoding = get_encoding(request.verb);
  // All extras are zero, except an arithmetic command's delta, which is their first 8 bytes.
  std::array<char, 20> extras{};
  extras[7] = is_arithmetic(request.verb) ? 1 : 0;
  append_request_frame(output, {.opcode = encoding.opcode,
                                .extras = {extras.data(), encoding.extras_bytes},
                                .key = request.key,
                                .value = is_storage(request.verb) ? request.value : "",
                                .cas_token = request.verb == Verb::kCas ? request.cas_token : 0});
}

bool parse_decimal(std::string_view text, uint64_t& number) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end();
}

bool is_line_success(const TextReply& text, bool is_meta, Verb verb, uint64_t& number) {
  if (verb == Verb::kGets) {
    const std::string_view token = text.line.substr(text.line.find_last_of(is_meta ? 'c' : ' ') + 1);
    return text.has_value && parse_decimal(token, number);
  }
  if (is_retrieval(verb)) return text.has_value;
  if (is_arithmetic(verb)) return parse_decimal(is_meta ? text.value : text.line, number);
  // memcached 1.6.18 ends some meta replies with a space.
  return is_meta ? text.line == "HD" || text.line == "HD " : text.line == get_encoding(verb).text_success;
}

ParseStatus parse_line_reply(std::string_view input, bool is_meta, Verb verb, WireReply& reply) {
  TextReply text;
  const ParseStatus status = parse_text_reply(input, text);
  if (status != ParseStatus::kComplete) return status;
  reply = {.key = text.key, .value = text.value, .total_bytes = text.total_bytes};
  if (is_line_success(text, is_meta, verb, reply.number)) {
    reply.outcome = Outcome::kSuccess;
  } else if (is_retrieval(verb) && text.line == (is_meta ? "EN" : "END")) {
    reply.outcome = Outcome::kMiss;
  }
  return status;
}

ParseStatus parse_binary_reply(std::string_view input, Verb verb, WireReply& reply) {
  BinaryFrame frame;
  if (const ParseStatus status = parse_response_frame(input, frame); status != ParseStatus::kComplete)
    return status;
  if (frame.opcode != get_encoding(verb).opcode) return ParseStatus::kMalformed;
  reply = {.value = frame.value, .number = frame.cas_token, .total_bytes = frame.get_total_bytes()};
  if (frame.status != 0) {
    if (is_retrieval(verb) && frame.status == kStatusKeyNotFound) reply.outcome = Outcome::kMiss;
    return ParseStatus::kComplete;
  }
  if (is_arithmetic(verb)) {
    boost::endian::big_uint64_buf_t number{};
    if (reply.value.size() != sizeof(number)) return ParseStatus::kMalformed;
    std::memcpy(number.data(), reply.value.data(), sizeof(number));
    reply.number = number.value();
  }
  reply.outcome = Outcome::kSuccess;
  return ParseStatus::kComplete;
}

}  // namespace

void append_request(std::string& output, Protocol protocol, const WireRequest& request) {
  if (protocol == Protocol::kBinary) {
    append_binary_request(output, request);
  } else {
    append_line_request(output, protocol == Protocol::kMeta, request);
  }
}

ParseStatus parse_reply(std::string_view input, Protocol protocol, Verb verb, WireReply& reply) {
  return protocol == Protocol::kBinary ? parse_binary_reply(input, verb, reply)
                                       : parse_line_reply(input, protocol == Protocol::kMeta, verb, reply);
}

}  // namespace memtide::bench
