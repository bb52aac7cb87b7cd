// Gets that wait for another client's fill.
#include <fmt/core.h>

#include <future>
#include <thread>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMissWait(200);

class MissWaitTest : public testing::Test {
 protected:
  static constexpr std::string_view kAddMarker{"add k 0 0 8\r\n\0pending\r\n", 23};

  CacheHarness harness_{{.worker_count = 2}};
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

TEST_F(MissWaitTest, SuccessorGetsANewDeadline) {
  std::optional<SessionClient> dying(&filler_);
  dying->send_request("get k\r\n");
  first_.send_request("get k\r\n");
  second_.send_request("get k\r\n");
  harness_.advance_time(kMissWait * 3 / 4);
  dying.reset();
  const TimePoint deadline = harness_.get_time() + kMissWait;
  EXPECT_EQ(second_.run_turn(), "END\r\n");
  harness_.advance_time(kMissWait / 4);
  EXPECT_EQ(first_.run_turn(), "");
  EXPECT_EQ(first_.get_fill_deadline(), deadline);
  harness_.advance_time(kMissWait * 3 / 4);
  EXPECT_EQ(first_.run_turn(), "END\r\n");
}

TEST_F(MissWaitTest, SuccessorThatArrivesAfterTheDisconnectGetsANewDeadline) {
  SessionClient(&filler_).send_request("get k\r\n");
  harness_.advance_time(kMissWait * 3 / 4);
  EXPECT_EQ(first_.send_request("get k\r\n"), "END\r\n");
  EXPECT_EQ(second_.send_request("get k\r\n"), "");
  EXPECT_EQ(second_.get_fill_deadline(), harness_.get_time() + kMissWait);
}

TEST_F(MissWaitTest, MultiGetExtendsItsDeadlineOnce) {
  std::optional<SessionClient> first_dying(&filler_);
  std::optional<SessionClient> second_dying(&filler_);
  first_dying->send_request("get a\r\n");
  first_.send_request("get a b\r\n");
  second_.send_request("get a\r\n");
  harness_.advance_time(kMissWait / 2);
  first_dying.reset();
  second_.run_turn();
  harness_.advance_time(kMissWait / 2);
  EXPECT_EQ(first_.run_turn(), "");
  second_dying->send_request("get b\r\n");
  second_.send_request("set a 0 0 1\r\nv\r\n");
  EXPECT_EQ(first_.run_turn(), "VALUE a 0 1\r\nv\r\n");
  second_.send_request("get b\r\n");
  second_dying.reset();
  EXPECT_EQ(second_.run_turn(), "END\r\n");
  harness_.advance_time(kMissWait / 2);
  EXPECT_EQ(first_.run_turn(), "END\r\n");
}

TEST_F(MissWaitTest, MarkerIsNoFill) {
  filler_.send_request("get k\r\n");
  first_.send_request("get k\r\n");
  EXPECT_EQ(filler_.send_request(kAddMarker), "STORED\r\n");
  EXPECT_FALSE(first_.is_woken());
  EXPECT_EQ(filler_.send_request("mg k s\r\n"), "HD s8\r\n");
  EXPECT_EQ(second_.send_request("mg k s\r\n"), "");
  filler_.send_request("set k 0 0 1\r\nv\r\n");
  EXPECT_TRUE(first_.is_woken() && second_.is_woken());
  EXPECT_EQ(second_.run_turn(), "HD s1\r\n");
}

// It may be another connection of the first client's pool.
TEST_F(MissWaitTest, FirstReaderOfTheMarkerIsTheFiller) {
  filler_.send_request("get k\r\n");
  filler_.send_request(kAddMarker);
  EXPECT_EQ(first_.send_request("mg k s\r\n"), "HD s8\r\n");
  EXPECT_EQ(filler_.send_request("mg k s\r\n"), "");
  harness_.advance_time(kMissWait);
  EXPECT_EQ(filler_.run_turn(), "HD s8\r\n");
}

TEST_F(MissWaitTest, OneWaiterReplacesAFillerWhoseCasFails) {
  filler_.send_request("get k\r\n");
  first_.send_request("get k\r\n");
  second_.send_request("get k\r\n");
  SessionClient(&filler_).send_request("get other\r\ncas k 0 0 1 7\r\nv\r\n");
  EXPECT_FALSE(second_.is_woken());
  EXPECT_EQ(filler_.send_request("cas k 0 0 1 7\r\nv\r\n"), "NOT_FOUND\r\n");
  EXPECT_FALSE(first_.is_woken());
  ASSERT_TRUE(second_.is_woken());
  EXPECT_EQ(second_.run_turn(), "END\r\n");
}

// A wakeup runs under the table's mutex, which stops the get between its lookup and the record of its miss.
// The store bypasses the table, like one that finds no waiter there. A get that starts late hits in any case.
TEST_F(MissWaitTest, StoreBetweenTheLookupAndTheWaitIsNotOverlooked) {
  constexpr uint64_t kOtherHash = 1;
  TestClient(harness_, 1).set("other", "v");  // The next store then needs no maintenance.
  filler_.send_request("get k\r\n");
  std::future<std::string> reply;
  PendingFills& fills = filler_.get_pending_fills();
  PendingFills::Client other_filler(fills, [] {});
  PendingFills::Client other_waiter(fills, [&] {
    reply = std::async(std::launch::async, [&] { return first_.send_request("mg k v\r\n"); });
    std::this_thread::sleep_for(milliseconds(100));
    TestClient(harness_, 1).execute_operation({.opcode = Opcode::kSet, .key = "k", .value = "v"});
  });
  other_filler.record_miss(kOtherHash, harness_.get_time(), kMissWait, true);
  ASSERT_TRUE(other_waiter.record_miss(kOtherHash, harness_.get_time(), kMissWait, true));
  fills.finish_fill(kOtherHash);
  EXPECT_EQ(reply.get(), "VA 1\r\nv\r\n");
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
