// The server's pool memory: equal pages at fixed addresses. It does not record owners.
// Thread-safe.
#pragma once

#include <cstdint>

#include "base/system/mapped_region.h"
#include "base/types.h"

namespace memtide {

class PageArena {
 public:
  // Reserves address space for `max_page_count` pages, the limit to which a reload can grow the pool.
  PageArena(uint32_t page_bytes, uint32_t max_page_count);

  uint32_t get_page_bytes() const { return page_bytes_; }
  uint32_t get_max_page_count() const { return max_page_count_; }
  char* get_page(PageIndex page) const { return base_ + (uint64_t{page} * page_bytes_); }

  // Makes pages resident without changing their contents, so that no request pays for the first touch.
  void populate_pages(PageIndex first_page, uint32_t page_count) const;

  // Returns the memory of pages that nothing uses to the kernel.
  void discard_pages(PageIndex first_page, uint32_t page_count) const;

 private:
  uint32_t page_bytes_;
  uint32_t max_page_count_;
  MappedRegion region_;
  char* base_;
};

}  // namespace memtide
