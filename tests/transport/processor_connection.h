// Drives a PageRequestProcessor as a borrower's connection does, without a socket.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tests/transport/page_stream.h"
#include "transport/page/page_request_processor.h"

namespace memtide::page_test {

// A reply is written as its payload and a mark of its status.
inline const std::string kOk = "+";
inline const std::string kFenced = "-";

inline std::string make_fenced_reply(size_t length) { return std::string(length, '\0') + kFenced; }
inline std::string make_reply(const std::string& bytes) { return bytes + kOk; }

struct Request {
  PageOperation operation;
  std::string payload;
};

class Connection {
 public:
  Connection(PageFence& fence, Incarnation borrower) : processor(fence, borrower, kRequestKey, kReplyKey) {}

  std::string encode_batch(const std::vector<Request>& requests) {
    std::string entries;
    std::string payloads;
    for (const Request& request : requests) {
      entries += get_frame_bytes(request.operation);
      payloads += request.payload;
    }
    std::string header;
    encoder_.append_header(entries, header);
    return header + payloads;
  }

  // Returns the replies of one batch.
  std::optional<std::string> process_once(std::span<const char>& input, size_t payload_bytes,
                                          Duration hold_time = {}) {
    std::string buffer(PageRequestProcessor::kMaxHeaderBytes + payload_bytes, '?');
    const Result<std::span<const char>> batch = processor.process_requests(input, buffer, hold_time);
    return batch ? decode_batch(*batch) : std::nullopt;
  }

  std::optional<std::string> decode_batch(std::span<const char> batch) {
    std::vector<ReceivedEntry<PageReply>> replies;
    if (!read_entries(reader_, batch, replies)) return std::nullopt;
    std::string text;
    for (const auto& [reply, payload] : replies) {
      text += payload;
      if (reply.status != PageStatus::kPartial) text += reply.status == PageStatus::kOk ? kOk : kFenced;
      hold_microseconds = reply.hold_time;
    }
    return text;
  }

  std::optional<std::string> process_bytes(std::string_view bytes, size_t payload_bytes = 4096) {
    std::span<const char> input = bytes;
    for (std::string replies;;) {
      const std::optional<std::string> batch = process_once(input, payload_bytes);
      if (!batch) return std::nullopt;
      if (batch->empty()) return replies;
      replies += *batch;
    }
  }

  std::optional<std::string> execute_batch(const std::vector<Request>& requests) {
    return process_bytes(encode_batch(requests));
  }

  PageRequestProcessor processor;
  uint32_t hold_microseconds = 0;  // Of the latest reply.

 private:
  BatchHeaderEncoder encoder_{kRequestKey};
  BatchReader<PageReply> reader_{kReplyKey};
};

}  // namespace memtide::page_test
