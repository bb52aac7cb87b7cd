// The server's pool memory: equal pages at fixed addresses. It does not record owners.
// Thread-safe.
#pragma once

#include <cstdint>

#include "base/system/mapped_region.h"
#include "base/types.h"

namespace memtide {

inline constexpr uint64_t kHugePageBytes = 2 * kMiB;

// The memfd that holds an arena, and outlives an execve. Without a descriptor, the arena is anonymous memory.
struct ArenaFile {
  // Has no descriptor if the system refuses a memfd of `byte_count`, as RLIMIT_FSIZE can.
  static ArenaFile create_shared(uint64_t byte_count);

  int descriptor = -1;
  bool is_private = false;  // The arena never changes the file.
};

class PageArena {
 public:
  // Reserves address space for `max_page_count` pages, the limit to which a reload can grow the pool. Takes
  // ownership of the descriptor. Throws if the file has another size, or cannot be mapped.
  PageArena(uint32_t page_bytes, uint32_t max_page_count, ArenaFile file = {});
  ~PageArena();
  PageArena(const PageArena&) = delete;
  PageArena& operator=(const PageArena&) = delete;

  uint32_t get_page_bytes() const { return page_bytes_; }
  uint32_t get_max_page_count() const { return max_page_count_; }
  char* get_page(PageIndex page) const { return base_ + (uint64_t{page} * page_bytes_); }
  // -1 for anonymous memory.
  int get_descriptor() const { return file_.descriptor; }

  // Makes pages resident without changing their contents, so that no request pays for the first touch. A file
  // gets huge pages only where one call covers them.
  void populate_pages(PageIndex first_page, uint32_t page_count) const;

  // Returns the memory of pages that nothing uses to the kernel.
  void discard_pages(PageIndex first_page, uint32_t page_count) const;

 private:
  bool has_file() const { return file_.descriptor >= 0; }
  void map_file() const;

  const uint32_t page_bytes_;
  const uint32_t max_page_count_;
  const ArenaFile file_;
  const MappedRegion region_;
  char* const base_;
};

}  // namespace memtide
