// Lets one connection at a time copy a key's chain for an append or a prepend, in the order of their
// requests. Only one of several concurrent copies could be stored, and the others would evict items for their
// space.
//
// A lock has no timeout, since a copy can take any time. A holder that waits for its client must release it.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <utility>

namespace memtide {

class CopyLock;

// The requests of one cache, by key hash. The first request of each key holds its lock.
class CopyLocks {
  friend class CopyLock;
  using Requests = std::multimap<uint64_t, const CopyLock*>;

  std::mutex mutex_;
  Requests requests_;
};

// One connection's request. Not thread-safe, but those of several threads can share a CopyLocks.
class CopyLock {
 public:
  // `on_granted` ends a wait. It is called on any thread, and must not use a lock.
  explicit CopyLock(std::function<void()> on_granted) : on_granted_(std::move(on_granted)) {}
  ~CopyLock() { release(); }
  CopyLock(const CopyLock&) = delete;
  CopyLock& operator=(const CopyLock&) = delete;

  // Returns false if the request has to wait. Until `release`, further calls must have the same arguments.
  bool try_acquire(CopyLocks& leases, uint64_t hash) {
    const std::scoped_lock lock(leases.mutex_);
    if (std::exchange(leases_, &leases) == nullptr) request_ = leases.requests_.emplace(hash, this);
    is_held_ = leases.requests_.lower_bound(hash) == request_;
    return is_held_;
  }

  // Also ends a wait.
  void release() {
    if (leases_ == nullptr) return;
    CopyLocks& leases = *std::exchange(leases_, nullptr);
    is_held_ = false;
    const std::scoped_lock lock(leases.mutex_);
    const uint64_t hash = request_->first;
    const bool was_first = leases.requests_.lower_bound(hash) == request_;
    const auto next = leases.requests_.erase(request_);
    if (was_first && next != leases.requests_.end() && next->first == hash) next->second->on_granted_();
  }

  // Both are as of the last try_acquire.
  bool is_held() const { return is_held_; }
  bool is_waiting() const { return leases_ != nullptr && !is_held_; }

 private:
  const std::function<void()> on_granted_;
  CopyLocks* leases_ = nullptr;  // From the request until its release.
  CopyLocks::Requests::iterator request_;
  bool is_held_ = false;
};

}  // namespace memtide
