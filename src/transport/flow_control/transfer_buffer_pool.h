// The bounded memory for page images in transit. A lender gets another buffer only while it holds fewer
// than are free, so one that stops answering ties up at most half of them.
//
// Thread-safe. Owned by shared_ptr, since a buffer may outlive the transport.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/mapped_region.h"
#include "base/types.h"

namespace memtide {

using TransferBuffer = std::shared_ptr<char[]>;  // NOLINT(modernize-avoid-c-arrays)

class TransferBufferPool : public std::enable_shared_from_this<TransferBufferPool> {
 public:
  // Has 8 MiB, and at least two buffers. They become resident when they are first used.
  explicit TransferBufferPool(uint32_t page_bytes);

  // Returns a buffer of one page, or null. It returns to the pool when it is destroyed.
  TransferBuffer try_acquire(Incarnation lender);

 private:
  const uint32_t page_bytes_;
  std::mutex mutex_;
  std::vector<Incarnation> holders_;  // By buffer index. 0 is free.
  const MappedRegion memory_;
};

}  // namespace memtide
