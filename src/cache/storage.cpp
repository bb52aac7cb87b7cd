#include "cache/storage.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace memtide {
namespace {

uint64_t sum_over_threads(const std::vector<ThreadState>& states, auto get_thread_counter) {
  int64_t sum = 0;
  for (const ThreadState& state : states) sum += std::invoke(get_thread_counter, state).get_value();
  return std::max<int64_t>(sum, 0);  // The threads' values are not read at one instant.
}

}  // namespace

Storage::Storage(CacheOptions cache_options, std::span<const PageIndex> local_pages,
                 const PageArena& page_arena, PageTransfer& transfer)
    : options(std::move(cache_options)),
      arena(page_arena),
      page_bytes(arena.get_page_bytes()),
      format(page_bytes, options.size_pages),
      epochs(options.worker_count),
      segments(format.get_segment_id_count()),
      index(format, arena, local_pages.first(Index::get_min_page_count(format, page_bytes))),
      log(options, arena, segments, epochs, local_pages.subspan(index.get_page_count()),
          index.get_page_count()),
      remote_tier(options.callbacks, log, transfer),
      thread_states(options.worker_count + 1) {}

uint64_t Storage::get_counter(Counter counter) const {
  return sum_over_threads(thread_states, [counter](const ThreadState& state) -> auto& {
    return state.counters[static_cast<size_t>(counter)];
  });
}

uint64_t Storage::get_entry_count() const {
  return sum_over_threads(thread_states, &ThreadState::entry_count);
}

uint64_t Storage::get_live_bytes() const { return sum_over_threads(thread_states, &ThreadState::live_bytes); }

void Storage::account_removal(IndexEntry entry, ThreadState& state) const {
  Segment& segment = segments.get_segment(format.get_segment(entry));
  uint32_t bytes = 0;
  if (const char* address = segments.get_address(segment.id)) {
    bytes = Record(address + format.get_offset(entry)).get_size() +
            (segment.queue == Queue::kOverflow ? kSealTagBytes : 0);
  } else if (segment.state == SegmentState::kRemote) {
    bytes = uint64_t{IndexFormat::get_size_bound(entry)} * segment.used_bytes / segment.size_bound_sum;
  }
  segment.dead_bytes.fetch_add(bytes, std::memory_order_relaxed);
  state.live_bytes.add(-int64_t{bytes});
  state.entry_count.add(-1);
}

}  // namespace memtide
