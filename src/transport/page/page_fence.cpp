#include "transport/page/page_fence.h"

#include <algorithm>
#include <cstring>

namespace memtide {
namespace {

// The hardware prefetcher continues from there.
constexpr uint32_t kMaxPrefetchBytes = 512;

}  // namespace

PageFence::PageFence(const PageArena& arena)
    : arena_(arena), entries_(sizeof(Entry) * arena.get_max_page_count()) {}

template <typename Action>
bool PageFence::access_entry(const PageCapability& capability, Action action) const {
  if (capability.page >= arena_.get_max_page_count() || capability.borrower == 0) return false;
  const std::scoped_lock lock(get_mutex(capability.page));
  Entry& entry = get_entry(capability.page);
  return entry.borrower == capability.borrower && entry.epoch == capability.epoch && action(entry);
}

void PageFence::grant_page(const PageCapability& capability) {
  const std::scoped_lock lock(get_mutex(capability.page));
  get_entry(capability.page) = {.borrower = capability.borrower, .epoch = capability.epoch};
}

void PageFence::revoke_page(PageIndex page) { grant_page({.page = page}); }

bool PageFence::begin_write(const PageCapability& capability, uint64_t sequence) {
  return access_entry(capability, [&](Entry& entry) {
    if (sequence <= entry.write_sequence) return false;
    entry.write_sequence = sequence;
    entry.readable_bytes = 0;
    return true;
  });
}

bool PageFence::write_bytes(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                            std::span<const char> bytes) {
  return access_entry(capability, [&](const Entry& entry) {
    if (sequence != entry.write_sequence || offset + bytes.size() > get_page_bytes()) return false;
    std::memcpy(arena_.get_page(capability.page) + offset, bytes.data(), bytes.size());
    return true;
  });
}

bool PageFence::finish_write(const PageCapability& capability, uint64_t sequence, uint32_t length) {
  return access_entry(capability, [&](Entry& entry) {
    if (sequence != entry.write_sequence || length > get_page_bytes()) return false;
    entry.readable_bytes = length;
    return true;
  });
}

bool PageFence::read_bytes(const PageCapability& capability, uint32_t offset,
                           std::span<char> destination) const {
  return access_entry(capability, [&](const Entry& entry) {
    if (offset + destination.size() > entry.readable_bytes) return false;
    std::memcpy(destination.data(), arena_.get_page(capability.page) + offset, destination.size());
    return true;
  });
}

void PageFence::prefetch_read(PageIndex page, uint32_t offset, uint32_t length) const {
  if (page >= arena_.get_max_page_count() || uint64_t{offset} + length > get_page_bytes()) return;
  __builtin_prefetch(&get_entry(page));
  const char* const bytes = arena_.get_page(page);
  const uint32_t end = offset + std::min(length, kMaxPrefetchBytes);
  for (size_t line = offset - (offset % kCacheLineBytes); line < end; line += kCacheLineBytes) {
    __builtin_prefetch(bytes + line);
  }
}

}  // namespace memtide
