#include "server/arena_populator.h"

#include <algorithm>
#include <system_error>

#include "base/log.h"

namespace memtide {
namespace {

// Populating holds the address space's lock, which every mmap of the process waits for.
constexpr uint64_t kChunkBytes = kHugePageBytes;

}  // namespace

void ArenaPopulator::add_pages(PageIndex first_page, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  mark_pages(first_page, page_count, /*is_pending=*/true);
  next_page_ = std::min(next_page_, first_page);
}

void ArenaPopulator::start_population() {
  const std::scoped_lock lock(mutex_);
  if (is_running_ || next_page_ >= pending_pages_.size()) return;
  try {
    thread_ = std::jthread([this](const std::stop_token& stop) { populate_pending_pages(stop); });
    is_running_ = true;
  } catch (const std::system_error& error) {  // The pages become resident when they are first written.
    log_event(LogLevel::kWarning, "thread_not_started", "purpose={:?} error={:?}", "populating pages",
              error.what());
  }
}

void ArenaPopulator::discard_pages(PageIndex first_page, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  mark_pages(first_page, page_count, /*is_pending=*/false);
  arena_.discard_pages(first_page, page_count);
}

void ArenaPopulator::mark_pages(PageIndex first_page, uint32_t page_count, bool is_pending) {
  pending_pages_.resize(std::max<size_t>(pending_pages_.size(), first_page + page_count));
  std::fill_n(pending_pages_.begin() + first_page, page_count, is_pending);
}

void ArenaPopulator::populate_pending_pages(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "populate");
  const uint64_t chunk_pages = std::max<uint64_t>(1, kChunkBytes / arena_.get_page_bytes());
  std::unique_lock lock(mutex_);
  while (!stop.stop_requested() && next_page_ < pending_pages_.size()) {
    const PageIndex first_page = next_page_;
    uint32_t page_count = 0;
    const uint64_t max_page_count = chunk_pages - (first_page % chunk_pages);  // To the end of a huge page.
    for (; page_count < max_page_count && next_page_ < pending_pages_.size() && pending_pages_[next_page_];
         ++page_count) {
      pending_pages_[next_page_++] = false;
    }
    if (page_count == 0) {
      ++next_page_;
      continue;
    }
    lock.unlock();
    arena_.populate_pages(first_page, page_count);
    lock.lock();
  }
  is_running_ = false;
}

}  // namespace memtide
