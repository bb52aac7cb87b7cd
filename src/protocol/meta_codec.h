// The meta commands mg, ms, md, ma, me and mn.
#pragma once

#include "protocol/text_syntax.h"

namespace memtide {

// Decodes the command whose name is `m` followed by `letter`. Returns false if its data block is incomplete.
bool decode_meta_command(DecodeContext& context, char letter, const CommandLine& line);

void encode_meta_reply(const Request& request, const Operation& operation, const OperationResult& result,
                       UnixSeconds now, ReplyBuffer& output);

}  // namespace memtide
