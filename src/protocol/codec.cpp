#include "protocol/codec.h"

#include <algorithm>

#include "protocol/binary_codec.h"
#include "protocol/meta_codec.h"
#include "protocol/text_codec.h"

namespace memtide {
namespace {

// Skips part of a refused request's body. A data block that lacks its line end had a wrong length, and ends
// the session: what follows may be more of the value.
void discard_body(DecodeContext& context) {
  DecoderState& state = context.state;
  const size_t terminator_bytes = state.protocol == WireProtocol::kText ? kLineEnd.size() : 0;
  size_t byte_count = 1;
  if (state.discard_bytes > terminator_bytes) {
    byte_count = std::min<uint64_t>(state.discard_bytes - terminator_bytes, context.input.size());
  } else {
    state.is_closed = context.input.front() != kLineEnd[terminator_bytes - state.discard_bytes];
  }
  context.input.remove_prefix(byte_count);
  state.discard_bytes -= byte_count;
  if (state.deferred_reply && (state.discard_bytes == 0 || state.is_closed)) {
    context.batch.add_request(*state.deferred_reply);
    state.deferred_reply.reset();
  }
}

}  // namespace

size_t decode_requests(DecoderState& state, std::string_view input, RequestBatch& batch,
                       size_t max_batch_size) {
  if (state.protocol == WireProtocol::kUnknown && !input.empty()) {
    const bool is_binary = static_cast<uint8_t>(input.front()) == kBinaryRequestMagic;
    state.protocol = is_binary ? WireProtocol::kBinary : WireProtocol::kText;
  }
  state.missing_bytes = 0;
  state.value_bytes = 0;
  DecodeContext context{state, input, batch};
  const size_t first_index = batch.size();
  bool has_progressed = true;
  while (has_progressed && !context.input.empty() && batch.size() < max_batch_size && !state.is_closed) {
    if (state.discard_bytes > 0) [[unlikely]] {
      discard_body(context);
    } else if (state.protocol == WireProtocol::kBinary) {
      has_progressed = decode_binary_request(context);
    } else {
      has_progressed = decode_text_requests(context, max_batch_size);
    }
  }
  if (!state.permissions.may_write || !state.permissions.may_flush) [[unlikely]]
    enforce_permissions(state.permissions, batch, first_index);
  return input.size() - context.input.size();
}

void encode_reply(const Request& request, const Operation& operation, const OperationResult& result,
                  UnixSeconds now, ReplyBuffer& output) {
  if (request.is_binary) {
    encode_binary_reply(request, operation, result, output);
  } else if (request.type >= RequestType::kMetaGet && request.type <= RequestType::kMetaDebug) {
    encode_meta_reply(request, operation, result, now, output);
  } else {
    encode_text_reply(request, operation, result, output);
  }
}

void encode_replies(const ReplyRun& run, UnixSeconds now, ReplyBuffer& output) {
  for (size_t index = 0; index < run.size();) {
    const Request& request = run.requests[index];
    if (request.is_text_get()) {
      index = encode_text_get_replies(run, index, output);
    } else if (request.type == RequestType::kMetaGet) {
      index = encode_meta_get_replies(run, index, now, output);
    } else {
      encode_reply(request, run.operations[index], run.results[index], now, output);
      ++index;
    }
  }
}

void encode_statistics(const Request& request, StatisticsOutcome outcome,
                       std::span<const Statistic> statistics, ReplyBuffer& output) {
  if (request.is_binary) {
    encode_binary_statistics(request, outcome, statistics, output);
  } else {
    encode_text_statistics(outcome, statistics, output);
  }
}

}  // namespace memtide
