#include "transport/page/page_request_processor.h"

#include <algorithm>
#include <cstring>

namespace memtide {
namespace {

// Enough cache misses in flight to hide the memory latency.
constexpr size_t kPrefetchDepth = 12;

}  // namespace

Result<std::span<const char>> PageRequestProcessor::process_requests(std::span<const char>& input,
                                                                     std::span<char> buffer,
                                                                     Duration hold_time, Sender send) {
  std::span<char> output = buffer.subspan(kMaxHeaderBytes);
  reply_entries_.clear();
  while (!output.empty() && reply_entries_.size() + sizeof(PageReply) <= kMaxBatchEntryBytes) {
    if (!has_request_) {
      const Result<bool> has_begun = begin_request(input);
      if (!has_begun) return tl::unexpected(has_begun.error());
      if (!*has_begun) break;
    }
    size_t payload_bytes = 0;
    if (request_.is_write()) {
      continue_write(input);
      if (transferred_bytes_ < request_.length) break;
    } else {
      if (const auto batch = try_send_read(buffer, output, hold_time, send); !batch.empty()) return batch;
      payload_bytes = continue_read(output);
      output = output.subspan(payload_bytes);
    }
    append_reply(payload_bytes, hold_time);
  }
  return reply_entries_.empty() ? std::span<const char>() : finish_batch(buffer, output.data());
}

void PageRequestProcessor::append_reply(size_t payload_bytes, Duration hold_time) {
  reply_entries_ += get_frame_bytes(PageReply{
      .hold_time =
          static_cast<uint32_t>(std::min<int64_t>(hold_time / std::chrono::microseconds(1), UINT32_MAX)),
      .length = static_cast<uint32_t>(payload_bytes),
      .status = transferred_bytes_ < request_.length ? PageStatus::kPartial : finish_request()});
}

std::span<const char> PageRequestProcessor::finish_batch(std::span<char> buffer, const char* end) {
  char* const header = &buffer[kMaxHeaderBytes - get_batch_header_bytes(reply_entries_.size())];
  encoder_.write_header(reply_entries_, header);
  return {header, end};
}

std::span<const char> PageRequestProcessor::try_send_read(std::span<char> buffer, std::span<char> output,
                                                          Duration hold_time, Sender send) {
  const size_t byte_count = std::min<size_t>(request_.length - transferred_bytes_, output.size());
  if (!is_permitted_ || byte_count < kMinDirectPayloadBytes) return {};
  std::span<const char> batch;
  fence_.expose_bytes(get_capability(), get_next_offset(), byte_count, [&](std::span<const char> bytes) {
    transferred_bytes_ += static_cast<uint32_t>(byte_count);
    append_reply(byte_count, hold_time);
    batch = finish_batch(buffer, output.data() + byte_count);
    const size_t unsent_bytes =
        std::min(batch.size() - send(batch.first(batch.size() - byte_count), bytes), byte_count);
    std::memcpy(output.data() + (byte_count - unsent_bytes), bytes.last(unsent_bytes).data(), unsent_bytes);
  });
  return batch;
}

Result<bool> PageRequestProcessor::begin_request(std::span<const char>& input) {
  const Result<std::optional<PageOperation>> entry = reader_.take_entry(input);
  if (!entry) return tl::unexpected(entry.error());
  const std::optional<PageOperation>& request = *entry;
  if (!request) return false;
  request_ = *request;
  if (uint64_t{request_.offset} + request_.length > fence_.get_page_bytes())
    return make_error("a request's offset and length do not fit a page");
  prefetch_reads();
  has_request_ = true;
  transferred_bytes_ = 0;
  is_permitted_ = !request_.is_write() || fence_.begin_write(get_capability(), request_.write_sequence,
                                                             request_.offset, request_.length);
  return true;
}

void PageRequestProcessor::continue_write(std::span<const char>& input) {
  const std::span<const char> bytes = reader_.take_payload(input);
  if (bytes.empty()) return;
  is_permitted_ = is_permitted_ &&
                  fence_.write_bytes(get_capability(), request_.write_sequence, get_next_offset(), bytes);
  transferred_bytes_ += static_cast<uint32_t>(bytes.size());
}

bool PageRequestProcessor::try_receive_payload(size_t max_bytes, PageFence::Receiver receive) {
  size_t byte_count = 0;
  is_permitted_ =
      is_permitted_ &&
      fence_.receive_bytes(get_capability(), request_.write_sequence, get_next_offset(),
                           std::min(max_bytes, get_missing_bytes()),
                           [&](std::span<char> destination) { return byte_count = receive(destination); });
  reader_.skip_payload(byte_count);
  transferred_bytes_ += static_cast<uint32_t>(byte_count);
  return is_permitted_;
}

size_t PageRequestProcessor::continue_read(std::span<char> output) {
  const size_t byte_count = std::min<size_t>(request_.length - transferred_bytes_, output.size());
  if (byte_count == 0) return 0;
  is_permitted_ =
      is_permitted_ && fence_.read_bytes(get_capability(), get_next_offset(), output.first(byte_count));
  if (!is_permitted_) std::memset(output.data(), 0, byte_count);
  transferred_bytes_ += static_cast<uint32_t>(byte_count);
  return byte_count;
}

PageStatus PageRequestProcessor::finish_request() {
  has_request_ = false;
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
  return is_permitted_ ? PageStatus::kOk : PageStatus::kFenced;
}

void PageRequestProcessor::prefetch_reads() {
  if (prefetched_count_ > 0) {
    --prefetched_count_;
  } else if (!request_.is_write()) {
    fence_.prefetch_read(request_.page, request_.offset, request_.length);
  }
  const std::string_view entries = reader_.get_later_entries();
  const size_t request_count = std::min(entries.size() / sizeof(PageOperation), kPrefetchDepth);
  for (; prefetched_count_ < request_count; ++prefetched_count_) {
    const auto request = load_frame<PageOperation>(entries.substr(prefetched_count_ * sizeof(PageOperation)));
    if (!request.is_write()) fence_.prefetch_read(request.page, request.offset, request.length);
  }
}

}  // namespace memtide
