// The binary protocol, with quiet opcodes and SASL PLAIN.
#pragma once

#include "protocol/codec.h"

namespace memtide {

inline constexpr uint8_t kBinaryRequestMagic = 0x80;

// Decodes one packet. Returns false if it is incomplete.
bool decode_binary_request(DecodeContext& context);

void encode_binary_reply(const Request& request, const Operation& operation, const OperationResult& result,
                         ReplyBuffer& output);

void encode_binary_statistics(const Request& request, StatisticsOutcome outcome,
                              std::span<const Statistic> statistics, ReplyBuffer& output);

}  // namespace memtide
