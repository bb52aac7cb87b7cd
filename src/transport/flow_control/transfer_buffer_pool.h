// The bounded memory for bytes in transit, and the callers that wait for it or for a link.
//
// Thread-safe. Owned by shared_ptr, since a buffer may outlive the transport.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/system/mapped_region.h"
#include "memory/page_io.h"

namespace memtide {

class TransferBufferPool : public std::enable_shared_from_this<TransferBufferPool> {
 public:
  // The memory becomes resident when it is first used.
  explicit TransferBufferPool(size_t byte_count);

  size_t get_byte_count() const { return memory_.size(); }
  // Returns null if no run of `byte_count` is free.
  TransferBuffer try_reserve_buffer(size_t byte_count);

  // Calls `on_change` once: from notify_waiters, or when half of the memory is free after a refusal. A caller
  // that gets one of the two buffers that it needs is thus not woken by releasing it.
  void add_waiter(std::function<void()> on_change);
  void notify_waiters();

 private:
  enum class Block : uint8_t { kFree, kReserved };

  void release_blocks(std::span<Block> blocks);

  const MappedRegion memory_;
  std::mutex mutex_;
  std::vector<Block> blocks_;
  size_t reserved_count_ = 0;
  bool has_refused_ = false;
  std::vector<std::function<void()>> waiters_;
};

}  // namespace memtide
