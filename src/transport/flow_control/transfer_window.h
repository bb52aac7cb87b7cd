// How many borrowers may transfer pages at a lender at once, and whether that lender is congested. Both
// follow the queueing delay that the borrowers' round trips show. Not thread-safe.
#pragma once

#include <cstddef>
#include <vector>

#include "base/clock.h"
#include "base/link_load.h"
#include "base/types.h"

namespace memtide {

class TransferWindow {
 public:
  struct Sample {
    Incarnation borrower = 0;
    Duration queueing_delay{};
    bool has_waiters = false;  // The window limits the transfers.
  };

  // The delay targets are shares of `read_timeout`. Returns the load that both this sample and most of the
  // recent borrowers show.
  LinkLoad record_sample(const Sample& sample, Duration read_timeout);

  size_t get_turn_limit() const { return static_cast<size_t>(size_); }
  // False while the delay keeps the window small.
  bool is_open() const { return size_ >= kIdleSize - 1; }

 private:
  struct RecentBorrower {
    Incarnation borrower = 0;
    LinkLoad load = LinkLoad::kNormal;
  };

  LinkLoad confirm_load(const RecentBorrower& latest);

  static constexpr double kIdleSize = 4;  // Without waiters, the window grows no further.

  double size_ = kIdleSize;
  std::vector<RecentBorrower> recent_borrowers_;  // Distinct, the latest last.
};

}  // namespace memtide
