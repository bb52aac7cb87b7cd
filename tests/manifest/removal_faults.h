// Makes MADV_REMOVE behave as it does when the kernel cannot split a huge page.
#pragma once

#include <sys/mman.h>

namespace memtide {

// The next `failure_count` removals of this thread return 0, and free no memory.
void inject_removal_failures(int failure_count);

// The linker's option --wrap=madvise defines these symbol names.
decltype(madvise) call_real_madvise asm("__real_madvise");
decltype(madvise) call_wrapped_madvise asm("__wrap_madvise");

}  // namespace memtide
