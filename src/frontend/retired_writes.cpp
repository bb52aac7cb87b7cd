#include "frontend/retired_writes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>
#include <ranges>
#include <utility>

namespace memtide {
namespace {

constexpr size_t kMaxBlockWriteCount = 128;
constexpr int kAgeBits = 16;

}  // namespace

void RetiredWrites::add_writes(std::span<Write> writes, size_t max_bytes, TimePoint now) {
  std::ranges::sort(writes, {}, &Write::poll);
  for (size_t offset = 0; offset < writes.size(); offset += kMaxBlockWriteCount) {
    const std::span<const Write> part =
        writes.subspan(offset, std::min(kMaxBlockWriteCount, writes.size() - offset));
    Block& block = blocks_.emplace_back(Block{.last_poll = part.back().poll, .time = now});
    block.age_shift = static_cast<int>(std::bit_width((block.last_poll - part.front().poll) >> kAgeBits));
    block.writes.reserve(part.size());
    for (const Write& write : part) {
      block.writes.push_back({write.key,
                              static_cast<uint16_t>((block.last_poll - write.poll) >> block.age_shift),
                              static_cast<uint16_t>(std::min<uint32_t>(write.descriptor, kUnknownWriter))});
    }
    byte_count_ += block.get_byte_count();
    added_bytes_ += block.get_byte_count();
  }
  // At most once for each half of `max_bytes`, so that it takes constant time for each write.
  if (byte_count_ > max_bytes && added_bytes_ >= max_bytes / 2) remove_repeated_writes();
  auto first_kept = blocks_.begin();
  for (; first_kept != blocks_.end() && (byte_count_ > max_bytes || first_kept->time + kRetentionTime <= now);
       ++first_kept) {
    for (const PackedWrite& write : first_kept->writes)
      record_dropped_write(first_kept->get_poll(write), write.descriptor);
    dropped_end_ = std::max(dropped_end_, first_kept->time + kRetentionTime);
    byte_count_ -= first_kept->get_byte_count();
  }
  blocks_.erase(blocks_.begin(), first_kept);
}

void RetiredWrites::remove_repeated_writes() {
  absl::flat_hash_map<uint32_t, std::pair<PollNumber, PackedWrite*>> later_writes;
  later_writes.reserve(byte_count_ / sizeof(PackedWrite));
  byte_count_ = added_bytes_ = 0;
  for (Block& block : std::views::reverse(blocks_)) {
    std::erase_if(block.writes, [&](const PackedWrite& write) {
      const auto entry = later_writes.find(write.key);
      if (entry == later_writes.end() || entry->second.first < block.get_poll(write)) return false;
      PackedWrite& later_write = *entry->second.second;
      if (later_write.descriptor != write.descriptor) later_write.descriptor = kUnknownWriter;
      return true;
    });
    block.writes.shrink_to_fit();
    for (PackedWrite& write : block.writes)
      later_writes.try_emplace(write.key, block.get_poll(write), &write);
    if (!block.writes.empty()) byte_count_ += block.get_byte_count();
  }
  std::erase_if(blocks_, [](const Block& block) { return block.writes.empty(); });
}

void RetiredWrites::record_dropped_write(PollNumber poll, uint16_t descriptor) {
  if (descriptor != dropped_descriptor_) {
    other_dropped_poll_ = std::max(other_dropped_poll_, std::min(poll, dropped_poll_));
    if (poll > dropped_poll_) dropped_descriptor_ = descriptor;
  }
  dropped_poll_ = std::max(dropped_poll_, poll);
}

void RetiredWrites::record_dropped_writes(PollNumber poll, TimePoint time) {
  record_dropped_write(poll, kUnknownWriter);
  dropped_end_ = std::max(dropped_end_, time + kRetentionTime);
}

bool RetiredWrites::may_contain_write(uint32_t key, PollNumber first_poll, TimePoint now,
                                      PollNumber first_recent_poll, uint32_t own_descriptor) const {
  const auto is_own_descriptor = [&](uint16_t descriptor) {
    return descriptor != kUnknownWriter && descriptor == own_descriptor;
  };
  const PollNumber dropped_poll =
      is_own_descriptor(dropped_descriptor_) ? other_dropped_poll_ : dropped_poll_;
  if (dropped_poll >= std::max(first_poll, first_recent_poll) && now < dropped_end_) return true;
  return std::ranges::any_of(blocks_, [&](const Block& block) {
    return block.last_poll >= first_poll && std::ranges::any_of(block.writes, [&](const PackedWrite& write) {
             return write.key == key && block.get_poll(write) >= first_poll &&
                    !is_own_descriptor(write.descriptor);
           });
  });
}

}  // namespace memtide
