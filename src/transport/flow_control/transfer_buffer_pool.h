// The bounded memory for page images in transit. A lender gets another buffer only while it holds fewer
// bytes than are free, so one that stops answering ties up about half of the memory.
//
// A finished read keeps its buffer until the cache has a free slot, which may need an upload. So reads use
// only the second half of the memory, and do not count against their lender's writes.
//
// Thread-safe. Owned by shared_ptr, since a buffer may outlive the transport.
#pragma once

#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "base/system/mapped_region.h"
#include "base/types.h"

namespace memtide {

using TransferBuffer = std::shared_ptr<char[]>;  // NOLINT(modernize-avoid-c-arrays)

class TransferBufferPool : public std::enable_shared_from_this<TransferBufferPool> {
 public:
  enum class Direction : uint8_t { kWrite, kRead };

  // Has 8 MiB, and at least two pages. They become resident when they are first used.
  explicit TransferBufferPool(uint32_t page_bytes);

  // Returns a buffer of `byte_count`, which is at most a page, or null. It returns to the pool when it is
  // destroyed.
  TransferBuffer try_acquire(Incarnation lender, Direction direction, size_t byte_count);

 private:
  using Holder = std::pair<Incarnation, Direction>;

  std::mutex mutex_;
  std::vector<Holder> holders_;  // By block index. A free block has the default.
  const MappedRegion memory_;
};

}  // namespace memtide
