#include "frontend/scheduling/pending_writes.h"

#include <algorithm>

namespace memtide {

void PauseDetector::record_tick() {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = Clock::now();
  const Duration interval = now - tick_time_.load();
  if (interval >= kMinLongPause) last_long_pause_ = pause_count_ + 1;
  if (interval >= kMinPause) ++pause_count_;
  tick_time_ = now;
}

void PendingWrites::add_writes(Queue& queue, std::span<const Write> writes, bool is_unordered) {
  if (writes.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (const Write& write : writes) {
    auto& entries = entries_[write.hash];
    const bool has_conflict = is_unordered && std::ranges::any_of(entries, [&](const Entry& other) {
                                return other.queue != &queue && other.is_unordered &&
                                       (other.is_replacement || write.is_replacement);
                              });
    // Consecutive writes of one connection share an entry, which has the index of the last one.
    if (!entries.empty() && entries.back().queue == &queue && entries.back().has_conflict == has_conflict) {
      entries.back().request_index = write.request_index;
      entries.back().is_replacement |= write.is_replacement;
      entries.back().is_unordered |= is_unordered;
    } else
      entries.push_back({&queue, write.request_index, write.is_replacement, is_unordered, has_conflict});
    queue.writes_.emplace_back(write, next_sequence_++);
  }
  queues_.insert(&queue);
  write_count_ += writes.size();
}

void PendingWrites::remove_writes(Queue& queue, uint64_t end_request_index) {
  if (queue.empty() || queue.writes_.front().first.request_index >= end_request_index) return;
  const std::scoped_lock lock(mutex_);
  for (; !queue.empty() && queue.writes_.front().first.request_index < end_request_index; --write_count_) {
    const auto position = entries_.find(queue.writes_.front().first.hash);
    const auto entry = std::ranges::find(position->second, &queue, &Entry::queue);
    if (entry->request_index == queue.writes_.front().first.request_index) position->second.erase(entry);
    if (position->second.empty()) entries_.erase(position);
    queue.writes_.pop_front();
  }
  if (queue.empty()) queues_.erase(&queue);
}

PendingWrites::Admission PendingWrites::admit_write(const Queue& queue, uint64_t hash,
                                                    uint64_t request_index) {
  const std::scoped_lock lock(mutex_);
  const auto position = entries_.find(hash);
  if (position == entries_.end()) return Admission::kExecute;
  for (const Entry& entry : position->second) {
    if (entry.queue != &queue) return Admission::kWait;
    if (entry.request_index >= request_index)
      return entry.has_conflict ? Admission::kInvalidate : Admission::kExecute;
  }
  return Admission::kExecute;
}

bool PendingWrites::admit_flush(Queue& queue) {
  const std::scoped_lock lock(mutex_);
  if (queue.flush_sequence_ == 0) queue.flush_sequence_ = next_sequence_;
  const uint64_t sequence =
      queue.empty() ? queue.flush_sequence_ : std::min(queue.flush_sequence_, queue.writes_.front().second);
  if (std::ranges::any_of(queues_,
                          [&](const Queue* other) { return other->writes_.front().second < sequence; }))
    return false;
  queue.flush_sequence_ = 0;
  return true;
}

}  // namespace memtide
