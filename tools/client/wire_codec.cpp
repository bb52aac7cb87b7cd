#include "tools/client/wire_codec.h"

#include <fmt/compile.h>

#include <array>
#include <boost/endian/buffers.hpp>
#include <charconv>
#include <cstring>
#include <iterator>

#include "tools/workload/request.h"

namespace memtide::bench {
namespace {

using boost::endian::big_uint16_buf_t;
using boost::endian::big_uint32_buf_t;
using boost::endian::big_uint64_buf_t;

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

constexpr uint8_t kRequestMagic = 0x80;
constexpr uint8_t kResponseMagic = 0x81;
constexpr uint16_t kStatusKeyNotFound = 1;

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
  const std::string_view value = is_storage(request.verb) ? request.value : "";
  BinaryHeader header{};
  header.magic = kRequestMagic;
  header.opcode = encoding.opcode;
  header.key_bytes = static_cast<uint16_t>(request.key.size());
  header.extras_bytes = encoding.extras_bytes;
  header.body_bytes = static_cast<uint32_t>(encoding.extras_bytes + request.key.size() + value.size());
  header.cas_token = request.verb == Verb::kCas ? request.cas_token : 0;
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  // All extras are zero, except an arithmetic command's delta, which is their first 8 bytes.
  const size_t extras_offset = output.size();
  output.append(encoding.extras_bytes, '\0');
  if (is_arithmetic(request.verb)) output[extras_offset + 7] = 1;
  output.append(request.key).append(value);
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
  BinaryHeader header{};
  if (input.size() < sizeof(header)) return ParseStatus::kIncomplete;
  std::memcpy(&header, input.data(), sizeof(header));
  const size_t prefix_bytes = size_t{header.extras_bytes} + header.key_bytes.value();
  const size_t body_bytes = header.body_bytes.value();
  if (header.magic != kResponseMagic || header.opcode != get_encoding(verb).opcode ||
      prefix_bytes > body_bytes || body_bytes > size_t{2} * kMaxValueBytes) {
    return ParseStatus::kMalformed;
  }
  if (input.size() < sizeof(header) + body_bytes) return ParseStatus::kIncomplete;
  reply = {.value = input.substr(sizeof(header) + prefix_bytes, body_bytes - prefix_bytes),
           .number = header.cas_token.value(),
           .total_bytes = sizeof(header) + body_bytes};
  if (header.status.value() != 0) {
    if (is_retrieval(verb) && header.status.value() == kStatusKeyNotFound) reply.outcome = Outcome::kMiss;
    return ParseStatus::kComplete;
  }
  if (is_arithmetic(verb)) {
    big_uint64_buf_t number{};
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
