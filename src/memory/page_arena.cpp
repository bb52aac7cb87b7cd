#include "memory/page_arena.h"

#include <sys/mman.h>

namespace memtide {
namespace {

constexpr uint64_t kHugePageBytes = 2 * kMiB;

char* align_to_huge_page(char* address) {
  return address + (-reinterpret_cast<uintptr_t>(address) % kHugePageBytes);
}

}  // namespace

// Each madvise call here is a hint: the arena is correct if the kernel refuses it.
PageArena::PageArena(uint32_t page_bytes, uint32_t max_page_count)
    : page_bytes_(page_bytes),
      max_page_count_(max_page_count),
      region_((uint64_t{page_bytes} * max_page_count) + kHugePageBytes),
      base_(align_to_huge_page(region_.data())) {
  madvise(region_.data(), region_.size(), MADV_HUGEPAGE);
  madvise(region_.data(), region_.size(), MADV_DONTDUMP);
}

void PageArena::populate_pages(PageIndex first_page, uint32_t page_count) const {
  madvise(get_page(first_page), uint64_t{page_count} * page_bytes_, MADV_POPULATE_WRITE);
}

// khugepaged would refill a discarded page that shares a huge page with a used one. Marking all pages below
// it too keeps the arena in few mappings, of which a process has a limited number.
void PageArena::discard_pages(PageIndex first_page, uint32_t page_count) const {
  madvise(base_, get_page(first_page + page_count) - base_, MADV_NOHUGEPAGE);
  madvise(get_page(first_page), uint64_t{page_count} * page_bytes_, MADV_DONTNEED);
}

}  // namespace memtide
