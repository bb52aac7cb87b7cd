// The bounded memory for page images in transit. A lender gets another buffer only while it holds fewer
// bytes than are free, so one that stops answering ties up about half of the memory.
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
  // Has 8 MiB, and at least two pages. They become resident when they are first used.
  explicit TransferBufferPool(uint32_t page_bytes);

  // Returns a buffer of `byte_count`, which is at most a page, or null. It returns to the pool when it is
  // destroyed.
  TransferBuffer try_acquire(Incarnation lender, size_t byte_count);

 private:
  std::mutex mutex_;
  std::vector<Incarnation> holders_;  // By block index. 0 is free.
  const MappedRegion memory_;
};

}  // namespace memtide
