#include "tests/frontend/session_client.h"

#include <algorithm>
#include <array>
#include <utility>

namespace memtide {

void demote_all_items(CacheHarness& harness) {
  // An item that has been read stays local for one more pass over the local pages per hit that it counts.
  constexpr size_t kPassCount = 5;
  constexpr size_t kValueBytes = 3900;
  constexpr size_t kFillerCount =
      kPassCount * kTieredCache.local_pages * kTieredCache.page_bytes / kValueBytes;
  // Moving to new leases drops the previous filler, so that there is space and nothing is evicted.
  for (const Incarnation lender : {1, 2}) {
    harness.lease_pages(lender, (kPassCount + 1) * kTieredCache.local_pages);
    harness.get_cache().release_remote_pages(3 - lender, UINT32_MAX);
    harness.finish_maintenance();
  }
  const std::string value(kValueBytes, 'f');
  TestClient client(harness);
  for (size_t index = 0; index < kFillerCount; ++index) {
    const std::string key = "filler:" + std::to_string(index);
    client.set(key, value);
    client.get(key);  // Unread filler would not displace items that have been read.
  }
  for (size_t index = 0; index < kFillerCount; ++index) {
    client.execute_operation({.opcode = Opcode::kDelete, .key = "filler:" + std::to_string(index)});
  }
  harness.finish_maintenance();
}

std::shared_ptr<Cache> share_cache(CacheHarness& harness) {
  return {std::shared_ptr<void>(), &harness.get_cache()};
}

SessionClient::SessionClient(CacheHarness& harness, const TenantConfig& config)
    : harness_(harness),
      reader_(harness.get_network()),
      tenant_(share_cache(harness), 1, kTieredCache.page_bytes),
      context_{tenant_, std::make_shared<AccessPolicy>(config), 0, *this, batch_, recent_writes_},
      session_(context_, *this, [] {}) {}

SessionClient::SessionClient(const SessionClient* other)
    : harness_(other->harness_),
      reader_(harness_.get_network()),
      tenant_(nullptr, 0, 0),
      context_{other->context_.tenant,       other->context_.policy, 0, *this, batch_,
               other->context_.recent_writes},
      session_(context_, *this, [] {}) {}

std::string SessionClient::send_request(std::string_view request, size_t chunk_bytes, bool receives_values) {
  ReplyBuffer output;
  for (unread_request_ = request; !unread_request_.empty() && !is_closed();) {
    Session::CallOptions options{.receives_value = receives_values && session_.has_partial_set() &&
                                                   session_.get_missing_bytes() <= unread_request_.size()};
    if (!options.receives_value) {
      input_.append(unread_request_.substr(0, chunk_bytes));
      unread_request_.remove_prefix(std::min(chunk_bytes, unread_request_.size()));
    }
    do {
      options.is_restricted = is_restricted_;
      const size_t previous_bytes = replies_.size();
      state_ = session_
                   .process_requests(input_, output, harness_.get_time(), harness_.get_unix_time(),
                                     std::exchange(options, {}))
                   .state;
      ++call_count_;
      EXPECT_FALSE(output.has_references());
      reader_.deliver_reads();
      if (runs_maintenance_) harness_.finish_requested_maintenance();
      send_replies(output);
      peak_output_bytes_ = std::max(peak_output_bytes_, replies_.size() - previous_bytes);
    } while (state_ == Session::State::kYielded || state_ == Session::State::kAwaitsRemote);
    peak_input_bytes_ = std::max(peak_input_bytes_, input_.size());
  }
  return std::exchange(replies_, {});
}

void SessionClient::send_replies(ReplyBuffer& replies) {
  replies.visit_parts([this](std::string_view part) { replies_ += part; });
  replies.clear();
}

bool SessionClient::receive_value(std::span<char> value, std::span<char> terminator) {
  ++received_value_count_;
  for (const std::span<char> part : {value, terminator}) {
    unread_request_.remove_prefix(unread_request_.copy(part.data(), part.size()));
  }
  return true;
}

void SessionClient::read(std::span<PageRead> reads, std::function<void()> on_complete) {
  ++round_trip_count_;
  reader_.read(reads, std::move(on_complete));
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
