// Executes one connection's stream of page requests against the fence: bytes in, bytes out, no sockets.
// Not thread-safe.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <utility>

#include "base/clock.h"
#include "transport/page/batch_codec.h"
#include "transport/page/page_fence.h"
#include "transport/page/page_frames.h"

namespace memtide {

struct PageServerCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t fenced_count = 0;  // Included in the counts above.
};

class PageRequestProcessor {
 public:
  // Sends the start of the concatenation without waiting, and returns its number of bytes.
  using Sender = absl::FunctionRef<size_t(std::span<const char> bytes, std::span<const char> later_bytes)>;

  // A reply buffer has more bytes than this. The rest takes the payloads.
  static constexpr size_t kMaxHeaderBytes = get_batch_header_bytes(kMaxBatchEntryBytes);

  PageRequestProcessor(PageFence& fence, Incarnation borrower, const AesGcm::Key& request_key,
                       const AesGcm::Key& reply_key)
      : fence_(fence), borrower_(borrower), reader_(request_key), encoder_(reply_key) {}

  // Consumes `input` until it is empty or a batch of replies is full, and returns that batch, which is in
  // `buffer`. It is empty if no reply is due. Requests may be split anywhere. After an error the connection
  // must be closed. `hold_time` is how long `input` has been on this machine.
  //
  // A batch that ends with a long read first goes to `send`, straight from the page, which saves a copy. Only
  // the bytes of the result that it has not taken are then valid.
  Result<std::span<const char>> process_requests(
      std::span<const char>& input, std::span<char> buffer, Duration hold_time = {},
      Sender send = [](auto, auto) { return size_t{0}; });

  // Of the current or the previous request.
  size_t get_latest_payload_bytes() const { return request_.get_payload_bytes(); }
  // The payload bytes that the current write still needs.
  size_t get_missing_bytes() const { return reader_.get_missing_bytes(); }
  // Lets `receive` store the next `max_bytes` of them in the page itself, which saves a copy. Returns false,
  // and does not call it, if the write is fenced. process_requests then discards the payload.
  bool try_receive_payload(size_t max_bytes, PageFence::Receiver receive);

  // Returns the counts since the previous call.
  PageServerCounters take_counters() { return std::exchange(counters_, {}); }

 private:
  PageCapability get_capability() const { return {borrower_, request_.page, request_.generation}; }
  uint32_t get_next_offset() const { return request_.offset + transferred_bytes_; }

  // Returns false if `input` has no further request.
  Result<bool> begin_request(std::span<const char>& input);
  void continue_write(std::span<const char>& input);
  // Returns the number of bytes written to `output`.
  size_t continue_read(std::span<char> output);
  void append_reply(size_t payload_bytes, Duration hold_time);
  // Returns the batch whose payloads end at `end`.
  std::span<const char> finish_batch(std::span<char> buffer, const char* end);
  // Returns the batch, or nothing if the read is short or fenced. `output` is the unused end of `buffer`.
  std::span<const char> try_send_read(std::span<char> buffer, std::span<char> output, Duration hold_time,
                                      Sender send);
  PageStatus finish_request();
  void prefetch_reads();

  PageFence& fence_;
  const Incarnation borrower_;
  BatchReader<PageOperation> reader_;
  BatchHeaderEncoder encoder_;
  std::string reply_entries_;
  PageOperation request_{};
  bool has_request_ = false;
  uint32_t transferred_bytes_ = 0;
  bool is_permitted_ = false;
  size_t prefetched_count_ = 0;  // Of the requests after the current one.
  PageServerCounters counters_;
};

}  // namespace memtide
