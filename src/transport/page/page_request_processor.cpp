#include "transport/page/page_request_processor.h"

#include <algorithm>

namespace memtide {
namespace {

// Enough cache misses in flight to hide the memory latency.
constexpr size_t kPrefetchDepth = 12;

}  // namespace

std::optional<size_t> PageRequestProcessor::process_requests(std::span<const char>& input,
                                                             std::span<char> output, Duration hold_time) {
  const size_t output_capacity = output.size();
  while (!output.empty()) {
    if (!has_request()) {
      if (input.empty()) break;
      if (header_bytes_ == 0) prefetch_reads(input);
      read_header(input);
      if (!has_request()) break;
      if (!begin_request()) return std::nullopt;
    }
    if (!request_.is_write()) write_hold_time(hold_time, output);
    transfer_bytes(input, output);
    if (transferred_bytes_ < request_.length) break;
    write_hold_time(hold_time, output);
    if (output.empty()) break;
    output.front() = finish_request();
    output = output.subspan(1);
  }
  return output_capacity - output.size();
}

void PageRequestProcessor::read_header(std::span<const char>& input) {
  const size_t byte_count = std::min(sizeof(request_) - header_bytes_, input.size());
  std::memcpy(reinterpret_cast<char*>(&request_) + header_bytes_, input.data(), byte_count);
  header_bytes_ += byte_count;
  input = input.subspan(byte_count);
}

bool PageRequestProcessor::begin_request() {
  if (uint64_t{request_.offset} + request_.length > fence_.get_page_bytes()) return false;
  transferred_bytes_ = 0;
  hold_time_bytes_ = 0;
  is_permitted_ = !request_.is_write() || fence_.begin_write(get_capability(), request_.write_sequence,
                                                             request_.offset, request_.length);
  return true;
}

void PageRequestProcessor::transfer_bytes(std::span<const char>& input, std::span<char>& output) {
  const uint32_t offset = request_.offset + transferred_bytes_;
  const size_t byte_count = std::min<size_t>(request_.length - transferred_bytes_,
                                             request_.is_write() ? input.size() : output.size());
  if (byte_count == 0) return;
  if (request_.is_write()) {
    is_permitted_ = is_permitted_ && fence_.write_bytes(get_capability(), request_.write_sequence, offset,
                                                        input.first(byte_count));
    input = input.subspan(byte_count);
  } else {
    is_permitted_ = is_permitted_ && fence_.read_bytes(get_capability(), offset, output.first(byte_count));
    if (!is_permitted_) std::memset(output.data(), 0, byte_count);
    output = output.subspan(byte_count);
  }
  transferred_bytes_ += static_cast<uint32_t>(byte_count);
}

// Writes what is missing of it, as far as `output` has space.
void PageRequestProcessor::write_hold_time(Duration hold_time, std::span<char>& output) {
  if (hold_time_bytes_ == 0)
    hold_time_ =
        static_cast<uint32_t>(std::min<int64_t>(hold_time / std::chrono::microseconds(1), UINT32_MAX));
  const size_t byte_count = get_frame_bytes(hold_time_).copy(output.data(), output.size(), hold_time_bytes_);
  hold_time_bytes_ += byte_count;
  output = output.subspan(byte_count);
}

char PageRequestProcessor::finish_request() {
  header_bytes_ = 0;
  if (request_.is_write()) {
    is_permitted_ = is_permitted_ && fence_.finish_write(get_capability(), request_.write_sequence,
                                                         request_.offset, request_.length);
    ++counters_.write_count;
    counters_.written_bytes += request_.length;
  } else {
    ++counters_.read_count;
    counters_.read_bytes += request_.length;
  }
  if (!is_permitted_) ++counters_.fenced_count;
  return is_permitted_ ? kPageStatusOk : kPageStatusFenced;
}

// `input` starts with the request that is about to become the current one.
void PageRequestProcessor::prefetch_reads(std::span<const char> input) {
  const size_t request_count = std::min(input.size() / sizeof(PageOperation), kPrefetchDepth);
  for (; prefetched_count_ < request_count; ++prefetched_count_) {
    const auto request = load_frame<PageOperation>(input.subspan(prefetched_count_ * sizeof(PageOperation)));
    if (request.is_write()) break;
    fence_.prefetch_read(request.page, request.offset, request.length);
  }
  if (prefetched_count_ > 0) --prefetched_count_;
}

}  // namespace memtide
