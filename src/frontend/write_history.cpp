#include "frontend/write_history.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <utility>
#include <vector>

namespace memtide {
namespace {

// Of each shard, also if no pending request is that old: see Arrival::previous_request_poll.
constexpr size_t kMinKeptCount = 64;
// A slot takes 13 bytes, so the table takes at most 13/32 of the limit, and the filter 12/32.
constexpr size_t kLimitBytesPerSlot = 32;
constexpr size_t kFilterBitsPerLimitByte = 3;
constexpr size_t kLimitBytesPerRetiredByte = 32;
constexpr size_t kMinRetiredBytes = 2 * kKiB;  // Of each shard. It holds all of a smallest table.

// What an Abseil table with `slot_count` slots holds without growing.
constexpr size_t get_max_entry_count(size_t slot_count) { return (slot_count / 8 * 7) - 1; }

}  // namespace

WriteHistory::Entry WriteHistory::Entry::make_for_key(uint64_t hash, WriteKind kind) {
  const uint64_t key = (hash & ((uint64_t{1} << 43) - 1)) | (uint64_t{static_cast<uint8_t>(kind)} << 43);
  return {.key_low = static_cast<uint32_t>(key), .key_high = static_cast<uint32_t>(key >> 32) & 0xfff};
}

WriteHistory::LastWrite WriteHistory::Entry::unpack_write(PollNumber next_poll) const {
  return {.poll = next_poll - ((next_poll - poll) & kPollMask),
          .descriptor = descriptor == kMaxDescriptor ? UINT32_MAX : uint32_t{descriptor},
          .overlap = static_cast<Overlap>(overlap)};
}

WriteHistory::Overlap WriteHistory::compute_overlap(const LastWrite& last_write, const WriteOrigin& origin) {
  Overlap overlap = Overlap::kNone;
  if (last_write.poll >= origin.arrival.previous_request_poll) overlap = Overlap::kSincePreviousRequest;
  if (last_write.poll >= origin.arrival.poll) overlap = Overlap::kSinceArrival;
  const bool is_own_write =
      last_write.descriptor == origin.writer.descriptor && last_write.poll >= origin.writer.first_poll;
  return is_own_write ? std::min(overlap, last_write.overlap) : overlap;
}

WriteHistory::LastWrite WriteHistory::merge_write(const LastWrite& last_write, const WriteOrigin& origin) {
  return {std::max(last_write.poll, origin.poll), origin.writer.descriptor,
          compute_overlap(last_write, origin)};
}

WriteHistory::Overlap WriteHistory::find_overlap(uint64_t hash, WriteKind kind, const WriteOrigin& origin) {
  Overlap overlap = Overlap::kNone;
  if (flush_poll_ >= std::min(origin.arrival.poll, origin.arrival.previous_request_poll)) {
    const std::scoped_lock lock(flush_mutex_);
    overlap = compute_overlap(last_flush_, origin);
  }
  Shard& shard = get_shard(hash);
  const std::scoped_lock lock(shard.mutex);
  if (shard.dropped_poll >= origin.arrival.poll) return Overlap::kSinceArrival;
  for (const WriteKind other_kind : {WriteKind::kReplacement, WriteKind::kUpdate}) {
    if (kind == WriteKind::kUpdate && other_kind == WriteKind::kUpdate) continue;
    const Entry key = Entry::make_for_key(hash, other_kind);
    if (shard.filter.may_contain_key(key.get_key(), origin.arrival.poll)) return Overlap::kSinceArrival;
    if (const auto entry = shard.entries.find(key); entry != shard.entries.end())
      overlap = std::max(overlap, compute_overlap(entry->unpack_write(monitor_.get_next_poll()), origin));
  }
  return overlap;
}

bool WriteHistory::has_retired_overlap(uint64_t hash, const WriteOrigin& origin) {
  const PollNumber poll = origin.arrival.previous_request_poll;
  Shard& shard = get_shard(hash);
  const std::scoped_lock lock(shard.mutex);
  const Entry replacement = Entry::make_for_key(hash, WriteKind::kReplacement);
  if (shard.filter.may_contain_key(replacement.get_key(), poll) ||
      shard.filter.may_contain_key(Entry::make_for_key(hash, WriteKind::kUpdate).get_key(), poll))
    return true;
  return shard.dropped_poll >= poll &&
         shard.retired_writes.may_contain_write(replacement.key_low, poll, Clock::now(),
                                                monitor_.get_first_recent_poll(), origin.writer.descriptor);
}

void WriteHistory::record_write(uint64_t hash, WriteKind kind, const WriteOrigin& origin) {
  Shard& shard = get_shard(hash);
  const std::scoped_lock lock(shard.mutex);
  if (shard.entries.size() >= get_max_entry_count(shard.slot_count) ||
      (shard.slot_count > kMinSlotCount && shard.rebuild_poll < monitor_.get_oldest_pending_poll())) {
    rebuild_shard(shard);
  }
  const auto [entry, is_new] = shard.entries.insert(Entry::make_for_key(hash, kind));
  const LastWrite write =
      merge_write(is_new ? LastWrite() : entry->unpack_write(monitor_.get_next_poll()), origin);
  entry->descriptor = std::min(write.descriptor, Entry::kMaxDescriptor);
  entry->poll = write.poll & Entry::kPollMask;
  entry->overlap = static_cast<uint32_t>(write.overlap);
}

void WriteHistory::rebuild_shard(Shard& shard) {
  const PollNumber next_poll = monitor_.get_next_poll();
  const PollNumber pending_poll = monitor_.get_oldest_pending_poll();
  const auto get_poll = [&](const Entry& entry) { return entry.unpack_write(next_poll).poll; };
  const uint64_t initial_bytes = shard.get_extra_bytes();
  std::vector<Entry> entries(shard.entries.begin(), shard.entries.end());
  const size_t max_slot_count =
      std::max<size_t>(std::bit_floor(max_bytes_ / kLimitBytesPerSlot / shards_.size()), kMinSlotCount);
  size_t kept_count =
      std::ranges::count_if(entries, [&](const Entry& entry) { return get_poll(entry) >= pending_poll; });
  kept_count = std::clamp(kept_count, kMinKeptCount, max_slot_count / 4 * 3);
  if (const PollNumber poll = shard.filter.drop_old_keys(pending_poll); poll > 0) {
    shard.retired_writes.record_dropped_writes(poll, Clock::now());
    shard.dropped_poll = std::max(shard.dropped_poll, poll);
  }
  if (kept_count < entries.size()) {
    const auto first_dropped = entries.begin() + static_cast<ptrdiff_t>(kept_count);
    std::ranges::nth_element(entries, first_dropped, std::greater(), get_poll);
    retire_entries(shard, {first_dropped, entries.end()}, pending_poll);
    entries.erase(first_dropped, entries.end());
  }
  shard.slot_count = std::clamp(std::bit_ceil(2 * kept_count), kMinSlotCount, max_slot_count);
  shard.rebuild_poll = next_poll;
  shard.entries = decltype(shard.entries)(entries.begin(), entries.end(), shard.slot_count - 1);
  extra_bytes_ += shard.get_extra_bytes() - initial_bytes;  // Decreases by unsigned wraparound.
}

void WriteHistory::retire_entries(Shard& shard, std::span<const Entry> entries, PollNumber pending_poll) {
  std::vector<RetiredWrites::Write> writes;
  writes.reserve(entries.size());
  for (const Entry& entry : entries) {
    const PollNumber poll = entry.unpack_write(monitor_.get_next_poll()).poll;
    if (poll < pending_poll) {
      shard.dropped_poll = std::max(shard.dropped_poll, poll);
      // An entry with an overlap also stands for the other connection's write that it has replaced.
      const bool has_one_writer = static_cast<Overlap>(entry.overlap) == Overlap::kNone;
      writes.push_back(
          {entry.key_low, poll,
           has_one_writer ? uint32_t{entry.descriptor} : uint32_t{RetiredWrites::kUnknownWriter}});
      continue;
    }
    shard.filter.add_key(entry.get_key(), poll, pending_poll,
                         max_bytes_ * kFilterBitsPerLimitByte / shards_.size());
  }
  const size_t max_bytes =
      std::max(max_bytes_ / kLimitBytesPerRetiredByte / shards_.size(), kMinRetiredBytes);
  shard.retired_writes.add_writes(writes, max_bytes, Clock::now());
}

void WriteHistory::store_flush(const WriteOrigin& origin) {
  last_flush_ = merge_write(last_flush_, origin);
  flush_poll_ = last_flush_.poll;
}

void WriteHistory::record_flush(const WriteOrigin& origin, UnixSeconds due_time, UnixSeconds now) {
  const std::scoped_lock lock(flush_mutex_);
  if (due_time <= now) store_flush(origin);
  flush_due_time_ = due_time <= now ? kNoFlush : due_time;
}

void WriteHistory::record_due_flush(UnixSeconds now) {
  if (flush_due_time_ > now) [[likely]]
    return;
  const PollNumber poll = monitor_.poll_sockets();
  const std::scoped_lock lock(flush_mutex_);
  if (flush_due_time_ > now) return;
  store_flush({.poll = poll});
  flush_due_time_ = kNoFlush;
}

}  // namespace memtide
