#include "frontend/ordering/recent_deletes.h"

#include <algorithm>

namespace memtide {
namespace {

// An entry has the upper bits of the key's hash, and 34 years of milliseconds.
constexpr uint64_t kTimeMask = (uint64_t{1} << 40) - 1;

}  // namespace

void RecentDeletes::record_delete(uint64_t hash, TimePoint now) {
  const uint64_t milliseconds = now.time_since_epoch() / std::chrono::milliseconds(1);
  get_entry(hash).store((hash & ~kTimeMask) | (milliseconds & kTimeMask), std::memory_order_relaxed);
}

TimePoint RecentDeletes::get_delete_time(uint64_t hash) const {
  const uint64_t entry = get_entry(hash).load(std::memory_order_relaxed);
  if (entry == 0 || ((entry ^ hash) & ~kTimeMask) != 0) return flush_time_;
  return std::max(flush_time_.load(), TimePoint(std::chrono::milliseconds(entry & kTimeMask)));
}

// Without the trailing empty entries, so an unused table stays unmapped.
std::string RecentDeletes::save_entries() const {
  const std::string_view bytes(table_.data(), table_.size());
  return std::string(bytes.substr(0, bytes.find_last_not_of('\0') + 1));
}

void RecentDeletes::restore_entries(std::string_view bytes) { bytes.copy(table_.data(), table_.size()); }

std::atomic_ref<uint64_t> RecentDeletes::get_entry(uint64_t hash) const {
  return std::atomic_ref(reinterpret_cast<uint64_t*>(table_.data())[hash % kEntryCount]);
}

}  // namespace memtide
