// The meta commands mg, ms, md, ma, me and mn.
#pragma once

#include "protocol/codec.h"
#include "protocol/text_syntax.h"

namespace memtide {

// Decodes the command whose name is `m` followed by `letter`. Returns false if its data block is incomplete.
bool decode_meta_command(DecodeContext& context, char letter, const CommandLine& line);

void encode_meta_reply(const Request& request, const Operation& operation, const OperationResult& result,
                       UnixSeconds now, ReplyBuffer& output);

// Encodes the consecutive replies to `mg` that start at `index`, and returns their end.
size_t encode_meta_get_replies(ReplyRun run, size_t index, UnixSeconds now, ReplyBuffer& output);

}  // namespace memtide
