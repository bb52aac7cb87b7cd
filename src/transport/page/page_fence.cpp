#include "transport/page/page_fence.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/icl/interval_set.hpp>
#include <cstring>
#include <mutex>

#include "serialization/state_codec.h"

namespace memtide {
namespace {

// The hardware prefetcher continues from there.
constexpr uint32_t kMaxPrefetchBytes = 512;
constexpr size_t kStripeCount = 256;
// Bounds the memory of a page's readable ranges. Borrowers write at multiples of a larger size.
constexpr size_t kMinBytesPerRange = 4 * kKiB;

using ByteRange = boost::icl::right_open_interval<uint64_t>;

ByteRange make_range(uint32_t offset, size_t length) { return {offset, offset + length}; }

struct SavedGrant {
  void visit_state(auto& visit) { visit(page, borrower, generation, write_sequence, readable_ranges); }

  PageIndex page = 0;
  Incarnation borrower = 0;
  LeaseGeneration generation = 0;
  uint64_t write_sequence = 0;
  std::vector<std::pair<uint64_t, uint64_t>> readable_ranges;  // First and end offsets.
};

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

void PageFence::transfer_page(const PageCapability& capability) {
  Stripe& stripe = get_stripe(capability.page);
  const std::scoped_lock lock(stripe.mutex);
  Entry& entry = stripe.entries[capability.page];
  entry = {.borrower = capability.borrower,
           .generation = capability.generation,
           .readable_ranges = std::move(entry.readable_ranges)};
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

std::string PageFence::save_state() const {
  std::vector<SavedGrant> grants;
  for (Stripe& stripe : stripes_) {
    const std::scoped_lock lock(stripe.mutex);
    for (const auto& [page, entry] : stripe.entries) {
      SavedGrant& grant =
          grants.emplace_back(SavedGrant{page, entry.borrower, entry.generation, entry.write_sequence});
      for (const ByteRange& range : entry.readable_ranges)
        grant.readable_ranges.emplace_back(range.lower(), range.upper());
    }
  }
  return encode_state(grants);
}

Result<> PageFence::restore_state(std::string_view bytes) {
  return catch_state_error([&] {
    std::vector<SavedGrant> grants;
    read_state(bytes, grants);
    for (const SavedGrant& grant : grants) {
      require_state(grant.page < arena_.get_max_page_count(), "lent page {} is beyond the arena", grant.page);
      Entry entry{grant.borrower, grant.generation, grant.write_sequence};
      for (const auto& [first, end] : grant.readable_ranges) {
        require_state(end <= get_page_bytes(), "a readable range of page {} ends at {}", grant.page, end);
        entry.readable_ranges += ByteRange(first, end);
      }
      Stripe& stripe = get_stripe(grant.page);
      const std::scoped_lock lock(stripe.mutex);
      stripe.entries[grant.page] = std::move(entry);
    }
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
