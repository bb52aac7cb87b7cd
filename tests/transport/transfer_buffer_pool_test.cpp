#include "transport/flow_control/transfer_buffer_pool.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using enum TransferBufferPool::Direction;

class TransferBufferPoolTest : public testing::Test {
 protected:
  // Takes and keeps every buffer that the pool gives, and returns their bytes.
  size_t acquire_all(Incarnation lender, TransferBufferPool::Direction direction, size_t buffer_bytes) {
    size_t byte_count = 0;
    for (; TransferBuffer buffer = pool_->try_acquire(lender, direction, buffer_bytes);
         byte_count += buffer_bytes)
      buffers_.push_back(std::move(buffer));
    return byte_count;
  }

  std::shared_ptr<TransferBufferPool> pool_ = std::make_shared<TransferBufferPool>(kMiB);
  std::vector<TransferBuffer> buffers_;
};

TEST_F(TransferBufferPoolTest, ImagesThatAwaitTheCleanerLeaveBuffersForUploads) {
  for (Incarnation lender = 1; lender <= 32; ++lender) acquire_all(lender, kRead, 64 * kKiB);
  ASSERT_FALSE(buffers_.empty());
  EXPECT_GE(acquire_all(1, kWrite, kMiB), 2 * kMiB);
}

TEST_F(TransferBufferPoolTest, ASilentLenderLeavesBuffersForAnother) {
  acquire_all(1, kWrite, 128 * kKiB);
  acquire_all(1, kRead, 128 * kKiB);
  EXPECT_GE(acquire_all(2, kRead, 128 * kKiB), kMiB);
  EXPECT_GT(acquire_all(2, kWrite, 128 * kKiB), 0);
}

}  // namespace
}  // namespace memtide
