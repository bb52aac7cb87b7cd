#include "transport/flow_control/transfer_buffer_pool.h"

#include <algorithm>
#include <span>

namespace memtide {
namespace {

constexpr size_t kPoolBytes = 8 * kMiB;
constexpr size_t kMinPageCount = 2;
// A buffer is a run of consecutive blocks.
constexpr size_t kBlockBytes = kMinPageBytes;

}  // namespace

TransferBufferPool::TransferBufferPool(uint32_t page_bytes)
    : holders_(std::max(kPoolBytes, kMinPageCount * page_bytes) / kBlockBytes),
      memory_(holders_.size() * kBlockBytes) {}

TransferBuffer TransferBufferPool::try_acquire(Incarnation lender, Direction direction, size_t byte_count) {
  const auto block_count =
      static_cast<ptrdiff_t>((std::max<size_t>(byte_count, 1) + kBlockBytes - 1) / kBlockBytes);
  const std::scoped_lock lock(mutex_);
  const Holder holder(lender, direction);
  const auto usable = std::span(holders_).subspan(direction == Direction::kRead ? holders_.size() / 2 : 0);
  if (std::ranges::count(usable, holder) >= std::ranges::count(usable, Holder())) return nullptr;
  const auto blocks = std::ranges::search_n(usable, block_count, Holder());
  if (blocks.empty()) return nullptr;
  std::ranges::fill(blocks, holder);
  return {memory_.data() + ((blocks.data() - holders_.data()) * kBlockBytes),
          [pool = shared_from_this(), blocks](char*) {
            const std::scoped_lock release_lock(pool->mutex_);
            std::ranges::fill(blocks, Holder());
          }};
}

}  // namespace memtide
