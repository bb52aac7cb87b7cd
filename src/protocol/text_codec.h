// The classic text protocol. It frames the lines of meta commands too.
#pragma once

#include "protocol/codec.h"

namespace memtide {

// Decodes one command, or as many keys of a retrieval as fit `max_batch_size`. Returns false if the
// command is incomplete.
bool decode_text_requests(DecodeContext& context, size_t max_batch_size);

void encode_text_reply(const Request& request, const Operation& operation, const OperationResult& result,
                       ReplyBuffer& output);

// Encodes the consecutive replies to text gets that start at `index`, and returns their end.
size_t encode_text_get_replies(ReplyRun run, size_t index, ReplyBuffer& output);

void encode_text_statistics(StatisticsOutcome outcome, std::span<const Statistic> statistics,
                            ReplyBuffer& output);

}  // namespace memtide
