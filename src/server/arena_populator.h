// Makes pool pages resident in the background, so that neither the start nor a request pays for their
// first touch. Its thread exists only while there is work. Used by one thread.
#pragma once

#include <mutex>
#include <thread>
#include <vector>

#include "memory/page_arena.h"

namespace memtide {

class ArenaPopulator {
 public:
  explicit ArenaPopulator(const PageArena& arena) : arena_(arena) {}

  void add_pages(PageIndex first_page, uint32_t page_count);
  // Populates the added pages. Each growth of the heap then waits for one chunk of them, so call it after the
  // tenants' metadata has been allocated.
  void start_population();
  // Returns the pages' memory to the kernel before it returns.
  void discard_pages(PageIndex first_page, uint32_t page_count);

 private:
  void populate_pending_pages(const std::stop_token& stop);
  void mark_pages(PageIndex first_page, uint32_t page_count, bool is_pending);

  const PageArena& arena_;
  std::mutex mutex_;
  std::vector<bool> pending_pages_;  // By page index.
  PageIndex next_page_ = 0;          // No page below it is pending.
  bool is_running_ = false;
  std::jthread thread_;
};

}  // namespace memtide
