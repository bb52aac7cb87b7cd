#include "tests/manifest/removal_faults.h"

namespace memtide {
namespace {

thread_local int pending_failure_count = 0;

}  // namespace

void inject_removal_failures(int failure_count) { pending_failure_count = failure_count; }

int call_wrapped_madvise(void* address, size_t byte_count, int advice) noexcept {
  if (advice != MADV_REMOVE || pending_failure_count == 0)
    return call_real_madvise(address, byte_count, advice);
  --pending_failure_count;
  return 0;
}

}  // namespace memtide
