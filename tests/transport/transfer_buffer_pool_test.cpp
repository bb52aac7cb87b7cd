#include "transport/flow_control/transfer_buffer_pool.h"

#include <gtest/gtest.h>

#include <set>

namespace memtide {
namespace {

class TransferBufferPoolTest : public testing::Test {
 protected:
  void reserve_all(size_t buffer_bytes) {
    while (TransferBuffer buffer = pool_->try_reserve_buffer(buffer_bytes))
      buffers_.push_back(std::move(buffer));
  }

  std::shared_ptr<TransferBufferPool> pool_ = std::make_shared<TransferBufferPool>(8 * kMiB);
  std::vector<TransferBuffer> buffers_;
};

TEST_F(TransferBufferPoolTest, BuffersAreDisjointAndReusable) {
  reserve_all(kMiB - 1);
  std::set<char*> addresses;
  for (const TransferBuffer& buffer : buffers_) addresses.insert(buffer.get());
  ASSERT_EQ(addresses.size(), 8);
  EXPECT_EQ(*addresses.rbegin() - *addresses.begin(), 7 * kMiB);
  buffers_.clear();
  reserve_all(64 * kKiB);
  EXPECT_EQ(buffers_.size(), 128);
}

TEST_F(TransferBufferPoolTest, ARefusedCallerIsWokenOnceWhenHalfOfTheMemoryIsFree) {
  reserve_all(kMiB);
  int call_count = 0;
  pool_->add_waiter([&] { ++call_count; });
  buffers_.resize(5);
  EXPECT_EQ(call_count, 0);
  buffers_.resize(4);
  EXPECT_EQ(call_count, 1);
  reserve_all(kMiB);
  buffers_.clear();
  EXPECT_EQ(call_count, 1);
}

TEST_F(TransferBufferPoolTest, AReleaseWithoutARefusalWakesNobody) {
  pool_->add_waiter([] { ADD_FAILURE(); });
  EXPECT_NE(pool_->try_reserve_buffer(kMiB), nullptr);
}

}  // namespace
}  // namespace memtide
