// The meta commands mg, ms, md, ma, me and mn.
#pragma once

#include "protocol/codec.h"
#include "protocol/text_syntax.h"

namespace memtide {

// True if `m` followed by `letter` is a command.
inline bool is_meta_command(char letter) {
  return letter == 'g' || letter == 's' || letter == 'd' || letter == 'a' || letter == 'e' || letter == 'n';
}

// Sets `value_bytes` from the line of an `ms`, or returns false if the length is uncertain.
bool parse_meta_set_length(const CommandLine& line, uint32_t& value_bytes);

// Decodes the command whose name is `m` followed by `letter`. Returns false if its data block is incomplete.
bool decode_meta_command(DecodeContext& context, char letter, const CommandLine& line);

void encode_meta_reply(const Request& request, const Operation& operation, const OperationResult& result,
                       UnixSeconds now, ReplyBuffer& output);

// Encodes the consecutive replies to `mg` that start at `index`, and returns their end.
size_t encode_meta_get_replies(ReplyRun run, size_t index, UnixSeconds now, ReplyBuffer& output);

}  // namespace memtide
