#include "tests/frontend/session_client.h"

#include <algorithm>
#include <array>
#include <utility>

namespace memtide {

void demote_all_items(CacheHarness& harness) {
  TestClient client(harness);
  // The filler stays until the next call, since compaction would bring items back to empty local pages.
  for (size_t index = 0; index < kFillerCount; ++index) {
    client.execute_operation(
        {.opcode = Opcode::kDelete, .is_result_ignored = true, .key = "filler:" + std::to_string(index)});
  }
  if (harness.get_usage().remote_pages == 0)
    harness.lease_pages(1, (kFillerPassCount + 3) * kTieredCache.local_pages);
  harness.finish_maintenance();
  const std::string value(kFillerBytes, 'f');
  for (size_t index = 0; index < kFillerCount; ++index) client.set("filler:" + std::to_string(index), value);
  harness.finish_maintenance();
}

std::shared_ptr<Cache> share_cache(CacheHarness& harness) {
  return {std::shared_ptr<void>(), &harness.get_cache()};
}

SessionClient::SessionClient(CacheHarness& harness, const TenantConfig& config)
    : harness_(harness),
      reader_(harness.get_network()),
      tenant_(share_cache(harness), 1, kTieredCache.page_bytes),
      context_{tenant_, std::make_shared<AccessPolicy>(config), 0, *this, batch_},
      session_(context_, *this, {[] {}, [this] { is_woken_ = true; }}) {}

SessionClient::SessionClient(const SessionClient* other)
    : harness_(other->harness_),
      reader_(harness_.get_network()),
      tenant_(nullptr, 0, 0),
      context_{other->context_.tenant, other->context_.policy, 0, *this, batch_},
      session_(context_, *this, {[] {}, [this] { is_woken_ = true; }}) {}

std::string SessionClient::send_request(std::string_view request, size_t chunk_bytes, bool receives_values) {
  const auto waits_for_lender = [this] {
    return is_blocked() && (harness_.get_lender(1).is_suspect() || harness_.get_lender(2).is_suspect());
  };
  receives_values_ = receives_values;
  std::string replies;
  for (unread_request_ = request; !unread_request_.empty() && !is_closed();) {
    input_.append(unread_request_.substr(0, chunk_bytes));
    record_read();
    unread_request_.remove_prefix(std::min(chunk_bytes, unread_request_.size()));
    do {
      replies += run_turn();
    } while (!needs_input() && !is_closed() && !is_awaiting_fill() && !is_awaiting_write() &&
             !waits_for_lender());
    peak_input_bytes_ = std::max(peak_input_bytes_, input_.size());
  }
  return replies;
}

std::string SessionClient::run_turn() {
  is_woken_ = false;
  ReplyBuffer output;
  state_ =
      session_.process_requests(input_, output, harness_.get_time(), harness_.get_unix_time(), limits_).state;
  ++call_count_;
  EXPECT_FALSE(output.has_references());
  while (state_ == Session::State::kAwaitsRemote && session_.may_prefetch(harness_.get_time()) &&
         session_.prefetch_items(input_, harness_.get_time(), harness_.get_unix_time())) {
  }
  reader_.deliver_reads();
  if (is_blocked()) harness_.serve_blocked_client();
  harness_.finish_requested_maintenance();
  send_replies(output, 0);
  peak_output_bytes_ = std::max(peak_output_bytes_, replies_.size());
  return std::exchange(replies_, {});
}

size_t SessionClient::send_replies(ReplyBuffer& replies, size_t repeatable_bytes) {
  replies.visit_parts([this](std::string_view part) { replies_ += part; });
  replies.clear();
  const size_t dropped_bytes = subtract_saturating(repeatable_bytes, max_sent_bytes_);
  replies_.resize(replies_.size() - dropped_bytes);
  return dropped_bytes;
}

size_t SessionClient::receive_bytes(std::span<char> destination) {
  const size_t byte_count = unread_request_.copy(destination.data(), destination.size());
  unread_request_.remove_prefix(byte_count);
  received_bytes_ += byte_count;
  return byte_count;
}

void SessionClient::start_reads(std::span<PageRead> reads, std::function<void()> on_complete) {
  ++round_trip_count_;
  reader_.start_reads(reads, std::move(on_complete));
  if (const auto delay = std::exchange(read_delay_, std::nullopt)) {
    reads.front().was_delayed = has_read_timed_out_;
    harness_.advance_time(*delay);
  }
}

void PrintTo(Delivery delivery, std::ostream* stream) {
  *stream << std::array{"Whole", "ByteByByte", "UnreadValues", "RemoteItems"}.at(
      static_cast<size_t>(delivery));
}

std::string ProtocolTest::send_request(std::string_view request) {
  if (GetParam() == Delivery::kRemoteItems) {
    demote_all_items(harness_);
  }
  const bool receives_values = GetParam() == Delivery::kUnreadValues;
  return client_.send_request(request, receives_values || GetParam() == Delivery::kByteByByte ? 1 : SIZE_MAX,
                              receives_values);
}

}  // namespace memtide
