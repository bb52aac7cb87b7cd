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
  const bool has_surplus = reserved_bytes_ > byte_count;
  const bool is_first = start_attempt();
  if (pacer_.bytes_per_second_ == 0) return byte_count;
  const size_t quantum_bytes = pacer_.get_quantum_bytes();
  const auto token_bytes = static_cast<size_t>(pacer_.token_bytes_);
  const bool may_send = is_first && token_bytes >= std::min(byte_count, quantum_bytes);
  const size_t allowed_bytes = may_send ? std::min(byte_count, token_bytes) : 0;
  pacer_.token_bytes_ -= static_cast<double>(allowed_bytes);
  if (has_surplus) pacer_.wake_clients();
  if (allowed_bytes < byte_count)
    wait_for_tokens(std::min(byte_count - allowed_bytes, quantum_bytes), is_first && !may_send);
  return allowed_bytes;
}

void ReplyPacer::Client::return_bytes(size_t byte_count) {
  const std::scoped_lock lock(pacer_.mutex_);
  const bool had_reservation = has_reservation();
  pacer_.token_bytes_ += static_cast<double>(byte_count + std::exchange(reserved_bytes_, 0));
  if (is_linked()) pacer_.queue_.erase(pacer_.queue_.iterator_to(*this));
  is_waiting_ = false;
  if (had_reservation) pacer_.wake_clients();
}

bool ReplyPacer::Client::reserve_bytes(size_t byte_count) {
  const std::scoped_lock lock(pacer_.mutex_);
  if (is_linked()) return false;
  const bool is_first = start_attempt();
  if (pacer_.bytes_per_second_ == 0) return true;
  if (!is_first || pacer_.token_bytes_ < static_cast<double>(byte_count)) {
    wait_for_tokens(byte_count, is_first);
    return false;
  }
  pacer_.token_bytes_ -= static_cast<double>(byte_count);
  reserved_bytes_ = byte_count;
  return true;
}

bool ReplyPacer::Client::start_attempt() {
  const bool is_first = std::exchange(is_waiting_, false) || has_reservation() || pacer_.queue_.empty();
  pacer_.token_bytes_ += static_cast<double>(std::exchange(reserved_bytes_, 0));
  pacer_.add_tokens(Clock::now());
  return is_first;
}

void ReplyPacer::Client::wait_for_tokens(size_t byte_count, bool is_first) {
  is_waiting_ = true;
  needed_bytes_ = byte_count;
  pacer_.queue_.insert(is_first ? pacer_.queue_.begin() : pacer_.queue_.end(), *this);
  pacer_.schedule_wakeup(static_cast<double>(pacer_.queue_.front().needed_bytes_) - pacer_.token_bytes_);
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
    const auto pacer = lifetime.lock();
    if (!pacer) return;
    const std::scoped_lock lock(pacer->mutex_);
    pacer->is_timer_armed_ = false;
    pacer->wake_clients();
  });
}

void ReplyPacer::wake_clients() {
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
