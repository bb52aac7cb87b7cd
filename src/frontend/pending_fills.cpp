#include "frontend/pending_fills.h"

#include <algorithm>

namespace memtide {

PendingFills::Client::~Client() {
  if (!has_missed_) return;
  const std::scoped_lock lock(fills_.mutex_);
  remove_waiter(*this);
  while (!claims_.empty()) {
    Fill& fill = claims_.front();
    Client* successor = fill.has_changed_filler || fill.waiters.empty() ? nullptr : fill.waiters.back();
    assign_filler(fill, successor);
    if (successor == nullptr) continue;
    fill.has_changed_filler = true;
    remove_waiter(*successor);
    successor->on_wake_();
  }
}

std::optional<TimePoint> PendingFills::Client::record_miss(uint64_t hash, TimePoint now, Duration miss_wait,
                                                           bool may_wait) {
  has_missed_ = true;
  const std::scoped_lock lock(fills_.mutex_);
  remove_waiter(*this);
  Fill& fill = fills_.find_or_add_fill(hash);
  if (now >= fill.deadline) {
    if (!fill.has_caused_wait) {
      fill.deadline = now + miss_wait;
      fill.has_changed_filler = fill.expects_second_miss = fill.has_allowed_second_miss = false;
      assign_filler(fill, this);
    }
    return std::nullopt;
  }
  if (fill.filler == nullptr && !std::exchange(fill.has_changed_filler, true)) assign_filler(fill, this);
  if (!may_wait || depends_on(fill, *this)) return std::nullopt;
  if (fill.expects_second_miss && !std::exchange(fill.has_allowed_second_miss, true)) return std::nullopt;
  fill.has_caused_wait = true;
  fill.waiters.push_back(this);
  awaited_fill_ = &fill;
  return fill.deadline;
}

void PendingFills::Client::end_wait() {
  const std::scoped_lock lock(fills_.mutex_);
  remove_waiter(*this);
}

void PendingFills::Client::record_add(uint64_t hash) {
  if (!has_missed_) return;
  const std::scoped_lock lock(fills_.mutex_);
  if (!claims_.empty() && !fills_.fills_.contains(hash)) claims_.back().expects_second_miss = true;
}

void PendingFills::finish_fill(uint64_t hash) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = fills_.find(hash); found != fills_.end()) erase_fill(found->second);
}

PendingFills::Fill& PendingFills::find_or_add_fill(uint64_t hash) {
  Fill& fill = fills_[hash];
  fill.hash = hash;
  fill.recency_hook.unlink();
  fills_by_recency_.push_back(fill);
  while (fills_.size() > kMaxKeyCount && &fills_by_recency_.front() != &fill) {
    Fill& oldest = fills_by_recency_.front();
    oldest.recency_hook.unlink();
    if (oldest.waiters.empty()) {
      erase_fill(oldest);
    } else {
      fills_by_recency_.push_back(oldest);
    }
  }
  has_keys_.store(true, std::memory_order_relaxed);
  return fill;
}

void PendingFills::erase_fill(Fill& fill) {
  for (Client* waiter : fill.waiters) {
    waiter->awaited_fill_ = nullptr;
    waiter->on_wake_();
  }
  fills_.erase(fills_.find(fill.hash));
  has_keys_.store(!fills_.empty(), std::memory_order_relaxed);
}

void PendingFills::assign_filler(Fill& fill, Client* client) {
  fill.unlink();
  fill.filler = client;
  if (client != nullptr) client->claims_.push_back(fill);
}

// Searches from the end, where a successor is.
void PendingFills::remove_waiter(Client& client) {
  if (client.awaited_fill_ == nullptr) return;
  std::vector<Client*>& waiters = std::exchange(client.awaited_fill_, nullptr)->waiters;
  *std::ranges::find(waiters.rbegin(), waiters.rend(), &client) = waiters.back();
  waiters.pop_back();
}

// The waits have no cycle: a client starts one only after this check, and becomes a filler only as it stops
// waiting.
bool PendingFills::depends_on(const Fill& fill, const Client& client) {
  for (const Fill* next = &fill; next != nullptr && next->filler != nullptr;
       next = next->filler->awaited_fill_) {
    if (next->filler == &client) return true;
  }
  return false;
}

}  // namespace memtide
