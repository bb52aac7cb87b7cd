#include "frontend/connection/waiter.h"

#include <utility>

#include "frontend/connection/worker.h"

namespace memtide {

Waiter::Waiter(WaitQueue& queue, std::function<void()> on_ready)
    : queue_(&queue), on_ready_(std::move(on_ready)) {}

void Waiter::set_queue(WaitQueue& queue) {
  leave_queue();
  queue_ = &queue;
}

void Waiter::leave_queue() {
  if (const std::shared_ptr<Link> link = std::exchange(link_, nullptr)) {
    const std::scoped_lock lock(link->mutex);
    link->waiter = nullptr;
  }
  cancel_deadline();
  const std::scoped_lock lock(queue_->mutex_);
  if (list_base_hook::is_linked()) queue_->woken_waiters_.erase(queue_->woken_waiters_.iterator_to(*this));
}

void Waiter::wake() {
  const std::scoped_lock lock(queue_->mutex_);
  if (!list_base_hook::is_linked()) queue_->woken_waiters_.push_back(*this);
  if (std::exchange(queue_->is_task_posted_, true)) return;
  queue_->worker_.post_task([lifetime = queue_->weak_from_this()] {
    if (const auto queue = lifetime.lock()) queue->run_woken_waiters();
  });
}

std::function<void()> Waiter::make_weak_callback() {
  if (link_ == nullptr) {
    link_ = std::make_shared<Link>();
    link_->waiter = this;
  }
  return [link = link_] {
    const std::scoped_lock lock(link->mutex);
    if (link->waiter != nullptr) link->waiter->wake();
  };
}

void Waiter::set_deadline(TimePoint deadline) {
  if (deadline_ != TimePoint::max()) {
    queue_->timed_waiters_.erase(queue_->timed_waiters_.iterator_to(*this));
    queue_->worker_.record_resumption();
  }
  deadline_ = deadline;
  if (deadline_ == TimePoint::max()) return;
  queue_->timed_waiters_.insert(*this);
  queue_->worker_.record_suspension();
  queue_->arm_timer();
}

WaitQueue::WaitQueue(Worker& worker) : worker_(worker), timer_(worker.get_io_context()) {}

void WaitQueue::run_woken_waiters() {
  std::unique_lock lock(mutex_);
  while (!woken_waiters_.empty()) {
    Waiter& waiter = woken_waiters_.front();
    woken_waiters_.pop_front();
    lock.unlock();
    waiter.cancel_deadline();
    waiter.on_ready_();
    lock.lock();
  }
  is_task_posted_ = false;
}

void WaitQueue::run_expired_waiters() {
  const TimePoint now = Clock::now();
  while (!timed_waiters_.empty() && timed_waiters_.begin()->deadline_ <= now) {
    Waiter& waiter = *timed_waiters_.begin();
    waiter.cancel_deadline();
    waiter.on_ready_();
  }
  timer_expiry_ = TimePoint::max();
  arm_timer();
}

void WaitQueue::arm_timer() {
  if (timed_waiters_.empty() || timed_waiters_.begin()->deadline_ >= timer_expiry_) return;
  timer_expiry_ = timed_waiters_.begin()->deadline_;
  timer_.expires_at(timer_expiry_);
  timer_.async_wait([lifetime = weak_from_this()](const boost::system::error_code& error) {
    if (const auto queue = lifetime.lock(); queue && !error) queue->run_expired_waiters();
  });
}

}  // namespace memtide
