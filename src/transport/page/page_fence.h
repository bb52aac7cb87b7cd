// The lender's access table: for each page, who may read and write it. It is the only way from the
// network into the arena.
//
// Every copy into or out of a page runs under that page's lock, and no lock is held across I/O. So when
// revoke_page returns, no copy is in progress and none starts.
//
// Thread-safe. Pages beyond the arena are never granted, so their operations fail.
#pragma once

#include <array>
#include <mutex>
#include <span>

#include "base/mapped_region.h"
#include "base/types.h"
#include "memory/page_arena.h"

namespace memtide {

// What a borrower presents with each operation.
struct PageCapability {
  Incarnation borrower = 0;
  PageIndex page = 0;
  Epoch epoch = 0;
};

class PageFence {
 public:
  explicit PageFence(const PageArena& arena);

  uint32_t get_page_bytes() const { return arena_.get_page_bytes(); }

  // Starts a lease in which nothing is readable yet.
  void grant_page(const PageCapability& capability);
  void revoke_page(PageIndex page);

  // A write replaces the page's contents in steps. It fails as soon as the lease ends or a write with a
  // higher `sequence` begins. Nothing is readable from begin_write until finish_write.
  bool begin_write(const PageCapability& capability, uint64_t sequence);
  bool write_bytes(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                   std::span<const char> bytes);
  // The first `length` bytes, which this write has written, become readable.
  bool finish_write(const PageCapability& capability, uint64_t sequence, uint32_t length);

  // Fails, and copies nothing, unless all bytes come from a finished write under this lease.
  bool read_bytes(const PageCapability& capability, uint32_t offset, std::span<char> destination) const;

  // Starts to load what read_bytes will need. Accepts any arguments.
  void prefetch_read(PageIndex page, uint32_t offset, uint32_t length) const;

 private:
  // All zeros for a page that is not lent.
  struct Entry {
    Incarnation borrower;
    Epoch epoch;
    uint64_t write_sequence;
    uint32_t readable_bytes;
  };
  struct alignas(kCacheLineBytes) Stripe {
    std::mutex mutex;
  };
  static constexpr size_t kStripeCount = 256;

  Entry& get_entry(PageIndex page) const { return reinterpret_cast<Entry*>(entries_.data())[page]; }
  std::mutex& get_mutex(PageIndex page) const { return stripes_[page % kStripeCount].mutex; }
  // Returns action(entry) under the page's lock if `capability` is valid, and otherwise false.
  template <typename Action>
  bool access_entry(const PageCapability& capability, Action action) const;

  const PageArena& arena_;
  MappedRegion entries_;
  mutable std::array<Stripe, kStripeCount> stripes_;
};

}  // namespace memtide
