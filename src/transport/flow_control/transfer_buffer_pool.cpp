#include "transport/flow_control/transfer_buffer_pool.h"

#include <algorithm>

namespace memtide {
namespace {

constexpr size_t kPoolBytes = 8 * kMiB;
constexpr size_t kMinBufferCount = 2;

}  // namespace

TransferBufferPool::TransferBufferPool(uint32_t page_bytes)
    : page_bytes_(page_bytes),
      holders_(std::max(kPoolBytes / page_bytes, kMinBufferCount)),
      memory_(holders_.size() * page_bytes) {}

TransferBuffer TransferBufferPool::try_acquire(Incarnation lender) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(holders_, lender) >= std::ranges::count(holders_, Incarnation{0})) return nullptr;
  const auto index = static_cast<size_t>(std::ranges::find(holders_, Incarnation{0}) - holders_.begin());
  holders_[index] = lender;
  return {memory_.data() + (index * page_bytes_), [pool = shared_from_this(), index](char*) {
            const std::scoped_lock release_lock(pool->mutex_);
            pool->holders_[index] = 0;
          }};
}

}  // namespace memtide
