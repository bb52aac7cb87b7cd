// Mutations of remote items at a lender that stalls repeatedly, each time for less than kMaxOutageWait.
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

}  // namespace
}  // namespace memtide
