#include "transport/flow_control/transfer_buffer_pool.h"

#include <algorithm>
#include <utility>

namespace memtide {

// A buffer is a run of consecutive blocks, each of the smallest page size.
TransferBufferPool::TransferBufferPool(size_t byte_count)
    : memory_(byte_count), blocks_(byte_count / kMinPageBytes) {}

TransferBuffer TransferBufferPool::try_reserve_buffer(size_t byte_count) {
  const auto block_count =
      static_cast<ptrdiff_t>((std::max<size_t>(byte_count, 1) + kMinPageBytes - 1) / kMinPageBytes);
  const std::scoped_lock lock(mutex_);
  // The first fit is the most likely to be in a CPU's cache.
  const std::span<Block> blocks = std::ranges::search_n(blocks_, block_count, Block::kFree);
  if (blocks.empty()) {
    has_refused_ = true;
    return nullptr;
  }
  std::ranges::fill(blocks, Block::kReserved);
  reserved_count_ += blocks.size();
  return {memory_.data() + ((blocks.data() - blocks_.data()) * kMinPageBytes),
          [pool = shared_from_this(), blocks](char*) { pool->release_blocks(blocks); }};
}

void TransferBufferPool::release_blocks(std::span<Block> blocks) {
  {
    const std::scoped_lock lock(mutex_);
    std::ranges::fill(blocks, Block::kFree);
    reserved_count_ -= blocks.size();
    if (reserved_count_ > blocks_.size() / 2 || !std::exchange(has_refused_, false)) return;
  }
  notify_waiters();
}

void TransferBufferPool::add_waiter(std::function<void()> on_change) {
  const std::scoped_lock lock(mutex_);
  waiters_.push_back(std::move(on_change));
}

void TransferBufferPool::notify_waiters() {
  std::vector<std::function<void()>> waiters;
  {
    const std::scoped_lock lock(mutex_);
    waiters.swap(waiters_);
  }
  for (const std::function<void()>& on_change : waiters) on_change();
}

}  // namespace memtide
