#include "protocol/binary_codec.h"

#include <boost/endian/conversion.hpp>
#include <charconv>
#include <cstring>

#include "protocol/binary_format.h"
#include "protocol/limits.h"

namespace memtide {
namespace {

// The expiry with which an arithmetic command does not create a missing item.
constexpr uint32_t kNoAutovivify = 0xffffffff;

// A request's or a response's body.
struct Body {
  std::string_view extras;
  std::string_view key;
  std::string_view value;
  const Item* item = nullptr;  // Has the value instead.
};

template <typename Integer>
Integer load_integer(std::string_view bytes, size_t offset) {
  Integer big_endian = 0;
  std::memcpy(&big_endian, bytes.data() + offset, sizeof(big_endian));
  return boost::endian::big_to_native(big_endian);
}

template <typename Object>
std::string_view view_bytes(const Object& object) {
  return {reinterpret_cast<const char*>(&object), sizeof(object)};
}

bool has_valid_lengths(BinaryCommand command, size_t extras_bytes, size_t key_bytes, size_t value_bytes) {
  const bool has_only_key = key_bytes > 0 && value_bytes == 0;
  switch (command) {
    case BinaryCommand::kGet:
    case BinaryCommand::kDelete:
      return extras_bytes == 0 && has_only_key;
    case BinaryCommand::kGetAndTouch:
    case BinaryCommand::kTouch:
      return extras_bytes == 4 && has_only_key;
    case BinaryCommand::kArithmetic:
      return extras_bytes == 20 && has_only_key;
    case BinaryCommand::kStore:
      return extras_bytes == 8 && key_bytes > 0;
    case BinaryCommand::kConcatenate:
      return extras_bytes == 0 && key_bytes > 0;
    case BinaryCommand::kSaslAuthenticate:
      return extras_bytes == 0 && key_bytes > 0 && value_bytes <= kMaxCredentialBytes;
    case BinaryCommand::kFlush:
      return (extras_bytes == 0 || extras_bytes == 4) && key_bytes + value_bytes == 0;
    case BinaryCommand::kStatistics:
      return extras_bytes + value_bytes == 0;
    default:
      return extras_bytes + key_bytes + value_bytes == 0;
  }
}

bool is_sasl_command(BinaryCommand command) {
  return command == BinaryCommand::kSaslListMechanisms || command == BinaryCommand::kSaslAuthenticate;
}

Request make_fixed_reply(Request request, const BinaryStatus& status) {
  request.type = RequestType::kBinaryFixedReply;
  request.binary_status = status.code;
  request.text = status.message;
  return request;
}

void add_fixed_reply(RequestBatch& batch, const Request& request, const BinaryStatus& status) {
  batch.add_request(make_fixed_reply(request, status));
}

bool close_with_error(DecodeContext& context, const Request& request, const BinaryStatus& status) {
  context.state.is_closed = true;
  add_fixed_reply(context.batch, request, status);
  return true;
}

// A PLAIN message is an authorization identity, the user and the password, separated by NUL. A malformed
// one yields an empty user, which never authenticates.
Operation parse_credentials(const Body& body) {
  const size_t user_separator = body.value.find('\0');
  const size_t password_separator = body.value.rfind('\0');
  if (body.key != "PLAIN" || user_separator == password_separator) {
    return {};
  }
  return {.key = body.value.substr(user_separator + 1, password_separator - user_separator - 1),
          .value = body.value.substr(password_separator + 1)};
}

void decode_operation(const BinaryOpcodeTraits& traits, uint64_t cas, const Body& body, RequestBatch& batch,
                      Operation& operation) {
  operation.opcode = traits.opcode;
  operation.key = body.key;
  operation.value = body.value;
  if (traits.command == BinaryCommand::kStore) {
    operation.client_flags = load_integer<uint32_t>(body.extras, 0);
    operation.expiry = load_integer<uint32_t>(body.extras, 4);
    operation.opcode = cas == 0 ? operation.opcode : Opcode::kSet;
  }
  const bool is_arithmetic = traits.command == BinaryCommand::kArithmetic;
  if (traits.opcode == Opcode::kGet || (cas == 0 && !is_arithmetic && traits.opcode != Opcode::kTouch)) {
    return;
  }
  OperationOptions& options = batch.add_options();
  operation.options = &options;
  if (traits.opcode == Opcode::kTouch) {
    options.is_touch_only = traits.command == BinaryCommand::kTouch;
    if (options.is_touch_only) options.record_use = RecordUse::kFieldsIfReadable;
    options.new_expiry = load_integer<uint32_t>(body.extras, 0);
  } else if (cas != 0) {
    options.expected_cas = cas;
  }
  if (is_arithmetic) {
    options.delta = load_integer<uint64_t>(body.extras, 0);
    options.initial_number = load_integer<uint64_t>(body.extras, 8);
    if (const auto expiry = load_integer<uint32_t>(body.extras, 16); expiry != kNoAutovivify) {
      options.autovivify_expiry = expiry;
    }
  }
}

void add_command(DecodeContext& context, Request request, uint64_t cas, const Body& body) {
  const BinaryOpcodeTraits& traits = kBinaryOpcodes[request.binary_opcode];
  RequestBatch& batch = context.batch;
  switch (traits.command) {
    case BinaryCommand::kQuit:
      context.state.is_closed = true;
      add_fixed_reply(batch, request, kBinaryOk);
      break;
    case BinaryCommand::kNoop:
      add_fixed_reply(batch, request, kBinaryOk);
      break;
    case BinaryCommand::kVersion:
      add_fixed_reply(batch, request, {kBinaryOk.code, kMemcachedVersion});
      break;
    case BinaryCommand::kSaslListMechanisms:
      add_fixed_reply(batch, request, {kBinaryOk.code, "PLAIN"});
      break;
    case BinaryCommand::kSaslAuthenticate:
      request.type = RequestType::kAuthenticate;
      batch.add_request(request, parse_credentials(body));
      break;
    case BinaryCommand::kFlush:
      request.type = RequestType::kFlush;
      batch.add_request(request,
                        {.expiry = body.extras.empty() ? 0 : load_integer<uint32_t>(body.extras, 0)});
      break;
    case BinaryCommand::kStatistics:
      request.type = RequestType::kStatistics;
      request.text = body.key;
      batch.add_request(request);
      break;
    default: {
      const RequestBatch::Slot slot = batch.stage_request();
      slot.request = request;
      decode_operation(traits, cas, body, batch, slot.operation);
      batch.commit_request();
      break;
    }
  }
}

void encode_packet(const Request& request, uint16_t status, const Body& body, uint64_t cas,
                   ReplyBuffer& output) {
  const ValueView value = body.item != nullptr ? body.item->get_value() : ValueView{body.value};
  const size_t body_bytes = body.extras.size() + body.key.size() + value.size();
  const BinaryHeader header{.magic = kBinaryResponseMagic,
                            .opcode = request.binary_opcode,
                            .key_bytes = static_cast<uint16_t>(body.key.size()),
                            .extras_bytes = static_cast<uint8_t>(body.extras.size()),
                            .data_type = 0,
                            .status = status,
                            .body_bytes = static_cast<uint32_t>(body_bytes),
                            .opaque = request.binary_opaque,
                            .cas = cas};
  char* cursor = output.reserve_reply(sizeof(header) + body.extras.size() + body.key.size(), value.bytes);
  std::memcpy(cursor, &header, sizeof(header));
  cursor = write_bytes(cursor + sizeof(header), body.extras);
  cursor = write_bytes(cursor, body.key);
  output.commit_reply(output.write_value(cursor, value));
}

void encode_status(const Request& request, const BinaryStatus& status, ReplyBuffer& output) {
  if (!request.is_quiet || status.code != kBinaryOk.code) {
    encode_packet(request, status.code, {.value = status.message}, 0, output);
  }
}

const BinaryStatus& get_failure_status(Opcode opcode, Status status) {
  switch (status) {
    case Status::kNotStored:
      if (opcode == Opcode::kAdd) {
        return kBinaryExists;
      }
      return opcode == Opcode::kReplace ? kBinaryNotFound : kBinaryNotStored;
    case Status::kCasMismatch:
      return kBinaryExists;
    case Status::kNotANumber:
      return kBinaryNotANumber;
    case Status::kTooLarge:
      return kBinaryTooLarge;
    case Status::kOutOfMemory:
      return kBinaryOutOfMemory;
    default:
      return kBinaryNotFound;
  }
}

void encode_retrieval_reply(const Request& request, std::string_view key, const OperationResult& result,
                            ReplyBuffer& output) {
  const BinaryOpcodeTraits& traits = kBinaryOpcodes[request.binary_opcode];
  key = traits.returns_key ? key : std::string_view();
  if (result.status == Status::kOk) {
    const uint32_t flags = boost::endian::native_to_big(result.item.client_flags);
    const Item* item = traits.command == BinaryCommand::kTouch ? nullptr : &result.item;
    encode_packet(request, kBinaryOk.code, {view_bytes(flags), key, {}, item}, result.item.cas, output);
  } else if (!request.is_quiet) {
    const std::string_view message = traits.returns_key ? std::string_view() : kBinaryNotFound.message;
    encode_packet(request, kBinaryNotFound.code, {.key = key, .value = message}, 0, output);
  }
}

void encode_update_reply(const Request& request, Opcode opcode, const Item& item, ReplyBuffer& output) {
  if (opcode == Opcode::kIncrement || opcode == Opcode::kDecrement) {
    uint64_t number = 0;
    std::from_chars(item.value.data(), item.value.data() + item.value.size(), number);
    boost::endian::native_to_big_inplace(number);
    encode_packet(request, kBinaryOk.code, {.value = view_bytes(number)}, item.cas, output);
  } else {
    const bool has_item = opcode != Opcode::kDelete && opcode != Opcode::kNone;
    encode_packet(request, kBinaryOk.code, {}, has_item ? item.cas : 0, output);
  }
}

}  // namespace

bool decode_binary_request(DecodeContext& context) {
  DecoderState& state = context.state;
  BinaryHeader header;
  if (!context.require_bytes(sizeof(header))) {
    return false;
  }
  std::memcpy(&header, context.input.data(), sizeof(header));
  const BinaryOpcodeTraits& traits = kBinaryOpcodes[header.opcode];
  const Request request{.type = RequestType::kBinary,
                        .is_quiet = traits.is_quiet,
                        .is_binary = true,
                        .binary_opcode = header.opcode,
                        .binary_opaque = header.opaque};
  const size_t key_bytes = header.key_bytes;
  const size_t value_offset = header.extras_bytes + key_bytes;
  if (header.magic != kBinaryRequestMagic || value_offset > header.body_bytes) {
    return close_with_error(context, request, kBinaryUnknownCommand);
  }
  const bool is_sasl = is_sasl_command(traits.command);
  if (state.requires_authentication && !is_sasl && traits.command != BinaryCommand::kVersion) {
    return close_with_error(context, request, kBinaryAuthenticationFailure);
  }
  if (traits.command == BinaryCommand::kUnknown || (is_sasl && !state.offers_authentication)) {
    context.input.remove_prefix(sizeof(header));
    state.discard_bytes = header.body_bytes;
    add_fixed_reply(context.batch, request, kBinaryUnknownCommand);
    return true;
  }
  const size_t value_bytes = header.body_bytes - value_offset;
  if (key_bytes > kMaxKeyBytes ||
      !has_valid_lengths(traits.command, header.extras_bytes, key_bytes, value_bytes)) {
    return close_with_error(context, request, kBinaryInvalidArguments);
  }
  if (context.is_store_forbidden() && value_bytes > 0 && !is_sasl) [[unlikely]] {
    context.input.remove_prefix(sizeof(header));
    state.discard_bytes = header.body_bytes;
    state.deferred_reply = make_write_refusal(request);
    return true;
  }
  const bool is_oversized = value_bytes > state.max_value_bytes;
  if (!context.require_bytes(sizeof(header) + value_offset)) {
    return false;
  }
  const std::string_view bytes = context.input.substr(sizeof(header), value_offset);
  Body body{bytes.substr(0, header.extras_bytes), bytes.substr(header.extras_bytes)};
  if (!is_oversized && value_bytes > 0) {
    const auto value = context.require_value(sizeof(header) + value_offset, value_bytes, 0);
    if (!value) {
      if (is_sasl) state.value_bytes = 0;  // It is no storage command.
      decode_operation(traits, header.cas, body, context.batch, context.batch.stage_request().operation);
      return false;
    }
    body.value = *value;
  }
  context.input.remove_prefix(sizeof(header) + value_offset + body.value.size());
  if (is_oversized) {
    context.refuse_oversized_store({.opcode = traits.opcode, .key = body.key}, value_bytes,
                                   make_fixed_reply(request, kBinaryTooLarge));
  } else {
    add_command(context, request, header.cas, body);
  }
  return true;
}

void encode_binary_reply(const Request& request, const Operation& operation, const OperationResult& result,
                         ReplyBuffer& output) {
  const bool is_ok = result.status == Status::kOk;
  if (operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch) {
    encode_retrieval_reply(request, operation.key, result, output);
  } else if (request.type == RequestType::kBinaryFixedReply) {
    encode_status(request, {request.binary_status, request.text}, output);
  } else if (request.type == RequestType::kAuthenticate) {
    encode_status(request,
                  is_ok ? BinaryStatus{kBinaryOk.code, "Authenticated"} : kBinaryAuthenticationFailure,
                  output);
  } else if (!is_ok) {
    encode_status(request, get_failure_status(operation.opcode, result.status), output);
  } else if (!request.is_quiet) {
    encode_update_reply(request, operation.opcode, result.item, output);
  }
}

void encode_binary_statistics(const Request& request, StatisticsOutcome outcome,
                              std::span<const Statistic> statistics, ReplyBuffer& output) {
  for (const Statistic& statistic : statistics) {
    encode_packet(request, kBinaryOk.code, {.key = statistic.name, .value = statistic.value}, 0, output);
  }
  encode_status(request, outcome == StatisticsOutcome::kUnknownGroup ? kBinaryNotFound : kBinaryOk, output);
}

}  // namespace memtide
