// Executes one connection's stream of page requests against the fence: bytes in, bytes out, no sockets.
// Not thread-safe.
#pragma once

#include <optional>
#include <span>
#include <utility>

#include "base/clock.h"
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
  PageRequestProcessor(PageFence& fence, Incarnation borrower) : fence_(fence), borrower_(borrower) {}

  // Consumes `input` until it is empty or `output` is full, and returns the number of reply bytes. Requests
  // may be split anywhere. Returns nullopt for a request that no page could satisfy; the connection must
  // then be closed. `hold_time` is how long `input` has been on this machine.
  std::optional<size_t> process_requests(std::span<const char>& input, std::span<char> output,
                                         Duration hold_time = {});

  // Returns the counts since the previous call.
  PageServerCounters take_counters() { return std::exchange(counters_, {}); }

 private:
  bool has_request() const { return header_bytes_ == sizeof(request_); }
  PageCapability get_capability() const { return {borrower_, request_.page, request_.generation}; }

  void read_header(std::span<const char>& input);
  bool begin_request();
  void transfer_bytes(std::span<const char>& input, std::span<char>& output);
  void write_hold_time(Duration hold_time, std::span<char>& output);
  char finish_request();
  void prefetch_reads(std::span<const char> input);

  PageFence& fence_;
  const Incarnation borrower_;
  PageOperation request_{};
  size_t header_bytes_ = 0;
  uint32_t transferred_bytes_ = 0;
  HoldTime hold_time_ = 0;
  size_t hold_time_bytes_ = 0;  // Written to the output.
  bool is_permitted_ = false;
  size_t prefetched_count_ = 0;  // Of the requests after the current one.
  PageServerCounters counters_;
};

}  // namespace memtide
