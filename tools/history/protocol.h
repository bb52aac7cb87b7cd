// The client's side of the text, meta and binary protocols, written independently of the server's codecs.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "tools/history/reply_stream.h"
#include "tools/history/workload.h"

namespace memtide::history {

// Receives the outcome of each request of a batch, in request order.
class ReplyRecorder {
 public:
  virtual ~ReplyRecorder() = default;

  virtual void record_completion(Request& request, Reply reply) = 0;
  virtual void record_hit(Request& request, std::string_view value_bytes, uint32_t flags) = 0;
  // Reports a reply that the protocol does not permit, and returns false.
  virtual bool reject_reply(const Request& request, std::string_view reply_bytes) = 0;
};

struct Protocol {
  std::string_view name;
  // The server answers the end of the result, even if the batch ends with a quiet request.
  std::string (*encode_batch)(std::span<const Request> batch);
  // Returns false if the connection is no longer usable.
  bool (*read_replies)(ReplyStream& stream, std::span<Request> batch, ReplyRecorder& recorder);
};

extern const Protocol kTextProtocol;
extern const Protocol kMetaProtocol;
extern const Protocol kBinaryProtocol;

// In the meta and binary protocols, a quiet request is answered only if it does not have this outcome.
inline Reply get_quiet_reply(Command command) {
  if (is_retrieval(command) || command == Command::kTouch) return Reply::kAbsent;
  return is_storage(command) ? Reply::kOk : Reply::kSuppressed;
}

}  // namespace memtide::history
