// The client side of each data command in the text, meta and binary protocols, without sockets.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "tools/client/reply_parser.h"

namespace memtide::bench {

enum class Protocol : uint8_t { kText, kMeta, kBinary };

// The retrievals come first, then the commands that carry a value.
enum class Verb : uint8_t {
  kGet,
  kGets,
  kGetAndTouch,
  kSet,
  kAdd,
  kReplace,
  kAppend,
  kPrepend,
  kCas,
  kIncrement,  // By 1.
  kDecrement,  // By 1.
  kTouch,
  kDelete,
};

inline bool is_retrieval(Verb verb) { return verb <= Verb::kGetAndTouch; }
inline bool is_storage(Verb verb) { return verb >= Verb::kSet && verb <= Verb::kCas; }
inline bool is_arithmetic(Verb verb) { return verb == Verb::kIncrement || verb == Verb::kDecrement; }

struct WireRequest {
  Verb verb = Verb::kGet;
  std::string_view key;
  std::string_view value;  // Ignored unless is_storage(verb).
  uint64_t cas_token = 0;  // Ignored unless the verb is kCas.
};

enum class Outcome : uint8_t {
  kSuccess,
  kMiss,  // Of a retrieval. In the text protocol, the END line, which also follows hits.
  kFailure,
};

// The views point into the input.
struct WireReply {
  Outcome outcome = Outcome::kFailure;
  std::string_view key;  // Only in the text protocol.
  std::string_view value;
  uint64_t number = 0;  // The CAS token for kGets, or the new value for an arithmetic verb.
  size_t total_bytes = 0;
};

void append_request(std::string& output, Protocol protocol, const WireRequest& request);

// Parses the reply to `verb` at the start of `input`. `reply` is valid only if the result is kComplete.
ParseStatus parse_reply(std::string_view input, Protocol protocol, Verb verb, WireReply& reply);

}  // namespace memtide::bench
