#include "transport/flow_control/transfer_buffer_pool.h"

#include <algorithm>

namespace memtide {
namespace {

constexpr size_t kPoolBytes = 8 * kMiB;
constexpr size_t kMinPageCount = 2;
// A buffer is a run of consecutive blocks.
constexpr size_t kBlockBytes = kMinPageBytes;
constexpr Incarnation kNoHolder = 0;

}  // namespace

TransferBufferPool::TransferBufferPool(uint32_t page_bytes)
    : holders_(std::max(kPoolBytes, kMinPageCount * page_bytes) / kBlockBytes),
      memory_(holders_.size() * kBlockBytes) {}

TransferBuffer TransferBufferPool::try_acquire(Incarnation lender, size_t byte_count) {
  const auto block_count =
      static_cast<ptrdiff_t>((std::max<size_t>(byte_count, 1) + kBlockBytes - 1) / kBlockBytes);
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(holders_, lender) >= std::ranges::count(holders_, kNoHolder)) return nullptr;
  const auto blocks = std::ranges::search_n(holders_, block_count, kNoHolder);
  if (blocks.empty()) return nullptr;
  std::ranges::fill(blocks, lender);
  return {memory_.data() + ((blocks.begin() - holders_.begin()) * kBlockBytes),
          [pool = shared_from_this(), blocks](char*) {
            const std::scoped_lock release_lock(pool->mutex_);
            std::ranges::fill(blocks, kNoHolder);
          }};
}

}  // namespace memtide
