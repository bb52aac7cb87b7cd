// Lends a zstd compression context for one value. A context is resident as far as its largest value has used
// it, up to about 1 MiB. So each thread has its own only for small values, and all threads and tenants share
// eight for the others.
#pragma once

#include <zstd.h>

#include <cstddef>

#include "base/types.h"

namespace memtide {

class CompressionContext {
 public:
  static constexpr size_t kMaxUnsharedValueBytes = 8 * kKiB;

  // Waits while all shared contexts are in use, so its holder must wait for nothing.
  explicit CompressionContext(size_t value_bytes);
  ~CompressionContext();
  CompressionContext(const CompressionContext&) = delete;
  CompressionContext& operator=(const CompressionContext&) = delete;

  ZSTD_CCtx* get() const { return context_; }

 private:
  const bool is_shared_;
  ZSTD_CCtx* const context_;
};

}  // namespace memtide
