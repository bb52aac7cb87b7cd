#include "frontend/scheduling/pending_fills.h"

#include <algorithm>

namespace memtide {

PendingFills::Client::~Client() {
  if (!has_missed_) return;
  const std::scoped_lock lock(fills_.mutex_);
  remove_waiter(*this);
  while (!claims_.empty()) replace_filler(claims_.front());
}

std::optional<TimePoint> PendingFills::Client::record_miss(uint64_t hash, TimePoint now, Duration miss_wait,
                                                           bool may_wait) {
  has_missed_ = true;
  const std::scoped_lock lock(fills_.mutex_);
  remove_waiter(*this);
  Fill& fill = fills_.find_or_add_fill(hash);
  const bool reads_marker_first = std::exchange(fill.has_unread_marker, false);
  if (std::exchange(fill.needs_new_deadline, false)) fill.deadline = now + miss_wait;
  if (now >= fill.deadline) {
    if (!fill.has_caused_wait) {
      fill.deadline = now + miss_wait;
      fill.has_changed_filler = fill.expects_second_miss = fill.has_allowed_second_miss = false;
      assign_filler(fill, this);
    }
    return std::nullopt;
  }
  if (fill.filler == nullptr && !std::exchange(fill.has_changed_filler, true)) {
    fill.deadline = now + miss_wait;
    assign_filler(fill, this);
  }
  if (reads_marker_first) assign_filler(fill, this);
  if (!may_wait || depends_on(fill, *this)) return std::nullopt;
  if (fill.expects_second_miss && !std::exchange(fill.has_allowed_second_miss, true)) return std::nullopt;
  fill.has_caused_wait = true;
  fill.waiters.push_back(this);
  awaited_fill_ = &fill;
  awaits_successor_ = false;
  return fill.deadline;
}

bool PendingFills::Client::end_wait() {
  const std::scoped_lock lock(fills_.mutex_);
  const bool has_new_filler = awaited_fill_ != nullptr && awaits_successor_;
  remove_waiter(*this);
  return has_new_filler;
}

void PendingFills::Client::record_add(uint64_t hash) {
  if (!has_missed_) return;
  const std::scoped_lock lock(fills_.mutex_);
  if (!claims_.empty() && !fills_.fills_.contains(hash)) claims_.back().expects_second_miss = true;
}

void PendingFills::Client::record_failed_cas(uint64_t hash) {
  if (!has_missed_) return;
  const std::scoped_lock lock(fills_.mutex_);
  const auto found = fills_.fills_.find(hash);
  if (found != fills_.fills_.end() && found->second.filler == this) replace_filler(found->second);
}

void PendingFills::record_marker(uint64_t hash) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = fills_.find(hash); found != fills_.end()) found->second.has_unread_marker = true;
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

void PendingFills::replace_filler(Fill& fill) {
  Client* successor = fill.has_changed_filler || fill.waiters.empty() ? nullptr : fill.waiters.back();
  assign_filler(fill, successor);
  fill.needs_new_deadline = successor != nullptr;
  if (successor == nullptr) return;
  fill.has_changed_filler = true;
  fill.has_unread_marker = false;
  remove_waiter(*successor);
  successor->on_wake_();
  for (Client* waiter : fill.waiters) waiter->awaits_successor_ = true;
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
