#include <array>

#include "tools/history/binary_packet.h"
#include "tools/history/protocol.h"

namespace memtide::history {
namespace {

struct Opcodes {
  uint8_t normal;
  uint8_t quiet;
};

// In the order of Command. Touch has no quiet form.
constexpr auto kOpcodes = std::to_array<Opcodes>({{0x00, 0x09},
                                                  {0x0c, 0x0d},
                                                  {0x1d, 0x1e},
                                                  {0x1d, 0x1e},
                                                  {0x01, 0x11},
                                                  {0x02, 0x12},
                                                  {0x03, 0x13},
                                                  {0x0e, 0x19},
                                                  {0x0f, 0x1a},
                                                  {0x01, 0x11},
                                                  {0x05, 0x15},
                                                  {0x06, 0x16},
                                                  {0x1c, 0x1c},
                                                  {0x04, 0x14},
                                                  {0x08, 0x18}});
constexpr uint8_t kNoopOpcode = 0x0a;

constexpr uint16_t kStatusNotFound = 0x01;
constexpr uint16_t kStatusExists = 0x02;
constexpr uint16_t kStatusTooLarge = 0x03;
constexpr uint16_t kStatusNotStored = 0x05;
constexpr uint16_t kStatusOutOfMemory = 0x82;

constexpr uint32_t kPastUnixTime = 30 * 24 * 3600 + 1;  // The protocol has no negative expiry.
constexpr uint32_t kNoCreationExpiry = 0xffffffff;

bool is_quiet(const Request& request) {
  return (request.is_noreply || request.extends_previous) && request.operation.command != Command::kTouch;
}

uint8_t get_opcode(const Request& request) {
  const Opcodes opcodes = kOpcodes[static_cast<size_t>(request.operation.command)];
  return is_quiet(request) ? opcodes.quiet : opcodes.normal;
}

std::string make_extras(const Operation& operation) {
  const Command command = operation.command;
  const uint32_t expiry = operation.ttl_seconds < 0 ? kPastUnixTime : operation.ttl_seconds;
  if (is_arithmetic(command)) return make_arithmetic_extras(operation.argument.digest, 0, kNoCreationExpiry);
  if (is_storage(command) && !is_concatenation(command))
    return make_store_extras(operation.argument.flags, expiry);
  const bool sets_expiry =
      command == Command::kGat || command == Command::kGats || command == Command::kTouch;
  return sets_expiry ? encode_big_endian(expiry, 4) : "";
}

// The opaque field is the request's index.
std::string encode_batch(std::span<const Request> batch) {
  std::string output;
  uint32_t index = 0;
  for (const Request& request : batch) {
    output += Packet{.opcode = get_opcode(request),
                     .extras = make_extras(request.operation),
                     .key = request.key,
                     .value = request.value,
                     .cas = request.operation.cas_token,
                     .opaque = index++}
                  .encode_request();
  }
  return output + Packet{.opcode = kNoopOpcode, .opaque = index}.encode_request();
}

std::optional<Reply> parse_status(Command command, uint16_t status) {
  if (status == 0) return Reply::kOk;
  if (status == kStatusTooLarge || status == kStatusOutOfMemory) return Reply::kServerError;
  if (status == kStatusExists && (command == Command::kAdd || command == Command::kCas))
    return Reply::kExists;
  const bool reports_not_stored = is_concatenation(command) || command == Command::kSet;
  if (command != Command::kAdd && command != Command::kFlushAll &&
      status == (reports_not_stored ? kStatusNotStored : kStatusNotFound))
    return Reply::kAbsent;
  return std::nullopt;
}

bool record_response(Request& request, const Packet& response, ReplyRecorder& recorder) {
  Operation& operation = request.operation;
  const std::optional<Reply> reply = parse_status(operation.command, response.status);
  if (!reply || response.opcode != get_opcode(request) ||
      (!response.key.empty() && response.key != request.key)) {
    return recorder.reject_reply(request, response.describe_packet());
  }
  if (reply == Reply::kOk && is_retrieval(operation.command)) {
    if (returns_cas_token(operation.command)) operation.cas_token = response.cas;
    recorder.record_hit(request, response.value, decode_big_endian(response.extras));
    return true;
  }
  if (reply == Reply::kOk && is_arithmetic(operation.command))
    operation.observed.digest = decode_big_endian(response.value);
  recorder.record_completion(request, *reply);
  return true;
}

bool read_replies(ReplyStream& stream, std::span<Request> batch, ReplyRecorder& recorder) {
  for (size_t next_index = 0;; ++next_index) {
    const std::optional<bench::BinaryFrame> frame = stream.read_binary_reply();
    if (!frame) return false;
    const Packet response = copy_frame(*frame);
    for (; next_index < std::min<size_t>(response.opaque, batch.size()) && is_quiet(batch[next_index]);
         ++next_index) {
      recorder.record_completion(batch[next_index], get_quiet_reply(batch[next_index].operation.command));
    }
    if (response.opaque != next_index) {
      return recorder.reject_reply(batch[std::min(next_index, batch.size() - 1)], response.describe_packet());
    }
    if (next_index == batch.size()) return true;
    if (!record_response(batch[next_index], response, recorder)) return false;
  }
}

}  // namespace

const Protocol kBinaryProtocol{"binary", encode_batch, read_replies};

}  // namespace memtide::history
