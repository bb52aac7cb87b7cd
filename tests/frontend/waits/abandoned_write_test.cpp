// The order of an abandoned write and its retry, in virtual time. read_ahead_test.cpp shows that connections
// register their writes as these tests do.
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>

#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

class AbandonedWriteTest : public testing::Test {
 protected:
  // `requests` wait in the input of `client`, and are registered. Its timeout then passes.
  void delay_requests(SessionClient& client, std::string_view requests, bool has_peer_closed = true) {
    client.append_input(requests);
    client.record_read();
    WriteSequencer::Registration registration;
    registration.arrival_time = harness_.get_time();
    registration.has_peer_closed = has_peer_closed;
    client.register_writes(registration);
    harness_.advance_time(milliseconds(10));
  }

  // Executes the input of `client` as far as it can, and returns the replies.
  static std::string finish_requests(SessionClient& client) {
    std::string replies;
    do {
      replies += client.run_turn();
    } while (!client.needs_input() && !client.is_closed() && !client.is_awaiting_write() &&
             !client.is_awaiting_fill());
    return replies;
  }

  // Runs `retry` as far as it can before `abandoned`. Returns its replies, and then that of a get of "k".
  std::string run_retry(const std::string& abandoned, const std::string& retry, bool has_peer_closed = true) {
    delay_requests(late_, abandoned, has_peer_closed);
    std::string replies = current_.send_request(retry);
    const bool has_waited = current_.is_awaiting_write();
    EXPECT_FALSE(current_.is_woken());
    finish_requests(late_);
    EXPECT_EQ(current_.is_woken(), has_waited);
    replies += finish_requests(current_);
    EXPECT_EQ(current_.get_tenant().get_buffered_bytes(), 0);
    return replies + current_.send_request("mg k v\r\n");
  }

  CacheHarness harness_{kTieredCache};
  SessionClient current_{harness_};
  SessionClient late_{&current_};
};

TEST_F(AbandonedWriteTest, RetryFollowsEveryKindOfWrite) {
  for (const std::string& request : std::vector<std::string>{
           "set k 0 0 1\r\n1\r\n", "replace k 0 100 1 noreply\r\n1\r\n", "append k 0 0 1\r\n1\r\n",
           "incr k 1\r\n", "md k x\r\n", "md k\r\n", "add k 0 0 1\r\n1\r\n", "mg k N30\r\n",
           "md k\r\nms k 1\r\n1\r\nms k 1\r\n1\r\n", "md k q\r\nms k 1 ME q\r\n1\r\n",
           "md k q\r\nms k 1 MA N0 q\r\n1\r\n", "ms k 30000\r\n" + std::string(30'000, 'v') + "\r\n"}) {
    for (const bool has_peer_closed : {false, true})
      EXPECT_EQ(run_retry(request, "ms k 1\r\n2\r\n", has_peer_closed), "HD\r\nVA 1\r\n2\r\n");
  }
}

TEST_F(AbandonedWriteTest, EveryKindOfNewerWriteWaits) {
  for (const auto& [request, replies] :
       std::map<std::string, std::string>{{"delete k\r\n", "DELETED\r\nEN\r\n"},
                                          {"flush_all\r\n", "OK\r\nEN\r\n"},
                                          {"replace k 0 0 1\r\n2\r\n", "STORED\r\nVA 1\r\n2\r\n"},
                                          {"add k 0 0 1\r\n2\r\n", "NOT_STORED\r\nVA 1\r\n1\r\n"},
                                          {"incr k 5\r\n", "6\r\nVA 1\r\n6\r\n"},
                                          {"append k 0 0 1\r\n2\r\n", "STORED\r\nVA 2\r\n12\r\n"},
                                          {"mg k N30\r\n", "HD\r\nVA 1\r\n1\r\n"}}) {
    current_.send_request("md k\r\n");
    EXPECT_EQ(run_retry("ms k 1\r\n1\r\n", request), replies);
  }
}

TEST_F(AbandonedWriteTest, AddOrVivifyingAppendDoesNotRestoreADeletedKey) {
  for (const std::string request : {"ms k 1 ME q\r\n1\r\n", "ms k 1 MA N0 q\r\n1\r\n"})
    EXPECT_EQ(run_retry(request, "md k\r\n", false), "HD\r\nEN\r\n");
}

TEST_F(AbandonedWriteTest, ReadsTouchesDelayedFlushesAndOtherKeysDoNotWait) {
  current_.send_request("ms k 1\r\n0\r\n");
  delay_requests(late_, "ms k 1\r\n1\r\ntouch other 100\r\n");
  EXPECT_EQ(current_.send_request("mg k v\r\ntouch k 100\r\nms other 1\r\n2\r\nflush_all 100\r\n"),
            "VA 1\r\n0\r\nTOUCHED\r\nHD\r\nOK\r\n");
  EXPECT_EQ(finish_requests(late_), "HD\r\nTOUCHED\r\n");
}

TEST_F(AbandonedWriteTest, OwnWritesAndFlushesDoNotWait) {
  delay_requests(late_, "flush_all\r\nms k 1\r\n1\r\nmd k\r\n");
  delay_requests(late_, "flush_all\r\nms k 1\r\n2\r\nma k\r\nmg k v\r\n");
  EXPECT_EQ(finish_requests(late_), "OK\r\nHD\r\nHD\r\nOK\r\nHD\r\nHD\r\nVA 1\r\n3\r\n");
}

TEST_F(AbandonedWriteTest, RetryFollowsAWriteBehindARemoteRead) {
  current_.send_request("ms borrowed 1\r\n1\r\n");
  demote_all_items(harness_);
  late_.delay_next_read(milliseconds(120), false);
  EXPECT_EQ(run_retry("incr borrowed 1 noreply\r\nms k 1 q\r\n1\r\n", "ms k 1\r\n2\r\n", false),
            "HD\r\nVA 1\r\n2\r\n");
  EXPECT_EQ(late_.get_round_trip_count(), 1);
}

TEST_F(AbandonedWriteTest, RetryFollowsTheLastWriteOfALongPipeline) {
  std::string requests;
  for (int index = 0; index < 5000; ++index) requests += "ms k 1 q\r\n1\r\nmd a q\r\n";
  EXPECT_EQ(run_retry(requests, "ms k 1\r\n2\r\n"), "HD\r\nVA 1\r\n2\r\n");
}

TEST_F(AbandonedWriteTest, SetSupersedesThePlainSetsInALoadersBacklog) {
  delay_requests(late_, "ms other 1\r\n1\r\nms k 1\r\n1\r\nset k 0 0 1\r\n1\r\nmg k v\r\n", false);
  EXPECT_EQ(current_.send_request("ms k 1\r\n2\r\nma k\r\n"), "HD\r\nHD\r\n");
  EXPECT_EQ(finish_requests(late_), "HD\r\nHD\r\nSTORED\r\nVA 1\r\n3\r\n");
  EXPECT_EQ(current_.send_request("mg other v\r\n"), "VA 1\r\n1\r\n");
  const CacheCounters counters = current_.get_tenant().get_client_counters().cache;
  EXPECT_EQ(counters[Counter::kStoredItems] - counters[get_removal_counter(Cause::kReplaced)], 2);
}

TEST_F(AbandonedWriteTest, SetThatArrivesAfterASupersededOneIsStored) {
  delay_requests(late_, "ms k 1\r\n1\r\n", false);
  EXPECT_EQ(current_.send_request("ms k 1\r\n2\r\n"), "HD\r\n");
  delay_requests(late_, "ms k 1\r\n3\r\n", false);
  EXPECT_EQ(finish_requests(late_), "HD\r\nHD\r\n");
  EXPECT_EQ(current_.send_request("mg k v\r\n"), "VA 1\r\n3\r\n");
}

TEST_F(AbandonedWriteTest, SetWaitsForASetThatAnotherRequestCanObserve) {
  for (const std::string requests : {"mg k v\r\nms k 1\r\n1\r\n", "flush_all\r\nms k 1\r\n1\r\n",
                                     "ms k 1 c\r\n1\r\n", "ms k 1\r\n1\r\nma k\r\n"}) {
    delay_requests(late_, requests);
    EXPECT_EQ(current_.send_request("ms k 1\r\n2\r\n"), "") << requests;
    finish_requests(late_);
    EXPECT_EQ(current_.send_request("mg k v\r\n"), "HD\r\nVA 1\r\n2\r\n");
  }
}

// Expected to fail: a delete's reply depends on the earlier write.
TEST_F(AbandonedWriteTest, DeleteWaitsAtMostASecondForTheBacklogOfAnOpenLoader) {
  delay_requests(late_, "ms other 1 q\r\n1\r\nms k 1 q\r\n1\r\n", false);
  std::string replies = current_.send_request("md k\r\n");
  harness_.advance_time(std::chrono::seconds(1));
  replies += finish_requests(current_);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(replies, ""), "replies");
}

// Expected to fail: writes of open connections that arrive within 5 ms of each other do not wait.
TEST_F(AbandonedWriteTest, RetryWithinAMillisecondFollowsADelayedWrite) {
  late_.append_input("ms k 1\r\n1\r\n");
  late_.register_writes({.arrival_time = harness_.get_time()});
  harness_.advance_time(milliseconds(1));
  current_.send_request("ms k 1\r\n2\r\n");
  finish_requests(late_);
  finish_requests(current_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(current_.send_request("mg k v\r\n"), "VA 1\r\n2\r\n"), "mg k v");
}

TEST_F(AbandonedWriteTest, RetryFollowsAValueThatArrivesInParts) {
  for (const size_t value_bytes : {10, 30'000}) {
    const std::string half(value_bytes / 2, 'v');
    late_.send_request("ms k " + std::to_string(value_bytes) + "\r\n" + half + "v");
    delay_requests(late_, "");
    EXPECT_EQ(finish_requests(late_), "");
    EXPECT_EQ(run_retry(half.substr(1) + "\r\n", "ms k 1\r\n2\r\n"), "HD\r\nVA 1\r\n2\r\n");
  }
}

TEST_F(AbandonedWriteTest, RetryFollowsAWriteBehindAStreamedValue) {
  late_.send_request("ms large 30000\r\n" + std::string(20'000, 'v'));
  EXPECT_EQ(run_retry(std::string(10'000, 'v') + "\r\nms k 1\r\n1\r\n", "ms k 1\r\n2\r\n"),
            "HD\r\nVA 1\r\n2\r\n");
  EXPECT_EQ(current_.send_request("mg large s\r\n"), "HD s30000\r\n");
}

TEST_F(AbandonedWriteTest, ScanContinuesAfterPartOfTheInputHasBeenExecuted) {
  late_.set_limits({.work_bytes = 1});
  delay_requests(late_, "flush_all\r\nms a 1\r\n1\r\nms b 1\r\n1\r\nms k");
  EXPECT_EQ(late_.run_turn(), "OK\r\n");
  late_.set_limits({});
  EXPECT_EQ(run_retry(" 1\r\n1\r\n", "ms k 1\r\n2\r\n"), "HD\r\nVA 1\r\n2\r\n");
}

TEST_F(AbandonedWriteTest, RetryOfARetryIsLast) {
  SessionClient last(&current_);
  delay_requests(late_, "ms k 1\r\n1\r\n");
  delay_requests(current_, "ms k 1 MR\r\n2\r\n");
  EXPECT_EQ(last.send_request("ms k 1 MA\r\n3\r\n") + finish_requests(current_), "");
  EXPECT_EQ(finish_requests(late_), "HD\r\n");
  EXPECT_FALSE(last.is_woken());
  EXPECT_EQ(finish_requests(current_), "HD\r\n");
  EXPECT_EQ(last.send_request("mg k v\r\n"), "HD\r\nVA 2\r\n23\r\n");
}

TEST_F(AbandonedWriteTest, LockHasOneOwnerAfterAHandoverAndARenewal) {
  for (const std::string renewal : {"touch k 60\r\n", "replace k 0 60 1\r\nB\r\n"}) {
    current_.send_request("ms k 1\r\nA\r\n");
    EXPECT_EQ(run_retry("md k\r\nms k 1 ME\r\nB\r\n" + renewal, "ms k 1 ME\r\nC\r\n", false),
              "NS\r\nVA 1\r\nB\r\n");
  }
}

TEST_F(AbandonedWriteTest, RacingUpdatesAllApply) {
  EXPECT_EQ(run_retry("ms k 1 MA N0\r\n1\r\nincr k 1\r\n", "ms k 1 MA N0\r\n0\r\nincr k 1\r\n"),
            "HD\r\n21\r\nVA 2\r\n21\r\n");
}

TEST_F(AbandonedWriteTest, WithdrawalWakesTheRetryAndLosesNoWrite) {
  delay_requests(late_, "mg j\r\nms k 1\r\n1\r\n");
  EXPECT_EQ(current_.send_request("ms k 1\r\n2\r\n"), "");
  late_.withdraw_writes();
  EXPECT_TRUE(current_.is_woken());
  EXPECT_EQ(finish_requests(current_), "HD\r\n");
  EXPECT_EQ(run_retry("", "ms k 1\r\n3\r\n"), "HD\r\nVA 1\r\n3\r\n");
}

TEST_F(AbandonedWriteTest, WaitingWriteEndsTheMissWaitAheadOfIt) {
  for (SessionClient* client : {&current_, &late_}) client->update_config({.miss_wait = milliseconds(500)});
  EXPECT_EQ(current_.send_request("mg k\r\nmg j\r\n"), "EN\r\nEN\r\n");
  delay_requests(late_, "mg k\r\nmg j\r\nms k 1\r\n1\r\n", false);
  EXPECT_EQ(finish_requests(late_), "");
  ASSERT_TRUE(late_.is_awaiting_fill());
  EXPECT_EQ(current_.send_request("ms k 1\r\n2\r\n"), "");
  EXPECT_TRUE(late_.is_woken());
  EXPECT_EQ(finish_requests(late_), "EN\r\nEN\r\nHD\r\n");
  EXPECT_EQ(finish_requests(current_), "HD\r\n");
}

TEST_F(AbandonedWriteTest, ClientWithoutCredentialsRegistersNothing) {
  late_.update_config({.credentials = {{"alice", "secret"}}});
  delay_requests(late_, "set k 0 0 1\r\n1\r\nmd k\r\n");
  EXPECT_EQ(current_.send_request("ms k 1\r\n2\r\n"), "HD\r\n");
}

TEST_F(AbandonedWriteTest, TableTakesAboutAQuarterOfMaxBuffered) {
  std::string requests;
  for (int index = 0; index < 20'000; ++index) requests += "ms " + std::to_string(index) + " 0 q\r\n\r\n";
  std::deque<SessionClient> loaders;
  for (int index = 0; index < 100; ++index) {
    loaders.emplace_back(&current_).update_config({.max_buffered_bytes = 4 * kMiB});
    delay_requests(loaders.back(), requests);
  }
  EXPECT_NEAR(current_.get_tenant().get_buffered_bytes(), kMiB, 64 * kKiB);
}

TEST_F(AbandonedWriteTest, BacklogsLeaveSpaceInTheTableForOtherClients) {
  std::string requests;
  for (int index = 0; index < 20'000; ++index) requests += "ms " + std::to_string(index) + " 0 q\r\n\r\n";
  late_.update_config({.max_buffered_bytes = 4 * kMiB});
  std::deque<SessionClient> loaders;
  for (int index = 0; index < 20; ++index) {
    loaders.emplace_back(&current_).update_config({.max_buffered_bytes = 4 * kMiB});
    delay_requests(loaders.back(), requests);
  }
  delay_requests(late_, "ms k 1\r\n1\r\n");
  current_.send_request("ms k 1\r\n2\r\n");
  EXPECT_EQ(finish_requests(late_), "HD\r\n");
  EXPECT_EQ(current_.send_request("mg k v\r\n"), "VA 1\r\n2\r\n");
}

TEST_F(AbandonedWriteTest, WritesStayOrderedAfterAReloadLowersMaxBuffered) {
  std::string requests;
  for (int index = 0; index < 20'000; ++index) requests += "ms " + std::to_string(index) + " 0 q\r\n\r\n";
  SessionClient loader(&current_);
  delay_requests(loader, requests);
  late_.update_config({.max_buffered_bytes = 4 * kMiB});
  delay_requests(late_, "ms k 1\r\n1\r\n");
  current_.send_request("ms k 1\r\n2\r\n");
  finish_requests(late_);
  EXPECT_EQ(current_.send_request("mg k v\r\n"), "VA 1\r\n2\r\n");
}

// Two closed connections that a round registers together. `current_` has been accepted first.
class ClosedConnectionsTest : public AbandonedWriteTest {
 protected:
  // Returns the replies to `second_requests`, and then that of a get of "k".
  std::string run_round(const std::string& first_requests, const std::string& second_requests,
                        bool follows_long_pause) {
    SessionClient first(&current_);
    SessionClient second(&current_);
    current_.send_request("ms k 1 E7\r\n0\r\n");
    WriteSequencer::Registration registration{
        .rank = {.sequence = current_.get_tenant().pending_writes.take_sequence(), .accept_index = 2},
        .has_peer_closed = true,
        .is_unordered = follows_long_pause};
    second.append_input(second_requests);
    second.register_writes(registration);
    registration.rank.accept_index = 1;
    first.append_input(first_requests);
    first.register_writes(registration);
    std::string replies = finish_requests(second);
    finish_requests(first);
    replies += finish_requests(second);
    return replies + current_.send_request("mg k v\r\n");
  }
};

TEST_F(ClosedConnectionsTest, WritesRunInAcceptOrder) {
  EXPECT_EQ(run_round("ms k 1\r\n1\r\n", "ms k 1\r\n2\r\n", false), "HD\r\nVA 1\r\n2\r\n");
}

TEST_F(ClosedConnectionsTest, WriteThatMayHaveTimedOutInALongPauseRestoresNoValue) {
  for (const auto& [request, replies] :
       std::map<std::string, std::string>{{"set k 0 0 1\r\n2\r\n", "NOT_STORED\r\nEN\r\n"},
                                          {"replace k 0 0 1\r\n2\r\n", "NOT_STORED\r\nEN\r\n"},
                                          {"append k 0 0 1\r\n2\r\n", "NOT_STORED\r\nEN\r\n"},
                                          {"incr k 1\r\n", "NOT_FOUND\r\nEN\r\n"},
                                          {"ms k 1 q\r\n2\r\nmn\r\n", "NS\r\nMN\r\nEN\r\n"},
                                          {"add k 0 0 1\r\n2\r\n", "NOT_STORED\r\nVA 1\r\n1\r\n"}}) {
    EXPECT_EQ(run_round("ms k 1\r\n1\r\n", request, true), replies);
  }
  EXPECT_EQ(run_round("ms k 1\r\n1\r\n", "ms k 30000\r\n" + std::string(30'000, 'v') + "\r\nmn\r\n", true),
            "NS\r\nMN\r\nEN\r\n");
  EXPECT_EQ(run_round("md k\r\n", "add k 0 0 1\r\n2\r\n", true), "NOT_STORED\r\nEN\r\n");
}

TEST_F(ClosedConnectionsTest, LongPauseDeletesNoKeyOfAClientThatAwaitsNoReply) {
  EXPECT_EQ(run_round("ms k 1\r\n1\r\n", "set k 0 0 1 noreply\r\n2\r\n", true), "VA 1\r\n2\r\n");
  EXPECT_EQ(run_round("ms k 1\r\n1\r\n", "ms k 1\r\n2\r\nquit\r\n", true), "HD\r\nVA 1\r\n2\r\n");
}

TEST_F(ClosedConnectionsTest, LongPauseDeletesNoKeyForUpdatesOrCasTokens) {
  EXPECT_EQ(run_round("incr k 1\r\n", "incr k 1\r\n", true), "2\r\nVA 1\r\n2\r\n");
  EXPECT_EQ(run_round("ms k 1 E9\r\n1\r\n", "cas k 0 0 1 9\r\n2\r\n", true), "STORED\r\nVA 1\r\n2\r\n");
  EXPECT_EQ(run_round("ms k 1 E9\r\n1\r\n", "ms k 1 C7 I\r\n2\r\n", true), "HD\r\nVA 1 X W\r\n2\r\n");
}

class DelayedWriteTest : public AbandonedWriteTest {
 protected:
  // `newer_requests` run while a connection is idle. `late_requests` then arrive on it, by default with its
  // close. Returns their replies, and then that of a get of "k".
  std::string send_after_idle_time(const std::string& newer_requests, const std::string& late_requests,
                                   milliseconds idle_time = milliseconds(200), bool has_peer_closed = true) {
    SessionClient late(&current_);
    harness_.advance_time(milliseconds(1));
    late.send_request("ms k 1\r\n0\r\n");
    harness_.advance_time(idle_time / 2);
    current_.send_request(newer_requests);
    harness_.advance_time(idle_time / 2);
    if (has_peer_closed) late.close_connection();
    const std::string replies = late.send_request(late_requests);
    return replies + current_.send_request("mg k v\r\n");
  }
};

TEST_F(DelayedWriteTest, SetThatArrivesWithTheCloseRestoresNoValue) {
  for (const std::string request :
       {"ms k 1\r\n2\r\n", "md k\r\n", "flush_all\r\n", "incr k 1\r\n", "append k 0 0 1\r\n2\r\n"}) {
    EXPECT_EQ(send_after_idle_time(request, "set k 0 0 1\r\n1\r\n"), "NOT_STORED\r\nEN\r\n") << request;
  }
  EXPECT_EQ(send_after_idle_time("ms k 1\r\n2\r\n", "ms k 30000\r\n" + std::string(30'000, 'v') + "\r\n"),
            "NS\r\nEN\r\n");
  EXPECT_EQ(current_.get_tenant().get_connection_counters().abandoned_writes, 6);
}

TEST_F(DelayedWriteTest, WritesOfOtherKeysChangeNothing) {
  std::string requests;
  for (int index = 0; index < 450'000; ++index) requests += "md other" + std::to_string(index) + " q\r\n";
  for (int index = 0; index < 1000; ++index) requests += "ms other" + std::to_string(index) + " 0 q\r\n\r\n";
  EXPECT_EQ(send_after_idle_time(requests, "ms k 1\r\n1\r\n"), "HD\r\nVA 1\r\n1\r\n");
  EXPECT_EQ(send_after_idle_time("ms k 1\r\n2\r\n" + requests, "ms k 1\r\n1\r\n"), "NS\r\nEN\r\n");
}

TEST_F(DelayedWriteTest, ReadsAndFailedWritesChangeNothing) {
  EXPECT_EQ(send_after_idle_time("mg k\r\ntouch k 100\r\nadd k 0 0 1\r\n2\r\ncas k 0 0 1 1\r\n2\r\n",
                                 "ms k 1\r\n1\r\n"),
            "HD\r\nVA 1\r\n1\r\n");
}

TEST_F(DelayedWriteTest, EveryOtherShapeIsStored) {
  const std::string newer = "ms k 1\r\n2\r\n";
  for (const auto& [request, replies] :
       std::map<std::string, std::string>{{"set k 0 0 1 noreply\r\n1\r\n", "VA 1\r\n1\r\n"},
                                          {"ms k 1\r\n1\r\nquit\r\n", "HD\r\nVA 1\r\n1\r\n"},
                                          {"ms k 1\r\n1\r\nms j 1\r\n1\r\n", "HD\r\nHD\r\nVA 1\r\n1\r\n"},
                                          {"ms j 1\r\n1\r\nms k 1\r\n1\r\n", "HD\r\nHD\r\nVA 1\r\n1\r\n"},
                                          {"ms k 1 C1 I\r\n1\r\n", "HD\r\nVA 1 X W\r\n1\r\n"},
                                          {"incr k 1\r\n", "3\r\nVA 1\r\n3\r\n"}}) {
    EXPECT_EQ(send_after_idle_time(newer, request), replies) << request;
  }
  EXPECT_EQ(send_after_idle_time(newer, "ms k 1\r\n1\r\n", milliseconds(40)), "HD\r\nVA 1\r\n1\r\n");
  EXPECT_EQ(send_after_idle_time(newer, "ms k 1\r\n1\r\n", milliseconds(200), false), "HD\r\nVA 1\r\n1\r\n");
  late_.close_connection();
  EXPECT_EQ(late_.send_request("ms k 1\r\n3\r\nmg k v\r\n"), "HD\r\nVA 1\r\n3\r\n");
}

TEST_F(DelayedWriteTest, OwnBurstOfWritesIsNotNewer) {
  std::string requests;
  for (int index = 0; index < 20'000; ++index)
    requests += "ms " + std::to_string(index % 500) + " 0 q\r\n\r\n";
  late_.send_request(requests + "ms k 1\r\n0\r\n");
  harness_.advance_time(milliseconds(200));
  late_.close_connection();
  EXPECT_EQ(late_.send_request("ms k 1\r\n1\r\n"), "HD\r\n");
}

}  // namespace
}  // namespace memtide
