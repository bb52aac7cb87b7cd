#define ZSTD_STATIC_LINKING_ONLY  // The stable API cannot size workspaces.
#include "cache/codec/compression_context.h"

#include <condition_variable>
#include <list>
#include <mutex>
#include <vector>

#include "base/system/mapped_region.h"
#include "cache/codec/value_frame.h"

namespace memtide {
namespace {

// As many as the most workers that a server has by default, which therefore rarely wait.
constexpr size_t kSharedContextCount = 8;
// These are resident as far as they are used.
constexpr size_t kSharedWorkspaceBytes = 3 * kMiB;
constexpr size_t kUnsharedWorkspaceBytes = kMiB;

// The workspace is fixed: zstd would otherwise reallocate it as the values' sizes vary, which fragments the
// heap by megabytes.
ZSTD_CCtx* create_context(const MappedRegion& workspace) {
  ZSTD_CCtx* context = ZSTD_initStaticCCtx(workspace.data(), workspace.size());
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kFastCompressionLevel);
  ZSTD_CCtx_setParameter(context, ZSTD_c_contentSizeFlag, 0);
  ZSTD_CCtx_setParameter(context, ZSTD_c_dictIDFlag, 0);
  // The default copies the dictionary's tables for each value above 32 KiB.
  ZSTD_CCtx_setParameter(context, ZSTD_c_forceAttachDict, ZSTD_dictForceAttach);
  return context;
}

ZSTD_CCtx* get_thread_context() {
  static thread_local const MappedRegion workspace(kUnsharedWorkspaceBytes);
  static thread_local ZSTD_CCtx* const context = create_context(workspace);
  return context;
}

class ContextPool {
 public:
  ContextPool() { free_contexts_.reserve(kSharedContextCount); }

  ZSTD_CCtx* acquire_context() {
    std::unique_lock lock(mutex_);
    if (free_contexts_.empty() && workspaces_.size() < kSharedContextCount)
      return create_context(workspaces_.emplace_back(kSharedWorkspaceBytes));
    has_free_context_.wait(lock, [this] { return !free_contexts_.empty(); });
    ZSTD_CCtx* context = free_contexts_.back();
    free_contexts_.pop_back();
    return context;
  }

  void release_context(ZSTD_CCtx* context) {
    const std::scoped_lock lock(mutex_);
    free_contexts_.push_back(context);
    has_free_context_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_free_context_;
  std::list<MappedRegion> workspaces_;
  std::vector<ZSTD_CCtx*> free_contexts_;
};

ContextPool& get_context_pool() {
  static auto* const pool = new ContextPool;  // Never destroyed, since a thread may outlive main.
  return *pool;
}

}  // namespace

CompressionContext::CompressionContext(size_t value_bytes)
    : is_shared_(value_bytes > kMaxUnsharedValueBytes),
      context_(is_shared_ ? get_context_pool().acquire_context() : get_thread_context()) {}

CompressionContext::~CompressionContext() {
  if (is_shared_) get_context_pool().release_context(context_);
}

}  // namespace memtide
