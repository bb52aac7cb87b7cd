// Drives a Session without sockets, on a cache whose items can be forced into the remote tier.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <string_view>

#include "frontend/session/session.h"
#include "tools/sim/cache/cache_harness.h"

namespace memtide {

inline constexpr HarnessOptions kTieredCache{.page_bytes = 16 * kKiB, .local_pages = 32};

// An item that has been read, or is in a segment that stays open, is local for further passes over the pages.
inline constexpr size_t kFillerPassCount = 6;
inline constexpr size_t kFillerBytes = 3900;
inline constexpr size_t kFillerCount =
    kFillerPassCount * kTieredCache.local_pages * kTieredCache.page_bytes / kFillerBytes;

// Moves every item of a kTieredCache to a lender, by writing filler items.
void demote_all_items(CacheHarness& harness);

// A shared_ptr that does not own the harness's cache.
std::shared_ptr<Cache> share_cache(CacheHarness& harness);

// One connection.
class SessionClient : private PageReader, private ClientChannel {
 public:
  explicit SessionClient(CacheHarness& harness, const TenantConfig& config = {});
  // Another connection to the tenant of `other`.
  explicit SessionClient(const SessionClient* other);

  // Delivers `request` in chunks of `chunk_bytes`, and returns the replies. With `receives_values`, the
  // session can receive the rest of each value by itself. Returns early if a mutation waits for a suspect
  // lender, a write for another one, or a get for a fill.
  std::string send_request(std::string_view request, size_t chunk_bytes = SIZE_MAX,
                           bool receives_values = false);
  // Calls the session once, and returns its replies.
  std::string run_turn();
  void append_input(std::string_view bytes) { input_.append(bytes); }

  void set_limits(const Session::Limits& limits) { limits_ = limits; }
  // Of each send of repeatable bytes.
  void set_max_sent_bytes(size_t byte_count) { max_sent_bytes_ = byte_count; }
  // The next round of remote reads takes `delay`, as in an outage of the lender.
  void delay_next_read(std::chrono::milliseconds delay, bool has_timed_out = true) {
    read_delay_ = delay;
    has_read_timed_out_ = has_timed_out;
  }
  void update_config(const TenantConfig& config) { context_.policy = std::make_shared<AccessPolicy>(config); }
  bool has_revoked_credential() const { return session_.has_revoked_credential(); }
  void drop_remote_items() { session_.release_remote_memory(0); }
  PendingFills& get_pending_fills() const { return context_.tenant.pending_fills; }
  // Registers all writes of the input, as the connection does when it is delayed or in a round.
  void register_writes(const WriteSequencer::Registration& registration) {
    while (session_.register_writes(input_.get_bytes(), registration)) {
    }
  }
  void withdraw_writes() { session_.withdraw_writes(); }
  // The input has just grown.
  void record_read() { session_.record_read(harness_.get_time()); }
  TenantContext& get_tenant() const { return context_.tenant; }
  bool is_awaiting_write() const { return state_ == Session::State::kAwaitsWrite; }
  void close_connection() { has_peer_closed_ = true; }
  bool is_awaiting_fill() const { return state_ == Session::State::kAwaitsFill; }
  TimePoint get_fill_deadline() const { return session_.get_fill_deadline(); }
  bool is_awaiting_memory() const { return state_ == Session::State::kAwaitsMemory; }
  bool is_woken() const { return is_woken_; }
  bool needs_input() const { return state_ == Session::State::kNeedsInput; }
  bool is_blocked() const { return state_ == Session::State::kBlocked; }
  bool is_closed() const { return state_ == Session::State::kClosed; }
  size_t get_round_trip_count() const { return round_trip_count_; }
  size_t get_received_bytes() const { return received_bytes_; }
  size_t get_call_count() const { return call_count_; }
  size_t get_peak_input_bytes() const { return peak_input_bytes_; }
  size_t get_peak_output_bytes() const { return peak_output_bytes_; }

 private:
  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override;
  size_t send_replies(ReplyBuffer& replies, size_t repeatable_bytes) override;
  size_t count_readable_bytes(size_t max_bytes) override {
    return receives_values_ ? std::min(unread_request_.size(), max_bytes) : 0;
  }
  size_t receive_bytes(std::span<char> destination) override;
  bool has_peer_closed() const override { return has_peer_closed_; }
  IpAddress get_peer_address() const override { return {}; }

  CacheHarness& harness_;
  FakeReader reader_;
  TenantContext tenant_;
  RequestBatch batch_;
  SessionContext context_;
  Session session_;
  Session::State state_ = Session::State::kNeedsInput;
  Session::Limits limits_;
  size_t max_sent_bytes_ = SIZE_MAX;
  std::optional<std::chrono::milliseconds> read_delay_;
  bool has_read_timed_out_ = false;
  bool receives_values_ = false;
  bool has_peer_closed_ = false;
  bool is_woken_ = false;
  ByteBuffer input_;
  std::string_view unread_request_;
  std::string replies_;
  size_t received_bytes_ = 0;  // By the session itself.
  size_t round_trip_count_ = 0;
  size_t call_count_ = 0;
  size_t peak_input_bytes_ = 0;
  size_t peak_output_bytes_ = 0;
};

enum class Delivery : uint8_t { kWhole, kByteByByte, kUnreadValues, kRemoteItems };

void PrintTo(Delivery delivery, std::ostream* stream);

// Runs each test with whole requests, with single bytes, with values that are received into the log, and with
// all items remote before each exchange.
class ProtocolTest : public testing::TestWithParam<Delivery> {
 protected:
  std::string send_request(std::string_view request);

  CacheHarness harness_{kTieredCache};
  SessionClient client_{harness_};
};

inline auto get_all_deliveries() {
  return testing::Values(Delivery::kWhole, Delivery::kByteByByte, Delivery::kUnreadValues,
                         Delivery::kRemoteItems);
}

}  // namespace memtide
