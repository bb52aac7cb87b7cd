// Writes that are executed after a write of their key that may have been sent later.
#include <gtest/gtest-spi.h>

#include <map>
#include <random>

#include "tests/frontend/session_client.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

using Overlap = WriteHistory::Overlap;

// The first requests of `late_` have arrived before any of `current_`.
class AbandonedWriteTest : public testing::Test {
 protected:
  AbandonedWriteTest() { late_.record_arrival(); }

  CacheHarness harness_{{}};
  SessionClient current_{harness_};
  SessionClient late_{&current_};
};

TEST_F(AbandonedWriteTest, EveryWriteOfAValueInvalidatesAnOvertakenKey) {
  late_.close_connection();
  for (const auto& [request, reply] :
       std::map<std::string, std::string>{{"set k 0 0 1\r\n1\r\n", "NOT_STORED\r\n"},
                                          {"replace k 0 0 1\r\n1\r\n", "NOT_STORED\r\n"},
                                          {"append k 0 0 1\r\n1\r\n", "NOT_STORED\r\n"},
                                          {"incr k 1\r\n", "NOT_FOUND\r\n"},
                                          {"md k x\r\n", "NF\r\n"}}) {
    late_.record_arrival();
    current_.send_request("set k 0 0 1\r\n2\r\n");
    EXPECT_EQ(late_.send_request(request + "mg k\r\n"), reply + "EN\r\n");
  }
}

TEST_F(AbandonedWriteTest, MutationsThatStoreNothingOvertakeToo) {
  late_.close_connection();
  current_.send_request("delete a\r\nreplace b 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("ms a 1 q\r\n1\r\nms b 1 q\r\n1\r\nms c 1 q\r\n1\r\nmg a\r\nmg b\r\nmg c\r\n"),
            "NS\r\nNS\r\nEN\r\nEN\r\nHD\r\n");
  late_.record_arrival();
  current_.send_request("flush_all\r\n");
  EXPECT_EQ(late_.send_request("ms d 1\r\n1\r\nmg d\r\n"), "NS\r\nEN\r\n");
}

TEST_F(AbandonedWriteTest, FailedPreconditionKeepsTheNewerValue) {
  late_.close_connection();
  current_.send_request("add lock 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("add lock 0 0 1\r\n1\r\nmg lock v\r\n"), "NOT_STORED\r\nVA 1\r\n2\r\n");
}

TEST_F(AbandonedWriteTest, FailedCommandsOvertakeNothing) {
  current_.send_request("ms a 1\r\nx\r\n");
  SessionClient closed(&current_);
  closed.record_arrival();
  closed.close_connection();
  current_.send_request(
      "add a 0 0 1\r\n1\r\ncas a 0 0 1 1\r\n1\r\nincr a 1\r\ncas b 0 0 1 1\r\n1\r\nincr b 1\r\nappend b 0 0 "
      "1\r\n1\r\n");
  EXPECT_EQ(closed.send_request("ms a 1\r\ny\r\nms b 1\r\nz\r\nmg a v\r\nmg b v\r\n"),
            "HD\r\nHD\r\nVA 1\r\ny\r\nVA 1\r\nz\r\n");
}

TEST_F(AbandonedWriteTest, AutovivifyThatHitsThePendingMarkerOvertakesNothing) {
  current_.send_request("ms k 8\r\n" + std::string(kPendingMarker) + "\r\n");
  SessionClient closed(&current_);
  closed.record_arrival();
  closed.close_connection();
  EXPECT_EQ(current_.send_request("mg k N30\r\n"), "HD\r\n");
  EXPECT_EQ(closed.send_request("ms k 1 q\r\n1\r\nmg k v\r\n"), "VA 1\r\n1\r\n");
}

TEST_F(AbandonedWriteTest, OpenConnectionStoresAnOvertakenWrite) {
  current_.send_request("set k 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("set k 0 0 1\r\n1\r\nmg k v\r\n"), "STORED\r\nVA 1\r\n1\r\n");
}

TEST_F(AbandonedWriteTest, RefusedSetSkipsItsUnreadValue) {
  late_.close_connection();
  current_.send_request("set k 0 0 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("ms k 12000\r\n" + std::string(12'000, 'v') + "\r\nmg k\r\n", 100, true),
            "NS\r\nEN\r\n");
}

TEST_F(AbandonedWriteTest, OwnEarlierWriteOfTheKeyHidesNoNewerOne) {
  late_.close_connection();
  current_.send_request("ms k 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("md k\r\nms k 1\r\n1\r\nms k 1\r\n1\r\nmg k\r\n"), "HD\r\nNS\r\nNS\r\nEN\r\n");
}

TEST_F(AbandonedWriteTest, OwnAndEarlierWritesOvertakeNothing) {
  SessionClient closed(&current_);
  closed.close_connection();
  current_.send_request("ms k 1\r\n0\r\n");
  closed.record_arrival();
  EXPECT_EQ(closed.send_request("flush_all\r\nms k 1\r\n1\r\nmd k\r\nms k 1\r\n2\r\nma k\r\nmg k v\r\n"),
            "OK\r\nHD\r\nHD\r\nHD\r\nHD\r\nVA 1\r\n3\r\n");
}

TEST_F(AbandonedWriteTest, RequestIsDatedByItsFirstByte) {
  late_.send_request("ms a 2\r\n1");
  current_.send_request("ms a 1\r\n2\r\nms b 1\r\n2\r\n");
  late_.record_arrival();
  late_.close_connection();
  EXPECT_EQ(late_.send_request("1\r\nms b 1\r\n3\r\nmg a\r\nmg b v\r\n"), "NS\r\nHD\r\nEN\r\nVA 1\r\n3\r\n");
}

TEST_F(AbandonedWriteTest, StoreThatAsksForAReplyIsDatedByThePreviousRequest) {
  SessionClient closed(&current_);
  closed.close_connection();
  const PollNumber previous_poll = closed.get_next_poll();
  current_.send_request("ms a 1\r\n2\r\nms b 1\r\n2\r\n");
  closed.record_arrival({.poll = closed.get_next_poll(), .previous_request_poll = previous_poll});
  EXPECT_EQ(closed.send_request(
                "md a\r\nms a 1\r\n1\r\nms b 1 q\r\n3\r\nms b 1 q\r\n4\r\nms c 1\r\n1\r\nmg a\r\nmg b v\r\n"),
            "HD\r\nNS\r\nHD\r\nEN\r\nVA 1\r\n4\r\n");
}

TEST_F(AbandonedWriteTest, DelayedConcatenationCreatesNoOvertakenItem) {
  SessionClient closed(&current_);
  closed.close_connection();
  const PollNumber previous_poll = closed.get_next_poll();
  current_.send_request("md a\r\nmd b\r\nmd c\r\nms d 1\r\n2\r\nms e 1 MA N0\r\n2\r\n");
  closed.record_arrival({.poll = closed.get_next_poll(), .previous_request_poll = previous_poll});
  EXPECT_EQ(closed.send_request("ms a 1 MA N0\r\n1\r\nms b 1 MP N0\r\n1\r\nmg a\r\nmg b\r\n"),
            "NS\r\nNS\r\nEN\r\nEN\r\n");
  EXPECT_EQ(closed.send_request("ms c 1 MA N0 q\r\n1\r\nms d 1 MA N0\r\n1\r\nms e 1 MA N0\r\n1\r\n"
                                "ms f 1 MA N0\r\n1\r\nmg c v\r\nmg d v\r\nmg e v\r\nmg f v\r\n"),
            "HD\r\nHD\r\nHD\r\nVA 1\r\n1\r\nVA 2\r\n21\r\nVA 2\r\n21\r\nVA 1\r\n1\r\n");
}

class DelayedWriteTest : public AbandonedWriteTest {
 protected:
  // Returns the date of a request that arrives after `requests` and `key_count` other keys, on a connection
  // that was idle meanwhile.
  Arrival write_during_pause(const std::string& requests, int key_count) {
    const PollNumber previous_poll = late_.get_next_poll();
    current_.send_request(requests);
    write_other_keys(current_, key_count);
    return {.poll = late_.get_next_poll(), .previous_request_poll = previous_poll};
  }

  void write_other_keys(SessionClient& client, int key_count) {
    std::string deletes;
    for (int index = 1; index <= key_count; ++index) {
      deletes += "delete other" + std::to_string(index) + " noreply\r\n";
      if (index % 5000 != 0) continue;
      client.record_arrival();
      client.send_request(std::exchange(deletes, {}));
      ArrivalMonitor& monitor = late_.get_arrival_monitor();
      const PollNumber poll = monitor.get_next_poll();
      EXPECT_TRUE(wait_until(
          [&] { return monitor.poll_sockets() > 0 && monitor.get_oldest_pending_poll() >= poll; }));
    }
  }
};

TEST_F(DelayedWriteTest, RetiredKeyOvertakesAndOtherKeysAreStored) {
  late_.send_request("ms own 1\r\n0\r\n");
  late_.record_arrival(write_during_pause("ms a 1\r\n2\r\nms b 1 ME\r\n2\r\n", 100'000));
  late_.close_connection();
  EXPECT_EQ(
      late_.send_request("ms a 1\r\n1\r\nms b 1\r\n1\r\nms own 1\r\n1\r\nms c 1\r\n1\r\nmg a\r\nmg b\r\n"),
      "NS\r\nNS\r\nHD\r\nHD\r\nEN\r\nEN\r\n");
}

TEST_F(DelayedWriteTest, DroppedKeyOvertakesOnlyAClosedStoreThatAsksForAReply) {
  const Arrival arrival = write_during_pause("ms a 1\r\n2\r\nms b 1\r\n2\r\nms c 1\r\n2\r\n", 450'000);
  late_.record_arrival(arrival);
  EXPECT_EQ(late_.send_request("ms c 1\r\n1\r\n"), "HD\r\n");
  late_.close_connection();
  late_.record_arrival(arrival);
  EXPECT_EQ(late_.send_request("ms a 1\r\n1\r\nms b 1 q\r\n1\r\nmg a\r\nmg b v\r\n"),
            "NS\r\nEN\r\nVA 1\r\n1\r\n");
}

// A stream whose reads all end within a request keeps the poll of its last complete batch.
TEST_F(DelayedWriteTest, OwnRetiredWriteOvertakesNothingAndHidesNoOtherWrite) {
  const PollNumber previous_poll = late_.get_next_poll();
  current_.send_request("ms before 1\r\n2\r\n");
  late_.record_arrival({.poll = late_.get_next_poll(), .previous_request_poll = previous_poll});
  late_.send_request("ms own 1\r\n0\r\nms before 1\r\n0\r\nms after 1\r\n0\r\n");
  current_.send_request("ms after 1\r\n2\r\n");
  write_other_keys(current_, 100'000);
  late_.close_connection();
  late_.record_arrival({.poll = late_.get_next_poll(), .previous_request_poll = previous_poll});
  EXPECT_EQ(late_.send_request("ms own 1\r\n1\r\nms before 1\r\n1\r\nms after 1\r\n1\r\n"),
            "HD\r\nNS\r\nNS\r\n");
}

TEST_F(DelayedWriteTest, OwnDroppedWritesOvertakeNothing) {
  const PollNumber previous_poll = late_.get_next_poll();
  write_other_keys(late_, 450'000);
  late_.close_connection();
  late_.record_arrival({.poll = late_.get_next_poll(), .previous_request_poll = previous_poll});
  EXPECT_EQ(late_.send_request("ms other1 1\r\n1\r\nms own 1\r\n1\r\n"), "HD\r\nHD\r\n");
}

TEST_F(DelayedWriteTest, UnwrittenKeyIsStoredAfterManyOtherWrites) {
  late_.record_arrival(write_during_pause("mn\r\n", 450'000));
  late_.close_connection();
  // Open: the keys of the dropped writes are unknown, so each of them may be `own`.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_.send_request("ms own 1\r\n1\r\n"), "HD\r\n"), "NS");
}

TEST(RetiredWritesTest, RetentionTimeCountsFromTheWritesAndNotFromTheirRetirement) {
  RecentPolls polls;
  std::vector<RetiredWrites::Write> writes;
  const TimePoint start_time = Clock::now();
  for (uint32_t poll = 1; poll <= 5000; ++poll) {
    EXPECT_EQ(polls.add_poll(poll, start_time + std::chrono::milliseconds(poll)), 1U);
    writes.push_back({poll, poll});
  }
  RetiredWrites retired;
  TimePoint now = start_time + RetiredWrites::kRetentionTime;
  retired.add_writes(writes, 8 * kKiB, now);
  EXPECT_TRUE(retired.may_contain_write(9999, 1, now, polls.add_poll(5001, now)));
  now += std::chrono::seconds(3);
  EXPECT_TRUE(retired.may_contain_write(9999, 1, now, polls.add_poll(5002, now)));
  now += std::chrono::seconds(3);
  EXPECT_FALSE(retired.may_contain_write(9999, 1, now, polls.add_poll(5003, now)));
  EXPECT_TRUE(retired.may_contain_write(4600, 1, now, polls.add_poll(5004, now)));
}

TEST(RetiredWritesTest, RepeatedWritesOfFewKeysDropNoKey) {
  constexpr uint32_t kKeyCount = 350;
  RetiredWrites retired;
  const TimePoint now = Clock::now();
  std::vector<RetiredWrites::Write> writes{{9998, 1}};
  PollNumber poll = 0;
  while (poll < PollNumber{100} * kKeyCount) {
    ++poll;
    writes.push_back({static_cast<uint32_t>(poll % kKeyCount), poll});
    if (poll % 140 != 0) continue;
    retired.add_writes(writes, 8 * kKiB, now);
    writes.clear();
    ASSERT_LE(retired.get_byte_count(), 8 * kKiB);
  }
  EXPECT_FALSE(retired.may_contain_write(9999, 1, now));
  EXPECT_TRUE(retired.may_contain_write(9998, 1, now));
  for (PollNumber last_poll = poll - kKeyCount + 1; last_poll <= poll; ++last_poll) {
    EXPECT_TRUE(retired.may_contain_write(last_poll % kKeyCount, last_poll, now));
    EXPECT_FALSE(retired.may_contain_write(last_poll % kKeyCount, last_poll + 1, now));
  }
}

// Expected to fail: n180. The merged write has the later poll and no writer.
TEST(RetiredWritesTest, WriteBeforeAConnectionDoesNotOvertakeItsRepeatedWrite) {
  constexpr uint32_t kKeyCount = 600;
  constexpr uint32_t kSecondDescriptor = 6;
  RetiredWrites retired;
  const TimePoint now = Clock::now();
  PollNumber poll = 0;
  for (const uint32_t descriptor : {5U, kSecondDescriptor}) {
    std::vector<RetiredWrites::Write> writes;
    writes.reserve(kKeyCount);
    for (uint32_t key = 0; key < kKeyCount; ++key) writes.push_back({key, ++poll, descriptor});
    retired.add_writes(writes, 8 * kKiB, now);
  }
  EXPECT_NONFATAL_FAILURE(
      EXPECT_FALSE(retired.may_contain_write(kKeyCount - 1, kKeyCount + 1, now, 0, kSecondDescriptor)),
      "may_contain_write");
}

TEST(RetiredWritesTest, NoWriteOfAnotherConnectionIsForgotten) {
  std::mt19937_64 random(1);
  const TimePoint now = Clock::now();
  for (const uint32_t key_count : {300, 3000}) {
    for (const PollNumber max_poll_step : {2, 100'000}) {
      RetiredWrites retired;
      std::vector<RetiredWrites::Write> all_writes;
      PollNumber poll = 1;
      for (int batch = 0; batch < 30; ++batch) {
        std::vector<RetiredWrites::Write> writes(140);
        for (RetiredWrites::Write& write : writes) {
          poll += random() % max_poll_step;
          write = {static_cast<uint32_t>(random() % key_count), poll, random() % 20 == 0 ? 65'541U : 5U};
          all_writes.push_back(write);
        }
        retired.add_writes(writes, 8 * kKiB, now);
      }
      for (const RetiredWrites::Write& write : all_writes) {
        ASSERT_TRUE(
            retired.may_contain_write(write.key, write.poll, now, 0, write.descriptor == 5 ? 65'541 : 5));
      }
    }
  }
}

TEST(RetiredWritesTest, DroppedWritesMatterOnlyUpToTheirPollAndForTheRetentionTime) {
  RetiredWrites retired;
  std::vector<RetiredWrites::Write> writes;
  for (uint32_t key = 5000; key > 0; --key) writes.push_back({key, key});
  const TimePoint now = Clock::now();
  retired.add_writes(writes, 8 * kKiB, now);
  EXPECT_LE(retired.get_byte_count(), 8 * kKiB);
  EXPECT_TRUE(retired.may_contain_write(4600, 4600, now));
  EXPECT_FALSE(retired.may_contain_write(4600, 4601, now));
  EXPECT_FALSE(retired.may_contain_write(9999, 4500, now));
  EXPECT_TRUE(retired.may_contain_write(9999, 3000, now));
  const TimePoint end = now + RetiredWrites::kRetentionTime;
  EXPECT_FALSE(retired.may_contain_write(9999, 3000, end));
  retired.add_writes({}, 8 * kKiB, end);
  EXPECT_EQ(retired.get_byte_count(), 0);
}

TEST_F(AbandonedWriteTest, RacingUpdatesAndTouchesAllApply) {
  late_.close_connection();
  current_.send_request("add k 0 0 1\r\n1\r\nincr k 1\r\nappend k 0 0 1\r\n0\r\ngat 100 k\r\n");
  EXPECT_EQ(late_.send_request("incr k 1\r\nappend k 0 0 1\r\n5\r\ntouch k 200\r\ngat 300 k\r\n"),
            "21\r\nSTORED\r\nTOUCHED\r\nVALUE k 0 3\r\n215\r\nEND\r\n");
}

TEST_F(AbandonedWriteTest, UpdateOvertakesASetAndTouchDoesNot) {
  SessionClient closed(&current_);
  closed.close_connection();
  current_.send_request("ms a 1\r\n1\r\nms b 1\r\n1\r\n");
  closed.record_arrival();
  current_.send_request("incr a 1\r\ntouch b 100\r\ngat 100 b\r\n");
  EXPECT_EQ(closed.send_request("ms a 1\r\n7\r\nms b 1\r\n7\r\nmg a\r\nmg b v\r\n"),
            "NS\r\nHD\r\nEN\r\nVA 1\r\n7\r\n");
}

TEST_F(AbandonedWriteTest, OvertakenAddIsNotStoredAndBlocksNoOtherAdd) {
  late_.close_connection();
  current_.send_request("delete lock\r\n");
  SessionClient second(&current_);
  second.record_arrival();
  second.close_connection();
  EXPECT_EQ(late_.send_request("add lock 0 0 1\r\n1\r\n"), "NOT_STORED\r\n");
  EXPECT_EQ(second.send_request("add lock 0 0 1\r\n2\r\nmg lock v\r\n"), "STORED\r\nVA 1\r\n2\r\n");
}

TEST_F(AbandonedWriteTest, GetOvertakesASetOnlyIfItCreatesTheItem) {
  current_.send_request("ms b 1\r\n0\r\n");
  late_.send_request("mn\r\n");
  late_.record_arrival();
  late_.close_connection();
  EXPECT_EQ(current_.send_request("mg a N30\r\nmg b N30\r\n"), "HD W\r\nHD\r\n");
  EXPECT_EQ(late_.send_request("ms a 1 q\r\n1\r\nms b 1 q\r\n1\r\nmg a\r\nmg b v\r\n"),
            "NS\r\nEN\r\nVA 1\r\n1\r\n");
}

TEST_F(AbandonedWriteTest, RefusedUpdateOvertakesASetButNoUpdate) {
  late_.close_connection();
  current_.send_request("ms a 1\r\n0\r\nms b 1\r\n0\r\n");
  SessionClient second(&current_);
  second.record_arrival();
  second.close_connection();
  EXPECT_EQ(late_.send_request("ma a N0\r\nma b N0\r\n"), "NF\r\nNF\r\n");
  EXPECT_EQ(second.send_request("ma a N0 J5 v\r\nms b 1\r\n7\r\n"), "VA 1\r\n5\r\nNS\r\n");
}

TEST_F(AbandonedWriteTest, MissedIncrementOvertakesNoAdd) {
  late_.close_connection();
  current_.send_request("incr k 1\r\n");
  EXPECT_EQ(late_.send_request("incr k 1\r\nadd k 0 0 1\r\n1\r\n"), "NOT_FOUND\r\nSTORED\r\n");
}

TEST_F(AbandonedWriteTest, CasWithTheCurrentTokenIsStored) {
  late_.close_connection();
  current_.send_request("ms k 1 E7\r\n2\r\n");
  EXPECT_EQ(late_.send_request("cas k 0 0 1 7\r\n3\r\n"), "STORED\r\n");
}

TEST_F(AbandonedWriteTest, DelayedFlushOvertakesOnlyOnceItIsDue) {
  late_.close_connection();
  current_.send_request("flush_all 10\r\n");
  EXPECT_EQ(late_.send_request("ms a 1\r\n1\r\nmg a\r\n"), "HD\r\nHD\r\n");
  late_.record_arrival();
  harness_.advance_time(std::chrono::seconds(11));
  EXPECT_EQ(late_.send_request("ms b 1\r\n1\r\nmg b\r\n"), "NS\r\nEN\r\n");
  late_.record_arrival();
  EXPECT_EQ(late_.send_request("ms b 1\r\n1\r\nmg b\r\n"), "HD\r\nHD\r\n");
}

// A monitor without sockets reports no pending request.
// The connection `late_` stays open, and its requests wait behind a touch of a borrowed item.
class WriteBehindALenderTest : public testing::Test {
 protected:
  // Returns the replies to `requests`. `newer_requests` are executed during the wait.
  std::string send_behind_touch(const std::string& requests, const std::string& newer_requests,
                                std::chrono::milliseconds wait_time = std::chrono::milliseconds(200)) {
    current_.send_request("ms borrowed 1\r\n1\r\n");
    demote_all_items(harness_);
    late_.record_arrival();
    late_.delay_next_read(wait_time);
    late_.append_input("touch borrowed 0 noreply\r\n");
    EXPECT_EQ(late_.run_turn(), "");
    current_.send_request(newer_requests);
    return late_.send_request(requests);
  }

  CacheHarness harness_{kTieredCache};
  SessionClient current_{harness_};
  SessionClient late_{&current_};
};

TEST_F(WriteBehindALenderTest, OvertakenValueIsNeverServed) {
  for (const auto& [request, reply] :
       std::map<std::string, std::string>{{"set k 0 0 1\r\n1\r\n", "STORED\r\n"},
                                          {"replace k 0 100 1 noreply\r\n1\r\n", ""},
                                          {"md k q\r\nms k 1 T100\r\n1\r\nms k 1\r\n1\r\n", "HD\r\nHD\r\n"},
                                          {"ms k 30000\r\n" + std::string(30'000, 'v') + "\r\n", "HD\r\n"}}) {
    EXPECT_EQ(send_behind_touch(request + "mg k\r\n", "ms k 1\r\n2\r\n"), reply + "EN\r\n");
    late_.record_arrival();
    EXPECT_EQ(late_.send_request("ms k 1\r\n3\r\nmg k v\r\n"), "HD\r\nVA 1\r\n3\r\n");
  }
}

// Expected to fail: n179. Only a read that has timed out counts as a wait.
TEST_F(WriteBehindALenderTest, OvertakenValueBehindAnUnmarkedWaitIsNeverServed) {
  current_.send_request("ms borrowed 1\r\n1\r\n");
  demote_all_items(harness_);
  late_.record_arrival();
  late_.delay_next_read(std::chrono::milliseconds(120), false);
  late_.append_input("touch borrowed 0 noreply\r\n");
  EXPECT_EQ(late_.run_turn(), "");
  current_.send_request("ms k 1\r\n2\r\n");
  const std::string replies = late_.send_request("ms k 1 q\r\n1\r\nmg k v\r\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(replies, "VA 1\r\n1\r\n"), "VA 1");
}

TEST_F(WriteBehindALenderTest, OvertakenValueThatArrivesInPartsIsNeverServed) {
  for (const size_t value_bytes : {10, 30'000}) {
    EXPECT_EQ(send_behind_touch("ms k " + std::to_string(value_bytes) + "\r\nv", "ms k 1\r\n2\r\n"), "");
    harness_.advance_time(std::chrono::milliseconds(100));
    EXPECT_EQ(late_.send_request(std::string(value_bytes - 1, 'v') + "\r\nmg k\r\n", 1000), "HD\r\nEN\r\n");
  }
}

// Requests without a record_arrival keep the date of the touch, as those that a receive window holds back do.
TEST_F(WriteBehindALenderTest, OvertakenValueInAHeldBackPipelineIsNeverServed) {
  EXPECT_EQ(send_behind_touch("ms a 1 q\r\n", "ms k 1\r\n2\r\n"), "");
  for (int index = 0; index < 10; ++index) EXPECT_EQ(late_.send_request("1\r\nms a 1 q\r\n"), "");
  EXPECT_EQ(late_.send_request("1\r\n"), "");
  EXPECT_EQ(late_.send_request("ms k 1\r\n1\r\nmg k\r\nmg a\r\n"), "HD\r\nEN\r\nHD\r\n");
}

TEST_F(WriteBehindALenderTest, WriteThatArrivesAfterTheWaitKeepsItsValue) {
  send_behind_touch("", "ms k 1\r\n2\r\n");
  late_.run_turn();
  late_.record_arrival();
  current_.send_request("ms k 1\r\n2\r\n");
  EXPECT_EQ(late_.send_request("ms k 1\r\n3\r\nmg k v\r\n"), "HD\r\nVA 1\r\n3\r\n");
}

TEST_F(WriteBehindALenderTest, OvertakenValueIsNeverServedAfterPausesBetweenRequests) {
  for (const std::string request : {"ms a 1 q\r\n1\r\n", "ms a 1\r\n1\r\n"}) {
    send_behind_touch(request, "ms k 1\r\n2\r\n");
    for (int index = 0; index < 10; ++index) late_.send_request(request);
    EXPECT_EQ(late_.send_request("ms k 1 q\r\n1\r\nmg k\r\n"), "EN\r\n");
  }
}

TEST_F(WriteBehindALenderTest, BatchThatInheritsTheDateOfTheWaitKeepsItsValue) {
  send_behind_touch("mn\r\n", "ms k 1\r\n2\r\n");
  for (int index = 0; index < 2; ++index) EXPECT_EQ(late_.send_request("mn\r\n"), "MN\r\n");
  // Open: batches that follow a backlog without a gap look like the held-back pipeline of the previous test.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_.send_request("ms k 1 q\r\n3\r\nmg k\r\n"), "HD\r\n"), "EN");
}

TEST_F(WriteBehindALenderTest, LaterWriteThatSharesTheDateOfAWaitingRequestKeepsItsValue) {
  EXPECT_EQ(send_behind_touch("mn\r\n", "ms k 1\r\n1\r\n"), "MN\r\n");
  // Open: a write that joins `mn` in the socket after the other connection's reply has the date of `mn`.
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_.send_request("ms k 1 q\r\n2\r\nmg k\r\n"), "HD\r\n"), "EN");
}

// Expected to fail: n141. These are also the requests of the two handover tests below.
TEST_F(WriteBehindALenderTest, OvertakenValueBehindItsOwnRemovalIsNeverServed) {
  for (const std::string request : {"ms k 1 ME q\r\n1\r\n", "ms k 1 MA N0 q\r\n1\r\n"}) {
    for (const std::string removal : {"md k q\r\n", "ms k 1 q\r\n1\r\n"}) {
      const std::string replies = send_behind_touch(removal + request + "mg k v\r\n", "ms k 1\r\n2\r\n");
      EXPECT_NONFATAL_FAILURE(EXPECT_NE(replies, "VA 1\r\n1\r\n"), "VA 1");
    }
  }
}

// Expected to fail: n141.
TEST_F(WriteBehindALenderTest, OvertakenVivifyingAppendDoesNotRestoreADeletedKey) {
  const std::string replies = send_behind_touch("ms k 1 MA N0 q\r\n1\r\nmg k v\r\n", "md k\r\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(replies, "VA 1\r\n1\r\n"), "VA 1");
}

// A proxy's connection carries the first owner's delete and the second owner's add.
TEST_F(WriteBehindALenderTest, LockHasOneOwnerAfterAHandoverOnASharedConnection) {
  EXPECT_EQ(send_behind_touch("md lock\r\nms lock 1 ME\r\nB\r\n", "ms lock 1 ME\r\nA\r\n"), "HD\r\nHD\r\n");
  current_.record_arrival();
  EXPECT_EQ(current_.send_request("ms lock 1 ME\r\nC\r\nmg lock v\r\n"), "NS\r\nVA 1\r\nB\r\n");
}

// Expected to fail: n188. The second owner's replace shares the date of its connection's backlog.
TEST_F(WriteBehindALenderTest, LockHasOneOwnerAfterARenewalByReplace) {
  EXPECT_EQ(send_behind_touch("md lock\r\nms lock 1 ME\r\nB\r\n", "ms lock 1 ME\r\nA\r\n"), "HD\r\nHD\r\n");
  EXPECT_EQ(late_.send_request("replace lock 0 60 1\r\nB\r\n"), "STORED\r\n");
  current_.record_arrival();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(current_.send_request("ms lock 1 ME\r\nC\r\n"), "NS\r\n"), "HD");
}

TEST_F(WriteBehindALenderTest, LockHasOneOwnerAfterARenewalByTouch) {
  EXPECT_EQ(send_behind_touch("md lock\r\nms lock 1 ME\r\nB\r\n", "ms lock 1 ME\r\nA\r\n"), "HD\r\nHD\r\n");
  EXPECT_EQ(late_.send_request("touch lock 60\r\n"), "TOUCHED\r\n");
  current_.record_arrival();
  EXPECT_EQ(current_.send_request("ms lock 1 ME\r\nC\r\nmg lock v\r\n"), "NS\r\nVA 1\r\nB\r\n");
}

TEST_F(WriteBehindALenderTest, ListHasEachElementAfterAHandoverOnASharedConnection) {
  EXPECT_EQ(send_behind_touch("md list\r\nms list 1 MA N0\r\nB\r\n", "ms list 1 MA N0\r\nA\r\n"),
            "HD\r\nHD\r\n");
  current_.record_arrival();
  EXPECT_EQ(current_.send_request("ms list 1 MA N0\r\nC\r\nmg list v\r\n"), "HD\r\nVA 2\r\nBC\r\n");
}

TEST_F(WriteBehindALenderTest, OvertakenAddDoesNotRestoreADeletedKey) {
  const std::string replies = send_behind_touch("ms k 1 ME q\r\n1\r\nmg k v\r\n", "md k\r\n");
  // Open: these are also the requests of a client that takes a released lock, as in OtherWritesTakeEffect.
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(replies, "VA 1\r\n1\r\n"), "VA 1");
}

TEST_F(WriteBehindALenderTest, AddKeepsItsValue) {
  EXPECT_EQ(send_behind_touch("ms a 1 ME\r\n1\r\nmd b\r\nms b 1 ME\r\n1\r\nmg a\r\nmg b\r\n",
                              "ms a 1 ME\r\n2\r\nmd a\r\n"),
            "HD\r\nNF\r\nHD\r\nHD\r\nHD\r\n");
}

TEST_F(WriteBehindALenderTest, RacingVivifyingAppendsAllApply) {
  const std::string value(30'000, 'v');
  EXPECT_EQ(send_behind_touch("ms k 1 MA N0\r\n1\r\nms k 30000 MA N0\r\n" + value + "\r\nmg k s\r\n",
                              "ms k 1 MA N0\r\n2\r\n"),
            "HD\r\nHD\r\nHD s30002\r\n");
  late_.close_connection();
  EXPECT_EQ(send_behind_touch("ms j 1 MA N0\r\n1\r\nmg j v\r\n", "ms j 1 MA N0\r\n2\r\n"),
            "HD\r\nVA 2\r\n21\r\n");
  EXPECT_EQ(send_behind_touch("ms j 1 MA N0\r\n1\r\nmg j v\r\n", "ms j 1\r\n2\r\n"), "NS\r\nEN\r\n");
}

TEST_F(WriteBehindALenderTest, OtherWritesTakeEffect) {
  EXPECT_EQ(send_behind_touch("ms a 1\r\n1\r\nma n\r\nms n 1 MA\r\n0\r\nms lock 1 ME\r\n1\r\n"
                              "mg a v\r\nmg n v\r\nmg lock v\r\n",
                              "ms n 1\r\n2\r\nmd lock\r\n"),
            "HD\r\nHD\r\nHD\r\nHD\r\nVA 1\r\n1\r\nVA 2\r\n30\r\nVA 1\r\n1\r\n");
}

TEST_F(WriteBehindALenderTest, ShortWaitKeepsAnOvertakenValue) {
  EXPECT_EQ(send_behind_touch("ms k 1\r\n1\r\nmg k v\r\n", "ms k 1\r\n2\r\n", std::chrono::milliseconds(40)),
            "HD\r\nVA 1\r\n1\r\n");
}

TEST(WriteHistoryTest, DroppedKeyStillOvertakes) {
  ArrivalMonitor monitor;
  WriteHistory history(monitor);
  history.set_max_bytes(0);
  std::mt19937_64 random(1);
  std::vector<std::pair<uint64_t, PollNumber>> writes(200'000);
  for (auto& [hash, poll] : writes) {
    hash = random();
    poll = hash % 100 == 0 ? monitor.poll_sockets() : monitor.get_next_poll() - 1;
    history.record_write(hash, WriteKind::kReplacement, {.writer = {1, 0}, .poll = poll});
  }
  for (const auto& [hash, poll] : writes) {
    ASSERT_EQ(history.find_overlap(hash, WriteKind::kUpdate, {.writer = {2, 0}, .arrival = {poll}}),
              Overlap::kSinceArrival);
  }
  const WriteOrigin later{.writer = {2, 0}, .arrival = {monitor.get_next_poll(), 1}};
  EXPECT_EQ(history.find_overlap(random(), WriteKind::kReplacement, later), Overlap::kNone);
}

TEST(WriteHistoryTest, KeepsEveryKeyForAPendingRequest) {
  ArrivalMonitor monitor;
  WriteHistory history(monitor);
  history.set_max_bytes(4 * kMiB);  // Most keys are then in the filter.
  const PollNumber poll = monitor.poll_sockets();
  std::mt19937_64 random(1);
  for (int index = 0; index < 300'000; ++index)
    history.record_write(random(), WriteKind::kReplacement, {.writer = {1, 0}, .poll = poll});
  const WriteOrigin pending{.writer = {2, 0}, .arrival = {poll}};
  for (int index = 0; index < 10'000; ++index)
    ASSERT_EQ(history.find_overlap(random(), WriteKind::kReplacement, pending), Overlap::kNone);
  random.seed(1);
  for (int index = 0; index < 300'000; ++index)
    ASSERT_EQ(history.find_overlap(random(), WriteKind::kReplacement, pending), Overlap::kSinceArrival);
}

// Expected to fail: n127.
TEST(WriteHistoryTest, UnwrittenKeyIsNotOvertakenByAnOverloadedFilter) {
  ArrivalMonitor monitor;
  WriteHistory history(monitor);
  history.set_max_bytes(kMiB);
  const PollNumber poll = monitor.poll_sockets();
  std::mt19937_64 random(1);
  for (int index = 0; index < 400'000; ++index)
    history.record_write(random(), WriteKind::kReplacement, {.writer = {1, 0}, .poll = poll});
  const WriteOrigin pending{.writer = {2, 0}, .arrival = {poll}};
  int overtaken_count = 0;
  for (int index = 0; index < 10'000; ++index)
    overtaken_count +=
        history.find_overlap(random(), WriteKind::kReplacement, pending) != Overlap::kNone ? 1 : 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(overtaken_count, 0), "overtaken_count");
}

// Writes so many other keys under `poll` that the earlier ones move from the table to the filter.
void overflow_table(WriteHistory& history, PollNumber poll) {
  history.set_max_bytes(4 * kMiB);
  std::mt19937_64 random(1);
  for (int index = 0; index < 300'000; ++index)
    history.record_write(random(), WriteKind::kReplacement, {.writer = {9, 0}, .poll = poll});
}

// Expected to fail: n148. The filter has no writers.
TEST(WriteHistoryTest, OwnWriteInTheFilterOvertakesNothing) {
  ArrivalMonitor monitor;
  WriteHistory history(monitor);
  const PollNumber poll = monitor.poll_sockets();
  const WriteOrigin origin{.writer = {1, 0}, .arrival = {poll}, .poll = poll};
  history.record_write(7, WriteKind::kReplacement, origin);
  ASSERT_EQ(history.find_overlap(7, WriteKind::kReplacement, origin), Overlap::kNone);
  overflow_table(history, monitor.poll_sockets());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(history.find_overlap(7, WriteKind::kReplacement, origin), Overlap::kNone),
                          "find_overlap");
}

// Expected to fail: n148. The filter has only the latest poll of all of its keys.
TEST(WriteHistoryTest, EarlierWriteInTheFilterOvertakesNothing) {
  ArrivalMonitor monitor;
  WriteHistory history(monitor);
  history.record_write(7, WriteKind::kReplacement, {.writer = {2, 0}, .poll = monitor.poll_sockets()});
  const WriteOrigin origin{.writer = {1, 0}, .arrival = {monitor.get_next_poll()}};
  ASSERT_EQ(history.find_overlap(7, WriteKind::kReplacement, origin), Overlap::kNone);
  overflow_table(history, monitor.poll_sockets());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(history.find_overlap(7, WriteKind::kReplacement, origin), Overlap::kNone),
                          "find_overlap");
}

TEST(AgingFilterTest, OverlappingRequestsDoNotSaturateIt) {
  constexpr uint64_t kWindow = 10'000;  // Each key has a poll of its own.
  constexpr uint64_t kEnd = 30 * kWindow;
  AgingFilter filter;
  for (uint64_t key = kWindow + 1; key <= kEnd; ++key) {
    ASSERT_LT(filter.drop_old_keys(key - kWindow), key - kWindow);
    filter.add_key(key, key, key - kWindow, 80 * kWindow);
  }
  EXPECT_LE(filter.get_byte_count(), 10 * kWindow);
  int false_count = 0;
  for (uint64_t index = 0; index <= kWindow; ++index) {
    ASSERT_TRUE(filter.may_contain_key(kEnd - index, kEnd - index));
    false_count += filter.may_contain_key(kEnd + 1 + index, kEnd - kWindow) ? 1 : 0;
  }
  EXPECT_EQ(false_count, 0);
}

TEST(WriteHistoryTest, ReusedDescriptorIsAnotherWriter) {
  ArrivalMonitor monitor;
  WriteHistory history(monitor);
  const PollNumber poll = monitor.poll_sockets();
  history.record_write(7, WriteKind::kReplacement, {.writer = {5, poll}, .poll = poll});
  EXPECT_EQ(history.find_overlap(7, WriteKind::kReplacement, {.writer = {5, poll}, .arrival = {poll}}),
            Overlap::kNone);
  EXPECT_EQ(history.find_overlap(7, WriteKind::kReplacement, {.writer = {5, poll + 1}, .arrival = {poll}}),
            Overlap::kSinceArrival);
}

}  // namespace
}  // namespace memtide
