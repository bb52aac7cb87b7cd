// Values that move between the channel and the log without a copy, and sessions that are short of buffers.
#include <fmt/core.h>

#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

constexpr size_t kValueBytes = 12'000;  // One value fills a page, and a reply refers to it.
static_assert(kValueBytes >= ReplyBuffer::kMinReferencedBytes);

std::string make_value(size_t index) {
  return std::string(kValueBytes, static_cast<char>('a' + (index % 26)));
}

std::string make_set(size_t index) {
  return fmt::format("ms k{} {} q\r\n{}\r\n", index, kValueBytes, make_value(index));
}

std::string make_hit(size_t index) { return fmt::format("VA {}\r\n{}\r\n", kValueBytes, make_value(index)); }

TEST(LargeValueTest, RepliesAreSentBeforeAWriterWaitsForTheirPage) {
  CacheHarness harness({.local_pages = 8});
  SessionClient client(harness);
  // One batch, whose sets reuse every page several times.
  std::string requests = make_set(0) + "mg k0 v\r\nmd k0 q\r\n";
  for (size_t index = 1; index < 40; ++index) requests += make_set(index);
  EXPECT_TRUE(client.send_request(requests) == make_hit(0));
  EXPECT_GT(harness.get_counter(Counter::kEvictedItems), 20);
}

TEST(LargeValueTest, ReceivedValuesSurviveWaitsForPages) {
  CacheHarness harness({.local_pages = 8});
  SessionClient client(harness);
  for (size_t index = 0; index < 40; ++index) {
    const std::string request = make_set(index) + fmt::format("mg k{} v\r\n", index);
    ASSERT_TRUE(client.send_request(request, 100, /*receives_values=*/true) == make_hit(index));
  }
  EXPECT_EQ(client.get_received_value_count(), 40);
}

TEST(LargeValueTest, ReceivedValueWithABadTerminatorChangesNothing) {
  CacheHarness harness({});
  SessionClient client(harness);
  client.send_request(make_set(0));
  const CacheUsage usage = harness.get_usage();
  const std::string request = fmt::format("set k0 0 0 {}\r\n{}xxmg k0 v\r\n", kValueBytes, make_value(1));
  EXPECT_EQ(client.send_request(request, 100, /*receives_values=*/true), "CLIENT_ERROR bad data chunk\r\n");
  EXPECT_TRUE(SessionClient(harness).send_request("mg k0 v\r\n") == make_hit(0));
  EXPECT_EQ(client.get_received_value_count(), 1);
  EXPECT_EQ(harness.get_usage().item_count, usage.item_count);
}

TEST(LargeValueTest, RefusedSetSkipsItsUnreadValue) {
  CacheHarness harness({.local_pages = 8, .worker_count = 2, .max_page_wait = {}});
  SessionClient client(harness);
  client.disable_maintenance();
  RemoteItems remote_items;
  // No page is reclaimed while another worker stays in its read section.
  const CacheAccess other(harness.get_cache(), 1, remote_items, harness.get_time(), harness.get_unix_time());
  std::string replies;
  for (size_t index = 0; index < 12; ++index) {
    replies = client.send_request(make_set(index) + "mn\r\n", 100, /*receives_values=*/true);
  }
  EXPECT_EQ(replies, "SERVER_ERROR out of memory storing object\r\nMN\r\n");
}

TEST(LargeValueTest, RestrictedSessionStopsBeforeALargeItem) {
  CacheHarness harness({.page_bytes = 128 * kKiB});
  SessionClient client(harness);
  const std::string value(100'000, 'v');
  client.send_request("ms large 100000\r\n" + value + "\r\n" + make_set(0));
  client.set_restricted(true);
  EXPECT_TRUE(client.send_request("mg k0 v\r\nmg k0 v\r\nmg k0 v\r\nmg large v\r\n") ==
              make_hit(0) + make_hit(0) + make_hit(0));
  EXPECT_TRUE(client.needs_memory());
  EXPECT_LE(client.get_peak_output_bytes(), Session::kMaxRestrictedBytes);
  client.set_restricted(false);
  EXPECT_TRUE(client.send_request("mn\r\n") == "VA 100000\r\n" + value + "\r\nMN\r\n");
}

TEST(LargeValueTest, RestrictedSessionReadsRemoteItemsInSmallRounds) {
  CacheHarness harness(kTieredCache);
  SessionClient client(harness);
  std::string requests;
  std::string expected;
  for (size_t index = 0; index < 6; ++index) {
    client.send_request(make_set(index));
    requests += fmt::format("mg k{} v\r\n", index);
    expected += make_hit(index);
  }
  demote_all_items(harness);
  client.set_restricted(true);
  EXPECT_TRUE(client.send_request(requests) == expected);
  EXPECT_EQ(client.get_round_trip_count(), 3);
}

}  // namespace
}  // namespace memtide
