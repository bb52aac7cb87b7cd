// The replies of the meta protocol.
#include <fmt/core.h>

#include <algorithm>

#include "cache/command/commands.h"
#include "protocol/meta_codec.h"

namespace memtide {
namespace {

int64_t get_remaining_ttl(UnixSeconds expiry, UnixSeconds now) {
  return expiry == 0 ? -1 : std::max<int64_t>(int64_t{expiry} - now, 0);
}

// The expiry that the flag t reports if it precedes T and N, since flags take effect in their order.
UnixSeconds get_initial_expiry(const Operation& operation, const OperationResult& result) {
  if (result.was_autovivified) {
    return 0;
  }
  return operation.options != nullptr && operation.options->new_expiry ? result.previous_expiry
                                                                       : result.item.expiry;
}

bool has_value_reply(const Request& request, const Operation& operation, const OperationResult& result) {
  if (!request.returns_value || result.status != Status::kOk) {
    return false;
  }
  if (request.type == RequestType::kMetaGet) {  // With the flag C, the client may already have the value.
    return operation.options->expected_cas != result.item.cas;
  }
  return request.type == RequestType::kMetaArithmetic;
}

// The flags that return a property of the item.
std::string_view get_item_flags(RequestType type, Status status) {
  if (type == RequestType::kMetaSet) {
    return status == Status::kOk ? "cs" : "c";
  }
  if (status != Status::kOk || type == RequestType::kMetaDelete) {
    return {};
  }
  return type == RequestType::kMetaGet ? "cfhlst" : "ct";
}

char* write_item_flag(char* cursor, char flag, const OperationResult& result, int64_t ttl) {
  *cursor++ = ' ';
  *cursor++ = flag;
  switch (flag) {
    case 'c':
      return write_number(cursor, result.status == Status::kOk ? result.item.cas : 0);
    case 'f':
      return write_number(cursor, result.item.client_flags);
    case 'h':
      return write_bytes(cursor, result.was_accessed ? "1" : "0");
    case 's':
      return write_number(cursor, result.item.get_value_bytes());
    case 't':
      return write_number(cursor, ttl);
    default:
      return write_number(cursor, result.idle_seconds);
  }
}

// Writes the returned flags in the order of the request's flags.
[[gnu::noinline]] char* write_requested_flags(char* cursor, const Request& request,
                                              const Operation& operation, const OperationResult& result,
                                              UnixSeconds now) {
  const std::string_view encoded_key = request.text.substr(0, request.encoded_key_bytes);
  const std::string_view item_flags = get_item_flags(request.type, result.status);
  UnixSeconds expiry = get_initial_expiry(operation, result);
  // The first byte of an ms length is a digit or a sign, which matches no flag.
  std::string_view flags = request.text.substr(request.encoded_key_bytes);
  for (auto token = take_short_token(flags); !token.empty(); token = take_short_token(flags)) {
    const char flag = token.front();
    if (flag == 'O') {
      cursor = write_bytes(write_bytes(cursor, " "), token);
    } else if (flag == 'k') {
      cursor = write_bytes(write_bytes(cursor, " k"), encoded_key);
      const bool is_base64 = operation.key.data() != encoded_key.data();
      cursor = is_base64 ? write_bytes(cursor, " b") : cursor;
    } else if (ClientExpiry own_expiry = 0; (flag == 'T' || flag == 'N') && result.was_autovivified &&
                                            request.type != RequestType::kMetaSet &&
                                            parse_number(token.substr(1), own_expiry)) {
      expiry = resolve_expiry(own_expiry, now);  // The item has that of the later flag.
    } else if (flag == 'T' || (flag == 'N' && result.was_autovivified)) {
      expiry = result.item.expiry;
    } else if (std::ranges::find(item_flags, flag) != item_flags.end()) {
      cursor = write_item_flag(cursor, flag, result, get_remaining_ttl(expiry, now));
    }
  }
  return cursor;
}

char* write_flags(char* cursor, const Request& request, const Operation& operation,
                  const OperationResult& result, UnixSeconds now) {
  if (request.returns_flags) {
    cursor = write_requested_flags(cursor, request, operation, result, now);
  }
  if (request.type == RequestType::kMetaGet && result.status == Status::kOk) {
    cursor = result.item.has_recache_winner ? write_bytes(cursor, " Z") : cursor;
    cursor = result.item.is_stale ? write_bytes(cursor, " X") : cursor;
    cursor = result.has_won_recache ? write_bytes(cursor, " W") : cursor;
  }
  return cursor;
}

// Two letters.
const char* get_return_code(RequestType type, Status status) {
  switch (status) {
    case Status::kOk:
      return "HD";
    case Status::kNotStored:
      return "NS";
    case Status::kCasMismatch:
      return "EX";
    default:
      return type == RequestType::kMetaGet ? "EN" : "NF";
  }
}

[[gnu::noinline]] void encode_debug_reply(const Request& request, const OperationResult& result,
                                          UnixSeconds now, ReplyBuffer& output) {
  if (result.status != Status::kOk) {
    append_line(output, "EN");
    return;
  }
  const Item& item = result.item;
  append_line(output,
              fmt::format("ME {} exp={} la={} cas={} fetch={} cls=1 size={}",
                          request.text.substr(0, request.encoded_key_bytes),
                          get_remaining_ttl(item.expiry, now), result.idle_seconds, item.cas,
                          result.was_accessed ? "yes" : "no", item.key.size() + item.get_value_bytes()));
}

}  // namespace

void encode_meta_reply(const Request& request, const Operation& operation, const OperationResult& result,
                       UnixSeconds now, ReplyBuffer& output) {
  if (request.type == RequestType::kMetaDebug) {
    encode_debug_reply(request, result, now, output);
    return;
  }
  if (const std::string_view error = get_error_line(result.status); !error.empty()) {
    append_line(output, error);
    return;
  }
  const Status quiet_status = request.type == RequestType::kMetaGet ? Status::kNotFound : Status::kOk;
  const bool has_value = has_value_reply(request, operation, result);
  // As in memcached, a quiet `ma` returns the value only of an item that it creates.
  if (request.is_quiet && result.status == quiet_status && !(has_value && result.was_autovivified)) {
    return;
  }
  const ValueView value = has_value ? result.item.get_value() : ValueView();
  // The key and the opaque token come from `text`. The length and each of six flags add a number.
  constexpr size_t kMaxFramingBytes = 32 + 7 * (2 + kMaxNumberBytes);
  char* cursor = output.reserve_reply(kMaxFramingBytes + request.text.size(), value.bytes);
  cursor = has_value ? write_short_number(write_bytes(cursor, "VA "), static_cast<uint32_t>(value.size()))
                     : write_bytes(cursor, {get_return_code(request.type, result.status), 2});
  cursor = write_bytes(write_flags(cursor, request, operation, result, now), kLineEnd);
  output.commit_reply(has_value ? write_bytes(output.write_value(cursor, value), kLineEnd) : cursor);
}

// Inlining reduces encode_meta_reply to this type.
[[gnu::flatten]] size_t encode_meta_get_replies(ReplyRun run, size_t index, UnixSeconds now,
                                                ReplyBuffer& output) {
  for (; index < run.size() && run.requests[index].type == RequestType::kMetaGet; ++index) {
    encode_meta_reply(run.requests[index], run.operations[index], run.results[index], now, output);
  }
  return index;
}

}  // namespace memtide
