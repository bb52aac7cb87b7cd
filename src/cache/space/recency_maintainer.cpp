#include "cache/space/recency_maintainer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace memtide {
namespace {

// An epoch lasts this long, and as much longer for each kEntriesPerInterval. That bounds the time that
// renumbering takes, and the index writes of first hits.
constexpr Duration kEpochInterval = std::chrono::seconds(1);
constexpr uint64_t kEntriesPerInterval = 10'000'000;
// The eviction policy measures lifetimes in evicted bytes, so time does not count between close evictions.
constexpr Duration kMinEvictionGap = std::chrono::seconds(5);

constexpr int64_t kRenumberedHorizon = eviction::kEpochsPerTurnover;
constexpr int64_t kMaxHorizon = 2 * kRenumberedHorizon;

}  // namespace

MaintenanceStatus RecencyMaintainer::run_step(const SpaceSnapshot& snapshot, TimePoint eviction_time) {
  if (phase_ == Phase::kIdle) {
    if (!is_epoch_due(snapshot, eviction_time)) return MaintenanceStatus::kIdle;
    if (snapshot.time.get_horizon() < kMaxHorizon) {
      store_.get_clock().advance_epoch();
      return MaintenanceStatus::kWorking;
    }
    phase_ = Phase::kCounting;
    groups_ = {};
  }
  const uint32_t shard_count = store_.get_index().get_geometry().shard_count;
  const uint32_t end_shard = std::min(next_shard_ + store_.get_index().get_shards_per_step(), shard_count);
  for (; next_shard_ < end_shard; ++next_shard_) {
    store_.get_index().sweep_shard(next_shard_, [&](IndexSlot& slot) {
      visit_entry(slot, snapshot.time);
      return false;
    });
  }
  if (next_shard_ < shard_count) return MaintenanceStatus::kWorking;
  next_shard_ = 0;
  if (phase_ == Phase::kCounting) {
    assign_ages();
    phase_ = Phase::kRenumbering;
  } else {
    order_.change_deadlines([&](EvictionEpoch deadline) { return renumber_epoch(deadline); });
    phase_ = Phase::kIdle;
  }
  return MaintenanceStatus::kWorking;
}

bool RecencyMaintainer::is_epoch_due(const SpaceSnapshot& snapshot, TimePoint eviction_time) {
  const auto count_uses = [&] {
    return store_.get_counter(Counter::kGetHits) + store_.get_counter(Counter::kTouchHits) +
           store_.get_counter(Counter::kUpdateLookups) +
           store_.get_counter(get_removal_counter(Cause::kReplaced));
  };
  if (snapshot.time.epoch != std::exchange(epoch_, snapshot.time.epoch)) {
    epoch_start_time_ = snapshot.now;
    use_count_ = count_uses();
  }
  // Maintenance runs about once an interval while the tenant is only read, and must not miss every second
  // run.
  const Duration elapsed = snapshot.now - epoch_start_time_ + (kEpochInterval / 4);
  if (elapsed < kEpochInterval || snapshot.now < eviction_time + kMinEvictionGap) return false;
  const uint64_t entry_count = store_.get_entry_count();
  const uint64_t used_bytes = (count_uses() - use_count_) * (store_.get_live_bytes() / (entry_count + 1));
  const uint64_t capacity_bytes = uint64_t{snapshot.capacity_count} * store_.get_geometry().segment_bytes;
  return used_bytes > capacity_bytes / eviction::kEpochsPerTurnover &&
         std::cmp_greater(elapsed / kEpochInterval, entry_count / kEntriesPerInterval);
}

void RecencyMaintainer::visit_entry(IndexSlot& slot, EvictionTime time) {
  IndexEntry entry = slot.load_entry();
  const EvictionEpoch last_access = time.get_last_access(entry);
  if (phase_ == Phase::kCounting) {
    AgeGroup& group = groups_[std::clamp<int64_t>(epoch_ - last_access, 0, EvictionTime::kMaxAge)];
    group.entry_count += 1;
    group.byte_count +=
        entry.is_chain() ? store_.get_chain(entry).value_bytes.load() : entry.get_size_bound();
    return;
  }
  const IndexEntry expected = entry;
  entry.access_epoch = renumber_epoch(last_access) & EvictionTime::kMaxAge;
  if (entry != expected) slot.try_update_entry(expected, entry);  // A failure is a hit.
}

// A group's position is that of its middle, by count and by size, so that a large one merges with no
// neighbor.
void RecencyMaintainer::assign_ages() {
  AgeGroup total{.entry_count = 1, .byte_count = 1};
  for (const AgeGroup& group : groups_) {
    total.entry_count += group.entry_count;
    total.byte_count += group.byte_count;
  }
  double younger_share = 0;
  for (int64_t age = 0; AgeGroup & group : groups_) {
    const double share =
        ((group.entry_count / total.entry_count) + (group.byte_count / total.byte_count)) / 2;
    group.new_age = std::min<int64_t>(age++, std::lround(kRenumberedHorizon * (younger_share + (share / 2))));
    younger_share += share;
  }
}

EvictionEpoch RecencyMaintainer::renumber_epoch(EvictionEpoch epoch) const {
  return epoch >= epoch_ ? epoch : epoch_ - groups_[std::min(epoch_ - epoch, EvictionTime::kMaxAge)].new_age;
}

}  // namespace memtide
