#include "transport/flow_control/transfer_window.h"

#include <algorithm>

namespace memtide {
namespace {

// The read timeout divided by these gives the delays that indicate a full and an overloaded link.
constexpr int kFullDelayDivisor = 10;
constexpr int kOverloadDelayDivisor = 5;
// Jitter delays some samples and a standing queue all, so one short delay outweighs several long ones.
constexpr double kIncrease = 0.5;
constexpr double kDecrease = 0.125;
constexpr double kMinSize = 1;
constexpr double kMaxSize = 256;
// A few delayed borrowers may be congested themselves.
constexpr size_t kRecentBorrowerCount = 16;
constexpr ptrdiff_t kMinDelayedBorrowerCount = 12;

}  // namespace

LinkLoad TransferWindow::record_sample(const Sample& sample, Duration read_timeout) {
  LinkLoad load = LinkLoad::kNormal;
  if (sample.queueing_delay > read_timeout / kFullDelayDivisor) {
    const bool is_overloaded = sample.queueing_delay > read_timeout / kOverloadDelayDivisor;
    load = is_overloaded ? LinkLoad::kOverloaded : LinkLoad::kFull;
    size_ -= kDecrease;
  } else if (sample.has_waiters || size_ < kIdleSize) {
    size_ += kIncrease;
  } else {
    size_ = std::max(size_ - kDecrease, kIdleSize);
  }
  size_ = std::clamp(size_, kMinSize, kMaxSize);
  // While the window can shrink, transfers may be the cause of the delay.
  return confirm_load({sample.borrower, size_ == kMinSize ? load : LinkLoad::kNormal});
}

LinkLoad TransferWindow::confirm_load(const RecentBorrower& latest) {
  std::erase_if(recent_borrowers_, [&](const auto& recent) { return recent.borrower == latest.borrower; });
  if (recent_borrowers_.size() == kRecentBorrowerCount) recent_borrowers_.erase(recent_borrowers_.begin());
  recent_borrowers_.push_back(latest);
  for (const LinkLoad load : {LinkLoad::kOverloaded, LinkLoad::kFull}) {
    const auto shows_load = [load](const RecentBorrower& recent) { return recent.load >= load; };
    if (shows_load(latest) &&
        std::ranges::count_if(recent_borrowers_, shows_load) >= kMinDelayedBorrowerCount)
      return load;
  }
  return LinkLoad::kNormal;
}

}  // namespace memtide
