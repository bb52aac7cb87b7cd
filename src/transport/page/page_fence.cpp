#include "transport/page/page_fence.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <cstring>
#include <mutex>

namespace memtide {
namespace {

// The hardware prefetcher continues from there.
constexpr uint32_t kMaxPrefetchBytes = 512;
constexpr size_t kStripeCount = 256;
// Bounds the memory of a page's readable ranges. Borrowers write at multiples of a larger size.
constexpr size_t kMinBytesPerRange = 4 * kKiB;

using ByteRange = boost::icl::right_open_interval<uint64_t>;

ByteRange make_range(uint32_t offset, size_t length) { return {offset, offset + length}; }

}  // namespace

struct PageFence::Entry {
  Incarnation borrower = 0;
  LeaseGeneration generation = 0;
  uint64_t write_sequence = 0;
  boost::icl::interval_set<uint64_t, std::less, ByteRange> readable_ranges;
};

struct alignas(kCacheLineBytes) PageFence::Stripe {
  std::mutex mutex;
  absl::flat_hash_map<PageIndex, Entry> entries;  // Of the lent pages.
};

PageFence::PageFence(const PageArena& arena) : arena_(arena), stripes_(kStripeCount) {}

PageFence::~PageFence() = default;

PageFence::Stripe& PageFence::get_stripe(PageIndex page) const { return stripes_[page % kStripeCount]; }

template <typename Action>
bool PageFence::access_entry(const PageCapability& capability, Action action) const {
  Stripe& stripe = get_stripe(capability.page);
  const std::scoped_lock lock(stripe.mutex);
  const auto found = stripe.entries.find(capability.page);
  if (found == stripe.entries.end()) return false;
  Entry& entry = found->second;
  return entry.borrower == capability.borrower && entry.generation == capability.generation && action(entry);
}

void PageFence::grant_page(const PageCapability& capability) {
  Stripe& stripe = get_stripe(capability.page);
  const std::scoped_lock lock(stripe.mutex);
  stripe.entries[capability.page] = {.borrower = capability.borrower, .generation = capability.generation};
}

void PageFence::revoke_page(PageIndex page) {
  Stripe& stripe = get_stripe(page);
  const std::scoped_lock lock(stripe.mutex);
  stripe.entries.erase(page);
}

bool PageFence::begin_write(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                            uint32_t length) {
  return access_entry(capability, [&](Entry& entry) {
    if (sequence <= entry.write_sequence ||
        entry.readable_ranges.iterative_size() > get_page_bytes() / kMinBytesPerRange)
      return false;
    entry.write_sequence = sequence;
    entry.readable_ranges -= make_range(offset, length);
    return true;
  });
}

bool PageFence::write_bytes(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                            std::span<const char> bytes) {
  return receive_bytes(capability, sequence, offset, bytes.size(), [&](std::span<char> destination) {
    std::memcpy(destination.data(), bytes.data(), bytes.size());
    return bytes.size();
  });
}

bool PageFence::receive_bytes(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                              size_t length, Receiver receive) {
  return access_entry(capability, [&](const Entry& entry) {
    if (sequence != entry.write_sequence || offset + length > get_page_bytes()) return false;
    receive({arena_.get_page(capability.page) + offset, length});
    return true;
  });
}

bool PageFence::finish_write(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                             uint32_t length) {
  return access_entry(capability, [&](Entry& entry) {
    if (sequence != entry.write_sequence || uint64_t{offset} + length > get_page_bytes()) return false;
    entry.readable_ranges += make_range(offset, length);
    return true;
  });
}

bool PageFence::read_bytes(const PageCapability& capability, uint32_t offset,
                           std::span<char> destination) const {
  return expose_bytes(capability, offset, destination.size(), [&](std::span<const char> bytes) {
    std::memcpy(destination.data(), bytes.data(), bytes.size());
  });
}

bool PageFence::expose_bytes(const PageCapability& capability, uint32_t offset, size_t length,
                             absl::FunctionRef<void(std::span<const char>)> copy) const {
  return access_entry(capability, [&](const Entry& entry) {
    if (!boost::icl::contains(entry.readable_ranges, make_range(offset, length))) return false;
    copy({arena_.get_page(capability.page) + offset, length});
    return true;
  });
}

void PageFence::prefetch_read(PageIndex page, uint32_t offset, uint32_t length) const {
  if (page >= arena_.get_max_page_count() || uint64_t{offset} + length > get_page_bytes()) return;
  const char* const bytes = arena_.get_page(page);
  const uint32_t end = offset + std::min(length, kMaxPrefetchBytes);
  for (size_t line = offset - (offset % kCacheLineBytes); line < end; line += kCacheLineBytes) {
    __builtin_prefetch(bytes + line);
  }
}

}  // namespace memtide
