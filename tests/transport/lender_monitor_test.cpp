// The events that a borrower's probes of a suspect lender produce.
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/transport/test_peer.h"

namespace memtide {
namespace {

TEST(LenderMonitorTest, LenderThatCompletesNoHandshakeIsRepeatedlyReportedAsBlocked) {
  TestPeer borrower({.incarnation = 1, .page_bytes = kMiB});
  borrower.get_transport().get_page_io_settings().long_outage_time = std::chrono::milliseconds(20);
  auto peer = std::make_unique<TestPeer>(TestPeerOptions{.incarnation = 2, .page_bytes = kMiB});
  const auto lender = std::make_shared<Lender>(2, peer->get_address());
  lender->set_lease_deadline(TimePoint::max());
  peer.reset();
  EXPECT_FALSE(borrower.write_page({lender, 0, 1}, "bytes"));
  EXPECT_TRUE(wait_until(
      [&] { return std::ranges::count(borrower.get_lender_events(), LenderEvent::kBlocked) >= 2; }));
}

}  // namespace
}  // namespace memtide
