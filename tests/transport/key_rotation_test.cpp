// Open page and control connections during a change of the cluster keys.
#include <gmock/gmock.h>

#include "tests/transport/test_peer.h"

namespace memtide {
namespace {

class KeyRotationTest : public testing::Test {
 protected:
  void SetUp() override {
    // No read may fail because the machine is busy.
    borrower_.get_transport().get_page_io_settings().read_timeout = std::chrono::seconds(10);
    page_.lender->set_lease_deadline(TimePoint::max());
    lender_.get_transport().get_fence().grant_page({1, page_.page, page_.generation});
    ASSERT_TRUE(borrower_.write_page(page_, "first"));
    ASSERT_EQ(borrower_.read_item(page_, 0, 5), "first");
  }

  TestPeer borrower_{{.incarnation = 1, .keys = {"old", "new"}}};
  TestPeer lender_{{.incarnation = 2, .keys = {"old", "new"}}};
  RemotePage page_{std::make_shared<Lender>(2, lender_.get_address()), 5, 7};
};

TEST_F(KeyRotationTest, LenderServesNoOperationUnderARemovedKey) {
  lender_.get_transport().replace_cluster_keys({"third"});
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), std::nullopt);
  EXPECT_FALSE(borrower_.write_page(page_, "later"));
  const PageServerCounters counters = lender_.get_transport().get_page_server_counters();
  EXPECT_EQ(counters.read_bytes, 5);
  EXPECT_EQ(counters.written_bytes, 5);
}

TEST_F(KeyRotationTest, BorrowerSendsNoOperationUnderARemovedKey) {
  borrower_.get_transport().replace_cluster_keys({"third"});
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), std::nullopt);
  EXPECT_FALSE(borrower_.write_page(page_, "later"));
}

TEST_F(KeyRotationTest, RotationFailsNoOperationAndDropsNoMessage) {
  size_t message_count = 0;
  const auto expect_service = [&] {
    const std::string image = fmt::format("step{}", ++message_count);
    EXPECT_TRUE(borrower_.write_page(page_, image));
    EXPECT_EQ(borrower_.read_item(page_, 0, 5), image);
    borrower_.send_message(lender_.get_address(), image);
    EXPECT_TRUE(wait_until([&] { return lender_.get_messages().size() == message_count; }));
  };
  expect_service();
  for (const std::vector<std::string>& keys : {std::vector<std::string>{"new", "old"}, {"new"}}) {
    for (TestPeer* peer : {&lender_, &borrower_}) {
      peer->get_transport().replace_cluster_keys(keys);
      expect_service();
    }
  }
  EXPECT_EQ(borrower_.get_transport().get_borrower_counters().suspicion_count, 0);
}

// The lender's control loop performs its handshakes.
TEST_F(KeyRotationTest, ReadsDoNotWaitForTheHandshake) {
  std::promise<void> resumption;
  boost::asio::post(lender_.get_control_loop(), [resumed = resumption.get_future()] { resumed.wait(); });
  borrower_.get_transport().replace_cluster_keys({"new", "old"});
  for (int count = 0; count < 3; ++count) EXPECT_EQ(borrower_.read_item(page_, 0, 5), "first");
  // This resets the old socket, so the next read is repeated on the new one.
  lender_.get_transport().replace_cluster_keys({"new"});
  resumption.set_value();
  EXPECT_EQ(borrower_.read_item(page_, 0, 5), "first");
  EXPECT_EQ(borrower_.get_transport().get_borrower_counters().suspicion_count, 0);
}

}  // namespace
}  // namespace memtide
