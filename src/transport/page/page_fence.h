// The lender's access table: for each page, who may read and write it. It is the only way from the
// network into the arena.
//
// Every copy into or out of a page runs under that page's lock, and no lock is held across a wait. So when
// revoke_page returns, no copy is in progress and none starts.
//
// Thread-safe. Pages beyond the arena are never granted, so their operations fail.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "memory/page_arena.h"

namespace memtide {

// What a borrower presents with each operation.
struct PageCapability {
  Incarnation borrower = 0;
  PageIndex page = 0;
  LeaseGeneration generation = 0;
};

class PageFence {
 public:
  // Stores bytes at the start of `destination` without waiting, and returns their count.
  using Receiver = absl::FunctionRef<size_t(std::span<char> destination)>;

  explicit PageFence(const PageArena& arena);
  ~PageFence();
  PageFence(const PageFence&) = delete;
  PageFence& operator=(const PageFence&) = delete;

  uint32_t get_page_bytes() const { return arena_.get_page_bytes(); }

  // Starts a lease in which nothing is readable yet.
  void grant_page(const PageCapability& capability);
  // Starts a lease in which the bytes of the previous one stay readable. It ends that one as revoke_page
  // does.
  void transfer_page(const PageCapability& capability);
  void revoke_page(PageIndex page);

  // A write replaces a range of the page in steps. It fails as soon as the lease ends or a write to the
  // page with a higher `sequence` begins. The range is unreadable from begin_write until finish_write.
  // begin_write also fails if the page has more than one separate range for each 4 KiB.
  bool begin_write(const PageCapability& capability, uint64_t sequence, uint32_t offset, uint32_t length);
  bool write_bytes(const PageCapability& capability, uint64_t sequence, uint32_t offset,
                   std::span<const char> bytes);
  // As write_bytes, but `receive` copies up to `length` bytes. It is called only if the result is true.
  bool receive_bytes(const PageCapability& capability, uint64_t sequence, uint32_t offset, size_t length,
                     Receiver receive);
  // Requires that the whole range has been written.
  bool finish_write(const PageCapability& capability, uint64_t sequence, uint32_t offset, uint32_t length);

  // Fails, and copies nothing, unless all bytes come from finished writes under this lease.
  bool read_bytes(const PageCapability& capability, uint32_t offset, std::span<char> destination) const;
  // As read_bytes, but `copy` gets the bytes in the page, and must not wait or keep them. It is called only
  // if the result is true.
  bool expose_bytes(const PageCapability& capability, uint32_t offset, size_t length,
                    absl::FunctionRef<void(std::span<const char> bytes)> copy) const;

  // For the next program. A write in progress stays unreadable there.
  std::string save_state() const;
  Result<> restore_state(std::string_view bytes);

  // Starts to load what read_bytes will need. Accepts any arguments.
  void prefetch_read(PageIndex page, uint32_t offset, uint32_t length) const;

 private:
  struct Entry;
  struct Stripe;

  Stripe& get_stripe(PageIndex page) const;
  // Returns action(entry) under the page's lock if `capability` is valid, and otherwise false.
  template <typename Action>
  bool access_entry(const PageCapability& capability, Action action) const;

  const PageArena& arena_;
  mutable std::vector<Stripe> stripes_;
};

}  // namespace memtide
