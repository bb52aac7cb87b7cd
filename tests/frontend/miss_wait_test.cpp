// Gets that wait for another client's fill.
#include <fmt/core.h>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMissWait(200);

class MissWaitTest : public testing::Test {
 protected:
  CacheHarness harness_{{}};
  SessionClient filler_{harness_, {.miss_wait = kMissWait}};
  SessionClient first_{&filler_};
  SessionClient second_{&filler_};
};

TEST_F(MissWaitTest, WaitersOfEveryProtocolHitAfterTheFill) {
  SessionClient binary(&filler_);
  EXPECT_EQ(filler_.send_request("get k\r\n"), "END\r\n");
  EXPECT_EQ(first_.send_request("mn\r\nget k\r\n"), "MN\r\n");
  EXPECT_EQ(second_.send_request("mg k v\r\n"), "");
  EXPECT_EQ(binary.send_request(Packet{.key = "k"}.encode_request()), "");
  filler_.send_request("delete k\r\nreplace k 0 0 1\r\nx\r\n");
  EXPECT_FALSE(first_.is_woken());
  filler_.send_request("add k 0 0 1\r\nv\r\n");
  EXPECT_TRUE(first_.is_woken() && second_.is_woken() && binary.is_woken());
  EXPECT_EQ(first_.run_turn(), "VALUE k 0 1\r\nv\r\nEND\r\n");
  EXPECT_EQ(second_.run_turn(), "VA 1\r\nv\r\n");
  EXPECT_EQ(split_responses(binary.run_turn()).at(0).value, "v");
  EXPECT_EQ(harness_.get_counter(Counter::kGetMisses), 1);
}

TEST_F(MissWaitTest, WaitersShareTheDeadlineAndAnUnfilledKeyStopsCausingWaits) {
  const TimePoint deadline = harness_.get_time() + kMissWait;
  filler_.send_request("get k\r\n");
  harness_.advance_time(kMissWait / 2);
  first_.send_request("get k\r\n");
  ASSERT_TRUE(first_.is_awaiting_fill());
  EXPECT_EQ(first_.get_fill_deadline(), deadline);
  harness_.advance_time(kMissWait / 2);
  EXPECT_EQ(first_.run_turn(), "END\r\n");
  harness_.advance_time(100 * kMissWait);
  EXPECT_EQ(first_.send_request("get k\r\n") + second_.send_request("get k\r\n"), "END\r\nEND\r\n");

  filler_.send_request("set k 0 -1 1\r\nv\r\nget k\r\n");
  EXPECT_EQ(second_.send_request("get k\r\n"), "");
}

TEST_F(MissWaitTest, LoneMissDoesNotDisableLaterWaits) {
  filler_.send_request("get k\r\n");
  harness_.advance_time(kMissWait);
  EXPECT_EQ(first_.send_request("get k\r\n"), "END\r\n");
  EXPECT_EQ(filler_.send_request("get k\r\n"), "");
}

TEST_F(MissWaitTest, FillerAndCommandsThatCreateOrInspectNeverWait) {
  EXPECT_EQ(filler_.send_request("get k k\r\n") + filler_.send_request("mg k\r\n"), "END\r\nEN\r\n");
  EXPECT_EQ(first_.send_request("me k\r\ngat 1 k\r\nmg k N9\r\n"), "EN\r\nEND\r\nHD W\r\n");
}

TEST_F(MissWaitTest, CommandWaitsOnceForAKeyThatIsGoneAgain) {
  filler_.send_request("get k\r\n");
  first_.send_request("get k\r\n");
  filler_.send_request("set k 0 0 1\r\nv\r\ndelete k\r\nget k\r\n");
  EXPECT_EQ(first_.run_turn(), "END\r\n");
}

TEST_F(MissWaitTest, KeysOfAMultiGetShareOneDeadline) {
  const TimePoint deadline = harness_.get_time() + kMissWait;
  filler_.send_request("get a\r\n");
  harness_.advance_time(kMissWait / 2);
  filler_.send_request("get b c\r\n");
  first_.send_request("get a b c\r\n");
  filler_.send_request("set a 0 0 1\r\nv\r\n");
  EXPECT_EQ(first_.run_turn(), "VALUE a 0 1\r\nv\r\n");
  EXPECT_EQ(first_.get_fill_deadline(), deadline);
  harness_.advance_time(kMissWait / 2);
  EXPECT_EQ(first_.run_turn(), "END\r\n");
}

TEST_F(MissWaitTest, MultiGetsNeverWaitForEachOther) {
  filler_.send_request("get c\r\n");
  first_.send_request("get a c\r\n");
  second_.send_request("get b a\r\n");
  EXPECT_TRUE(first_.is_awaiting_fill() && second_.is_awaiting_fill());
  EXPECT_EQ(filler_.send_request("get b\r\n"), "END\r\n");
}

TEST_F(MissWaitTest, OneWaiterReplacesAFillerThatDisconnects) {
  std::optional<SessionClient> dying(&filler_);
  std::optional<SessionClient> successor(&filler_);
  dying->send_request("get k\r\n");
  first_.send_request("get k\r\n");
  successor->send_request("get k\r\n");
  dying.reset();
  ASSERT_TRUE(successor->is_woken());
  EXPECT_EQ(successor->run_turn(), "END\r\n");
  successor.reset();  // It fills on another connection.
  EXPECT_EQ(second_.send_request("get k\r\n"), "");
  EXPECT_FALSE(first_.is_woken());
  filler_.send_request("set k 0 0 1\r\nv\r\n");
  EXPECT_TRUE(first_.is_woken() && second_.is_woken());
}

TEST_F(MissWaitTest, FullTableForgetsOnlyKeysWithoutWaiters) {
  filler_.send_request("get k lone\r\n");
  first_.send_request("get k\r\n");
  std::string request = "get";
  for (size_t index = 0; index < PendingFills::kMaxKeyCount; ++index) request += fmt::format(" {}", index);
  filler_.send_request(request + "\r\n");
  EXPECT_FALSE(first_.is_woken());
  EXPECT_EQ(second_.send_request("get lone\r\n"), "END\r\n");
  filler_.send_request("set k 0 0 1\r\nv\r\n");
  EXPECT_TRUE(first_.is_woken());
}

TEST_F(MissWaitTest, PipelineKeepsItsDeadlineAcrossReads) {
  filler_.send_request("get a\r\n");
  first_.send_request("get a\r\nge");
  harness_.advance_time(kMissWait);
  EXPECT_EQ(first_.run_turn(), "END\r\n");
  filler_.send_request("get b\r\n");
  EXPECT_EQ(first_.send_request("t b\r\n"), "END\r\n");
  EXPECT_EQ(first_.send_request("get b\r\n"), "");
}

TEST_F(MissWaitTest, FillerThatTakesALockMayMissOnceMoreOnAnotherConnection) {
  filler_.send_request("get k\r\nadd k:lock 0 0 1\r\n1\r\n");
  EXPECT_EQ(first_.send_request("get k\r\n"), "END\r\n");
  EXPECT_EQ(second_.send_request("get k\r\n"), "");
}

TEST_F(MissWaitTest, FillByAddKeepsTheWaitsForOtherKeys) {
  filler_.send_request("get a b\r\nadd a 0 0 1\r\n1\r\n");
  EXPECT_EQ(first_.send_request("get b\r\n"), "");
}

}  // namespace
}  // namespace memtide
