#include "frontend/ordering/pending_writes.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>

namespace memtide {

PendingWrites::Entry& PendingWrites::add_entry(const Batch& batch, const Write& write) {
  const Registration& registration = batch.registration;
  auto& entries = entries_[write.hash];
  auto* entry = std::ranges::lower_bound(entries, registration.rank, {}, &Entry::get_rank);
  if (entry == entries.end() || entry->batch != &batch)
    entry = entries.insert(entry, Entry{.batch = &batch, .is_supersedable = true});
  entry->is_supersedable &= write.is_supersedable;
  entry->last_request_index = write.request_index;
  entry->has_replacement |= write.is_replacement;
  if (!registration.is_unordered) return *entry;
  for (Entry& other : entries) {
    const Registration& other_registration = other.batch->registration;
    Entry* const later = std::max(&other, entry);
    if (&other != entry && other_registration.is_unordered &&
        other_registration.rank.sequence == registration.rank.sequence &&
        (other.has_replacement || entry->has_replacement) &&
        !std::min(&other, entry)->batch->registration.interval.precedes(later->batch->registration.interval))
      later->has_conflict = true;
  }
  return *entry;
}

// No other write of its connection follows such a write, so any rank keeps the waits free of cycles.
void PendingWrites::reorder_closed_writes(uint64_t hash, const Registration& added) {
  auto& entries = entries_[hash];
  const auto find_entry = [&](const Rank& rank) {
    return std::ranges::lower_bound(entries, rank, {}, &Entry::get_rank);
  };
  const uint64_t sequence = added.rank.sequence;
  const std::span closed_entries(find_entry({sequence}), find_entry({sequence, /*is_open=*/true}));
  const std::span open_entries(closed_entries.data() + closed_entries.size(), find_entry({sequence + 1}));
  bool has_moved = false;
  for (const Entry& closed : closed_entries) {
    Queue& queue = *closed.batch->queue;
    Registration& registration = queue.batches.front().registration;
    const auto is_earlier = [&](const Entry& open) {
      return open.batch->registration.interval.precedes(registration.interval);
    };
    if (queue.writes.size() == 1 && (added.rank.is_open ? added.interval.precedes(registration.interval)
                                                        : registration.rank == added.rank &&
                                                              std::ranges::any_of(open_entries, is_earlier)))
      has_moved = registration.rank.is_open = true;
  }
  if (has_moved) std::ranges::sort(entries, {}, &Entry::get_rank);
}

void PendingWrites::append_writes(Queue& queue, std::span<const Write> writes,
                                  const Registration& registration) {
  if (writes.empty()) return;
  auto& batches = queue.batches;
  if (batches.empty() || batches.back().registration.rank < registration.rank)
    batches.push_back({&queue, registration});
  batches.back().last_request_index = writes.back().request_index;
  for (const Write& write : writes) {
    add_entry(batches.back(), write);
    queue.writes.emplace_back(write.hash, write.request_index);
  }
  if (registration.interval.end_time != TimePoint::max()) {
    for (const Write& write : writes) reorder_closed_writes(write.hash, registration);
  }
}

std::vector<PendingWrites::Write> PendingWrites::take_writes_after(Queue& queue, uint64_t sequence) {
  std::vector<Write> writes;
  for (; !queue.batches.empty() && queue.get_last_sequence() > sequence; queue.batches.pop_back()) {
    const uint64_t first_request_index =
        queue.batches.size() > 1 ? queue.batches[queue.batches.size() - 2].last_request_index + 1 : 0;
    for (; !queue.writes.empty() && queue.writes.back().second >= first_request_index;
         queue.writes.pop_back()) {
      Write& write = writes.emplace_back(Write{queue.writes.back().first, queue.writes.back().second});
      auto& entries = entries_[write.hash];
      // A batch has one entry for all of its writes of a key.
      const auto* entry = std::ranges::find(entries, &queue.batches.back(), &Entry::batch);
      if (entry == entries.end()) continue;
      write.is_replacement = entry->has_replacement;
      entries.erase(entry);
    }
  }
  std::ranges::reverse(writes);
  return writes;
}

void PendingWrites::remove_first_write(Queue& queue) {
  const auto [hash, request_index] = queue.writes.front();
  // A superseded write has no entry.
  if (const auto position = entries_.find(hash); position != entries_.end()) {
    auto& entries = position->second;
    const auto* entry = std::ranges::find(entries, &queue.batches.front(), &Entry::batch);
    if (entry != entries.end() && entry->last_request_index == request_index) entries.erase(entry);
    if (entries.empty()) entries_.erase(position);
  }
  if (const auto position = queue.superseded_indices.find(hash);
      position != queue.superseded_indices.end() && position->second == request_index)
    queue.superseded_indices.erase(position);
  if (queue.batches.front().last_request_index == request_index) queue.batches.pop_front();
  queue.writes.pop_front();
}

void PendingWrites::record_resize(const Queue& queue, size_t previous_write_count) {
  write_count_ += queue.writes.size() - previous_write_count;
  reserved_count_ += std::min(queue.writes.size(), kReservedWriteCount) -
                     std::min(previous_write_count, kReservedWriteCount);
}

PendingWrites::Client::~Client() {
  end_wait();
  remove_writes(UINT64_MAX);
}

void PendingWrites::Client::add_writes(std::span<const Write> writes, Registration registration) {
  const bool lowers_rank = has_writes() && registration.rank.sequence < queue_->get_last_sequence();
  if (writes.empty() && !lowers_rank && !(has_writes() && registration.has_peer_closed)) return;
  const std::scoped_lock lock(table_.mutex_);
  // The request that waits gets a new rank, which may precede the awaited one.
  if ((!has_writes() || lowers_rank) && awaited_queue_ != nullptr) {
    remove_waiter();
    on_wake_();
  }
  if (!has_writes()) create_queue();
  queue_->has_peer_closed = registration.has_peer_closed;
  registration.rank.queue_number = queue_->number;
  if (lowers_rank)
    table_.append_writes(*queue_, table_.take_writes_after(*queue_, registration.rank.sequence),
                         registration);
  table_.append_writes(*queue_, writes, registration);
  table_.record_resize(*queue_, queue_->writes.size() - writes.size());
}

void PendingWrites::Client::create_queue() {
  queue_ = std::make_unique<Queue>();
  queue_->client = this;
  queue_->number = table_.next_queue_number_++;
  table_.queues_.insert(queue_.get());
}

SavedWrites PendingWrites::Client::save_writes(uint64_t first_request_index) const {
  const std::scoped_lock lock(table_.mutex_);
  SavedWrites saved{.has_peer_closed = queue_->has_peer_closed};
  auto write = queue_->writes.begin();
  for (const Batch& batch : queue_->batches) {
    const auto& [rank, arrival_time, has_peer_closed, is_unordered, interval] = batch.registration;
    saved.batches.push_back({rank.sequence, rank.is_open, rank.arrival_time, rank.accept_index, arrival_time,
                             has_peer_closed, is_unordered});
    for (; write != queue_->writes.end() && write->second <= batch.last_request_index; ++write) {
      const auto [hash, request_index] = *write;
      SavedWrite& output = saved.batches.back().writes.emplace_back(
          SavedWrite{hash, static_cast<uint32_t>(request_index - first_request_index)});
      const auto superseded = queue_->superseded_indices.find(hash);
      output.is_superseded =
          superseded != queue_->superseded_indices.end() && request_index <= superseded->second;
      const auto position = table_.entries_.find(hash);
      if (position == table_.entries_.end()) continue;
      const auto* entry = std::ranges::find(position->second, &batch, &Entry::batch);
      if (entry == position->second.end()) continue;
      output.is_replacement = entry->has_replacement;
      output.is_supersedable = entry->is_supersedable;
      output.has_conflict = entry->has_conflict;
    }
  }
  return saved;
}

bool PendingWrites::Client::restore_writes(const SavedWrites& saved) {
  const std::scoped_lock lock(table_.mutex_);
  for (const SavedWriteBatch& input : saved.batches) {
    Rank rank{input.sequence, input.is_open, input.rank_time, input.accept_index};
    if (input.writes.empty() || (has_writes() && rank <= queue_->batches.back().registration.rank) ||
        (has_writes() && input.writes.front().request_offset <= queue_->writes.back().second) ||
        std::ranges::adjacent_find(input.writes, std::greater_equal(), &SavedWrite::request_offset) !=
            input.writes.end()) {
      return false;
    }
    if (!has_writes()) create_queue();
    queue_->has_peer_closed = saved.has_peer_closed;
    rank.queue_number = queue_->number;
    queue_->batches.push_back({queue_.get(),
                               {rank, input.arrival_time, input.has_peer_closed, input.is_unordered},
                               input.writes.back().request_offset});
    for (const SavedWrite& write : input.writes) {
      queue_->writes.emplace_back(write.hash, write.request_offset);
      if (write.is_superseded) {
        queue_->superseded_indices[write.hash] = write.request_offset;
      } else {
        table_
            .add_entry(queue_->batches.back(),
                       {write.hash, write.request_offset, write.is_replacement, write.is_supersedable})
            .has_conflict |= write.has_conflict;
      }
    }
    table_.record_resize(*queue_, queue_->writes.size() - input.writes.size());
    table_.next_sequence_ = std::max(table_.next_sequence_.load(), rank.sequence + 1);
  }
  return has_writes();
}

void PendingWrites::Client::remove_writes(uint64_t end_request_index) {
  const auto has_removable_write = [&] {
    return !queue_->writes.empty() && queue_->writes.front().second < end_request_index;
  };
  if (!has_writes() || !has_removable_write()) return;
  const std::scoped_lock lock(table_.mutex_);
  const size_t initial_count = queue_->writes.size();
  while (has_removable_write()) table_.remove_first_write(*queue_);
  table_.record_resize(*queue_, initial_count);
  while (!queue_->waiters.empty() && queue_->waiters.begin()->first < end_request_index) {
    Client& waiter = *queue_->waiters.begin()->second;
    waiter.remove_waiter();
    waiter.on_wake_();
  }
  if (!queue_->writes.empty()) return;
  table_.queues_.erase(queue_.get());
  queue_.reset();
  if (table_.empty()) table_.entries_.rehash(0);  // Frees the memory.
}

bool PendingWrites::Client::must_follow(const Entry& entry, TimePoint arrival_time) const {
  const Batch& batch = *entry.batch;
  return batch.queue != queue_.get() &&
         (batch.queue->has_peer_closed || arrival_time >= batch.registration.arrival_time + kMinRetryDelay);
}

PendingWrites::Admission PendingWrites::Client::admit_write(uint64_t hash, uint64_t request_index,
                                                            TimePoint arrival_time, bool is_set) {
  std::unique_lock lock(table_.mutex_);
  if (has_writes()) {
    queue_->admitted_hash.reset();
    const auto superseded = queue_->superseded_indices.find(hash);
    if (is_set && superseded != queue_->superseded_indices.end() && request_index <= superseded->second)
      return Admission::kSkip;
  }
  const auto position = table_.entries_.find(hash);
  if (position == table_.entries_.end()) return Admission::kExecute;
  const std::span<const Entry> entries = position->second;
  const size_t own_index = find_own_entry(entries, request_index);
  const bool has_conflict = own_index < entries.size() && entries[own_index].has_conflict;
  // The last blocker, so that a queue of waiters is woken one at a time.
  size_t parallel_count = 0;
  bool supersedes_writes = false;
  for (const Entry& entry : entries.first(own_index) | std::views::reverse) {
    Queue& queue = *entry.batch->queue;
    const bool is_blocker = must_follow(entry, arrival_time);
    // A round may be about to register this write before one that has arrived later.
    const bool is_later = own_index < entries.size() || arrival_time >= entry.get_rank().arrival_time;
    if (is_blocker && is_set && is_later && !has_conflict && entry.is_supersedable &&
        queue.admitted_hash != hash) {
      supersedes_writes = true;
    } else if (is_blocker || (&queue != queue_.get() && ++parallel_count == kMaxParallelWrites)) {
      wait_for_write(queue, entry.last_request_index);
      return Admission::kWait;
    }
  }
  if (has_writes()) queue_->admitted_hash = hash;
  if (!supersedes_writes) return has_conflict ? Admission::kConflict : Admission::kExecute;
  // Those writes must neither run after this one, nor be skipped if it has to wait.
  static_cast<void>(lock.release());
  return Admission::kSupersede;
}

void PendingWrites::Client::finish_superseding_write(uint64_t hash, uint64_t request_index,
                                                     TimePoint arrival_time, bool has_completed) {
  const std::scoped_lock lock(std::adopt_lock, table_.mutex_);
  if (!has_completed) return;
  auto& entries = table_.entries_.at(hash);
  auto* const end = entries.begin() + find_own_entry(entries, request_index);
  entries.erase(std::remove_if(entries.begin(), end,
                               [&](const Entry& entry) {
                                 if (!must_follow(entry, arrival_time)) return false;
                                 entry.batch->queue->superseded_indices[hash] = entry.last_request_index;
                                 return true;
                               }),
                end);
}

size_t PendingWrites::Client::find_own_entry(std::span<const Entry> entries, uint64_t request_index) const {
  if (!has_writes()) return entries.size();
  const auto batch = std::ranges::lower_bound(queue_->batches, request_index, {}, &Batch::last_request_index);
  if (batch == queue_->batches.end()) return entries.size();
  return std::ranges::lower_bound(entries, batch->registration.rank, {}, &Entry::get_rank) - entries.begin();
}

bool PendingWrites::Client::admit_flush() {
  const std::scoped_lock lock(table_.mutex_);
  if (flush_sequence_ == 0) flush_sequence_ = table_.take_sequence();
  Rank rank{.sequence = flush_sequence_};
  if (has_writes()) rank = std::min(rank, queue_->batches.front().registration.rank);
  for (Queue* queue : table_.queues_) {
    const auto end = std::ranges::lower_bound(queue->batches, rank, {},
                                              [](const Batch& batch) { return batch.registration.rank; });
    if (end == queue->batches.begin()) continue;
    wait_for_write(*queue, std::prev(end)->last_request_index);
    return false;
  }
  flush_sequence_ = 0;
  return true;
}

bool PendingWrites::Client::start_miss_wait() {
  has_started_wait_ = true;
  const std::scoped_lock lock(table_.mutex_);
  is_in_miss_wait_ = !has_writes() || queue_->waiters.empty();
  return is_in_miss_wait_;
}

void PendingWrites::Client::end_wait() {
  if (!std::exchange(has_started_wait_, false)) return;
  const std::scoped_lock lock(table_.mutex_);
  is_in_miss_wait_ = false;
  remove_waiter();
}

void PendingWrites::Client::wait_for_write(Queue& queue, uint64_t request_index) {
  remove_waiter();
  has_started_wait_ = true;
  awaited_queue_ = &queue;
  waiter_position_ = queue.waiters.emplace(request_index, this);
  if (std::exchange(queue.client->is_in_miss_wait_, false)) queue.client->on_wake_();
}

void PendingWrites::Client::remove_waiter() {
  if (awaited_queue_ != nullptr) std::exchange(awaited_queue_, nullptr)->waiters.erase(waiter_position_);
}

}  // namespace memtide
