// Requests for an item whose lender does not answer.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

using std::chrono::seconds;

class LenderOutageTest : public testing::Test {
 protected:
  LenderOutageTest() {
    client_.send_request("ms k 1 F7 E5\r\n1\r\nms short 1 T10\r\n1\r\n");
    client_.send_request(fmt::format("ms large {} T10\r\n{}\r\n", large_value_.size(), large_value_));
    demote_all_items(harness_);
    start_outage();
  }

  void start_outage() {
    lender_.set_suspect(true);
    lender_.set_silent(true);
  }
  void end_outage() { lender_.set_suspect(false); }
  void delete_filler(size_t retained_interval) {
    for (size_t index = 1; index < kFillerCount; ++index) {
      if (index % retained_interval != 0) client_.send_request(fmt::format("delete filler:{}\r\n", index));
    }
  }
  // Moves all items to another lender.
  void evacuate_lender() {
    harness_.lease_pages(2, harness_.get_usage().remote_pages);
    harness_.get_cache().release_remote_pages(1, UINT32_MAX);
    harness_.finish_maintenance();
    start_outage();
  }

  const std::string large_value_ = std::string(30'000, 'v');
  CacheHarness harness_{kTieredCache};
  Lender& lender_ = harness_.get_lender(1);
  SessionClient client_{harness_};
};

TEST_F(LenderOutageTest, MutationsAskASuspectLenderUntilItIsSilent) {
  lender_.set_silent(false);
  EXPECT_EQ(client_.send_request("get k\r\nincr k 1\r\n"), "END\r\n2\r\n");
}

TEST_F(LenderOutageTest, GetsWaitLikeMutationsWhileTheLenderUpgrades) {
  lender_.set_upgrade_end_time(harness_.get_time() + seconds(3));
  EXPECT_EQ(client_.send_request("mg k v\r\n"), "EN\r\n") << "a silent lender is not awaited";
  lender_.set_silent(false);
  harness_.get_network().set_faults({.failure_rate = 1});
  client_.append_input("mg k v\r\n");
  for (int round = 0; round < 10; ++round) ASSERT_EQ(client_.run_turn(), "");
  harness_.get_network().set_faults({});
  EXPECT_EQ(client_.send_request("mg large v\r\n"), "VA 1\r\n1\r\nVA 30000\r\n" + large_value_ + "\r\n");
  harness_.advance_time(seconds(3));
  EXPECT_EQ(client_.send_request("mg short v\r\n"), "EN\r\n");
}

TEST_F(LenderOutageTest, MutationRepeatsFailedReads) {
  end_outage();
  harness_.get_network().set_faults({.failure_rate = 1});
  client_.append_input("incr k 1\r\n");
  for (int round = 0; round < 10; ++round) ASSERT_EQ(client_.run_turn(), "");
  harness_.get_network().set_faults({});
  EXPECT_EQ(client_.send_request("mn\r\n"), "2\r\nMN\r\n");
}

TEST_F(LenderOutageTest, RefusedCommandsKeepTheItem) {
  EXPECT_EQ(client_.send_request("get k\r\nadd k 0 0 1\r\nx\r\ncas k 0 0 1 5\r\nx\r\nmd k C5\r\nma k C5\r\n"),
            "END\r\nNOT_STORED\r\nEXISTS\r\nEX\r\nEX\r\n");
  EXPECT_EQ(client_.get_round_trip_count(), 0);
  end_outage();
  EXPECT_EQ(client_.send_request("mg k v t c\r\n"), "VA 1 t-1 c5\r\n1\r\n");
}

class InvalidationTest : public LenderOutageTest,
                         public testing::WithParamInterface<std::pair<std::string, std::string>> {};

INSTANTIATE_TEST_SUITE_P(, InvalidationTest,
                         testing::Values(std::pair("append k 0 0 1\r\nx\r\n", "NOT_STORED\r\n"),
                                         std::pair("prepend k 0 0 1\r\nx\r\n", "NOT_STORED\r\n"),
                                         std::pair("incr k 1\r\n", "NOT_FOUND\r\n"),
                                         std::pair("decr k 1\r\n", "NOT_FOUND\r\n"),
                                         std::pair("delete k\r\n", "DELETED\r\n")));

TEST_P(InvalidationTest, OldValueDoesNotReturn) {
  EXPECT_EQ(client_.send_request(GetParam().first), GetParam().second);
  end_outage();
  EXPECT_EQ(client_.send_request("mg k v\r\n"), "EN\r\n");
}

TEST_F(LenderOutageTest, MetaInvalidationsApplyAfterTheOutage) {
  EXPECT_EQ(client_.send_request("md k I\r\nmd short I T100 E9\r\nmg short T100\r\n"), "HD\r\nHD\r\nEN\r\n");
  end_outage();
  harness_.advance_time(seconds(20));
  evacuate_lender();
  EXPECT_EQ(client_.send_request("cas k 0 0 1 5\r\nx\r\nmg k v f t\r\nmg short c t\r\nmg short\r\n"),
            "EXISTS\r\nVA 1 f7 t-1 X W\r\n1\r\nHD c9 t80 X W\r\nHD Z X\r\n");
}

// Without a leased slot, the release brings the record home.
TEST_F(LenderOutageTest, AStaleMarkFollowsItsRecordHome) {
  EXPECT_EQ(client_.send_request("md k I E9\r\n"), "HD\r\n");
  end_outage();
  delete_filler(/*retained_interval=*/SIZE_MAX);
  harness_.get_cache().release_remote_pages(1, UINT32_MAX);
  harness_.finish_maintenance();
  ASSERT_EQ(harness_.get_usage().remote_pages, 0);
  EXPECT_EQ(client_.send_request("mg k v c\r\n"), "VA 1 c9 X W\r\n1\r\n");
}

// The deletes leave garbage around the record, so its segment is compacted into another leased slot.
TEST_F(LenderOutageTest, AStaleMarkFollowsARemoteCompaction) {
  EXPECT_EQ(client_.send_request("md k I E9\r\n"), "HD\r\n");
  end_outage();
  client_.send_request("delete large\r\n");
  delete_filler(/*retained_interval=*/4);
  const uint64_t demoted_bytes = harness_.get_counter(Counter::kDemotedBytes);
  harness_.advance_time(seconds(1));
  harness_.finish_maintenance();
  ASSERT_GT(harness_.get_counter(Counter::kDemotedBytes), demoted_bytes);
  EXPECT_EQ(client_.send_request("mg k v c\r\n"), "VA 1 c9 X W\r\n1\r\n");
}

TEST_F(LenderOutageTest, VivifyingGetElectsOneClient) {
  EXPECT_EQ(client_.send_request("mg k v N30\r\nmg k v N30\r\n"), "VA 0 W\r\n\r\nVA 0 Z\r\n\r\n");
  end_outage();
  EXPECT_EQ(client_.send_request("mg k v\r\n"), "VA 0 Z\r\n\r\n");
}

TEST_F(LenderOutageTest, NewExpiriesApplyAfterTheOutage) {
  EXPECT_EQ(client_.send_request("touch short 100\r\ngat 9 k\r\nmg large v T50\r\n"),
            "TOUCHED\r\nEND\r\nEN\r\n");
  harness_.advance_time(seconds(5));
  end_outage();
  EXPECT_EQ(client_.send_request("mg k t\r\n"), "HD t4\r\n");
  harness_.advance_time(seconds(15));
  evacuate_lender();
  EXPECT_EQ(client_.send_request("mg k t\r\nmg short t\r\nmg large t\r\n"), "EN\r\nHD t80\r\nHD t30\r\n");
}

TEST_F(LenderOutageTest, TouchDoesNotReviveAnExpiredItem) {
  EXPECT_EQ(client_.send_request("touch k 5\r\n"), "TOUCHED\r\n");
  harness_.advance_time(seconds(11));
  EXPECT_EQ(client_.send_request("touch short 100\r\ntouch k 100\r\nadd k 0 0 1\r\nx\r\n"),
            "NOT_FOUND\r\nNOT_FOUND\r\nSTORED\r\n");
  end_outage();
  EXPECT_EQ(client_.send_request("mg short\r\n"), "EN\r\n");
}

TEST_F(LenderOutageTest, AddStoresOnceTheItemHasExpiredAndNeverOverALiveOne) {
  const std::string adds = "add short 0 0 1\r\nx\r\nadd k 0 0 1\r\nx\r\n";
  lender_.set_long_outage();
  harness_.advance_time(seconds(9));
  EXPECT_EQ(client_.send_request(adds), "NOT_STORED\r\nNOT_STORED\r\n");
  harness_.advance_time(seconds(2));
  EXPECT_EQ(client_.send_request(adds), "STORED\r\nNOT_STORED\r\n");
}

TEST_F(LenderOutageTest, AddHonorsANewExpiry) {
  EXPECT_EQ(client_.send_request("touch short 100\r\n"), "TOUCHED\r\n");
  harness_.advance_time(seconds(11));
  EXPECT_EQ(client_.send_request("add short 0 0 1\r\nx\r\n"), "NOT_STORED\r\n");
}

TEST_F(LenderOutageTest, UpdatesCarryANewExpiryOverAndSetsClearIt) {
  client_.send_request("touch k 100\r\ntouch short 100\r\nset short 0 0 1\r\nx\r\n");
  end_outage();
  client_.send_request("incr k 1\r\n");
  demote_all_items(harness_);
  EXPECT_EQ(client_.send_request("mg k v t\r\nmg short t\r\n"), "VA 1 t100\r\n2\r\nHD t-1\r\n");
}

TEST_F(LenderOutageTest, ExpiryAppliesAlsoIfALenderThatIsNotSuspectMissesARead) {
  end_outage();
  harness_.get_network().set_faults({.failure_rate = 1});
  EXPECT_EQ(client_.send_request("gat 0 short\r\n"), "END\r\n");
  harness_.get_network().set_faults({});
  EXPECT_EQ(client_.send_request("mg short t\r\n"), "HD t-1\r\n");
}

TEST_F(LenderOutageTest, CommandsThatNeedNoRecordAreExactAndReadNothing) {
  for (const bool is_silent : {true, false}) {
    if (!is_silent) end_outage();
    EXPECT_EQ(client_.send_request("add k 0 0 1\r\nx\r\nms k 1 ME\r\nx\r\ntouch k 50\r\ntouch absent 50\r\n"),
              "NOT_STORED\r\nNS\r\nTOUCHED\r\nNOT_FOUND\r\n");
  }
  start_outage();
  harness_.advance_time(seconds(11));
  EXPECT_EQ(
      client_.send_request("mg k T70 t\r\nmg short T70\r\ndelete short\r\nreplace k 3 0 1\r\nx\r\nget k\r\n"),
      "HD t70\r\nEN\r\nNOT_FOUND\r\nSTORED\r\nVALUE k 3 1\r\nx\r\nEND\r\n");
  EXPECT_EQ(client_.get_round_trip_count(), 0);
}

TEST_F(LenderOutageTest, MetaTouchOfAStaleItemMissesAndLosesNoMark) {
  end_outage();
  client_.send_request("md k I\r\n");
  demote_all_items(harness_);
  start_outage();
  EXPECT_EQ(client_.send_request("mg k T70\r\n"), "EN\r\n");
  end_outage();
  EXPECT_EQ(client_.send_request("mg k t\r\nmg k T80\r\n"), "HD t70 X W\r\nHD Z X\r\n");
}

TEST_F(LenderOutageTest, RemovalOfAValueNeedsNoRecord) {
  EXPECT_EQ(client_.send_request("md k x\r\nmg k s\r\n"), "HD\r\nHD s0\r\n");
}

TEST_F(LenderOutageTest, BinaryTouchHasTheFlagsAndTheCasTokenOnlyIfTheLenderAnswers) {
  SessionClient client(harness_);
  const auto touch_item = [&] {
    const Packet request{.opcode = 0x1c, .extras = encode_big_endian(9, 4), .key = "k"};
    const Packet response = split_responses(client.send_request(request.encode_request())).at(0);
    return std::tuple(int{response.status}, response.extras, response.cas);
  };
  EXPECT_EQ(touch_item(), std::tuple(0, encode_big_endian(0, 4), uint64_t{0}));
  end_outage();
  EXPECT_EQ(touch_item(), std::tuple(0, encode_big_endian(7, 4), uint64_t{5}));
}

TEST_F(LenderOutageTest, AddStoresAfterTheMissOfADamagedItem) {
  end_outage();
  harness_.get_network().set_faults({.corruption_rate = 1});
  EXPECT_EQ(client_.send_request("get k\r\nadd k 0 0 1\r\nx\r\n"), "END\r\nSTORED\r\n");
}

TEST_F(LenderOutageTest, AddStoresAfterTheMissOfADamagedLargeValue) {
  end_outage();
  harness_.get_network().set_faults({.corruption_rate = 1});
  EXPECT_EQ(client_.send_request("get large\r\nadd large 0 0 1\r\nx\r\nmg large v\r\n"),
            "END\r\nSTORED\r\nVA 1\r\nx\r\n");
}

TEST_F(LenderOutageTest, AddKeepsALargeValueThatWasDamagedOnlyOnItsWayHome) {
  end_outage();
  harness_.get_network().set_faults({.corruption_rate = 1});
  ASSERT_EQ(client_.send_request("get large\r\n"), "END\r\n");
  harness_.get_network().set_faults({});
  const std::string add = "add large 0 0 1\r\nx\r\n";
  start_outage();
  EXPECT_EQ(client_.send_request(add), "NOT_STORED\r\n");
  end_outage();
  EXPECT_TRUE(client_.send_request(add + "mg large v\r\n") ==
              "NOT_STORED\r\nVA 30000\r\n" + large_value_ + "\r\n");
}

TEST_F(LenderOutageTest, MetaGetWithoutValueNeedsNoByteOfALargeValue) {
  EXPECT_EQ(client_.send_request("mg large\r\nmg large s t\r\nmg large s N30\r\nmg large R20 T15\r\n"),
            "HD\r\nHD s30000 t10\r\nHD s30000\r\nHD W\r\n");
  end_outage();
  EXPECT_TRUE(client_.send_request("mg large v\r\n") == "VA 30000 Z\r\n" + large_value_ + "\r\n");
}

TEST_F(LenderOutageTest, LongAppendNeedsNoByteOfALargeValue) {
  const size_t max_record_bytes = harness_.get_cache().get_max_record_bytes();
  std::string expected = large_value_;
  for (const size_t byte_count : {max_record_bytes + 1, 2 * max_record_bytes, 3 * max_record_bytes}) {
    std::string suffix;
    while (suffix.size() < byte_count) suffix += std::to_string(suffix.size());
    ASSERT_EQ(client_.send_request(fmt::format("append large 0 0 {}\r\n{}\r\n", suffix.size(), suffix)),
              "STORED\r\n");
    expected += suffix;
  }
  end_outage();
  EXPECT_TRUE(client_.send_request("mg large v\r\n") ==
              fmt::format("VA {}\r\n{}\r\n", expected.size(), expected));
}

// Expected to fail (L118): an operand that exceeds a segment is appended by copying the value.
TEST_F(LenderOutageTest, AppendBeyondASegmentNeedsNoByteOfALargeValue) {
  const std::string reply = client_.send_request("append large 0 0 30000\r\n" + large_value_ + "\r\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply, "STORED\r\n"), "NOT_STORED");
}

TEST_F(LenderOutageTest, DebugCommandReportsAnUnavailableItem) {
  EXPECT_THAT(client_.send_request("me short\r\n"), testing::StartsWith("ME short exp=10 "));
  EXPECT_THAT(client_.send_request("me large\r\n"), testing::EndsWith(" size=30005\r\n"));
  end_outage();
  EXPECT_THAT(client_.send_request("me k\r\n"), testing::HasSubstr(" cas=5 "));
}

TEST_F(LenderOutageTest, AbsenceThatTheDebugCommandReportsIsFinal) {
  end_outage();
  harness_.get_network().set_faults({.corruption_rate = 1});
  ASSERT_EQ(client_.send_request("me k\r\n"), "EN\r\n");
  harness_.get_network().set_faults({});
  EXPECT_EQ(client_.send_request("get k\r\n"), "END\r\n");
}

TEST_F(LenderOutageTest, ItemsOfACrashedLenderAreAbsent) {
  lender_.set_crashed();
  EXPECT_EQ(client_.send_request("add k 0 0 1\r\nx\r\ntouch short 9\r\ndelete large\r\n"),
            "STORED\r\nNOT_FOUND\r\nNOT_FOUND\r\n");
  EXPECT_EQ(harness_.get_counter(get_removal_counter(Cause::kLenderLost)), 3);
}

TEST_F(LenderOutageTest, BinaryCommandsGetOrdinaryStatuses) {
  SessionClient client(harness_);
  const auto get_status = [&](uint8_t opcode, const std::string& extras) {
    const Packet request{.opcode = opcode, .extras = extras, .key = "k"};
    return split_responses(client.send_request(request.encode_request())).at(0).status;
  };
  EXPECT_EQ(get_status(0x1c, encode_big_endian(9, 4)), 0x00);
  EXPECT_EQ(get_status(0x1d, encode_big_endian(9, 4)), 0x01);
  EXPECT_EQ(get_status(0x02, make_store_extras(0, 0)), 0x02);
}

TEST_F(LenderOutageTest, ReplyThatHasBegunWaitsForTheLender) {
  end_outage();
  client_.set_limits({.work_bytes = 5000, .output_bytes = 5000});
  client_.append_input("mg large v\r\n");
  std::string reply;
  while (reply.empty()) reply = client_.run_turn();
  client_.drop_remote_items();
  start_outage();
  reply += client_.run_turn();
  ASSERT_TRUE(client_.is_blocked());
  int callback_count = 0;
  harness_.get_cache().add_waiter([&] { ++callback_count; });
  harness_.advance_time(seconds(1));
  harness_.finish_maintenance();
  EXPECT_EQ(callback_count, 1) << "a connection that the server has closed would wait forever";

  reply += client_.run_turn();
  harness_.get_cache().add_waiter([&] { ++callback_count; });
  EXPECT_EQ(callback_count, 1);
  end_outage();
  EXPECT_EQ(callback_count, 2);
  reply += client_.send_request("mn\r\n");
  EXPECT_TRUE(reply == fmt::format("VA {}\r\n{}\r\nMN\r\n", large_value_.size(), large_value_));
}

TEST_F(LenderOutageTest, ReplyThatHasBegunEndsAfterALongOutage) {
  end_outage();
  client_.set_limits({.work_bytes = 5000, .output_bytes = 5000});
  client_.append_input("mg large v\r\n");
  while (client_.run_turn().empty()) {
  }
  client_.drop_remote_items();
  start_outage();
  client_.run_turn();
  ASSERT_TRUE(client_.is_blocked());
  lender_.set_long_outage();
  for (int turn = 0; turn < 100 && !client_.is_closed(); ++turn) client_.run_turn();
  EXPECT_TRUE(client_.is_closed());
}

}  // namespace
}  // namespace memtide
