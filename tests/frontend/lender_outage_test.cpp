// Requests for an item whose lender is suspect.
#include "tests/frontend/session_client.h"
#include "tools/history/binary_packet.h"

namespace memtide {
namespace {

class LenderOutageTest : public testing::Test {
 protected:
  LenderOutageTest() {
    client_.send_request("set k 0 0 1\r\n1\r\n");
    demote_all_items(harness_);
    set_suspect(true);
  }

  void set_suspect(bool is_suspect) {
    for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).set_suspect(is_suspect);
  }
  void end_wait() {
    for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).get_outage_wait().end_period();
  }

  CacheHarness harness_{kTieredCache};
  SessionClient client_{harness_};
};

TEST_F(LenderOutageTest, MutationResumesWhenTheLenderAnswers) {
  EXPECT_EQ(client_.send_request("mn\r\nincr k 1\r\n"), "MN\r\n");
  ASSERT_TRUE(client_.is_blocked());
  int callback_count = 0;
  harness_.get_cache().add_waiter([&] { ++callback_count; });
  EXPECT_EQ(callback_count, 0);
  set_suspect(false);
  EXPECT_EQ(callback_count, 1);
  EXPECT_EQ(client_.send_request("mn\r\n"), "2\r\nMN\r\n");
}

TEST_F(LenderOutageTest, WaiterThatRegistersAfterTheRecoveryIsCalled) {
  client_.send_request("incr k 1\r\n");
  set_suspect(false);
  bool was_called = false;
  harness_.get_cache().add_waiter([&] { was_called = true; });
  EXPECT_TRUE(was_called);
}

TEST_F(LenderOutageTest, RetrievalsMissWithoutWaitingAndKeepTheItem) {
  EXPECT_EQ(client_.send_request("get k\r\ngat 9 k\r\nmg k T9\r\nmg k N9\r\n"), "END\r\nEND\r\nEN\r\nEN\r\n");
  set_suspect(false);
  EXPECT_EQ(client_.send_request("mg k v t\r\n"), "VA 1 t-1\r\n1\r\n");
}

TEST_F(LenderOutageTest, InvalidationDeletesWithoutWaiting) {
  EXPECT_EQ(client_.send_request("md k I\r\n"), "HD\r\n");
  set_suspect(false);
  EXPECT_EQ(client_.send_request("mg k\r\n"), "EN\r\n");
}

TEST_F(LenderOutageTest, BinaryTouchFailsAfterTheWaitAndGatMisses) {
  end_wait();
  SessionClient client(harness_);
  const auto get_status = [&](uint8_t opcode) {
    const Packet request{.opcode = opcode, .extras = encode_big_endian(9, 4), .key = "k"};
    return split_responses(client.send_request(request.encode_request())).at(0).status;
  };
  EXPECT_EQ(get_status(0x1c), 0x86);
  EXPECT_EQ(get_status(0x1d), 0x01);
}

}  // namespace
}  // namespace memtide
