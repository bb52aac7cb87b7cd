#include "frontend/stream/reply_pacer.h"

#include <algorithm>

#include "base/types.h"

namespace memtide {
namespace {

// A connection that has waited sends a quantum or more. The burst lets a wakeup be three quanta late.
constexpr uint64_t kQuantaPerSecond = 8000;
constexpr uint64_t kMinQuantumBytes = 16 * kKiB;
constexpr size_t kQuantaPerBurst = 4;

}  // namespace

size_t ReplyPacer::Client::acquire_bytes(size_t byte_count) {
  const std::scoped_lock lock(pacer_.mutex_);
  if (is_linked()) return 0;
  const bool is_woken = std::exchange(is_waiting_, false);
  if (pacer_.bytes_per_second_ == 0) return byte_count;
  pacer_.add_tokens(Clock::now());
  const size_t quantum_bytes = pacer_.get_quantum_bytes();
  const auto token_bytes = static_cast<size_t>(pacer_.token_bytes_);
  const bool may_send =
      (is_woken || pacer_.queue_.empty()) && token_bytes >= std::min(byte_count, quantum_bytes);
  const size_t allowed_bytes = may_send ? std::min(byte_count, token_bytes) : 0;
  pacer_.token_bytes_ -= static_cast<double>(allowed_bytes);
  if (allowed_bytes == byte_count) return allowed_bytes;
  is_waiting_ = true;
  needed_bytes_ = std::min(byte_count - allowed_bytes, quantum_bytes);
  pacer_.queue_.insert(is_woken && !may_send ? pacer_.queue_.begin() : pacer_.queue_.end(), *this);
  pacer_.schedule_wakeup(static_cast<double>(pacer_.queue_.front().needed_bytes_) - pacer_.token_bytes_);
  return allowed_bytes;
}

void ReplyPacer::Client::return_bytes(size_t byte_count) {
  const std::scoped_lock lock(pacer_.mutex_);
  pacer_.token_bytes_ += static_cast<double>(byte_count);
  if (is_linked()) pacer_.queue_.erase(pacer_.queue_.iterator_to(*this));
  is_waiting_ = false;
}

void ReplyPacer::set_rate(uint64_t bytes_per_second) {
  const std::scoped_lock lock(mutex_);
  if (bytes_per_second_.exchange(bytes_per_second) != bytes_per_second)
    queue_.clear_and_dispose([](Client* client) { client->callback_(); });
}

size_t ReplyPacer::get_quantum_bytes() const {
  return std::max(bytes_per_second_ / kQuantaPerSecond, kMinQuantumBytes);
}

void ReplyPacer::add_tokens(TimePoint now) {
  const double elapsed_seconds = to_seconds(now - std::exchange(refill_time_, now));
  token_bytes_ = std::min(token_bytes_ + (elapsed_seconds * static_cast<double>(bytes_per_second_)),
                          static_cast<double>(kQuantaPerBurst * get_quantum_bytes()));
}

// Small replies share a wakeup.
void ReplyPacer::schedule_wakeup(double missing_bytes) {
  if (std::exchange(is_timer_armed_, true)) return;
  const std::chrono::duration<double> delay(
      std::max(missing_bytes / static_cast<double>(bytes_per_second_), 0.5 / kQuantaPerSecond));
  timer_.expires_after(std::chrono::ceil<Duration>(delay));
  timer_.async_wait([lifetime = weak_from_this()](const boost::system::error_code&) {
    if (const auto pacer = lifetime.lock()) pacer->wake_clients();
  });
}

void ReplyPacer::wake_clients() {
  const std::scoped_lock lock(mutex_);
  is_timer_armed_ = false;
  add_tokens(Clock::now());
  for (double unclaimed_bytes = token_bytes_; !queue_.empty();) {
    const Client& client = queue_.front();
    unclaimed_bytes -= static_cast<double>(client.needed_bytes_);
    if (unclaimed_bytes < 0) return schedule_wakeup(-unclaimed_bytes);
    queue_.pop_front();
    client.callback_();
  }
}

}  // namespace memtide
