#include "frontend/scheduling/buffer_budget.h"

#include <algorithm>
#include <array>

#include "base/arithmetic.h"

namespace memtide {

bool BufferBudget::Reservation::request(Pool pool, size_t byte_count, bool is_first) {
  if (!is_requested_) {
    resize(0);
    pool_ = pool;
    byte_count_ = byte_count;
    if (!budget_.pools_[pool].has_waiters && budget_.try_add_bytes(pool, byte_count, /*may_exceed=*/true))
      return true;
  }
  const std::scoped_lock lock(budget_.pools_[pool_].mutex);
  if (!is_requested_) {
    IntrusiveQueue<Reservation>& waiters = budget_.pools_[pool].waiters;
    waiters.insert(is_first ? waiters.begin() : waiters.end(), *this);
    budget_.pools_[pool].has_waiters = true;
    budget_.grant_reservations(pool);  // A release may have missed the flag.
  }
  is_requested_ = is_linked();
  return !is_requested_;
}

bool BufferBudget::Reservation::try_replace(Pool pool, size_t byte_count) {
  const size_t kept_bytes = pool == pool_ ? std::min(byte_count, byte_count_) : 0;
  if (budget_.pools_[pool].has_waiters ||
      !budget_.try_add_bytes(pool, byte_count - kept_bytes, /*may_exceed=*/false))
    return false;
  resize(kept_bytes);
  pool_ = pool;
  byte_count_ = byte_count;
  return true;
}

void BufferBudget::Reservation::update_size(size_t byte_count) {
  if (std::exchange(is_requested_, false)) {
    const std::scoped_lock lock(budget_.pools_[pool_].mutex);
    if (is_linked()) byte_count_ = 0;
    unlink();
    budget_.grant_reservations(pool_);
  }
  if (byte_count > byte_count_) budget_.pools_[pool_].held_bytes += byte_count - byte_count_;
  if (byte_count < byte_count_) budget_.release_bytes(pool_, byte_count_ - byte_count);
  byte_count_ = byte_count;
}

void BufferBudget::set_max_bytes(size_t byte_count) {
  max_bytes_ = byte_count;
  for (size_t pool = 0; pool < pools_.size(); ++pool) release_bytes(static_cast<Pool>(pool), 0);
}

size_t BufferBudget::get_used_bytes() const {
  size_t byte_count = 0;
  for (const PoolState& pool : pools_) byte_count += pool.held_bytes;
  return byte_count;
}

size_t BufferBudget::get_free_bytes(size_t limit_bytes, size_t connection_bytes) const {
  return subtract_saturating(limit_bytes - std::min(connection_bytes, limit_bytes / 4 * 3),
                             pools_[kInput].held_bytes + pools_[kReplies].held_bytes);
}

BufferBudget::Pool BufferBudget::select_remote_pool(uint32_t worker_index, size_t level,
                                                    size_t byte_count) const {
  return byte_count > get_share_bytes(kRemoteReads)
             ? kLargeRemoteReads
             : static_cast<Pool>(kRemoteReads + (worker_index * kLevelCount) + level);
}

size_t BufferBudget::get_share_bytes(Pool pool) const {
  constexpr std::array<size_t, kRemoteReads> kQuarters = {2, 3, 1, 0};
  return pool < kRemoteReads ? max_bytes_ / 4 * kQuarters[pool] : std::max<size_t>(max_bytes_ / 64, kMiB);
}

bool BufferBudget::try_add_bytes(Pool pool, size_t byte_count, bool may_exceed) {
  std::atomic<size_t>& held_bytes = pools_[pool].held_bytes;
  size_t previous_bytes = held_bytes;
  while (previous_bytes + byte_count <= get_share_bytes(pool) || (may_exceed && previous_bytes == 0)) {
    if (held_bytes.compare_exchange_weak(previous_bytes, previous_bytes + byte_count)) return true;
  }
  return false;
}

void BufferBudget::release_bytes(Pool pool, size_t byte_count) {
  pools_[pool].held_bytes -= byte_count;
  if (!pools_[pool].has_waiters) return;
  const std::scoped_lock lock(pools_[pool].mutex);
  grant_reservations(pool);
}

void BufferBudget::grant_reservations(Pool pool) {
  IntrusiveQueue<Reservation>& waiters = pools_[pool].waiters;
  while (!waiters.empty() && try_add_bytes(pool, waiters.front().byte_count_, /*may_exceed=*/true)) {
    const Reservation& reservation = waiters.front();
    waiters.pop_front();
    reservation.on_granted_();
  }
  pools_[pool].has_waiters = !waiters.empty();
}

}  // namespace memtide
