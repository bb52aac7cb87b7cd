#include "frontend/retired_writes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <ranges>

namespace memtide {
namespace {

constexpr size_t kMaxBlockWriteCount = 128;

}  // namespace

void RetiredWrites::add_writes(std::span<Write> writes, size_t max_bytes, TimePoint now) {
  std::ranges::sort(writes, {}, &Write::poll);
  for (size_t offset = 0; offset < writes.size(); offset += kMaxBlockWriteCount) {
    const std::span<const Write> part =
        writes.subspan(offset, std::min(kMaxBlockWriteCount, writes.size() - offset));
    Block& block = blocks_.emplace_back(Block{.last_poll = part.back().poll, .time = now});
    block.writes.reserve(part.size());
    for (const Write& write : part)
      block.writes.push_back({write.key, static_cast<uint32_t>(block.last_poll - write.poll)});
    byte_count_ += block.get_byte_count();
    added_bytes_ += block.get_byte_count();
  }
  // At most once for each half of `max_bytes`, so that it takes constant time for each write.
  if (byte_count_ > max_bytes && added_bytes_ >= max_bytes / 2) remove_repeated_writes();
  auto first_kept = blocks_.begin();
  for (; first_kept != blocks_.end() && (byte_count_ > max_bytes || first_kept->time + kRetentionTime <= now);
       ++first_kept) {
    record_dropped_writes(first_kept->last_poll, first_kept->time);
    byte_count_ -= first_kept->get_byte_count();
  }
  blocks_.erase(blocks_.begin(), first_kept);
}

void RetiredWrites::remove_repeated_writes() {
  absl::flat_hash_map<uint32_t, PollNumber> later_polls;
  later_polls.reserve(byte_count_ / sizeof(PackedWrite));
  byte_count_ = added_bytes_ = 0;
  for (Block& block : std::views::reverse(blocks_)) {
    std::erase_if(block.writes, [&](const PackedWrite& write) {
      const PollNumber poll = block.last_poll - write.age;
      const auto [entry, is_new] = later_polls.try_emplace(write.key, poll);
      return !is_new && entry->second >= poll;
    });
    block.writes.shrink_to_fit();
    if (!block.writes.empty()) byte_count_ += block.get_byte_count();
  }
  std::erase_if(blocks_, [](const Block& block) { return block.writes.empty(); });
}

void RetiredWrites::record_dropped_writes(PollNumber poll, TimePoint time) {
  dropped_poll_ = std::max(dropped_poll_, poll);
  dropped_end_ = std::max(dropped_end_, time + kRetentionTime);
}

bool RetiredWrites::may_contain_write(uint32_t key, PollNumber first_poll, TimePoint now,
                                      PollNumber first_recent_poll) const {
  if (dropped_poll_ >= std::max(first_poll, first_recent_poll) && now < dropped_end_) return true;
  return std::ranges::any_of(blocks_, [&](const Block& block) {
    return block.last_poll >= first_poll && std::ranges::any_of(block.writes, [&](const PackedWrite& write) {
             return write.key == key && block.last_poll - write.age >= first_poll;
           });
  });
}

}  // namespace memtide
