// The expiries of a remote segment's records, kept at home for the time in which its lender cannot be read.
// Consecutive records with one expiry share an entry. Immutable.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/clock.h"

namespace memtide {

class RecordExpiries {
 public:
  // The bytes that a tenant's further entries may take.
  using Budget = std::shared_ptr<std::atomic<int64_t>>;

  // 0 is never.
  struct Bounds {
    UnixSeconds earliest = 0;
    UnixSeconds latest = 0;
  };

  static Budget make_budget(uint64_t tenant_bytes);
  // `image` holds the records of an overflow segment. Returns null if none of them expires. If the entries
  // exceed `budget`, only the bounds over all records are kept.
  static std::unique_ptr<const RecordExpiries> scan_image(std::span<const char> image, const Budget& budget);

  RecordExpiries() = default;
  ~RecordExpiries();
  RecordExpiries(const RecordExpiries&) = delete;
  RecordExpiries& operator=(const RecordExpiries&) = delete;

  // Requires that a record other than a chunk starts at `offset`.
  Bounds find_bounds(uint32_t offset) const;

 private:
  struct Entry {
    uint32_t offset = 0;
    UnixSeconds expiry = 0;
  };

  Bounds bounds_;
  std::vector<Entry> entries_;  // Empty if bounds_ is exact, or beyond the budget.
  Budget budget_;               // Set with entries_.
};

}  // namespace memtide
