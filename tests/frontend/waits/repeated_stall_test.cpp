// Mutations of remote items at a lender that stalls repeatedly, each time for less than kMaxOutageWait.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

// Two appends each wait for a stall of 120 ms. A third arrives after both stalls, while the lender is still
// suspect but answers. With `drains_input`, it arrives after the second reply. Returns all replies.
std::string send_appends_across_stalls(bool drains_input) {
  CacheHarness harness(kTieredCache);
  SessionClient client(harness);
  client.send_request("ms a 1\r\n1\r\nms b 1\r\n1\r\nms c 1\r\n1\r\n");
  demote_all_items(harness);
  std::string replies;
  for (const std::string key : {"a", "b"}) {
    client.append_input("append " + key + " 0 0 1\r\n2\r\n");
    client.delay_next_read(std::chrono::milliseconds(120));
    for (const size_t count = client.get_round_trip_count(); client.get_round_trip_count() == count;) {
      replies += client.run_turn();
      if (client.needs_input()) return "key " + key + " is not remote";
    }
  }
  harness.get_lender(1).set_suspect(true);
  while (drains_input && !client.needs_input()) replies += client.run_turn();
  return replies + client.send_request("append c 0 0 1\r\n2\r\n");
}

// Expected to fail (n176): a connection that is never idle charges earlier stalls to later requests.
TEST(RepeatedStallTest, AppendThatHasNotWaitedKeepsItsKey) {
  const std::string expected_replies = "STORED\r\nSTORED\r\nSTORED\r\n";
  EXPECT_EQ(send_appends_across_stalls(/*drains_input=*/true), expected_replies);
  const std::string replies = send_appends_across_stalls(/*drains_input=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replies, expected_replies), R"("STORED\r\nSTORED\r\nNOT_STORED\r\n")");
}

// Expected to fail: the wait for a slot does not count the wait for the lender's item.
TEST(SuccessiveWaitTest, AWriteWaitsOnceForASilentLender) {
  using std::chrono::milliseconds;
  CacheHarness harness(kTieredCache);
  SessionClient client(harness);
  client.send_request("ms k 1\r\n1\r\n");
  demote_all_items(harness);
  harness.lease_pages(1, 100);
  harness.advance_time(std::chrono::minutes(1));  // Restores the writers' allowance.
  harness.get_network().set_faults({.failure_rate = 1});
  const std::string value(kFillerBytes, 'v');
  const TimePoint start_time = harness.get_time();
  client.append_input(fmt::format("ms k {} MA N0\r\n{}\r\n", value.size(), value));
  client.delay_next_read(milliseconds(190));
  ASSERT_EQ(client.run_turn(), "");
  ASSERT_EQ(harness.get_time(), start_time + milliseconds(190));

  // Another client takes the last free slot, and no upload finishes.
  harness.get_network().set_faults({.failure_rate = 1, .is_silent = true});
  SessionClient other(&client);
  const TimePoint fill_time = harness.get_time();
  for (size_t index = 0; harness.get_time() == fill_time; other.run_turn()) {
    ASSERT_LT(index, kFillerCount);
    if (!other.is_blocked())
      other.append_input(fmt::format("mg absent\r\nms new:{} {}\r\n{}\r\n", index++, value.size(), value));
  }
  client.delay_next_read(milliseconds(10));
  std::string reply;
  while (reply.empty() && harness.get_time() < start_time + milliseconds(1000)) {
    reply = client.run_turn();
    if (!client.is_blocked()) harness.advance_time(milliseconds(1));
  }
  ASSERT_EQ(reply, "HD\r\n");
  const Duration wait_time = harness.get_time() - start_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(wait_time, milliseconds(250)), "wait_time");
}

}  // namespace
}  // namespace memtide
