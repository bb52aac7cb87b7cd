// The replies of the text protocol.
#include <cstring>
#include <string_view>

#include "protocol/text_codec.h"
#include "protocol/text_syntax.h"

namespace memtide {
namespace {

// Saves the call of memcpy for keys of the usual lengths.
char* write_key(char* cursor, std::string_view key) {
  if (key.size() < 16 || key.size() > 32) {
    return write_bytes(cursor, key);
  }
  std::memcpy(cursor, key.data(), 16);
  std::memcpy(cursor + key.size() - 16, key.data() + key.size() - 16, 16);
  return cursor + key.size();
}

void encode_value(const Request& request, std::string_view key, const Item& item, ReplyBuffer& output) {
  constexpr size_t kMaxFramingBytes = 16 + 3 * kMaxNumberBytes;
  char* cursor = output.reserve_reply(kMaxFramingBytes + key.size(), item.value);
  cursor = write_key(write_bytes(cursor, "VALUE "), key);
  cursor = write_short_number(write_bytes(cursor, " "), item.client_flags);
  cursor = write_short_number(write_bytes(cursor, " "), static_cast<uint32_t>(item.get_value_bytes()));
  if (request.type == RequestType::kTextGetWithCas) {
    cursor = write_number(write_bytes(cursor, " "), item.cas);
  }
  cursor = output.write_value(write_bytes(cursor, kLineEnd), item.get_value());
  output.commit_reply(write_bytes(cursor, kLineEnd));
}

void encode_get_reply(const Request& request, const Operation& operation, const OperationResult& result,
                      ReplyBuffer& output) {
  if (result.status == Status::kOk) {
    encode_value(request, operation.key, result.item, output);
  }
  if (request.ends_key_list) {
    append_line(output, "END");
  }
}

[[gnu::noinline]] std::string_view get_reply_line(const Request& request, const OperationResult& result) {
  if (request.type == RequestType::kTextFixedReply || request.type == RequestType::kDump) {
    return request.text;
  }
  if (request.type == RequestType::kAuthenticate && result.status != Status::kOk) {
    return "CLIENT_ERROR authentication failure";
  }
  switch (result.status) {
    case Status::kOk:
      break;
    case Status::kNotFound:
      return "NOT_FOUND";
    case Status::kNotStored:
      return "NOT_STORED";
    case Status::kCasMismatch:
      return "EXISTS";
    default:
      return get_error_line(result.status);
  }
  switch (request.type) {
    case RequestType::kTextArithmetic:
      return result.item.value;
    case RequestType::kTextTouch:
      return "TOUCHED";
    case RequestType::kTextDelete:
      return "DELETED";
    case RequestType::kFlush:
      return "OK";
    default:
      return "STORED";
  }
}

}  // namespace

void encode_text_reply(const Request& request, const Operation& operation, const OperationResult& result,
                       ReplyBuffer& output) {
  if (request.is_text_get()) {
    encode_get_reply(request, operation, result, output);
  } else if (!request.is_quiet) {
    append_line(output, get_reply_line(request, result));
  }
}

[[gnu::flatten]] size_t encode_text_get_replies(ReplyRun run, size_t index, ReplyBuffer& output) {
  for (; index < run.size() && run.requests[index].is_text_get(); ++index) {
    encode_get_reply(run.requests[index], run.operations[index], run.results[index], output);
  }
  return index;
}

void encode_text_statistics(StatisticsOutcome outcome, std::span<const Statistic> statistics,
                            ReplyBuffer& output) {
  if (outcome != StatisticsOutcome::kListed) {
    append_line(output, outcome == StatisticsOutcome::kReset ? "RESET" : kUnknownCommand);
    return;
  }
  for (const Statistic& statistic : statistics) {
    append_line(output, "STAT " + statistic.name + " " + statistic.value);
  }
  append_line(output, "END");
}

}  // namespace memtide
