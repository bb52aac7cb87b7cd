// The memcached text, meta and binary protocols: bytes to requests, and results to bytes. No I/O.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "protocol/decoder_state.h"
#include "protocol/reply_buffer.h"
#include "protocol/request.h"

namespace memtide {

// The reply to `version`. Clients choose features by it, so it names the protocol level, not the product.
inline constexpr std::string_view kMemcachedVersion = "1.6.27";

struct Statistic {
  std::string name;
  std::string value;
};

// Adds the complete requests at the start of `input` to `batch`, until the batch has `max_batch_size`
// (at most RequestBatch::kCapacity). Returns the number of bytes consumed; the next call starts with the
// rest. The requests do not depend on how the stream is split into calls.
size_t decode_requests(DecoderState& state, std::string_view input, RequestBatch& batch,
                       size_t max_batch_size);

// Appends the reply to any request but kStatistics. For a control request only `result.status` matters:
// kOk, or any other status for a failure.
void encode_reply(const Request& request, const Operation& operation, const OperationResult& result,
                  UnixSeconds now, ReplyBuffer& output);

// Executed requests. The spans have the same size.
struct ReplyRun {
  size_t size() const { return requests.size(); }

  std::span<const Request> requests;
  std::span<const Operation> operations;
  std::span<const OperationResult> results;
};

// Does what encode_reply would for each request, and is faster for gets.
void encode_replies(const ReplyRun& run, UnixSeconds now, ReplyBuffer& output);

enum class StatisticsOutcome : uint8_t { kListed, kReset, kUnknownGroup };

void encode_statistics(const Request& request, StatisticsOutcome outcome,
                       std::span<const Statistic> statistics, ReplyBuffer& output);

}  // namespace memtide
