#include "transport/flow_control/transfer_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace memtide {
namespace {

using namespace std::chrono_literals;

class TransferWindowTest : public testing::Test {
 protected:
  // The samples cycle through `delays` and through the borrowers. Returns the highest load.
  LinkLoad record_samples(const std::vector<Duration>& delays, size_t borrower_count,
                          bool has_waiters = true) {
    LinkLoad load = LinkLoad::kNormal;
    for (size_t index = 0; index < 300; ++index) {
      load = std::max(load,
                      window_.record_sample(
                          {1 + (index % borrower_count), delays[index % delays.size()], has_waiters}, 50ms));
    }
    return load;
  }

  TransferWindow window_;
};

TEST_F(TransferWindowTest, GrowsOnlyWhileBorrowersWait) {
  const size_t idle_limit = window_.get_turn_limit();
  record_samples({100us}, 50);
  EXPECT_GT(window_.get_turn_limit(), 100);
  for (int round = 0; round < 5; ++round) record_samples({100us}, 50, /*has_waiters=*/false);
  EXPECT_EQ(window_.get_turn_limit(), idle_limit);
}

TEST_F(TransferWindowTest, JitterWithoutAStandingQueueIsNoCongestion) {
  EXPECT_EQ(record_samples({1ms, 8ms, 3ms, 30ms, 9ms}, 50), LinkLoad::kNormal);
  EXPECT_TRUE(window_.is_open());
}

TEST_F(TransferWindowTest, StandingQueueClosesTheWindowAndSetsTheLoad) {
  EXPECT_EQ(record_samples({7ms}, 50), LinkLoad::kFull);
  EXPECT_EQ(window_.get_turn_limit(), 1);
  EXPECT_FALSE(window_.is_open());
  EXPECT_EQ(record_samples({20ms}, 50), LinkLoad::kOverloaded);
  EXPECT_EQ(record_samples({1ms}, 50), LinkLoad::kNormal);
  EXPECT_TRUE(window_.is_open());
}

TEST_F(TransferWindowTest, AFewDelayedBorrowersAreNoCongestion) {
  EXPECT_EQ(record_samples({40ms}, 8), LinkLoad::kNormal);
}

}  // namespace
}  // namespace memtide
